#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "client/fetch/blob_cache.h"
#include "client/fetch/blob_source.h"
#include "client/fetch/workers.h"
#include "client/store/pack_reader.h"
#include "client/store/pack_writer.h"
#include "git/delta.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

constexpr size_t kBlobsPerTask = 64;
constexpr uint64_t kBaseCacheBytes = 16 * kMebibyte;
// A pack is hard-linked if this part of its entries is requested. Most can be delta bases.
constexpr size_t kLinkedPackDivisor = kMaxCopiedChainLength + 2;

// A pack of the host store, and the requested blobs that it has.
struct SourcePack {
  struct Hit {
    uint64_t offset = 0;
    size_t index = 0;  // In the request.
  };

  PackPointer pack;
  std::vector<Hit> hits;  // By offset.
  bool is_linked = false;
  std::vector<uint64_t> offsets;  // Of every entry, sorted, and of the end. Unless it is linked.
};

bool has_intact_index(const Pack& pack) {
  try {
    pack.get_index().verify_checksum();
    return true;
  } catch (const Error&) {
    return false;
  }
}

// A link brings all entries with it, so all of their bytes are checked.
bool has_intact_data(const Pack& pack) {
  const git::ObjectId checksum = pack.get_index().get_pack_checksum();
  return git::hash_bytes(checksum.get_algorithm(), pack.get_data()) == checksum;
}

class StoredBlobCopier {
 public:
  // `pending` are indexes in the request of `transfer`.
  StoredBlobCopier(BlobTransfer& transfer, std::span<const size_t> pending)
      : transfer_(transfer), reader_(store_.get_algorithm(), kBaseCacheBytes) {
    const PackList packs = stored_packs_.open_other_packs(store_);
    StoredBlobGroups& groups = host_store_.get_blob_groups();
    const bool has_groups = !groups.is_empty();
    if (packs.empty() && !has_groups) {
      return;
    }
    for (const size_t index : pending) {
      missed_.try_emplace(request_.blobs[index].id, index);
    }
    for (const PackPointer& pack : packs) {
      find_hits(pack);
    }
    for (const size_t index : has_groups ? pending : std::span<const size_t>()) {
      const git::ObjectId& id = request_.blobs[index].id;
      if (missed_.contains(id) && groups.read_entry(id, /*max_size=*/0)) {
        grouped_indexes_.push_back(index);
        missed_.erase(id);
      }
    }
  }

  bool has_any_blob() const { return !sources_.empty() || !grouped_indexes_.empty(); }

  // Leaves the damaged blobs pending.
  void copy_blobs() {
    run_on_threads(sources_.size(), get_core_count(),
                   [&](size_t index) { prepare_source(sources_[index]); });
    std::vector<std::pair<SourcePack*, size_t>> tasks;
    for (SourcePack& source : sources_) {
      for (size_t start = 0; start < source.hits.size(); start += kBlobsPerTask) {
        tasks.emplace_back(&source, start);
      }
    }
    run_on_workers<Buffers>(tasks.size(), get_core_count(), [&](size_t task, Buffers& buffers) {
      const auto [source, start] = tasks[task];
      const std::span hits = std::span(source->hits).subspan(start);
      for (const SourcePack::Hit& hit : hits.first(std::min(hits.size(), kBlobsPerTask))) {
        deliver_packed_blob(*source, hit, buffers);
      }
    });
    copy_grouped_blobs();
    if (writer_) {
      writer_->commit();
    }
  }

 private:
  struct Buffers {
    Bytes base;
    Bytes result;
  };

  // It iterates over the smaller of the pack and the request.
  void find_hits(const PackPointer& pack) {
    const git::PackIndex& index = pack->get_index();
    std::vector<std::pair<uint32_t, size_t>> positions;
    if (index.get_entry_count() < missed_.size()) {
      for (uint32_t position = 0; position < index.get_entry_count(); ++position) {
        if (const auto blob = missed_.find(index.get_id(position)); blob != missed_.end()) {
          positions.emplace_back(position, blob->second);
        }
      }
    } else {
      for (const auto& [id, request_index] : missed_) {
        if (const std::optional<uint32_t> position = index.find_position(id)) {
          positions.emplace_back(*position, request_index);
        }
      }
    }
    if (positions.empty()) {
      return;
    }
    if (!has_intact_index(*pack)) {
      stored_packs_.remove_pack(*pack);
      return;
    }
    stored_packs_.mark_pack_used(*pack);
    SourcePack& source = sources_.emplace_back(SourcePack{.pack = pack});
    for (const auto& [position, request_index] : positions) {
      source.hits.push_back({.offset = index.get_offset(position), .index = request_index});
      missed_.erase(request_.blobs[request_index].id);
    }
    std::ranges::sort(source.hits, {}, &SourcePack::Hit::offset);
  }

