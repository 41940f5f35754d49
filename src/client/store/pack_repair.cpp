#include "client/store/pack_repair.h"

#include "client/store/object_copier.h"
#include "client/store/pack_merge.h"

namespace weir::client {
namespace {

// Each repair replaces one damaged pack.
constexpr int kMaxRepairCount = 128;

bool is_object_intact(const ObjectStore& store, const git::ObjectId& id) {
  try {
    store.verify_object(id);
    return true;
  } catch (const Error& error) {
    // A damaged id or fan-out entry makes the search of the index miss the entry.
    if (error.get_code() != ErrorCode::corruption && error.get_code() != ErrorCode::not_found) {
      throw;
    }
    return false;
  }
}

// Returns the number of dropped objects. If it is zero, nothing has changed.
size_t drop_damaged_objects(const ObjectStore& store, const git::ObjectId& id) {
  const File merge_lock = exclude_pack_merges(store);
  store.refresh();
  const std::optional<PackedLocation> location = store.find_packed(id);
  if (!location || !location->pack->is_promisor() ||
      location->pack->get_path().parent_path() != store.get_directory() / "pack") {
    return 0;
  }
  const git::PackIndex& index = location->pack->get_index();
  ObjectCopier copier(store);
  size_t dropped_count = 0;
  for (uint32_t position = 0; position < index.get_entry_count(); ++position) {
    if (is_object_intact(store, index.get_id(position))) {
      copier.copy_object(index.get_id(position));
    } else {
      ++dropped_count;
    }
  }
  if (dropped_count > 0) {
    copier.commit();
    remove_pack_files(location->pack->get_path());
    store.refresh();
  }
  return dropped_count;
}

}  // namespace

void run_with_pack_repair(const ObjectStore& store, absl::FunctionRef<void(std::string_view)> warn,
                          absl::FunctionRef<void(bool is_repeated)> step) {
  for (int repair_count = 0;; ++repair_count) {
    try {
      step(repair_count > 0);
      return;
    } catch (const DamagedObjectError& error) {
      if (repair_count == kMaxRepairCount || drop_damaged_objects(store, error.get_id()) == 0) {
        throw;
      }
      warn(fmt::format("{}; fetching it again", error.what()));
    }
  }
}

}  // namespace weir::client
