#include "server/tier/tier.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <random>
#include <ranges>

#include "server/tier/bucket_maintenance.h"
#include "server/tier/segment_objects.h"
#include "server/tier/writer_fence.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;

constexpr Milliseconds kPollInterval = 1s;
constexpr size_t kUploadThreadCount = 4;
// Applies only while the disk is nearly full and nothing on it can be evicted.
constexpr Milliseconds kUnmergedSearchInterval = 10s;
// A listing finds only the objects of failed uploads and of abandoned restores.
constexpr Milliseconds kMinListingInterval = 10s;
constexpr Milliseconds kMaxListingInterval = 24h;
constexpr size_t kMaxLoggedKeyCount = 1000;
constexpr double kMaxScrubPauseDays = 10'000;  // The clock's range is not much longer.
constexpr Milliseconds kMinDeletionGracePeriod = 2s;
// A cloned cluster must see a writer token within its deletion grace period. Each token costs a log
// entry and four requests.
constexpr int kWriterTokensPerGracePeriod = 4;
constexpr Milliseconds kMaxWriterTokenInterval = 1min;
// Each search for the cached blocks of deleted objects reads every record of the tier.
constexpr Milliseconds kMaxBlockErasureInterval = 10min;
constexpr Milliseconds kMaxHistoryCheckInterval = 5s;
// A store that hangs delays the start of a node by this much.
constexpr Milliseconds kHistoryCheckTimeout = 2s;
constexpr Milliseconds kHistoryCheckPollInterval = 5ms;

Milliseconds get_deletion_grace_period(Milliseconds retention) {
  return std::clamp<Milliseconds>(retention, kMinDeletionGracePeriod, kMaxBorrowDuration);
}

Milliseconds get_writer_token_interval(Milliseconds retention) {
  return std::min(get_deletion_grace_period(retention) / kWriterTokensPerGracePeriod,
                  kMaxWriterTokenInterval);
}

bool is_store_in_use(const replication::State& state) {
  const proto::Tier tier = replication::get_tier(state);
  return tier.settings().is_enabled() || tier.segment_count() > 0;
}

}  // namespace

TierAccess::TierAccess(const TierOptions& options, replication::ReplicatedLog& log,
                       SegmentSupplier& peers, const DiskSpace& disk, Metrics& metrics)
    : disk_space(disk),
      daily_scrub_bytes(options.daily_scrub_bytes),
      bucket(options, metrics),
      reader(
          bucket, log.get_options().data_directory / "object-store-cache", options.cache_bytes / 2,
          [&disk] { return disk.has_free_space(disk.get_capacity_bytes() / 20); }, metrics),
      supplier(log, peers, bucket, reader),
      uploader(bucket, options.min_segment_bytes, kUploadThreadCount, metrics),
      evictor(bucket, disk, options.cache_bytes / 2, metrics) {}

TierWorker::TierWorker(TierAccess& access, RepositoryRegistry& repositories,
                       const SegmentReplicator& replicator, BorrowerPoll& borrowers,
                       ScrubRate scrub_rate, Metrics& metrics)
    : access_(access),
      repositories_(repositories),
      replica_(repositories.get_replica()),
      replicator_(replicator),
      borrowers_(borrowers),
      scrub_rate_(scrub_rate),
      deleted_count_(metrics.add_counter("weir_object_store_deleted_objects_total",
                                         "Objects that this node deleted from the object store")),
      scrubbed_bytes_(metrics.add_counter("weir_object_store_scrubbed_bytes_total",
                                          "Bytes of the object store that this node checked")),
      upload_task_("uploads", kPollInterval,
                   [this](const std::stop_token& stop_token) {
                     run_activity("upload", [&] { upload_segments(stop_token); });
                     run_activity("deletion", [&] { remove_objects(stop_token); });
                   }),
      eviction_task_("eviction", kPollInterval,
                     [this](const std::stop_token& /*stop_token*/) { evict_segments(); }),
      scrub_task_("object scrub", kPollInterval, std::bind_front(&TierWorker::scrub_objects, this)),
      token_task_("writer token", kPollInterval, [this](const std::stop_token& /*stop_token*/) {
        run_activity("history check", [this] { check_history(); });
        has_tried_history_check_ = true;
        run_activity("writer token", [this] { store_writer_token(); });
      }) {
  const auto get_tier = [this] { return replication::get_tier(*replica_.get_state()); };
  metrics.observe_gauge("weir_object_store_bytes", "Size of the segments in the object store",
                        [get_tier] { return get_tier().size_bytes(); });
  metrics.observe_gauge("weir_object_store_damaged_segments",
                        "Those whose object is damaged or absent and not yet replaced",
                        [get_tier] { return get_tier().damaged_segment_count(); });
  metrics.observe_gauge("weir_object_store_second_writer",
                        "1 if deletion has stopped because another cluster uses the objects",
                        [get_tier] { return get_tier().has_second_writer(); });
  metrics.observe_gauge("weir_object_store_pending_bytes",
                        "Size of the segments that this node has yet to upload",
                        [this] { return access_.uploader.get_pending_bytes(); });
  metrics.observe_gauge(
      "weir_object_store_cached_bytes", "Disk space that this node uses for what the store has",
      [this] { return access_.evictor.get_cached_bytes() + access_.reader.get_cached_bytes(); });
  metrics.observe_gauge("weir_object_store_unknown_objects",
                        "Objects of lost log entries that this node's last listing found",
                        [this] { return unknown_object_count_.load(); });
  metrics.observe_gauge("weir_object_store_problem",
                        "1 if the store is slow, or fails this node's requests",
                        [this] { return !describe_problems().empty(); });
}

