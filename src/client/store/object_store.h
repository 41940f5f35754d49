#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "client/store/pack.h"
#include "util/error.h"

namespace weir::client {

class PackReader;

// An alternate with this suffix is served by a mount, and only pretends to hold blobs
// (virtual/blob_alternate.h). It is meant for stock Git, so ObjectStore ignores it.
inline constexpr std::string_view kVirtualAlternateSuffix = "weir-virtual/control/objects";

// The stored copy of an object cannot be decoded, or does not hash to its id. Its code is
// corruption.
class DamagedObjectError final : public Error {
 public:
  DamagedObjectError(const git::ObjectId& id, const Error& cause)
      : Error(ErrorCode::corruption, "the local copy of object {} is damaged: {}", id,
              cause.what()),
        id_(id) {}

  const git::ObjectId& get_id() const { return id_; }

 private:
  git::ObjectId id_;
};

// Reads a Git objects directory and its alternates: packs and loose objects. It never fetches.
// Each read of content hashes it; damaged data throws DamagedObjectError. Thread-safe.
//
// It suits a process that runs for weeks: a pack whose file was removed is unmapped at the next
// refresh() or miss, once no reader uses it.
class ObjectStore final : public git::ObjectSource {
 public:
  // `directory` is such as .git/objects. It need not exist until a pack is written.
  // `alternate` is read as if the directory's own list of alternates had it.
  ObjectStore(Path directory, git::HashAlgorithm algorithm, Path alternate = {});
  ~ObjectStore() override;

  // Bounds the cache of delta bases. Call it before any other thread uses the store.
  void limit_base_cache(uint64_t byte_count);
  void clear_base_cache() const;

  git::HashAlgorithm get_algorithm() const override { return algorithm_; }
  const Path& get_directory() const { return directory_; }

  // Uses cached directory listings, so it suits thousands of absent ids. It knows the packs written
  // through this store, but may miss what another process added since construction or refresh().
  bool contains(const git::ObjectId& id) const;
  // The same for many ids, several times faster.
  std::vector<bool> contains_each(std::span<const git::ObjectId> ids) const;

  // These look at the directory again before they report an object as absent.
  std::optional<git::Object> try_read(const git::ObjectId& id) const override;
  // The header is not verified, since that would need the content.
  std::optional<git::ObjectHeader> try_read_header(const git::ObjectId& id) const;
  // Writes the content, in constant memory unless it is stored as a delta. Throws not_found. The
  // hash is compared after the last write, so the caller discards the output after an exception.
  void read_to_sink(const git::ObjectId& id, Sink& output) const;
  // As read_to_sink(), without output.
  void verify_object(const git::ObjectId& id) const;

  // For copying an entry without inflating it. It uses the same listings as contains().
  std::optional<PackedLocation> find_packed(const git::ObjectId& id) const;

  // The distinct ids that start with the hex digits `prefix`, at most `max_count` of them.
  std::vector<git::ObjectId> find_by_prefix(std::string_view prefix, size_t max_count) const;

  // The packs of this directory and of its alternates.
  PackList get_packs() const;
  // The loose objects of this directory and of its alternates.
  std::vector<git::ObjectId> list_loose_objects() const;

  // Finds the packs, alternates and loose objects that were added or removed.
  void refresh() const;

 private:
  struct Snapshot;

  // Threads use different slots, each with its own copy of the current snapshot, so that parallel
  // readers share neither a mutex nor a reference count.
  struct alignas(64) Slot {
    std::mutex mutex;
    std::shared_ptr<const Snapshot> snapshot;
  };

  std::shared_ptr<const Snapshot> get_snapshot() const;
  void rescan(bool is_loose_listing_reset) const;
  // Calls `read` with the object's pack and offset, or its LooseObject. Returns false if it is
  // absent.
  template <typename Read>
  bool read_stored(const git::ObjectId& id, Read read) const;

  const Path directory_;
  const Path alternate_;
  const git::HashAlgorithm algorithm_;
  std::unique_ptr<PackReader> pack_reader_;

  mutable std::mutex rescan_mutex_;  // Taken before that of a slot.
  mutable std::array<Slot, 32> slots_;
};

}  // namespace weir::client
