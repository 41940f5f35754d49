#include "storage/ingest/entry_writer.h"

#include <tbb/parallel_sort.h>

namespace weir::storage {
namespace {

// The new objects and their bases.
std::vector<uint32_t> list_needed_objects(const PackObjects& objects) {
  std::vector<bool> is_needed(objects.get_count());
  std::vector<uint32_t> needed;
  for (uint32_t index = 0; index < objects.get_count(); ++index) {
    if (!objects[index].is_new) {
      continue;
    }
    for (uint32_t link = index; !is_needed[link]; link = objects[link].base_index) {
      is_needed[link] = true;
      needed.push_back(link);
      if (objects[link].form != StoredForm::spooled_delta) {
        break;
      }
    }
  }
  return needed;
}

// Blobs come first. Families keep the order of their roots in the pack, where Git has put the
// objects of recent commits and of neighbouring paths together.
void sort_in_storage_order(const PackObjects& objects, std::vector<uint32_t>& indexes) {
  const auto get_key = [&](uint32_t index) {
    const PackObject& object = objects[index];
    return std::tuple(object.type != git::ObjectType::blob, object.root_index, object.depth, index);
  };
  tbb::parallel_sort(indexes,
                     [&](uint32_t left, uint32_t right) { return get_key(left) < get_key(right); });
}

ByteView get_stored_bytes(const ReceivedPack& received, const VerifiedPack& verified,
                          uint32_t index) {
  const StoredForm form = verified.objects[index].form;
  if (form == StoredForm::recompressed || form == StoredForm::chunked) {
    const SpoolRange range = verified.encoded_ranges.at(index);
    return verified.encoded_data.substr(range.offset, range.size);
  }
  const uint64_t end =
      index + 1 < received.offsets.size() ? received.offsets[index + 1] : received.data.size();
  return received.data.substr(received.offsets[index], end - received.offsets[index]);
}

}  // namespace

uint64_t write_objects(const ReceivedPack& received, const VerifiedPack& verified,
                       SegmentWriter& writer) {
  std::vector<uint32_t> indexes = list_needed_objects(verified.objects);
  sort_in_storage_order(verified.objects, indexes);
  std::vector<EntryIndex> entry_indexes(verified.objects.get_count());
  uint64_t written_bytes = 0;
  for (const uint32_t index : indexes) {
    const PackObject& object = verified.objects[index];
    const EntryDescription description{object.id, object.type, object.size};
    const ByteView bytes = get_stored_bytes(received, verified, index);
    written_bytes += bytes.size();
    if (object.form == StoredForm::spooled_delta) {
      const PackEntryView delta = split_pack_entry(object.id.get_algorithm(), bytes);
      entry_indexes[index] = writer.add_delta(description, entry_indexes[object.base_index],
                                              delta.header.inflated_size, delta.zlib_stream);
    } else {
      const bool is_chunked = object.form == StoredForm::chunked;
      entry_indexes[index] =
          writer.add_entry(description, is_chunked ? EntryKind::manifest : EntryKind::full, bytes);
    }
  }
  return written_bytes;
}

}  // namespace weir::storage
