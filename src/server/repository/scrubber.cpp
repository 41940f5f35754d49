#include "server/repository/scrubber.h"

#include <spdlog/spdlog.h>

#include <random>

namespace weir::server {
namespace {

using namespace std::chrono_literals;

// A small store is scrubbed soon after the start, not spread over the whole interval.
constexpr double kMinBytesPerSecond = 8 * kMebibyte;
constexpr Milliseconds kLoadPollInterval = 100ms;

// The pace counts each segment as this much larger, for the cost of opening its file.
constexpr uint64_t kSegmentOverheadBytes = kMebibyte;

// It pins neither the repository nor the file, since a pass can take days.
struct ScrubItem {
  std::weak_ptr<Repository> repository;
  storage::SegmentId id;
};

struct ScrubPlan {
  std::vector<ScrubItem> items;
  uint64_t size_bytes = 0;
};

// The order is random, so that a node that often restarts still reaches every segment.
ScrubPlan make_scrub_plan(RepositoryRegistry& repositories) {
  const replication::StatePtr state = repositories.get_replica().get_state();
  ScrubPlan plan;
  for (const RepositoryPointer& repository : repositories.list_repositories()) {
    for (const replication::SegmentRecord& segment : list_segments(*state, repository->get_id())) {
      plan.items.push_back({repository, storage::SegmentId::from_bytes(segment.id)});
      plan.size_bytes += segment.size_bytes + kSegmentOverheadBytes;
    }
  }
  std::ranges::shuffle(plan.items, std::mt19937(std::random_device()()));
  // An operator may have restored such a file before this start.
  std::ranges::stable_partition(plan.items, [](const ScrubItem& item) {
    const RepositoryPointer repository = item.repository.lock();
    return repository && repository->get_segment_store().get_damaged_segments().contains(item.id);
  });
  return plan;
}

// Returns null if the repository has been erased. The registry removes its files unless it sees
// another owner, and a weak pointer can still be locked then. So the state is read after locking.
RepositoryPointer lock_repository(const ScrubItem& item) {
  RepositoryPointer repository = item.repository.lock();
  if (repository &&
      !replication::find_repository(*repository->get_replica().get_state(), repository->get_id())) {
    return nullptr;
  }
  return repository;
}

double choose_bytes_per_second(const ScrubRate& rate, uint64_t size_bytes) {
  const double needed = size_bytes / std::chrono::duration<double>(rate.interval).count();
  return std::min<double>(std::max(needed, kMinBytesPerSecond), rate.max_bytes_per_second);
}

// Ends a scrub in progress. It is not an Error, so nothing on the way treats it as damage.
struct ScrubStopped {};

}  // namespace

Scrubber::Scrubber(RepositoryRegistry& repositories, ScrubRate rate, Metrics& metrics)
    : repositories_(repositories),
      rate_(rate),
      scrubbed_bytes_(
          metrics.add_counter("weir_scrubbed_bytes_total", "Bytes that the scrubber checked")),
      pass_count_(metrics.add_counter("weir_scrub_passes_total",
                                      "Completed passes over all local segments")),
      failure_count_(metrics.add_counter("weir_scrub_failures_total",
                                         "Damaged segments that the scrubber could not repair")),
      task_("scrub", kLoadPollInterval, [this](const std::stop_token& stop_token) {
        if (repositories_.is_loaded()) {
          const Deadline next_pass = get_deadline_after(rate_.interval);
          scrub_all_segments(stop_token);
          sleep_unless_stopped(stop_token, next_pass - Clock::now());
        }
      }) {}

void Scrubber::scrub_all_segments(const std::stop_token& stop_token) {
  const ScrubPlan plan = make_scrub_plan(repositories_);
  const double bytes_per_second = choose_bytes_per_second(rate_, plan.size_bytes);
  const auto pace = [&](uint64_t block_bytes) {
    const std::chrono::duration<double> delay(block_bytes / bytes_per_second);
    if (!sleep_unless_stopped(stop_token, std::chrono::duration_cast<Clock::duration>(delay))) {
      throw ScrubStopped();
    }
  };
  try {
    for (const ScrubItem& item : plan.items) {
      if (const RepositoryPointer repository = lock_repository(item)) {
        scrub_segment(*repository, item.id, [&](uint64_t block_bytes) {
          scrubbed_bytes_.Increment(block_bytes);
          pace(block_bytes);
        });
      }
      pace(kSegmentOverheadBytes);
    }
  } catch (const ScrubStopped&) {
    return;
  }
  pass_count_.Increment();
}

void Scrubber::scrub_segment(Repository& repository, const storage::SegmentId& id,
                             absl::FunctionRef<void(uint64_t)> on_progress) {
  if (!repository.get_objects().open_reader().has_segment(id) ||
      repository.get_segment_store().is_being_removed(id)) {
    return;
  }
  try {
    // A voter also restores a file that is gone, or whose table is unreadable.
    if (const storage::SegmentPointer segment = !repository.is_voter()
                                                    ? repository.find_local_segment(id)
                                                    : repository.load_segment(id)) {
      if (repository.is_only_voter()) {
        repository.get_segment_store().save_table_copy(*segment);
      }
      segment->scrub(on_progress);
      repository.get_segment_store().recheck_damage(*segment);
    }
  } catch (const Error& error) {
    failure_count_.Increment();
    spdlog::error("segment {} of repository {} is damaged and was not repaired: {}", id,
                  repository.get_name(), error.what());
  }
}

}  // namespace weir::server
