// A cluster with an object store is recovered and cloned while it pushes, uploads and deletes.
//
// A clone is a copy of the log with one voter. It erases the repository, and then tries to delete
// every object. No object that the original has recorded may disappear, a recovered cluster must
// keep what it has inherited until it adopts that, and both of two undeclared clones must stop.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "replication/model/deleted_repositories.h"
#include "replication/model/retention.h"
#include "server/simulation/workload.h"
#include "server/tier/bucket_maintenance.h"
#include "server/tier/segment_objects.h"
#include "server/tier/writer_fence.h"

namespace weir::server::simulation {
namespace {

constexpr uint64_t kSeedCount = 24;
constexpr int kPhaseCount = 6;
constexpr int kStepsPerPhase = 400;
constexpr int kLostPushCount = 3;

BorrowedSegments find_no_borrowed_segments(Repository& /*repository*/,
                                           std::span<const storage::SegmentId> /*ids*/) {
  return std::set<storage::SegmentId>();
}

void advance_clock(SharedLog& log) {
  const Milliseconds tick = replication::get_tick_interval(kRetention);
  log.append(replication::AdvanceRetentionClock{get_retention_clock_ms(*log.get_head()),
                                                static_cast<uint64_t>(tick.count()),
                                                kRetention.count()});
}

void erase_repository(SharedLog& log, replication::RepositoryId repository_id) {
  replication::DeleteRepository command;
  command.deletion.set_repository_id(repository_id);
  log.append(command);
  log.append(replication::EraseRepository{repository_id});
}

struct Clone {
  Clone(SimulatedCluster& original, bool is_declared) : shared_log(original.log) {
    if (is_declared) {
      shared_log.recover(shared_log.get_head()->get_position().sequence);
    }
    erase_repository(shared_log, original.repository_id);
    log.emplace(original.scheduler, shared_log, replication::ReplicaOptions(),
                shared_log.get_head()->get_position().sequence);
  }

  SharedLog shared_log;
  std::optional<SimulatedLog> log;
};

class HistorySimulation {
 public:
  explicit HistorySimulation(uint64_t seed) : cluster_(seed, 3) {}
  HistorySimulation(HistorySimulation&&) = delete;
  ~HistorySimulation() {
    stop_clone();
    stop_voters();
  }

  // Throws Violation. Returns the number of objects that the original deleted.
  uint64_t run() {
    replication::ConfigureTier command;
    command.arguments.set_is_enabled(true);
    command.arguments.set_is_redundant(true);
    command.arguments.set_cluster_id("cluster");
    cluster_.log.append(command);
    scheduler_.set_long_pause_percent(scheduler_.pick(4));
    for (int phase = 0; phase < kPhaseCount; ++phase) {
      const uint64_t kind = scheduler_.pick(4);
      if (kind == 0) {
        recover_cluster();
      } else if (kind == 1) {
        adopt_inherited_objects();
      } else {
        run_with_clone(/*is_declared=*/kind == 2);
      }
      run_steps();
    }
    adopt_inherited_objects();
    check_objects_are_deleted();
    return deleted_count_;
  }

 private:
  using Activity = std::function<void(Process&)>;

  void start_activity(Voter& voter, std::string_view name, Activity activity) {
    Process& process = *voter.process;
    if (process.running_activities.insert(name).second) {
      scheduler_.start_task(&voter, [&process, name, activity = std::move(activity)] {
        const absl::Cleanup finish = [&] { process.running_activities.erase(name); };
        activity(process);
      });
    }
  }

  void start_random_activity() {
    const Activity push = [this](Process& process) { workload_.push_random_change(process); };
    const std::pair<std::string_view, Activity> activities[] = {
        {"push", push},
        {"upload",
         [](Process& process) { process.uploader.upload_next_segments(*process.repository); }},
        {"eviction",
         [](Process& process) { process.evictor.evict_segments({&process.repository, 1}); }},
        {"merge", [](Process& process) { process.compactor.compact(*process.repository, {}); }},
        {"deletion", [this](Process& process) { delete_objects(process); }},
        {"token", [this](Process& process) { check_sole_writer(cluster_.bucket, process.log); }},
        {"read", [this](Process& process) { workload_.check_objects(process); }},
    };
    const auto& [name, activity] = activities[scheduler_.pick(std::size(activities))];
    start_activity(cluster_.voters[scheduler_.pick(cluster_.voters.size())], name, activity);
  }

  void delete_objects(Process& process) {
    deleted_count_ += delete_scheduled_objects(cluster_.bucket, process.log, {}, Milliseconds(0),
                                               find_no_borrowed_segments);
  }

  void run_steps() {
    for (int step = 0; step < kStepsPerPhase; ++step) {
      if (scheduler_.is_drawn(15)) {
        start_random_activity();
      } else if (scheduler_.is_drawn(3)) {
        advance_clock(cluster_.log);
      }
      scheduler_.run_step();
      check_objects_exist();
    }
  }

  void finish_tasks() {
    while (scheduler_.count_tasks() > 0) {
      scheduler_.run_step();
      check_objects_exist();
    }
  }