void TierWorker::wait_for_history_check() const {
  poll_until([&] { return has_tried_history_check_.load(); }, kHistoryCheckTimeout,
             kHistoryCheckPollInterval);
}

std::string TierWorker::describe_problems() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> lines;
  if (std::string problem = access_.bucket.get_health().describe_problem(); !problem.empty()) {
    lines.push_back(std::move(problem));
  }
  for (const auto& [activity, cause] : problems_) {
    lines.push_back(fmt::format("{} failed: {}", activity, cause));
  }
  return fmt::to_string(fmt::join(lines, "; "));
}

bool TierWorker::is_leader() const {
  return repositories_.is_loaded() && replica_.get_status().is_leader;
}

void TierWorker::run_activity(const std::string& name, absl::FunctionRef<void()> activity) {
  try {
    activity();
    const std::scoped_lock lock(mutex_);
    problems_.erase(name);
  } catch (const Error& error) {
    const std::scoped_lock lock(mutex_);
    if (error.get_code() != ErrorCode::conflict &&
        problems_.insert_or_assign(name, error.what()).second) {
      spdlog::warn("object store: {} failed: {}", name, error.what());
    }
  }
}

void TierWorker::upload_segments(const std::stop_token& stop_token) {
  const Deadline deadline = get_deadline_after(1min);  // Then deletions get their turn.
  if (is_leader() && Clock::now() >= next_unmerged_search_ && !access_.evictor.has_headroom() &&
      access_.evictor.get_cached_bytes() == 0) {
    next_unmerged_search_ = get_deadline_after(kUnmergedSearchInterval);
    for (const RepositoryPointer& repository : repositories_.list_repositories()) {
      access_.uploader.add_unmerged_segments(*repository);
    }
  }
  bool has_more = true;
  while (has_more && !stop_token.stop_requested() && Clock::now() < deadline) {
    if (!is_leader()) {
      access_.uploader.reset();
      return;
    }
    has_more = false;
    std::optional<Error> failure;
    for (const RepositoryPointer& repository : repositories_.list_repositories()) {
      try {
        has_more |= access_.uploader.upload_next_segments(*repository);
        has_more |= release_uploads(replicator_, *repository);
      } catch (const Error& error) {
        failure = error;
      }
    }
    if (failure) {
      throw Error(*failure);
    }
  }
}

void TierWorker::remove_objects(const std::stop_token& stop_token) {
  const proto::Tier tier = replication::get_tier(*replica_.get_state());
  if (!is_leader() || tier.round() == 0) {
    return;
  }
  while (release_erased_uploads(replica_)) {
    if (stop_token.stop_requested()) {
      return;
    }
  }
  const Milliseconds retention = replica_.get_retention();
  const Milliseconds grace_period = get_deletion_grace_period(retention);
  const auto find_borrowed = [this](Repository& repository, auto ids) {
    return borrowers_.find_borrowed_segments(repository, ids, Clock::now());
  };
  while (const size_t count =
             delete_scheduled_objects(access_.bucket, replica_, repositories_.list_repositories(),
                                      grace_period, find_borrowed)) {
    deleted_count_.Increment(static_cast<double>(count));
    if (stop_token.stop_requested()) {
      return;
    }
  }
  if (Clock::now() >= next_listing_) {
    // Each attempt starts a round, so a failure is not retried at once.
    const Milliseconds interval = std::clamp(retention, kMinListingInterval, kMaxListingInterval);
    next_listing_ = get_deadline_after(interval);
    const std::vector<std::string> keys = discard_unused_objects(access_.bucket, replica_);
    unknown_object_count_ = keys.size();
    for (const std::string& key : keys | std::views::take(kMaxLoggedKeyCount)) {
      spdlog::warn("object {} of the object store is kept: the log has no record of it", key);
    }
  }
}

void TierWorker::store_writer_token() {
  if (is_leader() && is_store_in_use(*replica_.get_state()) && Clock::now() >= next_writer_token_) {
    check_sole_writer(access_.bucket, replica_);
    next_writer_token_ = get_deadline_after(get_writer_token_interval(replica_.get_retention()));
  }
}

