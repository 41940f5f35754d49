// Stores received objects in packs without compressing them again.

#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "client/fetch/entry_run.h"
#include "client/fetch/requested_blobs.h"
#include "client/store/pack_writer.h"

namespace weir::client {

// A longer chain is not extended, which bounds the cost of reading a blob.
inline constexpr size_t kMaxCopiedChainLength = 4;

// Adjacent pack entries: a whole blob, and any deltas, each on the entry before it.
struct EntryChain {
  ByteView data;
  absl::InlinedVector<git::PackIndexEntry, kMaxCopiedChainLength> entries;  // Offsets in `data`.
};

// The packs of one blob fetch. A pack's hash starts with its entry count, and a blob adds a varying
// number. So the first pack is small and is read again for its hash. Each later one declares a
// count that the remaining blobs will reach, is hashed as it is written, and ends at that count.
// Thread-safe.
class BlobPacks {
 public:
  // The references must outlive this object. With `bypasses_cache`, large packs do not stay in the
  // page cache.
  BlobPacks(const ObjectStore& store, const RequestedBlobs& requested, bool bypasses_cache);

  // Returns the raw bytes from the start of the pack entry of `id` to the end of its pack, if the
  // store has the blob as a whole entry.
  std::optional<ByteView> find_whole_entry(const git::ObjectId& id) const;
  // Returns the chain that ends with `id`, if that has `size` bytes of content and every entry is
  // intact. Otherwise the result is empty.
  EntryChain find_checked_chain(const git::ObjectId& id, uint64_t size) const;

  // A pack on disk must hold the bases of its deltas, and no id twice. Returns true if no id of
  // `chain` is requested or claimed already. The caller then copies the chain into its run.
  bool try_claim_chain(const EntryChain& chain);

  // Moves the blobs of `run` into a pack, and leaves it empty.
  void append_blobs(EntryRun& run);
  // For a commit, tree or tag, which is kept apart from blobs.
  void append_history_entry(const git::ObjectId& id, ByteView entry);

  // Makes the remaining packs durable and visible. Call it once, after every other call has
  // returned.
  void commit();

 private:
  struct EntryLocation {
    uint64_t offset;
    uint32_t position;
  };
  struct ReverseIndex {
    std::once_flag flag;
    // By offset, and then the end. Set on first use, unless the index is damaged.
    std::vector<EntryLocation> entries;
  };

  const std::vector<EntryLocation>& get_entries_by_offset(size_t pack_index) const;
  // These return entries that are not checked yet.
  EntryChain find_chain(size_t pack_index, uint64_t offset) const;
  EntryChain find_single_entry(const Pack& pack, uint32_t position) const;
  std::optional<uint32_t> choose_entry_count() const;
  // Moves as much of `run` as fits into the current pack. Returns its writer if that is now full.
  std::unique_ptr<PackWriter> append_to_pack(EntryRun& run);
  void commit_blobs(PackWriter& writer) const;

  const ObjectStore& store_;
  const RequestedBlobs& requested_;
  const bool bypasses_cache_;
  const PackList source_packs_;
  mutable std::deque<ReverseIndex> reverse_indexes_;  // Of each of those.

  std::mutex claim_mutex_;
  absl::flat_hash_set<git::ObjectId> claimed_bases_;

  std::mutex writer_mutex_;
  std::unique_ptr<PackWriter> blob_writer_;       // Created on demand.
  std::optional<uint32_t> declared_entry_count_;  // Of `blob_writer_`.
  uint64_t written_bytes_ = 0;
  uint64_t released_bytes_ = 0;  // `written_bytes_` when the source packs were last released.
  uint64_t written_entry_count_ = 0;
  uint64_t written_blob_count_ = 0;  // Without the copied bases.
  std::optional<PackWriter> history_writer_;
};

}  // namespace weir::client
