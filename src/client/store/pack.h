#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "git/pack_format.h"
#include "git/pack_index.h"
#include "platform/file.h"

namespace weir::client {

// A mapped pack with its index. It stays readable after its files are removed. Thread-safe.
class Pack {
 public:
  // `path` names the .pack file. Throws io_failure, or corruption if the two files do not match.
  Pack(const Path& path, git::HashAlgorithm algorithm);

  const Path& get_path() const { return path_; }
  // No other Pack of this process ever has the same number.
  uint64_t get_serial_number() const { return serial_number_; }
  const git::PackIndex& get_index() const { return index_; }
  // The file without its trailer. The offsets in the index count from its start.
  ByteView get_data() const { return data_; }
  // The bytes from the entry at `offset` to the trailer. Throws corruption for a bad offset.
  ByteView get_data_from(uint64_t offset) const;

  // The whole .pack and .idx files.
  ByteView get_pack_file() const { return pack_file_.get_data(); }
  ByteView get_index_file() const { return index_file_.get_data(); }

  // Whether it has a .promisor file: its objects came from a remote that can send them again.
  bool is_promisor() const { return is_promisor_; }
  // Creates that file, durably. The remote must have every object of the pack.
  void mark_as_promisor() const;

 private:
  Pack(const File& file, git::HashAlgorithm algorithm);
  git::PackIndex open_index(git::HashAlgorithm algorithm);

  Path path_;
  uint64_t serial_number_;
  MappedFile index_file_;
  MappedFile pack_file_;
  std::optional<Bytes> converted_index_;  // Replaces an index file of version 1.
  git::PackIndex index_;
  ByteView data_;
  mutable std::atomic<bool> is_promisor_;
};

using PackPointer = std::shared_ptr<const Pack>;
using PackList = std::vector<PackPointer>;

// Returns the index in `packs` of a pack that has `id`, and the position in that pack's index. It
// starts with this thread's last hit, since objects that are read together were fetched together.
std::optional<std::pair<size_t, uint32_t>> find_in_packs(const PackList& packs,
                                                         const git::ObjectId& id);

struct PackedLocation {
  PackPointer pack;
  uint64_t offset = 0;
};

// Removes the .pack file `path` and its companion files, in an order that is safe for readers.
void remove_pack_files(const Path& path);

}  // namespace weir::client
