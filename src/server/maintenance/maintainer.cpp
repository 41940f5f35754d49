#include "server/maintenance/maintainer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/model/entry_deletions.h"
#include "util/retry.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;

constexpr Milliseconds kPollInterval = 1s;

// Garbage outlives the retention period by at most this fraction of it, and at most a day.
constexpr int kCyclesPerRetentionPeriod = 8;
constexpr Milliseconds kMaxCollectionInterval = 24h;
// The time of the last cycle is not stored, so the first one of a process comes early: restarts may
// be more frequent than cycles.
constexpr int kFirstCycleDivisor = 4;
constexpr Milliseconds kMaxFirstCycleDelay = 15min;
constexpr Milliseconds kMaxRetryDelay = 5min;
// A voter that does not lead takes over a rewrite that has been the next for this long, or
// sooner if the retention period is short.
constexpr Milliseconds kTakeoverDelay = 30s;

// A step that races with a merge, or waits for the removal of the files that the previous step
// replaced, is repeated for this long.
constexpr Milliseconds kStepRetryPeriod = 15s;
constexpr Milliseconds kStepRetryInterval = 250ms;

// One core in this many, and one for each of the three tasks.
constexpr size_t kCoreShareDivisor = 4;
constexpr unsigned kTaskCount = 3;

// Repeats `step` while it throws conflict, or finds the disk full.
template <typename Step>
auto retry_step(const std::stop_token& stop_token, Step step) {
  const auto is_transient = [](const Error& error) {
    return error.get_code() == ErrorCode::conflict || error.get_code() == ErrorCode::io_failure;
  };
  return retry_on_error(
      {.timeout = kStepRetryPeriod, .first_delay = kStepRetryInterval, .stop_token = stop_token},
      is_transient, step);
}

MergeTier make_large_merge_tier(uint64_t final_segment_bytes) {
  MergeTier tier = kLargeMergeTier;
  tier.max_segment_bytes = std::min(tier.max_segment_bytes, final_segment_bytes);
  return tier;
}

std::optional<proto::EntryDeletion> find_first_due_rewrite(Repository& repository) {
  std::optional<proto::EntryDeletion> first;
  visit_needed_rewrites(repository, *repository.get_replica().get_state(),
                        [&](const proto::EntryDeletion& deletion) {
                          first = deletion;
                          return false;
                        });
  return first;
}

void check_chunk_mark(const CollectionResult& result) {
  if (result.chunk_mark_error) {
    throw Error(*result.chunk_mark_error);
  }
}

}  // namespace

Maintainer::Maintainer(RepositoryRegistry& repositories, const SegmentReplicator& replicator,
                       const DiskSpace& disk, uint64_t final_segment_bytes, Metrics& metrics)
    : repositories_(repositories),
      replicator_(replicator),
      disk_(disk),
      collection_interval_(
          std::min(repositories.get_replica().get_options().retention / kCyclesPerRetentionPeriod,
                   kMaxCollectionInterval)),
      cycle_count_(metrics.add_counter("weir_gc_cycles_total",
                                       "Garbage collections that this node has completed")),
      chunk_mark_count_(metrics.add_counter("weir_gc_chunk_marks_total",
                                            "Those that read the manifest of every large blob")),
      deleted_object_count_(metrics.add_counter("weir_gc_deleted_objects_total",
                                                "Objects and chunks that they deleted")),
      written_bytes_(metrics.add_counter("weir_gc_written_bytes_total",
                                         "Segment bytes that this node rewrote to free space")),
      freed_bytes_(metrics.add_counter("weir_gc_freed_bytes_total",
                                       "Segment bytes that those rewrites freed on each voter")),
      failure_count_(metrics.add_counter("weir_maintenance_failures_total",
                                         "Failed background merges, collections and rewrites")),
      arena_(static_cast<int>(get_core_count() / kCoreShareDivisor + kTaskCount), kTaskCount),
      large_worker_{
          Compactor(replicator, disk, metrics, make_large_merge_tier(final_segment_bytes))},
      small_worker_{Compactor(replicator, disk, metrics, kSmallMergeTier)},
      small_merge_task_("small merges", kPollInterval,
                        [this](const std::stop_token&) { compact_repositories(small_worker_); }),
      large_merge_task_("large merges", kPollInterval,
                        [this](const std::stop_token&) { compact_repositories(large_worker_); }),
      collection_task_("garbage collection", kPollInterval,
                       [this](const std::stop_token&) { collect_repositories(); }) {
  metrics.observe_gauge("weir_gc_deleted_bytes",
                        "Bytes of deleted objects that are still in segments", [&repositories] {
                          const auto state = repositories.get_replica().get_state();
                          uint64_t total_bytes = 0;
                          for (const auto& record : replication::list_repositories(*state)) {
                            total_bytes += get_deleted_bytes(*state, record.id);
                          }
                          return total_bytes;
                        });
}

