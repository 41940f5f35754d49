#include "client/fetch/stored_blobs.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

#include "client/fetch/blob_cache.h"
#include "client/fetch/blob_packs.h"
#include "client/fetch/workers.h"
#include "client/store/pack_reader.h"
#include "client/store/pack_writer.h"
#include "git/delta.h"
#include "util/threads.h"

namespace weir::client {
namespace {

constexpr size_t kBlobsPerTask = 64;
constexpr uint64_t kBaseCacheBytes = 16 * kMebibyte;
// A pack is hard-linked if this part of its entries is requested. Most can be delta bases.
constexpr size_t kLinkedPackDivisor = kMaxCopiedChainLength + 2;

// Passes the blobs of a part of a request to the consumer of the whole.
class PartConsumer final : public BlobConsumer {
 public:
  PartConsumer(BlobConsumer& consumer, const std::vector<size_t>& indexes)
      : consumer_(consumer), indexes_(indexes) {}

  void consume(size_t index, ByteView content) override {
    consumer_.consume(indexes_[index], content);
  }
  std::optional<ByteView> read_base(size_t index, const git::ObjectId& base_id,
                                    Bytes& buffer) override {
    return consumer_.read_base(indexes_[index], base_id, buffer);
  }
  void consume_delta(size_t index, ByteView content, ByteView delta) override {
    consumer_.consume_delta(indexes_[index], content, delta);
  }
  std::unique_ptr<BlobStream> open_stream(size_t index, uint64_t size) override {
    return consumer_.open_stream(indexes_[index], size);
  }
  std::optional<File> open_base_file(size_t index) override {
    return consumer_.open_base_file(indexes_[index]);
  }

 private:
  BlobConsumer& consumer_;
  const std::vector<size_t>& indexes_;
};

// A pack of the host store, and the requested blobs that it has.
struct SourcePack {
  struct Hit {
    uint64_t offset = 0;
    size_t index = 0;  // In the request.
    bool is_delivered = false;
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
  StoredBlobCopier(HostStore& host_store, const ObjectStore& store, const BlobRequest& request,
                   BlobConsumer& consumer, TransferProgress& progress)
      : host_store_(host_store),
        stored_packs_(host_store.get_packs()),
        store_(store),
        request_(request),
        consumer_(consumer),
        progress_(progress),
        reader_(store.get_algorithm(), kBaseCacheBytes) {
    const PackList packs = stored_packs_.open_other_packs(store);
    StoredBundles& bundles = host_store.get_bundles();
    const bool has_bundles = !bundles.is_empty();
    if (packs.empty() && !has_bundles) {
      return;
    }
    for (size_t index = 0; index < request.blobs.size(); ++index) {
      missed_.try_emplace(request.blobs[index].id, index);
    }
    for (const PackPointer& pack : packs) {
      find_hits(pack);
    }
    for (size_t index = 0; index < request.blobs.size() && has_bundles; ++index) {
      const git::ObjectId& id = request.blobs[index].id;
      if (missed_.contains(id) && bundles.read_entry(id, /*max_size=*/0)) {
        bundled_hits_.push_back({.index = index});
        missed_.erase(id);
      }
    }
  }

  bool has_any_blob() const { return !sources_.empty() || !bundled_hits_.empty(); }

  // Adds to `totals`. Returns the indexes of the blobs that are left to download.
  std::vector<size_t> copy_blobs(BlobFetchResult& totals) {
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
      for (SourcePack::Hit& hit : hits.first(std::min(hits.size(), kBlobsPerTask))) {
        hit.is_delivered = try_deliver_blob(*source, hit, buffers);
      }
    });
    copy_bundled_blobs();
    if (writer_) {
      writer_->commit();
    }
    totals.blob_count += blob_count_;
    totals.content_bytes += content_bytes_;
    return list_missed_indexes();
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
    count_blob(buffers.result.size());
    return true;
  }

  bool try_deliver_blob(const SourcePack& source, const SourcePack::Hit& hit, Buffers& buffers) {
    if (source.is_linked && try_deliver_delta(*source.pack, hit, buffers)) {
      return true;
    }
    const git::ObjectId& id = request_.blobs[hit.index].id;
    const std::optional<git::Object> object = try_read_blob(*source.pack, hit.offset, id);
    if (!object) {
      stored_packs_.remove_pack(*source.pack);
      return false;
    }
    if (!source.is_linked) {
      copy_entry(source, hit.offset, id, object->data);
    }
    deliver_blob(hit.index, object->data);
    return true;
  }

