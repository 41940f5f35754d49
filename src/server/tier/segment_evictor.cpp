#include "server/tier/segment_evictor.h"

#include <spdlog/spdlog.h>

#include "platform/threads.h"
#include "server/tier/bucket_maintenance.h"
#include "server/tier/segment_objects.h"

namespace weir::server {
namespace {

// Pushes stop at the reserve, and the largest merge 2 GiB above it. Eviction starts before that,
// unless the disk is small.
constexpr uint64_t kMinHeadroomBytes = 512 * kMebibyte;
constexpr uint64_t kMaxHeadroomBytes = 2 * kGibibyte;
constexpr uint64_t kHeadroomCapacityDivisor = 8;
constexpr Milliseconds kArchivedObjectRetryDelay = std::chrono::minutes(1);

Repository* find_repository(std::span<const RepositoryPointer> repositories,
                            replication::RepositoryId id) {
  const auto match = std::ranges::find(repositories, id, &Repository::get_id);
  return match == repositories.end() ? nullptr : match->get();
}

}  // namespace

SegmentEvictor::SegmentEvictor(Bucket& bucket, const DiskSpace& disk, uint64_t cache_bytes,
                               Metrics& metrics, size_t thread_count)
    : bucket_(bucket),
      disk_(disk),
      cache_bytes_(cache_bytes),
      thread_count_(thread_count),
      evicted_bytes_(metrics.add_counter("weir_object_store_evicted_bytes_total",
                                         "Segment bytes that this voter left to the store")) {}

void SegmentEvictor::evict_segments(std::span<const RepositoryPointer> repositories,
                                    bool is_leader) {
  if (repositories.empty()) {
    return;
  }
  update_copies(*repositories.front()->get_replica().get_state(), repositories);
  std::optional<Error> failure;
  for (auto next = copies_.begin(); next != copies_.end();) {
    const bool needs_space = !has_headroom();
    std::vector<LocalCopy*> batch;
    uint64_t kept_bytes = cached_bytes_;
    for (; next != copies_.end() && batch.size() < thread_count_ &&
           (needs_space || kept_bytes > cache_bytes_);
         ++next) {
      if (next->archive_error && Clock::now() < next->retry_time) {
        failure = next->archive_error;
      } else if (next->is_evictable) {
        batch.push_back(&*next);
        kept_bytes -= next->size_bytes;
      }
    }
    if (batch.empty()) {
      break;
    }
    std::mutex failure_mutex;
    run_on_threads(batch.size(), thread_count_, [&](size_t index) {
      LocalCopy& copy = *batch[index];
      try {
        evict_copy(*find_repository(repositories, copy.repository_id), copy, is_leader);
        copy.is_evictable = false;
        cached_bytes_ -= copy.size_bytes;
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::corruption) {
          copy.archive_error = error;
          copy.retry_time = get_deadline_after(kArchivedObjectRetryDelay);
        }
        const std::scoped_lock lock(failure_mutex);
        failure = error;
      }
    });
  }
  if (failure) {
    throw Error(*failure);
  }
}

bool SegmentEvictor::has_headroom() const {
  return disk_.has_free_space(std::clamp(disk_.get_capacity_bytes() / kHeadroomCapacityDivisor,
                                         kMinHeadroomBytes, kMaxHeadroomBytes));
}

void SegmentEvictor::update_copies(const replication::State& state,
                                   std::span<const RepositoryPointer> repositories) {
  const proto::Tier tier = replication::get_tier(state);
  if (std::exchange(round_, tier.round()) != tier.round()) {
    last_segment_indexes_.clear();
    copies_.clear();
    cached_bytes_ = 0;
  }
  if (!tier.settings().is_enabled() || !tier.settings().is_redundant()) {
    return;
  }
  for (const RepositoryPointer& repository : repositories) {
    uint64_t& last_index = last_segment_indexes_[repository->get_id()];
    for (const auto& segment : list_segments(state, repository->get_id(), last_index)) {
      copies_.push_back(
          {repository->get_id(), storage::SegmentId::from_bytes(segment.id), segment.size_bytes});
      last_index = segment.index;
    }
  }
  uint64_t cached_bytes = 0;
  std::deque<LocalCopy> kept;
  for (LocalCopy copy : copies_) {
    Repository* repository = find_repository(repositories, copy.repository_id);
    if (repository == nullptr || !find_segment(state, copy.repository_id, copy.id.get_bytes())) {
      continue;
    }
    if (!copy.is_evictable &&
        is_segment_evictable(state, copy.repository_id, copy.id.get_bytes())) {
      if (repository->get_segment_store().get_file_size(copy.id) < copy.size_bytes) {
        continue;
      }
      copy.is_evictable = true;
    }
    cached_bytes += copy.is_evictable ? copy.size_bytes : 0;
    kept.push_back(copy);
  }
  copies_ = std::move(kept);
  cached_bytes_ = cached_bytes;
}

void SegmentEvictor::evict_copy(Repository& repository, const LocalCopy& copy, bool is_leader) {
  replication::ReplicatedLog& log = repository.get_replica();
  const replication::StatePtr state = log.get_state();
  const auto record = find_offloaded_segment(*state, copy.repository_id, copy.id.get_bytes());
  const storage::SegmentPointer segment = repository.find_local_segment(copy.id);
  if (!record || !segment) {
    return;
  }
  const std::string key = make_object_key(*state, record->upload());
  bool is_intact = false;
  try {
    std::array<char, 1> last_byte{};
    if (read_fully(*bucket_.open_object(key, copy.size_bytes - 1, 1), last_byte) == 0) {
      throw Error(ErrorCode::not_found, "object {} has fewer than {} bytes", key, copy.size_bytes);
    }
    is_intact = is_object_intact(bucket_, key, segment->get_table());
  } catch (const CutResponseError&) {
    spdlog::debug("the object store cut its response for object {}", key);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found || !is_leader) {
      throw Error(error.get_code(), "segment {} is not evicted: {}", copy.id, error.what());
    }
  }
  if (!is_intact) {
    spdlog::warn("segment {} is not evicted: object {} is absent or damaged", copy.id, key);
    scrub_upload(bucket_, repository, record->upload(), [](uint64_t /*size_bytes*/) {});
    return;
  }
  if (repository.try_evict_segment(copy.id)) {
    evicted_bytes_.Increment(static_cast<double>(copy.size_bytes));
  }
}

}  // namespace weir::server
