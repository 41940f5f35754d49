#include "server/native/record_cache.h"

#include <absl/cleanup/cleanup.h>

#include "server/native/record_encoder.h"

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

RecordCache::RecordPointer RecordCache::build_record(const Key& key,
                                                     const storage::ObjectReader& reader,
                                                     bool may_wait) {
  {
    std::unique_lock lock(mutex_);
    if (may_wait) {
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
