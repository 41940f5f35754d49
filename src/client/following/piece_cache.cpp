#include "client/following/piece_cache.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/fetch/followed_history.h"
#include "client/fetch/followed_pieces.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "util/text.h"
#include "wire/bundles.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// Shared bundles also hold intermediate versions. Past this many for each blob that is needed, a
// node plans a bundle for this follower alone.
constexpr uint64_t kMaxExcessFactor = 3;
// A sync gets this share of a merge by id, which costs less than following the branch twice.
constexpr size_t kMaxMissingShareDivisor = 32;

// Returns nullopt for a local commit, and from a node without bundles.
std::optional<wire::BundlePlan> request_plan(Remote& remote, const BlobRequest& request) {
  const Bytes body = wire::BundleRequest{.checkout = request.checkout.value(),
                                         .base_commit = request.base_commit,
                                         .target_commit = request.target_commit,
                                         .max_blob_count = kMaxExcessFactor * request.blobs.size()}
                         .encode();
  try {
    return remote.download_message<wire::BundlePlan>(
        {.endpoint = std::string(wire::kBundlePlanEndpoint), .body = body});
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
    return std::nullopt;
  }
}

std::string get_piece_name(const RemoteRequest& request) {
  return encode_hex(compute_sha256(request.endpoint));
}

}  // namespace

PieceCache::PieceCache(const Path& followed_directory)
    : directory_(followed_directory / kFollowedPieceDirectoryName) {}

std::vector<RequestedObject> PieceCache::fetch_pieces(
    FetchContext& context, std::string_view ref_name, const BlobRequest& request,
    const std::vector<std::string>& added_directories, FollowThrottle& throttle) {
  if (is_mostly_followed(ref_name, request)) {
    return {};
  }
  std::optional<wire::BundlePlan> plan = request_plan(context.remote, request);
  if (!plan) {
    throw Error(ErrorCode::not_found, "the cluster has no bundles from HEAD to this ref");
  }
  if (!added_directories.empty()) {
    BlobRequest snapshot = request;
    snapshot.checkout = {.target_tree = request.checkout->target_tree};
    if (!added_directories.front().empty()) {  // The empty path is the whole tree.
      snapshot.checkout->cone_directories = added_directories;
    }
    snapshot.base_commit.reset();
    const auto added = request_plan(context.remote, snapshot).value_or(wire::BundlePlan());
    std::ranges::copy(added.pieces, std::back_inserter(plan->pieces));
    std::ranges::copy(added.excluded_blobs, std::back_inserter(plan->excluded_blobs));
  }
  absl::flat_hash_map<git::ObjectId, uint64_t> excluded_sizes;
  for (const wire::LargeBlob& blob : plan->excluded_blobs) {
    excluded_sizes.emplace(blob.id, blob.size);
  }
  proto::FollowedPieceList list;
  std::vector<RequestedObject> large_blobs;
  for (const RequestedObject& blob : request.blobs) {
    const auto excluded = excluded_sizes.extract(blob.id);
    if (excluded && excluded.mapped() >= wire::kLargeBlobBytes) {
      large_blobs.push_back({blob.id});
      continue;
    }
    if (excluded) {
      plan->pieces.push_back({.key = wire::encode_single_blob_key(blob)});
    }
    list.add_blob_hashes(compute_checksum(blob.id.get_bytes()));
  }
  std::vector<RemoteRequest> requests;
  for (const wire::BundlePiece& piece : plan->pieces) {
    RemoteRequest piece_request{
        .endpoint = fmt::format("{}/{}", wire::kBundlePieceEndpoint, encode_hex(piece.key)),
        .affinity = wire::compute_piece_affinity(piece.key)};
    list.add_piece_names(get_piece_name(piece_request));
    if (!exists(directory_ / get_piece_name(piece_request))) {
      requests.push_back(std::move(piece_request));
    }
  }
  list.set_base_tree(Bytes(request.checkout->base_tree.value_or(git::ObjectId()).get_bytes()));
  // The list comes first, so that a sync can use the pieces that have arrived by then.
  create_directories(directory_);
  write_checked_file(get_list_path(ref_name), list.SerializeAsString());

  const std::unique_ptr<Prefetch> prefetch = context.prefetch(requests);
  Bytes buffer;
  for (const RemoteRequest& piece_request : requests) {
    size_t size = 0;
    context.download_piece(piece_request, /*stores_piece=*/false, buffer,
                           [&](const PieceView& piece) {
                             size = piece.content.size();
                             throttle.add_expected_content(size);
                             context.host_store->get_directory().add_file(
                                 directory_ / get_piece_name(piece_request), piece.content);
                           });
    // Other hosts wait for prefetched pieces, so those arrive at the speed of the network.
    throttle.add_received(TransferPhase::blobs, 0, prefetch ? 0 : size);
  }
  return large_blobs;
}

void PieceCache::remove_unused_pieces(std::span<const wire::Ref> refs,
                                      const git::ObjectId& base_tree, int64_t min_unix_time) const {
  absl::flat_hash_set<std::string> kept_names;
  for (const wire::Ref& ref : refs) {
    kept_names.insert(get_list_path(ref.name).filename().string());
  }
  for (const auto& [path, list] : read_piece_lists(directory_)) {
    const std::string name = path.filename().string();
    const int64_t time =
        try_get_entry_status(path).value_or(FileStatus()).modification_time.seconds;
    if (kept_names.contains(name) ||
        (time >= min_unix_time && list.base_tree() == base_tree.get_bytes())) {
      kept_names.insert(name);
      kept_names.insert(list.piece_names().begin(), list.piece_names().end());
    }
  }
  for (const Path& path : exists(directory_) ? list_directory(directory_) : std::vector<Path>()) {
    if (!kept_names.contains(path.filename().string())) {
      try_remove_file(path);
    }
  }
}

bool PieceCache::is_mostly_followed(std::string_view ref_name, const BlobRequest& request) const {
  const git::ObjectId base_tree = request.checkout->base_tree.value_or(git::ObjectId());
  absl::flat_hash_set<uint64_t> missing_hashes;
  for (const RequestedObject& blob : request.blobs) {
    missing_hashes.insert(compute_checksum(blob.id.get_bytes()));
  }
  const size_t needed_count = missing_hashes.size();
  size_t other_ref_count = 0;
  const auto is_present = [&](const std::string& name) { return exists(directory_ / name); };
  for (const auto& [path, list] : read_piece_lists(directory_)) {
    if (list.base_tree() == base_tree.get_bytes() &&
        std::ranges::all_of(list.piece_names(), is_present)) {
      const size_t old_count = missing_hashes.size();
      for (const uint64_t hash : list.blob_hashes()) {
        missing_hashes.erase(hash);
      }
      other_ref_count += path == get_list_path(ref_name) ? 0 : old_count - missing_hashes.size();
    }
  }
  return 2 * other_ref_count > needed_count &&
         kMaxMissingShareDivisor * missing_hashes.size() < needed_count;
}

Path PieceCache::get_list_path(std::string_view ref_name) const {
  return directory_ / fmt::format("{:x}{}", compute_checksum(ref_name), kPieceListExtension);
}

}  // namespace weir::client
