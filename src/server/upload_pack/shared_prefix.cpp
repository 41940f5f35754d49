#include "server/upload_pack/shared_prefix.h"

#include <algorithm>
#include <bit>

#include "graph/object_selection.h"
#include "replication/model/refs.h"

namespace weir::server::upload_pack {
namespace {

using storage::EntrySelection;
using storage::ObjectSet;
using storage::Ordinal;

constexpr uint64_t kMinBlobCount = 1024;
constexpr uint64_t kMinPrefixBytes = 16 * kMebibyte;
constexpr uint32_t kPaddingDivisor = 32;
constexpr uint32_t kMaxPaddingCount = 2048;
constexpr uint64_t kMaxPaddingTreeBytes = 4 * kKibibyte;
constexpr uint64_t kCacheBytes = 8 * kMebibyte;

// Returns the entries of `blobs` in the segment that holds most of their bytes, or nullopt below
// kMinPrefixBytes. Their encoding depends only on that segment, which is not true of a manifest's.
std::optional<EntrySelection> choose_prefix(const std::vector<EntrySelection>& selections) {
  std::optional<EntrySelection> prefix;
  uint64_t max_byte_count = kMinPrefixBytes - 1;
  for (const EntrySelection& selection : selections) {
    const storage::EntryTable& table = selection.segment->get_table();
    storage::ObjectSetBuilder indexes;
    uint64_t byte_count = 0;
    for (const storage::EntryIndex index : selection.indexes) {
      if (table.get_entry(index).kind != storage::EntryKind::manifest) {
        indexes.add(index);
        byte_count += table.get_stored_size(index);
      }
    }
    if (byte_count > max_byte_count) {
      max_byte_count = byte_count;
      prefix = {selection.segment, indexes.finish()};
    }
  }
  return prefix;
}

Bytes serialize_indexes(const Roaring& indexes) {
  Bytes bytes(indexes.getSizeInBytes(), '\0');
  indexes.write(bytes.data());
  return bytes;
}

// Returns trees at the tip of the default branch, smallest first.
std::vector<Ordinal> list_padding_candidates(Repository& repository,
                                             const storage::ObjectReader& reader) {
  const replication::StatePtr state = repository.get_replica().get_state();
  const auto record = replication::find_repository(*state, repository.get_id());
  const auto head = record ? replication::find_ref(*state, record->id,
                                                   replication::get_head_branch(*state, *record))
                           : std::nullopt;
  const std::optional<Ordinal> tip = head ? reader.find(head->value) : std::nullopt;
  if (!tip) {
    return {};
  }
  const graph::SelectionRequest request{
      .wants = {*tip}, .shallow_commits = {*tip}, .filter = {.blob_size_limit = 0}};
  const auto get_size = [&](Ordinal object) { return reader.get_size(object); };
  std::vector<Ordinal> trees;
  for (const Ordinal object : graph::select_objects(reader, repository.get_history(), request)) {
    if (object != *tip && get_size(object) <= kMaxPaddingTreeBytes) {
      trees.push_back(object);
    }
  }
  std::vector<Ordinal> smallest(std::min<size_t>(trees.size(), kMaxPaddingCount));
  std::ranges::partial_sort_copy(trees, smallest, {}, get_size, get_size);
  return smallest;
}

uint32_t round_up_count(uint32_t count) {
  const uint32_t step = std::min(std::bit_floor(count) / kPaddingDivisor, kMaxPaddingCount);
  return (count + step - 1) / step * step;
}

// Returns at most `count` of the candidates.
ObjectSet choose_padding(const storage::ObjectReader& reader, std::span<const Ordinal> candidates,
                         size_t count) {
  ObjectSet padding;
  for (const Ordinal tree : candidates.first(std::min(count, candidates.size()))) {
    if (reader.is_present(tree)) {
      padding.add(tree);
    }
  }
  return padding;
}

}  // namespace

template <typename Key, typename Value>
template <typename Compute>
std::shared_ptr<const Value> SharedPrefixCache::Results<Key, Value>::find_or_compute(
    const Key& key, uint64_t cost_bytes, Compute compute) {
  return running.run(key, [&] {
    std::shared_ptr<const Value> value = finished.find(key);
    if (!value) {
      value = std::make_shared<const Value>(compute());
      finished.insert(key, value, cost_bytes);
    }
    return value;
  });
}

SharedPrefixCache::SharedPrefixCache(prometheus::Counter& pack_count)
    : pack_count_(pack_count),
      requested_prefixes_(kCacheBytes, 1),
      padding_candidates_(kCacheBytes),
      hash_states_(kCacheBytes) {}

// Returns whether `key` has been requested before.
bool SharedPrefixCache::record_request(const PrefixKey& key) {
  if (requested_prefixes_.find(key)) {
    return true;
  }
  requested_prefixes_.insert(key, std::make_shared<bool>(true), 2 * std::get<Bytes>(key).size());
  return false;
}

bool SharedPrefixCache::try_write_pack(Repository& repository, const storage::ObjectReader& reader,
                                       const ObjectSet& blobs, Sink& output) {
  if (blobs.cardinality() < kMinBlobCount) {
    return false;
  }
  std::vector<EntrySelection> selections = storage::select_entries(reader, blobs);
  const std::optional<EntrySelection> prefix = choose_prefix(selections);
  if (!prefix) {
    return false;
  }
  const auto minute = std::chrono::floor<std::chrono::minutes>(Clock::now().time_since_epoch());
  const Period period{repository.get_id(), minute.count()};
  PrefixKey key{period, prefix->segment->get_id(), serialize_indexes(prefix->indexes), 0};
  if (!record_request(key)) {
    return false;
  }

  const auto candidates = padding_candidates_.find_or_compute(
      period, kMaxPaddingCount * sizeof(Ordinal),
      [&] { return list_padding_candidates(repository, reader); });
  const uint32_t object_count = round_up_count(blobs.cardinality());
  const ObjectSet padding = choose_padding(reader, *candidates, object_count - blobs.cardinality());
  if (blobs.cardinality() + padding.cardinality() != object_count) {
    return false;
  }
  std::ranges::find(selections, prefix->segment, &EntrySelection::segment)->indexes -=
      prefix->indexes;
  std::ranges::move(storage::select_entries(reader, padding), std::back_inserter(selections));

  const Bytes header = git::encode_pack_header(object_count);
  const storage::PackAssembler prefix_entries(reader, std::vector{*prefix});
  std::get<uint32_t>(key) = object_count;
  // The prefix is read once more for this, so that no request waits for another's slow client.
  git::Hasher hasher = *hash_states_.find_or_compute(key, 2 * std::get<Bytes>(key).size(), [&] {
    git::Hasher prefix_hasher(reader.get_algorithm());
    prefix_hasher.write(header);
    prefix_entries.write_entries(prefix_hasher);
    return prefix_hasher;
  });
  pack_count_.Increment();
  output.write(header);
  prefix_entries.write_entries(output);
  CallbackSink hashed_output([&](ByteView bytes) {
    hasher.write(bytes);
    output.write(bytes);
  });
  storage::PackAssembler(reader, std::move(selections)).write_entries(hashed_output);
  output.write(hasher.finish().get_bytes());
  return true;
}

}  // namespace weir::server::upload_pack