  void copy_bundled_blobs() {
    if (bundled_hits_.empty()) {
      return;
    }
    BlobCache cache(store_, &host_store_);
    cache.refresh_packs();
    run_on_threads(bundled_hits_.size(), choose_thread_count(bundled_hits_.size(), kBlobsPerTask),
                   [&](size_t position) {
                     SourcePack::Hit& hit = bundled_hits_[position];
                     const git::ObjectId& id = request_.blobs[hit.index].id;
                     if (const std::optional<BlobCache::Blob> blob = cache.try_read(id)) {
                       write_blob(id, blob->whole_entry, blob->content);
                       deliver_blob(hit.index, blob->content);
                       hit.is_delivered = true;
                     }
                   });
  }

  void deliver_blob(size_t index, ByteView content) {
    consumer_.consume(index, content);
    count_blob(content.size());
  }

  void count_blob(uint64_t size) {
    ++blob_count_;
    content_bytes_ += size;
    progress_.add_expected(TransferPhase::blobs, 1);
    progress_.add_received(TransferPhase::blobs, 1, 0);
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

  std::vector<size_t> list_missed_indexes() const {
    std::vector<size_t> indexes;
    for (const auto& [id, index] : missed_) {
      indexes.push_back(index);
    }
    const auto add_undelivered = [&](const std::vector<SourcePack::Hit>& hits) {
      for (const SourcePack::Hit& hit : hits) {
        if (!hit.is_delivered) {
          indexes.push_back(hit.index);
        }
      }
    };
    add_undelivered(bundled_hits_);
    for (const SourcePack& source : sources_) {
      add_undelivered(source.hits);
    }
    std::ranges::sort(indexes);
    return indexes;
  }

  HostStore& host_store_;
  StoredPacks& stored_packs_;
  const ObjectStore& store_;
  const BlobRequest& request_;
  BlobConsumer& consumer_;
  TransferProgress& progress_;
  PackReader reader_;

  absl::flat_hash_map<git::ObjectId, size_t> missed_;  // The first index of each id.
  std::vector<SourcePack> sources_;
  std::vector<SourcePack::Hit> bundled_hits_;
  std::once_flag writer_flag_;
  std::optional<PackWriter> writer_;
  std::atomic<uint64_t> blob_count_ = 0;
  std::atomic<uint64_t> content_bytes_ = 0;
};

std::optional<File> lock_blobs(HostStore& host_store, const BlobRequest& request) {
  std::vector<git::ObjectId> ids(request.blobs.size());
  std::ranges::transform(request.blobs, ids.begin(), &RequestedBlob::id);
  return request.uses_only_host_store ? std::nullopt : host_store.get_locks().lock_ids(ids);
}

}  // namespace

BlobFetchResult fetch_blobs_through_host_store(HostStore& host_store, const ObjectStore& store,
                                               const BlobRequest& request, BlobConsumer& consumer,
                                               TransferProgress& progress, BlobDownload download) {
  BlobRequest rest = request;
  std::vector<size_t> indexes(request.blobs.size());  // Of each of `rest` in `request`.
  std::iota(indexes.begin(), indexes.end(), 0);
  PartConsumer rest_consumer(consumer, indexes);
  BlobFetchResult copied;
  std::optional<File> lock;
  // Copying needs no lock, and meanwhile another command may download more of the rest. A round
  // that finds only damaged blobs is the last.
  for (bool has_progress = true; !rest.blobs.empty();) {
    lock = lock_blobs(host_store, rest);
    if (!has_progress) {
      break;
    }
    StoredBlobCopier copier(host_store, store, rest, rest_consumer, progress);
    if (!copier.has_any_blob()) {
      break;
    }
    lock.reset();
    std::vector<size_t> missed_indexes = copier.copy_blobs(copied);
    has_progress = missed_indexes.size() < indexes.size();
    rest.blobs.clear();
    for (size_t& index : missed_indexes) {
      index = indexes[index];
      rest.blobs.push_back(request.blobs[index]);
    }
    indexes = std::move(missed_indexes);
  }
  if (rest.blobs.empty()) {
    return copied;
  }
  const PackList old_packs = store.get_packs();
  BlobFetchResult result = download(rest, rest_consumer);
  host_store.update_packs(old_packs, store);
  result.blob_count += copied.blob_count;
  result.content_bytes += copied.content_bytes;
  return result;
}

}  // namespace weir::client