  void prepare_source(SourcePack& source) const {
    const Pack& pack = *source.pack;
    const uint32_t entry_count = pack.get_index().get_entry_count();
    source.is_linked = source.hits.size() * kLinkedPackDivisor >= entry_count &&
                       can_link_pack(pack, store_) && has_intact_data(pack) &&
                       try_link_pack(pack, store_);
    for (uint32_t position = 0; position < entry_count && !source.is_linked; ++position) {
      source.offsets.push_back(pack.get_index().get_offset(position));
    }
    source.offsets.push_back(pack.get_data().size());
    std::ranges::sort(source.offsets);
  }

  std::optional<git::Object> try_read_blob(const Pack& pack, uint64_t offset,
                                           const git::ObjectId& id) {
    try {
      git::Object object = reader_.read_object(pack, offset);
      // The stored type counts too, since the entry is copied with it.
      if (git::hash_object(id.get_algorithm(), object.type, object.data) == id) {
        return object;
      }
    } catch (const Error&) {
      return std::nullopt;
    }
    return std::nullopt;
  }

  // As in a download, a checked-out file is a cheaper base than the one in the pack, and the
  // consumer then keeps only the delta (journal/following.md).
  bool try_deliver_delta(const Pack& pack, const SourcePack::Hit& hit, Buffers& buffers) {
    const auto& [id, base_id] = request_.blobs[hit.index];
    Bytes delta;
    try {
      const ByteView entry = pack.get_data_from(hit.offset);
      const git::EntryHeader header = git::parse_entry_header(id.get_algorithm(), entry);
      const std::optional<uint32_t> base_position =
          base_id && header.type == git::EntryType::offset_delta
              ? pack.get_index().find_position(*base_id)
              : std::nullopt;
      if (!base_position ||
          pack.get_index().get_offset(*base_position) + header.base_distance != hit.offset) {
        return false;
      }
      const std::optional<ByteView> base = consumer_.read_base(hit.index, *base_id, buffers.base);
      if (!base) {
        return false;
      }
      delta = git::inflate_bytes(entry.substr(header.encoded_size), header.inflated_size);
      git::apply_delta(*base, delta, buffers.result);
    } catch (const Error&) {
      return false;
    }
    if (git::hash_object(id.get_algorithm(), git::ObjectType::blob, buffers.result) != id) {
      return false;
    }
    consumer_.consume_delta(hit.index, buffers.result, delta);
    count_blob(hit.index, buffers.result.size());
    return true;
  }

  void deliver_packed_blob(const SourcePack& source, const SourcePack::Hit& hit, Buffers& buffers) {
    if (source.is_linked && try_deliver_delta(*source.pack, hit, buffers)) {
      return;
    }
    const git::ObjectId& id = request_.blobs[hit.index].id;
    const std::optional<git::Object> object = try_read_blob(*source.pack, hit.offset, id);
    if (!object) {
      stored_packs_.remove_pack(*source.pack);
      return;
    }
    if (!source.is_linked) {
      copy_entry(source, hit.offset, id, object->data);
    }
    deliver_blob(hit.index, object->data);
  }

  void copy_grouped_blobs() {
    if (grouped_indexes_.empty()) {
      return;
    }
    BlobCache cache(store_, &host_store_);
    cache.refresh_packs();
    run_on_threads(grouped_indexes_.size(),
                   choose_thread_count(grouped_indexes_.size(), kBlobsPerTask),
                   [&](size_t position) {
                     const size_t index = grouped_indexes_[position];
                     const git::ObjectId& id = request_.blobs[index].id;
                     if (const std::optional<BlobCache::Blob> blob = cache.try_read(id)) {
                       write_blob(id, blob->whole_entry, blob->content);
                       deliver_blob(index, blob->content);
                     }
                   });
  }

  void deliver_blob(size_t index, ByteView content) {
    consumer_.consume(index, content);
    count_blob(index, content.size());
  }

