#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <mutex>

#include "replication/state/table.h"
#include "server/metrics/metrics.h"
#include "server/repository/disk_space.h"

namespace weir::server {

// The bytes of one piece of a bundle, in memory or in an open file. Copies share them. Thread-safe.
class PieceContent {
 public:
  // These compute the checksum.
  explicit PieceContent(std::shared_ptr<const Bytes> bytes);
  explicit PieceContent(Bytes bytes)
      : PieceContent(std::make_shared<const Bytes>(std::move(bytes))) {}

  uint64_t get_size() const { return size_; }
  // Detects accidental damage, on a disk or between nodes.
  uint64_t get_checksum() const { return checksum_; }
  // Needs little memory, however long `output` blocks.
  void write_to(Sink& output) const;

 private:
  friend class PieceStore;
  PieceContent() = default;

  uint64_t compute_content_checksum() const;

  uint64_t size_ = 0;
  uint64_t checksum_ = 0;
  std::shared_ptr<const Bytes> bytes_;  // If it is null, the bytes start `file_`.
  std::shared_ptr<const File> file_;
};

// The pieces of bundles on this node's disk. It evicts the least recently used first, and survives
// a restart. Nothing is synced: a file is checked at each read, and any failure is a miss.
// Thread-safe.
//
// A file is named VERSION-REPOSITORY-KEY_HASH. It holds the piece, its key, the key's length
// in 4 bytes, and an 8-byte checksum of the name and the piece.
class PieceStore {
 public:
  // Creates `directory`, or adopts the files in it. `disk` must outlive the store.
  PieceStore(Path directory, uint64_t capacity_bytes, const DiskSpace& disk, Metrics& metrics);

  std::optional<PieceContent> find_piece(replication::RepositoryId repository, ByteView key);
  // Reads no file, so find_piece() may still miss.
  bool has_piece(replication::RepositoryId repository, ByteView key) const;
  // Calls for one key must not overlap. It stores nothing if that fails or the piece does not fit.
  void add_piece(replication::RepositoryId repository, ByteView key, const PieceContent& content);

  void remove_piece(replication::RepositoryId repository, ByteView key);
  // Removes the repository's pieces whose keys `is_obsolete` accepts, or cannot be read.
  void remove_pieces(replication::RepositoryId repository,
                     absl::FunctionRef<bool(ByteView key)> is_obsolete);
  std::vector<replication::RepositoryId> list_repositories() const;

  // Evicts pieces until they take at most the capacity, and half of the space that pushes could
  // use without them. So a disk that fills up gets all of that space back.
  void enforce_limit() { make_room(0); }
  uint64_t get_used_bytes() const;

 private:
  using Address = std::pair<replication::RepositoryId, Bytes>;  // With the hash of the key.
  struct Entry {
    Address address;
    uint64_t cost_bytes = 0;
  };

  static Address make_address(replication::RepositoryId repository, ByteView key);
  static std::optional<Entry> parse_file_name(std::string_view name);
  Path get_path(const Entry& entry) const;
  // Throws corruption or io_failure.
  PieceContent read_piece(const Entry& entry) const;
  // Returns whether `cost_bytes` more are then within the limit.
  bool make_room(uint64_t cost_bytes);
  void add_entry(Entry entry);
  void drop_damaged_piece(const Address& address, const Error& error);
  // Returns whether there was an entry for `address`.
  bool remove_entry(const Address& address);

  const Path directory_;
  const uint64_t capacity_bytes_;
  const DiskSpace& disk_;
  prometheus::Counter& damaged_count_;

  mutable std::mutex mutex_;  // Guards the fields below. It is never held during I/O.
  std::list<Entry> entries_;  // Most recently used first.
  absl::flat_hash_map<Address, std::list<Entry>::iterator> positions_;
  absl::flat_hash_map<replication::RepositoryId, size_t> counts_by_repository_;
  uint64_t used_bytes_ = 0;
};

}  // namespace weir::server
