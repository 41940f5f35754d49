// History that a follower has fetched ahead into the host store (docs/internals/following.md).
//
// It is a sequence of increments. Each holds the objects that its tips reach and its prerequisites
// do not, and each prerequisite is in the workspace or in an earlier increment. A fetch offers the
// tips as haves, and then imports only what its wants reach. So the cluster still decides every
// fetch, and the workspace gets the commits that it would have got without a follower.

#pragma once

#include "client/store/local_repository.h"
#include "client/store/pack_reader.h"
#include "util/schema.h"
#include "wire/history.h"

namespace weir::client {

class HostStore;

// The parent of the followed directories of all workspaces.
Path get_followed_root(HostStore& host_store);
// The directory in `host_store` for the followed data of `repository`. A rename of the workspace
// does not change it. Nothing relies on its belonging to that workspace.
Path get_followed_directory(HostStore& host_store, LocalRepository& repository);

// Replaces `path` in one step, with a checksum and without a sync.
void write_checked_file(const Path& path, ByteView content);
// Returns nullopt if the file is absent or damaged.
std::optional<Bytes> read_checked_file(const Path& path);

struct HistoryIncrement {
  // Returns nullopt if a file is absent, or if the record or an index is damaged.
  static std::optional<HistoryIncrement> open(const Path& directory, git::HashAlgorithm algorithm);
  // Makes `directory` an increment. It computes the checksums of `packs`, which are in it.
  void write_record() const;

  bool contains(const git::ObjectId& id) const { return find_in_packs(packs, id).has_value(); }
  // Throws io_failure, and removes the increment, if a pack is damaged.
  void verify_packs() const;

  Path directory;  // A Git objects directory.
  PackList packs;
  std::vector<git::ObjectId> tips;           // Commits.
  std::vector<git::ObjectId> prerequisites;  // Commits.
  std::vector<git::ObjectId> boundary;       // Commits that came without their parents.
  std::string filter;
  int64_t unix_time = 0;                 // Of its fetch.
  std::vector<uint64_t> data_checksums;  // Parallel to `packs`.
};

// The directories of all increments, usable or not, oldest first.
std::vector<Path> list_increment_directories(const Path& followed_directory);
// A directory that follows all of those.
Path get_next_increment_directory(const Path& followed_directory);

// The increments that `repository` can use and has not imported. They stay readable if their files
// are removed. Not thread-safe.
class FollowedHistory {
 public:
  // `repository` must outlive this object. `haves` are the workspace's own.
  FollowedHistory(const Path& followed_directory, LocalRepository& repository,
                  std::span<const git::ObjectId> haves);

  const std::vector<HistoryIncrement>& get_increments() const { return increments_; }
  // Returns the index of the first increment that has `id`.
  std::optional<size_t> find_increment(const git::ObjectId& id) const;
  // Returns unverified content. Thread-safe. Throws corruption.
  std::optional<git::Object> try_read_object(const git::ObjectId& id) const;

  // Returns `request` as it would be if the workspace had every increment.
  wire::HistoryRequest extend_request(wire::HistoryRequest request) const;

  // Stores in the workspace those of `ids` that are followed, with all that they reach. An
  // increment that is needed whole is hard-linked. After a failure or a crash, whatever has become
  // visible is complete. Throws io_failure if the followed data is damaged.
  void import_objects(std::span<const git::ObjectId> ids) const;

 private:
  LocalRepository& repository_;
  std::vector<HistoryIncrement> increments_;
  mutable PackReader reader_;
};

}  // namespace weir::client
