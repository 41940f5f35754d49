// The content that the workspaces of one user on one host share (docs/users/host-store.md).
//
// No workspace depends on it: what is read from it is verified, and then copied or hard-linked. So
// any of its files may be deleted at any moment, and a failure to write is not an error.

#pragma once

#include <memory>

#include "client/host_store/download_locks.h"
#include "client/host_store/stored_blob_groups.h"
#include "client/host_store/stored_chunks.h"
#include "client/host_store/stored_packs.h"
#include "client/host_store/stored_pieces.h"
#include "client/store/config.h"

namespace weir::client {

// Creates the user's directory. If weir.cacheSize is 0, the result has the default bound. It
// returns nullopt and throws as HostStore::open() does for a directory that cannot be used.
std::optional<StoreOptions> prepare_host_store(const Config& config);

// The part of the host store that belongs to one repository URL. Thread-safe.
class HostStore {
 public:
  // Returns null if weir.cacheSize is 0, or if the default directory cannot be used. For a
  // weir.cacheDirectory that cannot be used it throws invalid_input or permission_denied.
  static std::shared_ptr<HostStore> open(const Config& config, std::string_view url,
                                         StoreUse use = StoreUse::foreground);

  HostStore(StoreOptions options, std::string_view repository_key);

  StoreDirectory& get_directory() { return directory_; }
  StoredPacks& get_packs() { return packs_; }
  StoredBlobGroups& get_blob_groups() { return groups_; }
  StoredPieces& get_pieces() { return pieces_; }
  StoredChunks& get_chunks() { return chunks_; }
  DownloadLocks& get_locks() { return locks_; }

  using PieceAcceptor = absl::FunctionRef<void(const PieceView&)>;
  using ResponseAcceptor = absl::FunctionRef<void(ByteView)>;

  // Calls `accept` with the stored response to `key`. If there is none, or `accept` throws
  // corruption, calls `download`, which passes each response to its argument. If `stores_response`,
  // the workspaces that need it at once download it once.
  void read_or_download(ByteView key, bool stores_response, PieceAcceptor accept,
                        absl::FunctionRef<void(ResponseAcceptor)> download);
  // Whether the slices of a history of this size are worth a second copy.
  bool should_keep_history(uint64_t byte_count) const;

  // Follows a change of a workspace's packs, which were `old_packs`: it offers the new packs of
  // blobs to other workspaces, and frees the removed ones.
  void update_packs(const PackList& old_packs, const ObjectStore& objects);

 private:
  StoreDirectory directory_;
  DownloadLocks locks_{directory_};
  StoredPacks packs_{directory_};
  StoredBlobGroups groups_{directory_};
  StoredPieces pieces_{directory_};
  StoredChunks chunks_{directory_};
};

// Commits and trees are in other packs than blobs, and a large blob has a pack to itself.
enum class PackKind : uint8_t { empty, history, small_blobs, large_blob };
PackKind classify_pack(const Pack& pack);

// Returns the id of the blob if `pack` holds one large blob and nothing else.
std::optional<git::ObjectId> find_sole_large_blob(const Pack& pack);

}  // namespace weir::client
