#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>

#include "client/store/object_store.h"
#include "client/store/staged_file.h"
#include "git/hasher.h"

namespace weir::client {

struct PackWriterOptions {
  // Marks the pack as received from a promisor remote. Only objects made locally turn it off.
  bool is_promisor = true;
  // If given and right, the pack is hashed as it is written and commit() need not read it again.
  std::optional<uint32_t> expected_entry_count;
  // For a large pack that will not be read soon. It needs `expected_entry_count` to be of use.
  bool bypasses_cache = false;
  // If false, the files are synced but their names are not: the caller moves them, and syncs that.
  bool syncs_directory = true;
};

// Builds one pack in a temporary file. Nothing is visible before commit(), and the destructor
// discards an uncommitted pack. After an exception the writer can only be destroyed.
//
// The caller has verified each id, adds no id twice, and adds a delta only if its base is in the
// same pack. It keeps commits and trees in other packs than blobs, so that blobs can be evicted.
//
// The append methods are thread-safe. Any number of writers may work in one store.
class PackWriter {
 public:
  // `store` must outlive the writer.
  explicit PackWriter(const ObjectStore& store, PackWriterOptions options = {});
  PackWriter(PackWriter&&) = delete;

  // Appends a run of raw entries as it is, so OFS_DELTA entries within it stay valid. `entries` has
  // one element for each, in any order, with offsets counted from the start of `run`. Returns the
  // offset of `run` in the pack.
  uint64_t append_run(ByteView run, std::span<const git::PackIndexEntry> entries);
  // Appends one raw entry, header included. It is not an OFS_DELTA.
  void append_entry(const git::ObjectId& id, ByteView entry);
  // Compresses and appends one object.
  void append_object(const git::ObjectId& id, git::ObjectType type, ByteView content,
                     int level = git::kFastCompression);
  // Appends one entry of any size in constant memory. `write_entry` writes its raw bytes, header
  // included, and returns its id. Other appends wait meanwhile.
  void append_streamed_entry(absl::FunctionRef<git::ObjectId(Sink&)> write_entry);

  size_t get_entry_count() const;
  // The offset in the pack of the next entry.
  uint64_t get_size() const;

  // Syncs the pack and its index, then makes them visible to Git and to the store by renaming.
  // Returns the path of the .pack file, or nullopt if no entry was appended. Call it once, after
  // every append has returned.
  std::optional<Path> commit();

 private:
  void hash_locked(ByteView data);   // Requires `hash_mutex_`.
  void write_locked(ByteView data);  // Requires `output_mutex_`.
  void add_index_entries(std::span<const git::PackIndexEntry> entries, uint64_t base_offset);
  git::ObjectId write_header_and_trailer();

  const ObjectStore& store_;
  const PackWriterOptions options_;
  StagedFile file_;

  // Each stage of an append has its own mutex, so concurrent appends form a pipeline
  // (journal/cold-clone.md). The lock order is the order of declaration.
  mutable std::mutex hash_mutex_;
  git::Hasher hasher_;  // Used only with `expected_entry_count`.
  uint64_t size_ = 0;

  std::mutex output_mutex_;
  const std::unique_ptr<Sink> output_;
  Writeback writeback_;

  mutable std::mutex entries_mutex_;
  std::vector<git::PackIndexEntry> entries_;
};

// Gives a durable file the name that it is passed. Returns false if it cannot.
using PackFileInstaller = absl::FunctionRef<bool(const Path&)>;

// Adds the pack with the trailer `checksum` to `store`, in an order that is safe for readers and
// after a power loss. Returns its path, or nullopt if an installer has failed.
std::optional<Path> install_pack(const ObjectStore& store, const git::ObjectId& checksum,
                                 bool is_promisor, PackFileInstaller install_data,
                                 PackFileInstaller install_index, bool syncs_directory = true);

// The last step of PackWriter::commit(): indexes the complete pack `file`, whose trailer is
// `checksum`, syncs it and renames it into `store`. Returns its new path.
Path publish_pack(const ObjectStore& store, const File& file,
                  std::span<git::PackIndexEntry> entries, const git::ObjectId& checksum,
                  bool is_promisor, bool syncs_directory = true);

// Removes what killed pack writers left in the store's directory. Live writers are not disturbed.
void remove_stale_pack_files(const ObjectStore& store);

}  // namespace weir::client