  // Runs `activity` on a random voter, with no other task.
  void run_alone(const Activity& activity) {
    finish_tasks();
    bool has_succeeded = false;
    start_activity(cluster_.voters[scheduler_.pick(cluster_.voters.size())], "alone",
                   [&](Process& process) {
                     activity(process);
                     has_succeeded = true;
                   });
    finish_tasks();
    if (!has_succeeded) {
      throw Violation("an activity failed with no fault");
    }
  }

  void recover_cluster() {
    finish_tasks();
    const replication::StatePtr survivor_state = cluster_.log.get_head();
    for (int count = 0; count < kLostPushCount; ++count) {
      run_alone([this](Process& process) {
        const git::ObjectId blob = workload_.make_blob(kSegmentBytes / 2);
        workload_.push_commit(process, "lost", workload_.make_commit({&blob, 1}, std::nullopt));
      });
    }
    stop_voters();
    cluster_.log.recover(survivor_state->get_position().sequence);
    inherited_keys_ = list_segment_keys();
    for (Voter& voter : cluster_.voters) {
      voter.stored_sequence = cluster_.log.get_head()->get_position().sequence;
      cluster_.start(voter);
    }
    run_alone([this](Process& process) { workload_.check_objects(process); });
  }

  void adopt_inherited_objects() {
    finish_tasks();
    inherited_keys_.clear();
    run_alone([this](Process& process) { adopt_objects(cluster_.bucket, process.log); });
  }

  void run_with_clone(bool is_declared) {
    clone_.emplace(cluster_, is_declared);
    const Activity check = [this](Process& process) {
      check_sole_writer(cluster_.bucket, process.log);
    };
    if (!is_declared) {
      run_alone(check);  // The fault model requires that the original has run since the copy.
    }
    scheduler_.start_task(&clone_, [this] {
      discard_unused_objects(cluster_.bucket, *clone_->log);
      advance_clock(clone_->shared_log);
      clone_->log->read_current_state();
      delete_scheduled_objects(cluster_.bucket, *clone_->log, {}, Milliseconds(0),
                               find_no_borrowed_segments);
      check_sole_writer(cluster_.bucket, *clone_->log);
    });
    run_steps();
    finish_tasks();
    run_alone(check);
    if (!is_declared && !(get_tier(*cluster_.log.get_head()).has_second_writer() &&
                          get_tier(*clone_->shared_log.get_head()).has_second_writer())) {
      throw Violation("one of two undeclared clones has not stopped deleting");
    }
    stop_clone();
  }

  void stop_clone() {
    if (clone_) {
      clone_->log->kill();
      scheduler_.finish_tasks(&clone_);
      clone_.reset();
    }
  }

  void stop_voters() {
    for (Voter& voter : cluster_.voters) {
      cluster_.kill(voter);
    }
  }

  std::set<std::string> list_segment_keys() const {
    std::set<std::string> keys;
    for (const auto& [key, object] : cluster_.bucket.objects) {
      if (parse_object_key(*cluster_.log.get_head(), key)) {
        keys.insert(key);
      }
    }
    return keys;
  }

  void check_objects_exist() const {
    const replication::State& state = *cluster_.log.get_head();
    visit_offloaded_segments(state, {}, [&](const proto::OffloadedSegment& record) {
      if (record.status() != proto::OffloadedSegment::RELEASED &&
          !cluster_.bucket.objects.contains(make_object_key(state, record.upload()))) {
        throw Violation("an object that the original needs was deleted");
      }
      return true;
    });
    for (const std::string& key : inherited_keys_) {
      if (!cluster_.bucket.objects.contains(key)) {
        throw Violation("an inherited object was deleted before its adoption");
      }
    }
  }

  void check_objects_are_deleted() {
    run_alone([this](Process& process) { workload_.check_objects(process); });
    erase_repository(cluster_.log, cluster_.repository_id);
    run_alone([this](Process& process) {
      discard_unused_objects(cluster_.bucket, process.log);
      advance_clock(cluster_.log);
      process.log.read_current_state();
      delete_objects(process);
    });
    if (!list_segment_keys().empty()) {
      throw Violation("deletion has not resumed after the adoption");
    }
  }

  SimulatedCluster cluster_;
  Scheduler& scheduler_ = cluster_.scheduler;
  Workload workload_{scheduler_};
  std::optional<Clone> clone_;
  std::set<std::string> inherited_keys_;  // Empty after an adoption.
  uint64_t deleted_count_ = 0;
};

TEST(SegmentSimulation, KeepsObjectsAcrossRecoveriesAndClones) {
  const absl::Cleanup restore_level = [level = spdlog::get_level()] { spdlog::set_level(level); };
  spdlog::set_level(spdlog::level::off);
  uint64_t deleted_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    try {
      deleted_count += HistorySimulation(seed).run();
    } catch (const Violation& violation) {
      FAIL() << "Violation with seed " << seed << ": " << violation.what();
    }
  }
  EXPECT_GT(deleted_count, kSeedCount);
}

}  // namespace
}  // namespace weir::server::simulation