MaintenanceResult Maintainer::collect_now(Repository& repository, ReclaimScope scope) {
  const std::scoped_lock lock(collection_mutex_);
  const CollectionResult collection =
      retry_step(stop_source_.get_token(), [&] { return run_cycle(repository); });
  const ReclaimResult reclaim = reclaim_space(repository, scope);
  check_chunk_mark(collection);
  return {collection, reclaim};
}

std::string Maintainer::describe_problems() const {
  if (!is_leader()) {
    return "";
  }
  const replication::StatePtr state = repositories_.get_replica().get_state();
  std::vector<std::string> lines;
  const std::scoped_lock lock(problem_mutex_);
  for (const auto& [id, cause] : problems_) {
    if (const auto record = find_repository(*state, id);
        record && !is_repository_deleted(*state, id)) {
      lines.push_back(fmt::format("garbage collection of {} failed: {}", record->name, cause));
    }
  }
  return fmt::to_string(fmt::join(lines, "; "));
}

bool Maintainer::is_leader() const {
  return repositories_.get_replica().get_status().is_leader;
}

void Maintainer::for_each_repository(std::string_view activity,
                                     absl::FunctionRef<void(Repository&)> maintain) {
  if (!repositories_.get_replica().has_format_level(replication::kMinWritableFormatLevel)) {
    return;
  }
  if (!repositories_.is_loaded() ||
      repositories_.get_replica().get_options().self.role != replication::Role::voter) {
    return;
  }
  for (const RepositoryPointer& repository : repositories_.list_repositories()) {
    if (stop_source_.stop_requested()) {
      return;
    }
    if (is_repository_deleted(*repositories_.get_replica().get_state(), repository->get_id())) {
      continue;
    }
    try {
      maintain(*repository);
    } catch (const Error& error) {
      const bool is_race = error.get_code() == ErrorCode::conflict;
      failure_count_.Increment(is_race ? 0 : 1);
      spdlog::log(is_race ? spdlog::level::info : spdlog::level::warn, "{} of {} is postponed: {}",
                  activity, repository->get_name(), error.what());
    }
  }
}

void Maintainer::compact_repositories(MergeWorker& worker) {
  for_each_repository("compaction", [&](Repository& repository) {
    if (is_leader()) {
      const std::scoped_lock lock(worker.mutex);
      arena_.execute([&] { worker.compactor.compact(repository, stop_source_.get_token()); });
    }
  });
}

void Maintainer::collect_repositories() {
  const std::scoped_lock lock(collection_mutex_);
  for_each_repository("garbage collection",
                      [this](Repository& repository) { collect_if_due(repository); });
  for_each_repository("the freeing of space",
                      [this](Repository& repository) { reclaim_if_due(repository); });
  const replication::StatePtr state = repositories_.get_replica().get_state();
  std::erase_if(progress_,
                [&](const auto& entry) { return !find_repository(*state, entry.first); });
}

Maintainer::Progress& Maintainer::get_progress(Repository& repository) {
  const Milliseconds delay =
      std::min(collection_interval_ / kFirstCycleDivisor, kMaxFirstCycleDelay);
  return progress_.try_emplace(repository.get_id(), Progress{get_deadline_after(delay)})
      .first->second;
}

