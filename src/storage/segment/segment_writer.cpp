#include "storage/segment/segment_writer.h"

#include "git/pack_format.h"

namespace weir::storage {
namespace {

// Bounds the table of a segment whose entries are tiny, or are tombstones.
constexpr size_t kTargetEntryCount = 4'000'000;

// A lookup of one chunk may read the whole table. Real chunks fill a segment long before this.
constexpr size_t kTargetChunkCount = 4096;

constexpr uint64_t kSpaceCheckIntervalBytes = 4 * kMebibyte;

enum class Region : uint8_t { blobs, history, tombstones };

Region get_region(EntryKind kind, git::ObjectType type) {
  if (kind == EntryKind::tombstone) {
    return Region::tombstones;
  }
  return type == git::ObjectType::blob ? Region::blobs : Region::history;
}

}  // namespace

struct SegmentWriter::OpenSegment {
  explicit OpenSegment(const Path& directory) : file(directory), output(file) {}

  EntryIndex append(const EntryDescription& description, EntryKind kind, EntryIndex base_index,
                    ByteView stored_bytes) {
    entries.push_back({info.table_offset, kind, description.content_size, description.type,
                       compute_entry_checksum(stored_bytes), base_index});
    ids.append(description.id.get_bytes());
    output.write(stored_bytes);
    info.table_offset += stored_bytes.size();

    region = get_region(kind, description.type);
    if (region == Region::blobs) {
      info.history.begin = entries.size();
      info.tail_offset = info.table_offset;
    }
    if (region != Region::tombstones) {
      info.history.end = entries.size();
    }
    return entries.size() - 1;
  }

  StagedSegmentFile file;
  BufferedSink output;
  SegmentInfo info;  // As if the segment ended here.
  Region region = Region::blobs;
  std::vector<Entry> entries;
  Bytes ids;
};

SegmentWriter::SegmentWriter(SegmentStore& store, SegmentWriterOptions options)
    : store_(store), options_(std::move(options)) {}

SegmentWriter::~SegmentWriter() = default;

EntryIndex SegmentWriter::add_entry(const EntryDescription& description, EntryKind kind,
                                    ByteView stored_bytes) {
  count_written_bytes(stored_bytes.size());
  const bool is_chunk = kind == EntryKind::chunk;
  std::unique_ptr<OpenSegment>& segment = is_chunk ? chunks_ : current_;
  if (segment && (get_region(kind, description.type) < segment->region ||
                  segment->info.table_offset >= options_.target_segment_bytes ||
                  segment->entries.size() >= (is_chunk ? kTargetChunkCount : kTargetEntryCount))) {
    complete_segment(segment);
  }
  if (!segment) {
    segment = std::make_unique<OpenSegment>(store_.get_directory());
    segment->info = {generate_id(kind), store_.get_algorithm(), options_.epoch};
  }
  return segment->append(description, kind, 0, stored_bytes);
}

EntryIndex SegmentWriter::add_delta(const EntryDescription& description, EntryIndex base_index,
                                    uint64_t delta_size, ByteView zlib_stream) {
  count_written_bytes(zlib_stream.size());
  const uint64_t distance = current_->info.table_offset - current_->entries.at(base_index).offset;
  delta_entry_.clear();
  git::append_entry_header(delta_entry_, {git::EntryType::offset_delta, delta_size, distance});
  delta_entry_.append(zlib_stream);
  return current_->append(description, EntryKind::delta, base_index, delta_entry_);
}

uint64_t SegmentWriter::get_open_segment_bytes() const {
  return current_ ? current_->info.table_offset : 0;
}

const std::vector<SegmentPointer>& SegmentWriter::flush() {
  complete_segment(chunks_);
  complete_segment(current_);
  return segments_;
}

SegmentId SegmentWriter::generate_id(EntryKind kind) const {
  if (kind == EntryKind::chunk) {
    return SegmentId::generate_for_chunks();
  }
  return options_.push_nonce ? SegmentId::generate_for_push(*options_.push_nonce)
                             : SegmentId::generate();
}

void SegmentWriter::count_written_bytes(uint64_t size_bytes) {
  unchecked_bytes_ += size_bytes;
  if (unchecked_bytes_ >= kSpaceCheckIntervalBytes && options_.check_free_space) {
    unchecked_bytes_ = 0;
    options_.check_free_space();
  }
}

void SegmentWriter::complete_segment(std::unique_ptr<OpenSegment>& open_segment) {
  if (const std::unique_ptr<OpenSegment> segment = std::move(open_segment)) {
    EntryTable table(segment->info, std::move(segment->entries), std::move(segment->ids));
    table.write(segment->output);
    segment->output.flush();
    segments_.push_back(store_.adopt(segment->file, std::move(table)));
    if (options_.on_segment) {
      options_.on_segment(segments_.back());
    }
  }
}

}  // namespace weir::storage
