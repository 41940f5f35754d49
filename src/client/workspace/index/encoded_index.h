// Git's index file, versions 2 to 4, including the sparse index.

#pragma once

#include <memory>
#include <span>
#include <vector>

#include "client/store/config.h"
#include "client/workspace/index/cache_tree.h"
#include "client/workspace/index/index_record.h"
#include "platform/file.h"

namespace weir::client {

// What an index file holds besides its entries and its TREE extension. Git rebuilds the optional
// extensions that are not here.
struct IndexFormat {
  bool compresses_paths = false;  // Version 4. Otherwise it is 2, or 3 if an entry needs that.
  bool omits_checksum = false;    // index.skipHash
  // EOIE and IEOT, which let Git read the entries on several threads.
  bool has_end_of_entries = false;
  bool has_offset_table = false;
  Bytes resolve_undo;     // REUC
  Bytes untracked_cache;  // UNTR
  // Of FSMN. It stays valid when Weir changes files, since the monitor reports those changes too.
  std::string file_monitor_token;

  // Makes Git list every directory again, and leaves its untracked cache enabled.
  void invalidate_untracked_cache(git::HashAlgorithm algorithm);
};

// An index whose entries stay in the file's mapping, at 16 bytes of memory for each. A copy shares
// the bytes. The const methods are thread-safe.
struct EncodedIndex {
  git::HashAlgorithm algorithm = git::HashAlgorithm::sha1;
  std::vector<IndexRecord> records;  // Sorted by path, then stage.
  CacheTree cache_tree;
  IndexFormat format;
  ByteView file;                               // Empty unless the index was parsed.
  std::vector<std::shared_ptr<void>> storage;  // Owns `file` and the bytes of `records`.

  // Throws corruption for a malformed file, and invalid_input for a required extension that is not
  // supported. With an `mtime`, it marks the racy records. `file` must outlive the index.
  static EncodedIndex parse(ByteView file, git::HashAlgorithm algorithm,
                            std::optional<FileTime> mtime = std::nullopt);
  // As parse(). Returns an empty index if `path` does not exist.
  static EncodedIndex read(const Path& path, git::HashAlgorithm algorithm);
  // Throws corruption. Call it before the entries are written under a new checksum.
  void verify_checksum() const;

  // Applies the settings that Git applies when it writes. The version of an existing file stays.
  void configure_format(const Config& config);
  void write(Sink& output) const;
  // Replaces `path`, an index of `directory`, durably. The caller holds Git's lock on it.
  void replace_file(const GitDirectory& directory, const Path& path) const;

  // Returns the first record of `path`, or null.
  const IndexRecord* find(std::string_view path) const;
  std::vector<std::string> list_unmerged_paths() const;
  std::vector<std::string> list_gitlink_paths() const;
  // Returns new memory for IndexRecord::create(), for one thread, which lives as long as the index.
  std::pmr::memory_resource& add_memory();
};

// Returns the elements of sorted `records` whose path starts with `prefix`.
std::span<const IndexRecord> find_records_below(std::span<const IndexRecord> records,
                                                std::string_view prefix);

}  // namespace weir::client