  void count_blob(size_t index, uint64_t size) {
    if (request_.uses_only_host_store) {
      transfer_.get_progress().add_expected(TransferPhase::blobs, 1);
    }
    transfer_.resolve_as_delivered(index, size);
  }

  void copy_entry(const SourcePack& source, uint64_t offset, const git::ObjectId& id,
                  ByteView content) {
    const uint64_t end = *std::ranges::upper_bound(source.offsets, offset);
    const ByteView entry = source.pack->get_data_from(offset).substr(0, end - offset);
    const bool is_delta = git::parse_entry_header(id.get_algorithm(), entry).is_delta();
    write_blob(id, is_delta ? ByteView() : entry, content);
  }

  void write_blob(const git::ObjectId& id, ByteView whole_entry, ByteView content) {
    std::call_once(writer_flag_, [&] { writer_.emplace(store_); });
    if (whole_entry.empty()) {
      writer_->append_object(id, git::ObjectType::blob, content);
    } else {
      writer_->append_entry(id, whole_entry);
    }
  }

  BlobTransfer& transfer_;
  HostStore& host_store_ = *transfer_.get_context().host_store;
  StoredPacks& stored_packs_ = host_store_.get_packs();
  const ObjectStore& store_ = *transfer_.get_store();
  const BlobRequest& request_ = transfer_.get_request();
  BlobConsumer& consumer_ = transfer_.get_consumer();
  PackReader reader_;

  absl::flat_hash_map<git::ObjectId, size_t> missed_;  // The first index of each id.
  std::vector<SourcePack> sources_;
  std::vector<size_t> grouped_indexes_;
  std::once_flag writer_flag_;
  std::optional<PackWriter> writer_;
};

// Resolves the large blobs whose manifests the host store has.
void fetch_stored_large_blobs(BlobTransfer& transfer) {
  RequestedBlobs& blobs = transfer.get_blobs();
  StoredChunks& chunks = transfer.get_context().host_store->get_chunks();
  for (const size_t index : blobs.list_pending()) {
    if (const auto manifest = chunks.find_manifest(blobs.get_blob(index).id)) {
      blobs.resolve_as_large(index, manifest->compute_blob_size());
      transfer.get_progress().add_expected(TransferPhase::blobs, 1);
    }
  }
  try {
    transfer.fetch_large_blobs();
  } catch (const Error& error) {
    // A damaged manifest can give a wrong size. The cluster then tells the right one.
    if (error.get_code() != ErrorCode::corruption) {
      throw;
    }
  }
}

class HostStoreSource final : public BlobSource {
 public:
  void supply_blobs(BlobTransfer& transfer) override {
    std::vector<size_t> pending = transfer.get_blobs().list_pending();
    // Copying needs no lock, and meanwhile another command may download more of the rest. A round
    // that finds only damaged blobs is the last.
    for (bool has_progress = true; !pending.empty();) {
      lock_blobs(transfer, pending);
      if (!has_progress) {
        break;
      }
      StoredBlobCopier copier(transfer, pending);
      if (!copier.has_any_blob()) {
        break;
      }
      download_lock_.reset();
      copier.copy_blobs();
      has_progress = std::erase_if(pending, [&](size_t index) {
                       return !transfer.get_blobs().is_pending(index);
                     }) > 0;
    }
    if (pending.empty()) {
      return;
    }
    old_packs_ = transfer.get_store()->get_packs();
    if (transfer.get_request().uses_only_host_store) {
      fetch_stored_large_blobs(transfer);
    }
  }

  // Offers the packs that the later sources have written to other workspaces.
  void finish_transfer(BlobTransfer& transfer) override {
    if (old_packs_) {
      transfer.get_context().host_store->update_packs(*old_packs_, *transfer.get_store());
    }
  }

 private:
  void lock_blobs(BlobTransfer& transfer, std::span<const size_t> indexes) {
    if (transfer.get_request().uses_only_host_store) {
      return;
    }
    std::vector<git::ObjectId> ids(indexes.size());
    std::ranges::transform(indexes, ids.begin(),
                           [&](size_t index) { return transfer.get_blobs().get_blob(index).id; });
    download_lock_ = transfer.get_context().host_store->get_locks().lock_ids(ids);
  }

  std::optional<File> download_lock_;  // Of the blobs that are left to the later sources.
  std::optional<PackList> old_packs_;  // Set if any are.
};

}  // namespace

std::unique_ptr<BlobSource> create_host_store_source() {
  return std::make_unique<HostStoreSource>();
}

}  // namespace weir::client
