#include "client/following/followed_blobs.h"

#include <algorithm>

#include "client/store/pack_merge.h"
#include "client/store/pack_writer.h"
#include "client/workspace/sparse/profiles.h"
#include "git/tree_diff.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr size_t kMaxSmallPackCount = 8;
// Each thread opens a connection, and a background fetch needs no low latency.
constexpr size_t kThreadCount = 1;

bool has_any_object(const Pack& pack, const absl::flat_hash_set<git::ObjectId>& ids) {
  const git::PackIndex& index = pack.get_index();
  for (uint32_t position = 0; position < index.get_entry_count(); ++position) {
    if (ids.contains(index.get_id(position))) {
      return true;
    }
  }
  return false;
}

int64_t get_modification_time(const Path& path) {
  return std::chrono::system_clock::to_time_t(
      std::chrono::file_clock::to_sys(last_write_time(path)));
}

}  // namespace

FollowedBlobs::FollowedBlobs(const Path& followed_directory, LocalRepository& repository,
                             HostStore& host_store)
    : directory_(followed_directory / "blobs"), repository_(repository), host_store_(host_store) {}

ObjectStore FollowedBlobs::open_objects() const {
  // The workspace supplies the bases of deltas.
  return {directory_, repository_.get_algorithm(), repository_.get_objects().get_directory()};
}

std::optional<git::Object> FollowedBlobs::try_read(const git::ObjectId& id) const {
  return open_objects().try_read(id);
}

void FollowedBlobs::fetch_blobs(FetchContext& context, BlobRequest request, BlobConsumer& consumer,
                                TransferProgress& progress) {
  ObjectStore objects = open_objects();
  const size_t planned_count = request.blobs.size();
  std::erase_if(request.blobs,
                [&](const RequestedObject& blob) { return objects.contains(blob.id); });
  if (2 * request.blobs.size() < planned_count) {
    request.checkout.reset();  // Its bundles would mostly repeat earlier rounds.
  }
  if (!request.blobs.empty()) {
    throw_if_missing(download_objects(context, objects, request, consumer, progress).missing);
  }
}

void FollowedBlobs::compact_packs(const absl::flat_hash_set<git::ObjectId>& needed_ids,
                                  int64_t min_unix_time) {
  const ObjectStore objects(directory_, repository_.get_algorithm());
  remove_stale_pack_files(objects);
  const PackList old_packs = objects.get_packs();
  const Path linked_directory = repository_.get_objects().get_directory() / "pack";
  for (const PackPointer& pack : old_packs) {
    const Path& path = pack->get_path();
    if (exists(linked_directory / path.filename()) ||
        (get_modification_time(path) < min_unix_time && !has_any_object(*pack, needed_ids))) {
      remove_pack_files(path);
    }
  }
  objects.refresh();
  // The pack of a large blob stays by itself, since the host store finds chunks in it.
  merge_small_packs(objects, {.max_small_pack_count = kMaxSmallPackCount,
                              .large_pack_bytes = wire::kLargeBlobBytes / 2});
  host_store_.update_packs(old_packs, objects);
  host_store_.update_packs({}, objects);  // The store may have dropped its links to some.
}

git::SparseProfile add_profile_directory(const git::SparseProfile& cone) {
  std::vector<std::string> directories = cone.get_directories();
  directories.emplace_back(kProfileDirectory);
  return cone.is_full() ? cone : git::SparseProfile::from_directories(std::move(directories));
}

BlobRequest plan_followed_blobs(const git::ObjectSource& trees, const git::SparseProfile& base_cone,
                                const git::ObjectId& base_tree, const git::SparseProfile& cone,
                                const git::ObjectId& target_tree) {
  BlobRequest request{.checkout = wire::CheckoutRequest{.target_tree = target_tree},
                      .thread_count = kThreadCount};
  const git::SparseProfile scope = add_profile_directory(cone);  // A sync reads the profiles again.
  if (!cone.is_full()) {
    request.checkout->cone_directories = cone.get_directories();
  }
  if (!base_tree.is_zero()) {
    request.checkout->base_tree = base_tree;
  }
  const auto is_blob = [](const git::TreeEntry* entry) {
    return entry != nullptr && !entry->is_gitlink();
  };
  git::diff_trees(trees, base_tree, target_tree, [&](const git::TreeChange& change) {
    if (change.is_tree()) {
      return change.new_entry != nullptr && scope.get_coverage(change.path) != git::Coverage::none;
    }
    if (is_blob(change.new_entry) && scope.includes_file(change.path)) {
      request.blobs.push_back({change.new_entry->id, is_blob(change.old_entry)
                                                         ? std::optional(change.old_entry->id)
                                                         : std::nullopt});
    }
    return false;
  });
  if (base_cone == cone || base_tree.is_zero()) {
    return request;
  }
  // The files that enter the cone are needed even if they have not changed.
  absl::flat_hash_set<git::ObjectId> planned_ids;
  for (const RequestedObject& blob : request.blobs) {
    planned_ids.insert(blob.id);
  }
  const git::ObjectId empty_tree(target_tree.get_algorithm());
  git::diff_trees(trees, empty_tree, target_tree, [&](const git::TreeChange& change) {
    if (change.is_tree()) {
      return cone.get_coverage(change.path) != git::Coverage::none &&
             base_cone.get_coverage(change.path) != git::Coverage::full;
    }
    if (is_blob(change.new_entry) && cone.includes_file(change.path) &&
        !base_cone.includes_file(change.path) && planned_ids.insert(change.new_entry->id).second) {
      request.blobs.push_back({change.new_entry->id});
    }
    return false;
  });
  return request;
}

}  // namespace weir::client
