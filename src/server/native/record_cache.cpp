#include "server/native/record_cache.h"

#include <absl/cleanup/cleanup.h>

#include "server/native/record_encoder.h"
#include "util/blocking.h"

namespace weir::server {
namespace {

constexpr size_t kShardCount = 32;

}  // namespace

RecordCache::RecordCache(uint64_t capacity_bytes, Metrics& metrics)
    : records_(capacity_bytes, kShardCount),
      served_count_(metrics.add_counter("weir_native_records_total",
                                        "Blob records that were sent or prepared.")),
      built_count_(metrics.add_counter("weir_native_records_built_total",
                                       "Blob records that were not cached and had to be built.")) {}

void RecordCache::write_records(replication::RepositoryId repository,
                                const storage::ObjectReader& reader,
                                std::span<const ChangedBlob> blobs, Sink& output) {
  std::vector<Key> deferred;
  for (const ChangedBlob& blob : blobs) {
    const Key key{repository, blob.id, blob.base_id};
    RecordPointer record = records_.find(key);
    if (!record) {
      record = build_record(key, reader, false);
    }
    if (record) {
      output.write(*record);
    } else {
      deferred.push_back(key);
    }
  }
  for (const Key& key : deferred) {
    output.write(*build_record(key, reader, true));
  }
  served_count_.Increment(static_cast<double>(blobs.size()));
}

void RecordCache::insert_missing_deltas(replication::RepositoryId repository,
                                        std::span<const ChangedBlob> blobs, RecordFetch fetch) {
  const auto make_key = [&](const ChangedBlob& blob) {
    return Key{repository, blob.id, blob.base_id};
  };
  std::vector<ChangedBlob> claimed;
  {
    const std::scoped_lock lock(mutex_);
    std::ranges::copy_if(blobs, std::back_inserter(claimed), [&](const ChangedBlob& blob) {
      return !blob.base_id.is_zero() && !records_.find(make_key(blob)) &&
             building_.insert(make_key(blob)).second;
    });
  }
  const absl::Cleanup finish = [&] {
    for (const ChangedBlob& blob : claimed) {
      finish_building(make_key(blob));
    }
  };
  for (size_t index = 0; index < claimed.size();) {
    for (Bytes& record : fetch(std::span(claimed).subspan(index))) {
      const size_t cost_bytes = record.capacity();
      records_.insert(make_key(claimed[index++]), std::make_shared<const Bytes>(std::move(record)),
                      cost_bytes);
    }
  }
}

RecordCache::RecordPointer RecordCache::build_record(const Key& key,
                                                     const storage::ObjectReader& reader,
                                                     bool may_wait) {
  {
    std::unique_lock lock(mutex_);
    if (may_wait && building_.contains(key)) {
      const BlockingScope blocking;
      built_.wait(lock, [&] { return !building_.contains(key); });
    }
    if (RecordPointer record = records_.find(key)) {
      return record;
    }
    if (!building_.insert(key).second) {
      return nullptr;
    }
  }
  const absl::Cleanup finish = [&] { finish_building(key); };
  auto record = std::make_shared<const Bytes>(encode_record(reader, key.id, key.base_id));
  records_.insert(key, record, record->capacity());
  built_count_.Increment();
  return record;
}

void RecordCache::finish_building(const Key& key) {
  {
    const std::scoped_lock lock(mutex_);
    building_.erase(key);
  }
  built_.notify_all();
}

}  // namespace weir::server
