#include "client/fetch/blob_packs.h"

#include <algorithm>

#include "git/delta.h"
#include "platform/mapped_pages.h"

namespace weir::client {
namespace {

// The size of the remaining blobs is estimated from at least this many bytes.
constexpr uint64_t kMinSampleBytes = 4 * kMebibyte;
// Less is not worth another pack.
constexpr uint64_t kMinDeclaredPackBytes = 16 * kMebibyte;
// A pack aims at the size of all packs before it, within these limits. An interruption loses it.
constexpr uint64_t kMinTargetPackBytes = 32 * kMebibyte;
constexpr uint64_t kMaxTargetPackBytes = 512 * kMebibyte;
constexpr uint64_t kMaxPackBytes = 2 * kMaxTargetPackBytes;
constexpr uint64_t kMinDroppedPackBytes = 4 * kMebibyte;
// The bases that are copied are read once, so their pages are released after this many bytes.
constexpr uint64_t kMaxResidentSourceBytes = 32 * kMebibyte;
// The entry count of a pack assumes only this fraction of the delta bases that are estimated for
// the remaining blobs.
constexpr double kReliableBaseFraction = 0.8;
// Sorting this many offsets takes about as long as inflating one entry to find its end.
constexpr size_t kSortedOffsetsPerBlob = 100;

uint64_t read_content_size(git::HashAlgorithm algorithm, ByteView entry) {
  const git::EntryHeader header = git::parse_entry_header(algorithm, entry);
  return header.is_delta()
             ? git::parse_delta_sizes(
                   git::inflate_bytes(entry.substr(header.encoded_size), header.inflated_size))
                   .result_size
             : header.inflated_size;
}

}  // namespace

BlobPacks::BlobPacks(const ObjectStore& store, const RequestedBlobs& requested, bool bypasses_cache)
    : store_(store),
      requested_(requested),
      bypasses_cache_(bypasses_cache),
      source_packs_(store.get_packs()),
      reverse_indexes_(source_packs_.size()) {}

std::optional<ByteView> BlobPacks::find_whole_entry(const git::ObjectId& id) const {
  const auto hit = find_in_packs(source_packs_, id);
  if (!hit) {
    return std::nullopt;
  }
  const Pack& pack = *source_packs_[hit->first];
  const ByteView data = pack.get_data_from(pack.get_index().get_offset(hit->second));
  return git::parse_entry_header(id.get_algorithm(), data).type == git::EntryType::blob
             ? std::optional(data)
             : std::nullopt;
}

EntryChain BlobPacks::find_checked_chain(const git::ObjectId& id, uint64_t size) const {
  const auto hit = find_in_packs(source_packs_, id);
  if (!hit) {
    return {};
  }
  const auto [pack_index, position] = *hit;
  const Pack& pack = *source_packs_[pack_index];
  const bool is_sorting_cheaper =
      pack.get_index().get_entry_count() <= requested_.get_distinct_count() * kSortedOffsetsPerBlob;
  const EntryChain chain = is_sorting_cheaper
                               ? find_chain(pack_index, pack.get_index().get_offset(position))
                               : find_single_entry(pack, position);
  ByteView remaining = chain.data;
  for (auto entry = chain.entries.rbegin(); entry != chain.entries.rend(); ++entry) {
    if (git::compute_entry_crc(remaining.substr(entry->offset)) != entry->crc) {
      return {};
    }
    remaining = remaining.substr(0, entry->offset);
  }
  const bool has_size =
      !chain.entries.empty() &&
      read_content_size(id.get_algorithm(), chain.data.substr(chain.entries.back().offset)) == size;
  return has_size ? chain : EntryChain();
}

bool BlobPacks::try_claim_chain(const EntryChain& chain) {
  const std::scoped_lock lock(claim_mutex_);
  const auto is_taken = [&](const git::PackIndexEntry& entry) {
    return requested_.contains(entry.id) || !claimed_bases_.insert(entry.id).second;
  };
  return !chain.entries.empty() && std::ranges::none_of(chain.entries, is_taken);
}

void BlobPacks::append_blobs(EntryRun& run) {
  while (!run.entries.empty()) {
    if (const std::unique_ptr<PackWriter> full_writer = append_to_pack(run)) {
      commit_blobs(*full_writer);
    }
  }
}

std::unique_ptr<PackWriter> BlobPacks::append_to_pack(EntryRun& run) {
  const std::scoped_lock lock(writer_mutex_);
  if (!blob_writer_) {
    declared_entry_count_ = choose_entry_count();
    blob_writer_ = std::make_unique<PackWriter>(
        store_, PackWriterOptions{.expected_entry_count = declared_entry_count_,
                                  .bypasses_cache = bypasses_cache_ && declared_entry_count_});
  }
  const size_t free_count =
      declared_entry_count_.value_or(UINT32_MAX) - blob_writer_->get_entry_count();
  const size_t count = std::min(run.entries.size(), free_count);
  const auto is_delta = [&](size_t index) {
    return index < run.entries.size() &&
           git::parse_entry_header(store_.get_algorithm(),
                                   ByteView(run.data).substr(run.entries[index].offset))
               .is_delta();
  };
  blob_writer_->append_run(ByteView(run.data).substr(0, run.get_offset(count)),
                           std::span(run.entries).first(count));
  written_bytes_ += run.get_offset(count);
  written_entry_count_ += count;
  if (written_bytes_ - released_bytes_ >= kMaxResidentSourceBytes) {
    released_bytes_ = written_bytes_;
    for (const PackPointer& pack : source_packs_) {
      release_mapped_pages(pack->get_pack_file());
    }
  }
  for (size_t index = 0; index < count; ++index) {
    written_blob_count_ += is_delta(index + 1) ? 0 : 1;
  }
  // If the pack ends within a chain, the next one gets all of that chain.
  size_t next_start = count;
  while (is_delta(next_start)) {
    --next_start;
  }
  run.remove_prefix(next_start);

  const uint64_t size = blob_writer_->get_size();
  const bool is_full = count == free_count || size >= kMaxPackBytes ||
                       (!declared_entry_count_ && size >= kMinSampleBytes && choose_entry_count());
  return is_full ? std::move(blob_writer_) : nullptr;
}

// An estimate that is too high costs only time: the pack is then read again.
std::optional<uint32_t> BlobPacks::choose_entry_count() const {
  if (written_blob_count_ == 0) {
    return std::nullopt;
  }
  const auto get_ratio = [](uint64_t dividend, uint64_t divisor) {
    return static_cast<double>(dividend) / static_cast<double>(divisor);
  };
  const uint64_t blob_count =
      std::max<uint64_t>(requested_.count_small_blobs(), written_blob_count_);
  const double bases_per_blob = get_ratio(written_entry_count_, written_blob_count_) - 1;
  const double remaining_count = static_cast<double>(blob_count - written_blob_count_) *
                                 (1 + kReliableBaseFraction * bases_per_blob);
  const double entry_bytes = get_ratio(written_bytes_, written_entry_count_);
  if (remaining_count * entry_bytes < kMinDeclaredPackBytes) {
    return std::nullopt;
  }
  const auto target_bytes =
      static_cast<double>(std::clamp(written_bytes_, kMinTargetPackBytes, kMaxTargetPackBytes));
  // A chain and its new delta must fit.
  return std::max<uint32_t>(
      kMaxCopiedChainLength + 1,
      static_cast<uint32_t>(std::min(remaining_count, target_bytes / entry_bytes)));
}

// The pages of a pack that went through the cache can then serve the next allocations.
void BlobPacks::commit_blobs(PackWriter& writer) const {
  const bool drops_cache = bypasses_cache_ && writer.get_size() >= kMinDroppedPackBytes;
  const std::optional<Path> path = writer.commit();
  if (const auto file = drops_cache ? File::open_if_exists(*path, OpenMode::read) : std::nullopt) {
    // Every command reads the two ends.
    file->drop_cached_pages(git::kPackHeaderSize, file->get_size() - 2 * git::kPackHeaderSize);
  }
}

void BlobPacks::append_history_entry(const git::ObjectId& id, ByteView entry) {
  const std::scoped_lock lock(writer_mutex_);
  if (!history_writer_) {
    history_writer_.emplace(store_);
  }
  history_writer_->append_entry(id, entry);
}

void BlobPacks::commit() {
  if (blob_writer_) {
    commit_blobs(*blob_writer_);
  }
  if (history_writer_) {
    history_writer_->commit();
  }
}

const std::vector<BlobPacks::EntryLocation>& BlobPacks::get_entries_by_offset(
    size_t pack_index) const {
  ReverseIndex& result = reverse_indexes_[pack_index];
  std::call_once(result.flag, [&] {
    const Pack& pack = *source_packs_[pack_index];
    try {
      pack.get_index().verify_checksum();  // Its ids are copied.
    } catch (const Error&) {
      return;
    }
    const uint32_t entry_count = pack.get_index().get_entry_count();
    result.entries.reserve(entry_count + 1);
    for (uint32_t position = 0; position < entry_count; ++position) {
      result.entries.push_back({pack.get_index().get_offset(position), position});
    }
    std::ranges::sort(result.entries, {}, &EntryLocation::offset);
    result.entries.push_back({pack.get_data().size(), entry_count});
  });
  return result.entries;
}

EntryChain BlobPacks::find_chain(size_t pack_index, uint64_t offset) const {
  const Pack& pack = *source_packs_[pack_index];
  const std::vector<EntryLocation>& entries = get_entries_by_offset(pack_index);
  if (entries.empty()) {
    return {};
  }
  // The remote has the last entry. Others may be local work, which no promisor pack may hold.
  const size_t max_length = pack.is_promisor() ? kMaxCopiedChainLength : 1;
  const auto last = std::ranges::lower_bound(entries, offset, {}, &EntryLocation::offset);
  auto first = last;
  while (true) {
    const git::EntryHeader header =
        git::parse_entry_header(store_.get_algorithm(), pack.get_data_from(first->offset));
    if (header.type == git::EntryType::blob) {
      break;
    }
    if (header.type != git::EntryType::offset_delta || first == entries.begin() ||
        first[-1].offset + header.base_distance != first->offset ||
        std::cmp_equal(last - first + 1, max_length)) {
      return {};
    }
    --first;
  }
  EntryChain chain{pack.get_data_from(first->offset).substr(0, last[1].offset - first->offset)};
  for (auto entry = first; entry <= last; ++entry) {
    chain.entries.push_back({pack.get_index().get_id(entry->position),
                             pack.get_index().get_crc(entry->position),
                             entry->offset - first->offset});
  }
  return chain;
}

EntryChain BlobPacks::find_single_entry(const Pack& pack, uint32_t position) const {
  const git::PackIndex& index = pack.get_index();
  const ByteView data = pack.get_data_from(index.get_offset(position));
  const git::EntryHeader header = git::parse_entry_header(store_.get_algorithm(), data);
  if (header.type != git::EntryType::blob) {
    return {};
  }
  size_t stream_size = 0;
  git::inflate_bytes(data.substr(header.encoded_size), header.inflated_size, &stream_size);
  return {data.substr(0, header.encoded_size + stream_size),
          {{index.get_id(position), index.get_crc(position), 0}}};
}

}  // namespace weir::client
