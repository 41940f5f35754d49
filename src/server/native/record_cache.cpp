#include "server/native/record_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "server/native/record_encoder.h"
#include "util/blocking.h"
#include "util/outage.h"

namespace weir::server {
namespace {

constexpr size_t kShardCount = 32;
// The search for a delta of a shorter record is not worth remembering.
constexpr size_t kMinFailedDeltaBytes = 4 * kKibibyte;
constexpr uint64_t kFailedDeltaCapacityDivisor = 128;

}  // namespace

RecordCache::RecordCache(uint64_t capacity_bytes, Metrics& metrics)
    : records_(capacity_bytes - capacity_bytes / kFailedDeltaCapacityDivisor, kShardCount),
      failed_deltas_(capacity_bytes / kFailedDeltaCapacityDivisor),
      failed_delta_count_(
          metrics.add_counter("weir_native_failed_deltas_total",
                              "Searches for a blob delta that found none worth sending.")),
      served_count_(metrics.add_counter("weir_native_records_total",
                                        "Blob records that were sent or prepared.")),
      built_count_(metrics.add_counter("weir_native_records_built_total",
                                       "Blob records that were not cached and had to be built.")) {}

RecordCache::RecordPointer RecordCache::get_record(replication::RepositoryId repository,
                                                   const storage::ObjectReader& reader,
                                                   const ChangedBlob& blob) {
  const Key key{repository, blob.id, blob.base_id};
  RecordPointer record = records_.find(key);
  if (!record) {
    retry_during_outage([&] { record = build_record(key, reader); });
  }
  served_count_.Increment();
  return record;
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
                                                     const storage::ObjectReader& reader) {
  {
    std::unique_lock lock(mutex_);
    if (building_.contains(key)) {
      const BlockingScope blocking;
      built_.wait(lock, [&] { return !building_.contains(key); });
    }
    if (RecordPointer record = records_.find(key)) {
      return record;
    }
    building_.insert(key);
  }
  const absl::Cleanup finish = [&] { finish_building(key); };
  const git::ObjectId base_id =
      failed_deltas_.find(key) ? git::ObjectId(key.id.get_algorithm()) : key.base_id;
  bool is_base_useless = false;
  auto record =
      std::make_shared<const Bytes>(encode_record(reader, key.id, base_id, &is_base_useless));
  if (is_base_useless) {
    failed_delta_count_.Increment();
    if (record->size() > kMinFailedDeltaBytes) {
      failed_deltas_.insert(key, std::make_shared<const std::monostate>(), sizeof(key));
    }
  }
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
