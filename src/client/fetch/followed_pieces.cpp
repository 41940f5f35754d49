#include "client/fetch/followed_pieces.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/fetch/blob_source.h"
#include "client/fetch/followed_history.h"
#include "client/host_store/host_store.h"
#include "platform/file_system.h"

namespace weir::client {
namespace {

// Reading a list's pieces costs less than a download if this share of their blobs is needed.
constexpr size_t kMinNeededShareDivisor = 32;

// The follower and eviction may remove any file meanwhile.
std::vector<Path> try_list_directory(const Path& directory) {
  try {
    return list_directory(directory);
  } catch (const std::runtime_error&) {
    return {};
  }
}

// A damaged piece leaves its blobs pending.
void receive_followed_piece(BlobTransfer& transfer, const Path& path,
                            BlobTransfer::Buffers& buffers) {
  std::shared_ptr<const MappedFile> file;
  try {
    file = std::make_shared<const MappedFile>(path);
  } catch (const Error&) {
    return;
  }
  try {
    transfer.receive_piece(file->get_data(), buffers, {.is_chained = true, .file = file});
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corruption) {
      throw;
    }
    try_remove_file(path);
  }
}

class FollowedPieceSource final : public BlobSource {
 public:
  void supply_blobs(BlobTransfer& transfer) override {
    const Path root = get_followed_root(*transfer.get_context().host_store);
    std::vector<Path> paths;
    absl::flat_hash_set<std::string> names;
    for (const Path& followed_directory : try_list_directory(root)) {
      const Path directory = followed_directory / kFollowedPieceDirectoryName;
      for (const auto& [path, list] : read_piece_lists(directory)) {
        if (!is_needed(transfer, list)) {
          continue;
        }
        for (const std::string& name : list.piece_names()) {
          if (exists(directory / name) && names.insert(name).second) {
            paths.push_back(directory / name);
          }
        }
      }
    }
    transfer.run_downloads(transfer.get_context(), paths.size(),
                           [&](size_t index, BlobTransfer::Buffers& buffers) {
                             receive_followed_piece(transfer, paths[index], buffers);
                           });
  }

 private:
  bool is_needed(BlobTransfer& transfer, const proto::FollowedPieceList& list) {
    if (pending_hashes_.empty()) {
      const RequestedBlobs& blobs = transfer.get_blobs();
      for (const size_t index : blobs.list_pending()) {
        pending_hashes_.insert(compute_checksum(blobs.get_blob(index).id.get_bytes()));
      }
    }
    const auto needed_count = static_cast<size_t>(std::ranges::count_if(
        list.blob_hashes(), [&](uint64_t hash) { return pending_hashes_.contains(hash); }));
    return std::cmp_greater(needed_count * kMinNeededShareDivisor, list.blob_hashes_size());
  }

  absl::flat_hash_set<uint64_t> pending_hashes_;
};

}  // namespace

std::vector<std::pair<Path, proto::FollowedPieceList>> read_piece_lists(
    const Path& piece_directory) {
  std::vector<std::pair<Path, proto::FollowedPieceList>> lists;
  for (const Path& path : try_list_directory(piece_directory)) {
    if (path.extension() == kPieceListExtension) {
      proto::FollowedPieceList& list = lists.emplace_back(path, proto::FollowedPieceList()).second;
      try {
        list = parse_message<proto::FollowedPieceList>(read_checked_file(path).value_or(""));
      } catch (const Error&) {
        continue;
      }
    }
  }
  return lists;
}

std::unique_ptr<BlobSource> create_followed_piece_source() {
  return std::make_unique<FollowedPieceSource>();
}

}  // namespace weir::client
