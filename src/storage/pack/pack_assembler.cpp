#include "storage/pack/pack_assembler.h"

#include "git/pack_stream.h"
#include "storage/pack/entry_encoder.h"
#include "util/error.h"

namespace weir::storage {
namespace {

// Larger writes bypass the buffer, and are not copied.
constexpr size_t kOutputBufferBytes = 64 * kKibibyte;

bool holds_only_objects(const EntryTable& table, EntryRange range) {
  if (range.end > table.get_info().history.end) {
    return false;
  }
  const EntryIndex blob_end = std::min(range.end, table.get_info().history.begin);
  for (EntryIndex index = range.begin; index < blob_end; ++index) {
    if (table.get_entry(index).kind == EntryKind::chunk) {
      return false;
    }
  }
  return true;
}

}  // namespace

EntrySelection select_run(const Segment& segment, const HistoryRun& run) {
  EntrySelection selection{&segment, {}};
  EntryIndex previous_end = 0;
  for (const EntryRange range : run.ranges) {
    if (range.begin < previous_end || range.begin >= range.end ||
        !holds_only_objects(segment.get_table(), range)) {
      throw Error(ErrorCode::invalid_input, "entries {} to {} of segment {} are not a valid range",
                  range.begin, range.end, run.segment_id);
    }
    selection.indexes.addRange(range.begin, range.end);
    previous_end = range.end;
  }
  return selection;
}

PackAssembler::PackAssembler(ObjectReader reader, const ObjectSet& objects, PackOptions options)
    : reader_(std::move(reader)),
      options_(std::move(options)),
      selections_(select_entries(reader_, objects)) {}

PackAssembler::PackAssembler(ObjectReader reader, std::vector<EntrySelection> selections)
    : reader_(std::move(reader)), selections_(std::move(selections)) {}

uint32_t PackAssembler::get_object_count() const {
  uint32_t count = 0;
  for (const EntrySelection& selection : selections_) {
    count += selection.indexes.cardinality();
  }
  return count;
}

void PackAssembler::write_pack(Sink& output) const {
  git::PackStreamWriter pack(output, reader_.get_algorithm(), get_object_count());
  write_entries(pack);
  pack.finish();
}

void PackAssembler::write_entries(Sink& output) const {
  // The adapter keeps the final flush from reaching `output`.
  CallbackSink adapter([&](ByteView bytes) { output.write(bytes); });
  BufferedSink buffered(adapter, kOutputBufferBytes);
  EntryEncoder encoder(reader_, options_, buffered);
  for (const EntrySelection& selection : selections_) {
    encoder.encode(selection);
  }
  buffered.flush();
}

void write_zlib_stream(const ObjectReader& reader, Ordinal ordinal, Sink& output) {
  const EntryLocation location = reader.locate(ordinal);
  const EntryKind kind = location.get_entry().kind;
  if (kind == EntryKind::manifest) {
    write_joined_chunks(reader, location, output);
    return;
  }
  const ContentPointer entry =
      kind == EntryKind::delta
          ? reencode_entry({location})
          : std::make_shared<const Bytes>(location.segment->read_entry(location.index));
  output.write(split_pack_entry(reader.get_algorithm(), *entry).zlib_stream);
}

Bytes encode_whole_entry(const ObjectReader& reader, Ordinal ordinal) {
  Bytes entry;
  git::append_entry_header(entry, {.type = git::to_entry_type(reader.get_type(ordinal)),
                                   .inflated_size = reader.get_size(ordinal)});
  MemorySink sink(entry);
  write_zlib_stream(reader, ordinal, sink);
  return entry;
}

}  // namespace weir::storage
