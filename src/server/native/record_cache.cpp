#include "server/native/record_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "server/native/record_encoder.h"
#include "util/blocking.h"
#include "util/outage.h"
#include "wire/delta_group.h"

namespace weir::server {
namespace {

constexpr size_t kShardCount = 32;
// A longer batch saves more lookups, and is shared by fewer bases.
constexpr size_t kMeanBatchSize = 16;
// Sending a larger record takes longer than finding it, so a second copy would gain little.
constexpr size_t kMaxJoinedRecordBytes = 4 * kKibibyte;
constexpr uint64_t kBatchCapacityDivisor = 8;
constexpr uint64_t kFailedDeltaCapacityDivisor = 128;

// After a collision a client would get other blobs of the repository, and then ask for its own by
// id.
uint64_t compute_fingerprint(std::span<const ChangedBlob> blobs, DeltaForm form) {
  auto fingerprint = static_cast<uint64_t>(form);
  for (const ChangedBlob& blob : blobs) {
    fingerprint = compute_checksum(blob.id.get_bytes(), fingerprint);
    fingerprint = compute_checksum(blob.base_id.get_bytes(), fingerprint);
  }
  return fingerprint;
}

}  // namespace

RecordCache::RecordCache(uint64_t capacity_bytes, Metrics& metrics)
    : records_(capacity_bytes - capacity_bytes / kBatchCapacityDivisor -
                   capacity_bytes / kFailedDeltaCapacityDivisor,
               kShardCount),
      batches_(capacity_bytes / kBatchCapacityDivisor, kShardCount),
      failed_deltas_(capacity_bytes / kFailedDeltaCapacityDivisor),
      failed_delta_count_(
          metrics.add_counter("weir_native_failed_deltas_total",
                              "Searches for a blob delta that found none worth sending.")),
      served_count_(metrics.add_counter("weir_native_records_total",
                                        "Blob records that were sent or prepared.")),
      built_count_(metrics.add_counter("weir_native_records_built_total",
                                       "Blob records that were not cached and had to be built.")) {}

void RecordCache::write_records(replication::RepositoryId repository,
                                const storage::ObjectReader& reader,
                                std::span<const ChangedBlob> blobs, Sink& output, DeltaForm form) {
  std::vector<Key> deferred;
  for (std::span<const ChangedBlob> remaining = blobs; !remaining.empty();) {
    const std::span<const ChangedBlob> batch = get_first_batch(remaining);
    write_batch(repository, reader, batch, form, output, deferred);
    remaining = remaining.subspan(batch.size());
  }
  for (const Key& key : deferred) {
    RecordPointer record;
    retry_during_outage([&] { record = build_record(key, reader, true); });
    output.write(*record);
  }
  served_count_.Increment(static_cast<double>(blobs.size()));
}

void RecordCache::write_batch(replication::RepositoryId repository,
                              const storage::ObjectReader& reader,
                              std::span<const ChangedBlob> blobs, DeltaForm form, Sink& output,
                              std::vector<Key>& deferred) {
  const auto find_or_defer = [&](size_t index) {
    const Key key{repository, blobs[index].id, blobs[index].base_id};
    RecordPointer record = records_.find(key);
    if (!record) {
      retry_during_outage([&] { record = build_record(key, reader, false); });
    }
    if (!record) {
      deferred.push_back(key);
    }
    return record;
  };
  const BatchKey key{repository, compute_fingerprint(blobs, form)};
  if (const std::shared_ptr<const Batch> batch = batches_.find(key)) {
    output.write(batch->joined_records);
    for (size_t index = 0; index < blobs.size(); ++index) {
      if (const RecordPointer record = batch->is_joined[index] ? nullptr : find_or_defer(index)) {
        output.write(*record);
      }
    }
    return;
  }

  const size_t previous_deferred_count = deferred.size();
  Batch batch;
  for (size_t index = 0; index < blobs.size(); ++index) {
    if (const RecordPointer record = find_or_defer(index)) {
      if (record->size() <= kMaxJoinedRecordBytes) {
        batch.joined_records += *record;
        batch.is_joined.set(index);
      } else {
        output.write(*record);
      }
    }
  }
  if (form == DeltaForm::grouped) {
    batch.joined_records = wire::group_deltas(reader.get_algorithm(), batch.joined_records);
  }
  output.write(batch.joined_records);
  if (batch.is_joined.count() > 1 && deferred.size() == previous_deferred_count) {
    const uint64_t cost_bytes = batch.joined_records.capacity();
    batches_.insert(key, std::make_shared<const Batch>(std::move(batch)), cost_bytes);
  }
}

std::span<const ChangedBlob> RecordCache::get_first_batch(std::span<const ChangedBlob> blobs) {
  blobs = blobs.first(std::min(blobs.size(), kMaxBatchSize));
  const auto next = std::find_if(blobs.begin() + 1, blobs.end(), [](const ChangedBlob& blob) {
    return static_cast<uint8_t>(blob.id.get_bytes().front()) % kMeanBatchSize == 0;
  });
  return {blobs.begin(), next};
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
  const git::ObjectId base_id =
      failed_deltas_.find(key) ? git::ObjectId(key.id.get_algorithm()) : key.base_id;
  bool is_base_useless = false;
  auto record =
      std::make_shared<const Bytes>(encode_record(reader, key.id, base_id, &is_base_useless));
  if (is_base_useless) {
    failed_delta_count_.Increment();
    if (record->size() > kMaxJoinedRecordBytes) {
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