void TierWorker::check_history() {
  if (is_store_in_use(*replica_.get_state()) && Clock::now() >= next_history_check_) {
    for (const ForeignToken& token : read_foreign_tokens(access_.bucket, *replica_.get_state())) {
      replica_.inspect_foreign_membership(token.membership,
                                          fmt::format("object {} of the object store", token.key));
    }
    next_history_check_ = get_deadline_after(
        std::min(get_writer_token_interval(replica_.get_retention()), kMaxHistoryCheckInterval));
  }
}

void TierWorker::evict_segments() {
  if (!repositories_.is_loaded()) {
    return;
  }
  erase_unrecorded_blocks();
  update_shortage_cause();
  run_activity("eviction", [this] {
    access_.evictor.evict_segments(repositories_.list_repositories(), is_leader());
  });
  for (const proto::Upload& upload : access_.supplier.take_suspect_uploads()) {
    scrub_object(upload, [](uint64_t /*size_bytes*/) {});
  }
}

// A block is read only through its object's record, which lasts until the store has deleted the
// object. Other blocks may have erased content, and must not stay until the cache is full.
void TierWorker::erase_unrecorded_blocks() {
  if (Clock::now() < next_block_erasure_ || access_.reader.get_cached_bytes() == 0) {
    return;
  }
  next_block_erasure_ = get_deadline_after(
      std::min(get_deletion_grace_period(replica_.get_retention()), kMaxBlockErasureInterval));
  const replication::StatePtr state = replica_.get_state();
  std::vector<std::string> keys;
  visit_offloaded_segments(*state, {}, [&](const proto::OffloadedSegment& record) {
    keys.push_back(make_object_key(*state, record.upload()));
    return true;
  });
  access_.reader.erase_other_objects(keys);
}

void TierWorker::update_shortage_cause() {
  const bool is_short = replication::get_tier(*replica_.get_state()).settings().is_redundant() &&
                        !access_.evictor.has_headroom();
  if (is_short && Clock::now() < next_shortage_update_) {
    return;
  }
  uint64_t lag_bytes = 0;
  if (is_short) {
    next_shortage_update_ = get_deadline_after(kUnmergedSearchInterval);
    lag_bytes = access_.evictor.get_cached_bytes();
    for (const RepositoryPointer& repository : repositories_.list_repositories()) {
      lag_bytes += count_unstored_bytes(*repository);
    }
  }
  const std::string problem = access_.bucket.get_health().describe_problem();
  access_.disk_space.set_shortage_cause(
      lag_bytes == 0
          ? ""
          : fmt::format(
                "uploads to the object store lag by {}{}, so retry when they have freed disk space",
                format_byte_count(lag_bytes), problem.empty() ? "" : " (" + problem + ")"));
}

// The order is random, so that passes that a change of leader ends still reach every object.
void TierWorker::scrub_objects(const std::stop_token& stop_token) {
  const replication::StatePtr state = replica_.get_state();
  const uint64_t total_bytes = replication::get_tier(*state).size_bytes();
  if (!is_leader() || total_bytes == 0 || access_.daily_scrub_bytes == 0) {
    return;
  }
  std::vector<proto::Upload> uploads;
  visit_offloaded_segments(*state, {}, [&](const proto::OffloadedSegment& record) {
    uploads.push_back(record.upload());
    return true;
  });
  std::ranges::shuffle(uploads, std::mt19937(std::random_device()()));
  // Each object is read at the full rate, since a store ends a slow response. The pauses between
  // objects spread the pass over the interval, or over as many days as its bytes need.
  uint64_t read_bytes = 0;
  const auto pace = [&](uint64_t size_bytes) {
    read_bytes += size_bytes;
    scrubbed_bytes_.Increment(static_cast<double>(size_bytes));
    sleep_unless_stopped(stop_token, std::chrono::nanoseconds(size_bytes * std::nano::den /
                                                              scrub_rate_.max_bytes_per_second));
  };
  Deadline next_object = Clock::now();
  for (const proto::Upload& upload : uploads) {
    next_object +=
        std::chrono::duration_cast<Clock::duration>(scrub_rate_.interval) / uploads.size();
    if (!is_leader()) {
      return;
    }
    const Clock::time_point start_time = Clock::now();
    scrub_object(upload, pace);
    const std::chrono::duration<double, std::chrono::days::period> budget_period(
        std::min(static_cast<double>(std::exchange(read_bytes, 0)) /
                     static_cast<double>(access_.daily_scrub_bytes),
                 kMaxScrubPauseDays));
    next_object =
        std::max(next_object, start_time + std::chrono::ceil<Clock::duration>(budget_period));
    if (!sleep_unless_stopped(stop_token, next_object - Clock::now())) {
      return;
    }
  }
}

void TierWorker::scrub_object(const proto::Upload& upload,
                              absl::FunctionRef<void(uint64_t)> on_progress) {
  try {
    scrub_upload(access_.bucket, *repositories_.get_known_repository(upload.repository_id()),
                 upload, on_progress);
  } catch (const Error& error) {
    spdlog::info("an object of repository {} was not scrubbed: {}", upload.repository_id(),
                 error.what());
  }
}

}  // namespace weir::server
