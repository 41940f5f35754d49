// Keeps received entries until they are applied (journal/single-pass.md).

#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <mutex>

#include "client/fetch/handle_set.h"
#include "client/fetch/received_entry.h"
#include "client/store/staged_file.h"
#include "git/compression.h"

namespace weir::client {

// An entry of a stored piece stays where it is. Of the others, the first stay in memory, and the
// rest go to a temporary file that is never synced. Thread-safe.
class EntrySpool {
 public:
  static constexpr uint64_t kDefaultMemoryBytes = 16 * kMebibyte;

  struct Item {
    git::ObjectId id;
    std::optional<git::ObjectId> base_id;
    bool is_bare_delta = false;
    uint32_t byte_count = 0;
    uint64_t base_size = 0;             // As the delta declares it.
    uint64_t content_size = 0;          // As the entry declares it.
    uint64_t offset = 0;                // From `data`, or else in the spool's file.
    const char* data = nullptr;         // Null if the entry is in the spool's file.
    const MappedFile* piece = nullptr;  // Set if `data` is that of a stored piece.
    const Item* next_with_same_id = nullptr;
  };

  // Each item is the base of the one before it. The items live as long as their spool.
  using Chain = absl::InlinedVector<const Item*, 1>;
  // Whether the caller has the base of a delta.
  using BasePredicate = absl::FunctionRef<bool(const Item&)>;

  // Collects the short entries of one thread, so that they share a write.
  struct Batch {
    Bytes bytes;
    std::vector<Item> items;
    std::optional<git::Inflater> inflater;  // Created on demand.
  };

  // The file is created in `directory`. Without one, every entry stays in memory.
  explicit EntrySpool(std::optional<Path> directory, uint64_t memory_bytes = kDefaultMemoryBytes)
      : directory_(std::move(directory)), max_memory_bytes_(memory_bytes) {}

  // `entry` may stay in `batch` until flush_batch(). `piece` is null, or the file that `entry` was
  // read from. Throws corruption if its sizes are malformed or exceed the limit of a response.
  void add_entry(const ReceivedEntry& entry, const std::shared_ptr<const MappedFile>& piece,
                 Batch& batch);
  void flush_batch(Batch& batch);

  // Returns entries that build `id` from a whole entry, or from a base that `has_base` accepts. The
  // result is empty if there are none. `has_base` must not call this object.
  Chain find_chain(const git::ObjectId& id, BasePredicate has_base) const;
  // The result may point into `buffer`.
  ReceivedEntry read_entry(const Item& item, Bytes& buffer) const;

 private:
  struct GetItemId {
    const git::ObjectId& operator()(const Item* item) const { return item->id; }
  };

  bool try_keep_piece(const std::shared_ptr<const MappedFile>& piece);
  // Bounds the resident pages of the pieces.
  void count_mapped_read(const Item& item) const;
  // The offsets of the `items` that have no piece count from the start of `bytes`.
  void add_items(ByteView bytes, std::span<const Item> items);
  // Requires `mutex_`. It examines at most `remaining_step_count` items.
  bool try_extend_chain(const git::ObjectId& id, BasePredicate has_base, Chain& chain,
                        size_t& remaining_step_count) const;

  const std::optional<Path> directory_;
  const uint64_t max_memory_bytes_;

  mutable std::mutex mutex_;
  std::deque<Item> items_;
  HandleSet<const Item*, GetItemId> newest_items_;
  std::deque<Bytes> memory_;
  uint64_t memory_bytes_ = 0;
  mutable std::optional<StagedFile> file_;  // Set before the first item that it holds is visible.
  uint64_t file_bytes_ = 0;
  absl::flat_hash_set<std::shared_ptr<const MappedFile>> pieces_;
  // Since their pages were last released.
  mutable absl::flat_hash_set<const MappedFile*> read_pieces_;
  mutable absl::flat_hash_set<const MappedFile*> earlier_read_pieces_;  // Before that release.
  mutable uint64_t mapped_read_bytes_ = 0;
};

}  // namespace weir::client
