#include "storage/segment/entry_table.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "git/chunking/chunk.h"
#include "util/codec.h"

namespace weir::storage {
namespace {

// Records are read and written as they are in memory.
static_assert(std::endian::native == std::endian::little && sizeof(Entry) == 24);

constexpr ByteView kMagic = "WEIRSEGM";
constexpr uint32_t kFormatVersion = 1;
constexpr size_t kFooterFieldsSize = 53;
constexpr size_t kFooterSize = kFooterFieldsSize + sizeof(uint64_t) + sizeof(uint32_t) + 8;

ByteView get_record_bytes(const std::vector<Entry>& entries) {
  return {reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(Entry)};
}

using Sha1Bytes = std::array<char, 20>;
using Sha256Bytes = std::array<char, 32>;

uint64_t compute_segment_size(const SegmentInfo& info) {
  const uint64_t bytes_per_entry = sizeof(Entry) + git::get_hash_size(info.algorithm);
  return info.table_offset + (info.entry_count * bytes_per_entry) + kFooterSize;
}

Bytes encode_footer_fields(const SegmentInfo& info) {
  Bytes fields;
  Encoder encoder(fields);
  encoder.write_raw(info.id.get_bytes());
  encoder.write_fixed(static_cast<uint8_t>(info.algorithm));
  encoder.write_fixed(info.epoch);
  encoder.write_fixed(info.tail_offset);
  encoder.write_fixed(info.table_offset);
  encoder.write_fixed(info.entry_count);
  encoder.write_fixed(info.history.begin);
  encoder.write_fixed(info.history.end);
  return fields;
}

SegmentInfo decode_footer_fields(Decoder& decoder) {
  SegmentInfo info;
  info.id = SegmentId::from_bytes(decoder.read_raw(SegmentId::kSize));
  info.algorithm = static_cast<git::HashAlgorithm>(decoder.read_fixed<uint8_t>());
  info.epoch = decoder.read_fixed<uint64_t>();
  info.tail_offset = decoder.read_fixed<uint64_t>();
  info.table_offset = decoder.read_fixed<uint64_t>();
  info.entry_count = decoder.read_fixed<uint32_t>();
  info.history.begin = decoder.read_fixed<uint32_t>();
  info.history.end = decoder.read_fixed<uint32_t>();
  info.size = compute_segment_size(info);
  return info;
}

bool has_valid_fields(const Entry& entry) {
  return entry.kind <= EntryKind::tombstone && entry.type >= git::ObjectType::commit &&
         entry.type <= git::ObjectType::tag &&
         (entry.kind != EntryKind::chunk || entry.content_size <= git::kMaxChunkBytes);
}

// Checks what readers rely on to stay inside the table and the file.
bool is_well_formed(const EntryTable& table) {
  const SegmentInfo& info = table.get_info();
  if (info.history.begin > info.history.end || info.history.end > info.entry_count ||
      table.get_offset(0) != 0 || table.get_offset(info.history.begin) != info.tail_offset) {
    return false;
  }
  EntryIndex family_begin = 0;
  for (EntryIndex index = 0; index < info.entry_count; ++index) {
    const Entry& entry = table.get_entry(index);
    if (entry.offset > table.get_offset(index + 1) || !has_valid_fields(entry)) {
      return false;
    }
    if (entry.kind != EntryKind::delta) {
      family_begin = index;
    } else if (entry.base_index < family_begin || entry.base_index >= index ||
               table.get_entry(family_begin).kind != EntryKind::full) {
      return false;
    }
  }
  return true;
}

}  // namespace

uint32_t compute_entry_checksum(ByteView stored_bytes) {
  return static_cast<uint32_t>(compute_checksum(stored_bytes));
}

EntryTable::EntryTable(const SegmentInfo& info, std::vector<Entry> entries, Bytes ids)
    : info_(info), entries_(std::move(entries)), ids_(std::move(ids)) {
  entries_.shrink_to_fit();
  ids_.shrink_to_fit();
  content_checksum_ = compute_checksum(ids_, compute_checksum(get_record_bytes(entries_)));
  classes_.reserve(entries_.size());
  for (const Entry& entry : entries_) {
    classes_.push_back({entry.kind, entry.type});
    chunk_count_ += entry.kind == EntryKind::chunk ? 1 : 0;
  }
  info_.entry_count = entries_.size();
  info_.size = compute_segment_size(info_);
}

EntryTable EntryTable::read(const File& file, SegmentPart part) {
  return read_from(file, [part](const SegmentInfo& info) { return info.get_start_offset(part); });
}

EntryTable EntryTable::read_copy(const File& file) {
  return read_from(file, [](const SegmentInfo& info) { return info.table_offset; });
}

EntryTable EntryTable::read_from(const File& file,
                                 absl::FunctionRef<uint64_t(const SegmentInfo&)> get_start_offset) {
  const uint64_t file_size = file.get_size();
  Bytes footer(std::min<uint64_t>(kFooterSize, file_size), '\0');
  file.read_at(file_size - footer.size(), footer);

  const std::string format_name = fmt::format("segment file {}", file.get_path().string());
  Decoder decoder(footer, format_name, ErrorCode::corruption);
  const SegmentInfo info = decode_footer_fields(decoder);
  const auto checksum = decoder.read_fixed<uint64_t>();
  const auto version = decoder.read_fixed<uint32_t>();
  if (decoder.get_remaining() != kMagic) {
    decoder.fail("the file does not end with a segment footer");
  }
  if (version != kFormatVersion) {
    decoder.fail(fmt::format("format version {} is not supported", version));
  }
  const uint64_t start_offset = get_start_offset(info);
  if (start_offset > info.table_offset || info.table_offset - start_offset > file_size ||
      info.size - start_offset != file_size) {
    decoder.fail(fmt::format("the footer does not match the file size of {} bytes", file_size));
  }

  std::vector<Entry> entries(info.entry_count);
  Bytes ids(info.entry_count * git::get_hash_size(info.algorithm), '\0');
  const size_t records_size = get_record_bytes(entries).size();
  const uint64_t records_offset = info.table_offset - start_offset;
  file.read_at(records_offset, {reinterpret_cast<char*>(entries.data()), records_size});
  file.read_at(records_offset + records_size, ids);
  EntryTable table(info, std::move(entries), std::move(ids));
  if (compute_checksum(encode_footer_fields(info), table.content_checksum_) != checksum) {
    decoder.fail("the entry table does not match its checksum");
  }
  if (!is_well_formed(table)) {
    decoder.fail("the entry table is inconsistent");
  }
  return table;
}

void EntryTable::write(Sink& output) const {
  Bytes footer = encode_footer_fields(info_);
  Encoder encoder(footer);
  encoder.write_fixed(compute_checksum(footer, content_checksum_));
  encoder.write_fixed(kFormatVersion);
  encoder.write_raw(kMagic);
  write_records_and_ids(output);
  output.write(footer);
}

void EntryTable::write_records_and_ids(Sink& output) const {
  if (paged_entries_) {
    paged_entries_->write(output);
    paged_ids_->write(output);
  } else {
    output.write(get_record_bytes(entries_));
    output.write(ids_);
  }
}

void EntryTable::page_out(const CheckedReader& reader, PageCache& cache) {
  const ByteView records = get_record_bytes(entries_);
  paged_entries_ =
      std::make_unique<PagedArray>(records, sizeof(Entry), info_.table_offset, reader, cache);
  paged_ids_ = std::make_unique<PagedArray>(ids_, git::get_hash_size(info_.algorithm),
                                            info_.table_offset + records.size(), reader, cache);
  std::vector<Entry>().swap(entries_);
  Bytes().swap(ids_);
}

git::ObjectId EntryTable::get_id(EntryIndex index) const {
  if (!paged_ids_) {
    return {info_.algorithm, ids_.data() + (index * git::get_hash_size(info_.algorithm))};
  }
  if (info_.algorithm == git::HashAlgorithm::sha1) {
    return {info_.algorithm, paged_ids_->get_element<Sha1Bytes>(index).data()};
  }
  return {info_.algorithm, paged_ids_->get_element<Sha256Bytes>(index).data()};
}

void EntryTable::prefetch_id(EntryIndex index) const {
  if (!paged_ids_) {
    __builtin_prefetch(ids_.data() + (index * git::get_hash_size(info_.algorithm)));
  } else if (info_.algorithm == git::HashAlgorithm::sha1) {
    paged_ids_->prefetch_element<Sha1Bytes>(index);
  } else {
    paged_ids_->prefetch_element<Sha256Bytes>(index);
  }
}

EntryRange EntryTable::take_block(EntryRange range) const {
  if (get_stored_size(range) <= kBlockBytes) {
    return range;
  }
  // The block ends where the last entry that starts within the limit starts.
  const uint64_t max_end_offset = get_offset(range.begin) + kBlockBytes;
  const auto fits = [&](EntryIndex index) { return get_offset(index) <= max_end_offset; };
  // Doubling first keeps the search within the pages near the block.
  uint32_t count = 1;
  while (count < range.get_count() && fits(range.begin + count)) {
    count *= 2;
  }
  const auto indexes =
      std::views::iota(range.begin + (count / 2), range.begin + std::min(count, range.get_count()));
  const EntryIndex past_limit =
      indexes.front() + (std::ranges::partition_point(indexes, fits) - indexes.begin());
  return {range.begin, std::max(range.begin + 1, past_limit - 1)};
}

bool EntryTable::is_intact(EntryRange range, ByteView stored_bytes) const {
  for (EntryIndex index = range.begin; index < range.end; ++index) {
    const Entry entry = get_entry(index);
    const ByteView bytes = stored_bytes.substr(0, get_offset(index + 1) - entry.offset);
    if (compute_entry_checksum(bytes) != entry.checksum) {
      return false;
    }
    stored_bytes.remove_prefix(bytes.size());
  }
  return true;
}

}  // namespace weir::storage