void Maintainer::collect_if_due(Repository& repository) {
  Progress& progress = get_progress(repository);
  if (Clock::now() >= progress.next_cycle && is_leader()) {
    progress.next_cycle = get_deadline_after(std::min(collection_interval_, kMaxRetryDelay));
    check_chunk_mark(run_cycle(repository));
    progress.next_cycle = get_deadline_after(collection_interval_);
  }
}

void Maintainer::reclaim_if_due(Repository& repository) {
  Progress& progress = get_progress(repository);
  const std::optional<proto::EntryDeletion> first = find_first_due_rewrite(repository);
  if (!first) {
    return;
  }
  if (std::exchange(progress.first_due_index, first->index()) != first->index()) {
    progress.first_due_time = progress.next_reclaim = Clock::now();
  }
  const Milliseconds delay = std::clamp<Milliseconds>(
      repository.get_replica().get_options().retention, 5 * kPollInterval, kTakeoverDelay);
  const bool takes_over = Clock::now() >= progress.first_due_time + delay &&
                          disk_.has_free_space(first->retained_bytes(), SpaceUse::maintenance);
  if (Clock::now() < progress.next_reclaim || (!is_leader() && !takes_over)) {
    return;
  }
  try {
    reclaim_space(repository, ReclaimScope::due);
    progress.reclaim_backoff.reset();
  } catch (const Error&) {
    if (!progress.reclaim_backoff) {
      progress.reclaim_backoff.emplace(kPollInterval, kMaxRetryDelay);
    }
    progress.next_reclaim = get_deadline_after(progress.reclaim_backoff->get_next_delay());
    throw;
  }
}

CollectionResult Maintainer::run_cycle(Repository& repository) {
  const auto set_problem = [&](const std::optional<Error>& error) {
    const std::scoped_lock lock(problem_mutex_);
    problems_.erase(repository.get_id());
    if (error) {
      problems_.emplace(repository.get_id(), error->what());
    }
  };
  try {
    const CollectionResult result = execute_cycle(repository);
    set_problem(result.chunk_mark_error);
    return result;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::conflict) {
      set_problem(error);
    }
    throw;
  }
}

CollectionResult Maintainer::execute_cycle(Repository& repository) {
  const Deadline start = Clock::now();
  const CollectionResult result = arena_.execute([&] {
    std::unique_lock large_lock(large_worker_.mutex, std::defer_lock);
    std::unique_lock small_lock(small_worker_.mutex, std::defer_lock);
    const auto hold_merges = [&] {
      large_lock.lock();
      small_lock.lock();
    };
    return collect_garbage(repository, get_progress(repository).checkpoint, hold_merges,
                           stop_source_.get_token());
  });
  cycle_count_.Increment();
  chunk_mark_count_.Increment(result.has_marked_chunks ? 1 : 0);
  deleted_object_count_.Increment(static_cast<double>(result.deleted_object_count));
  if (result.deleted_object_count > 0) {
    spdlog::info("garbage collection of {} deleted {} objects in {:.3f} s", repository.get_name(),
                 result.deleted_object_count, get_seconds_since(start));
  }
  return result;
}

ReclaimResult Maintainer::reclaim_space(Repository& repository, ReclaimScope scope) {
  const std::stop_token stop_token = stop_source_.get_token();
  SpaceReclaimer reclaimer(replicator_, disk_, repository, scope);
  const auto run_step = [&] {
    const std::scoped_lock lock(large_worker_.mutex);
    return arena_.execute([&] { return reclaimer.run_step(stop_token); });
  };
  ReclaimResult total;
  while (const std::optional<ReclaimResult> step = retry_step(stop_token, run_step)) {
    total.rewritten_segment_count += step->rewritten_segment_count;
    total.written_bytes += step->written_bytes;
    total.freed_bytes += step->freed_bytes;
    written_bytes_.Increment(static_cast<double>(step->written_bytes));
    freed_bytes_.Increment(static_cast<double>(step->freed_bytes));
  }
  if (total.rewritten_segment_count > 0) {
    spdlog::info("rewrote {} segments of {} as {} bytes, which frees {} bytes",
                 total.rewritten_segment_count, repository.get_name(), total.written_bytes,
                 total.freed_bytes);
  }
  return total;
}

}  // namespace weir::server
