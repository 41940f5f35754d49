#include "server/simulation/segment_simulation.h"

#include "replication/model/retention.h"
#include "server/maintenance/rewrite_policy.h"
#include "server/tier/bucket_maintenance.h"
#include "server/tier/segment_objects.h"
#include "server/tier/writer_fence.h"

namespace weir::server::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFaultyStepCount = 6000;
constexpr size_t kMaxTaskCount = 12;
constexpr Milliseconds kStepDuration = 50ms;  // For the cleaner.
constexpr int kConvergenceRoundCount = 6;

void repair_segments(Process& process) {
  process.incarnation.record_in_log();
  process.repository->read_snapshot();
  const Scheduler::AtomicSection atomic;
  process.repair.repair_repository(*process.repository, {});
}

void upload_segments(Process& process) {
  while (process.uploader.upload_next_segments(*process.repository) ||
         release_uploads(process.replicator, *process.repository)) {
  }
}

}  // namespace

SegmentSimulation::SegmentSimulation(uint64_t seed, Coverage& coverage)
    : coverage_(coverage),
      cluster_(seed, seed % 8 == 7 ? 5 : 3),
      scheduler_(cluster_.scheduler),
      workload_(scheduler_),
      has_tier_(seed % 2 == 0) {
  cluster_.log.on_append = [this](const replication::State& previous_state) {
    try {
      check_copies(previous_state);
    } catch (const Violation& violation) {
      violation_ = violation.what();
    }
  };
}

// The tasks use the members, so they end first.
SegmentSimulation::~SegmentSimulation() {
  for (Voter& voter : cluster_.voters) {
    cluster_.kill(voter);
  }
}

void SegmentSimulation::run() {
  scheduler_.set_long_pause_percent(1 + scheduler_.pick(8));
  cluster_.log.timeout_percent = scheduler_.pick(5);
  cluster_.bucket.fault_percent = scheduler_.pick(15);
  const uint64_t fault_interval = 20 + scheduler_.pick(100);
  const uint64_t replacement_interval = 200 + scheduler_.pick(1000);
  if (has_tier_) {
    configure_tier(true, true);
  }
  for (uint64_t step = 0; step < kFaultyStepCount; ++step) {
    Voter& voter = cluster_.voters[scheduler_.pick(cluster_.voters.size())];
    if (scheduler_.pick(fault_interval) == 0) {
      inject_random_fault(voter);
    } else if (scheduler_.pick(replacement_interval) == 0) {
      replace_disks();
    } else if (scheduler_.is_drawn(15) && scheduler_.count_tasks() < kMaxTaskCount) {
      start_random_activity(voter);
    } else if (scheduler_.is_drawn(3)) {
      advance_clock(replication::get_tick_interval(kRetention));
    } else if (scheduler_.is_drawn(2)) {
      voter.is_isolated = false;
      cluster_.start(voter);
    } else if (scheduler_.is_drawn(10) && voter.process) {
      voter.process->log.follow(scheduler_.pick(10));
    }
    run_step();
  }
  end_faults();
  converge();
  if (has_tier_) {
    check_eviction_of_decayed_objects();
    configure_tier(false, false);
    converge();
  }
  check_progress_on_full_disks();
  check_nothing_is_left();
}

void SegmentSimulation::start_activity(Voter& voter, std::string_view name, Activity activity) {
  if (!voter.process || !voter.process->running_activities.insert(name).second) {
    return;
  }
  scheduler_.start_task(&voter, [&process = *voter.process, name, activity = std::move(activity)] {
    const absl::Cleanup finish = [&] { process.running_activities.erase(name); };
    process.log.pause();
    activity(process);
  });
}

void SegmentSimulation::start_random_activity(Voter& voter) {
  const auto push = [this](Process& process) {
    const double stale_count = process.replicator.stale_receipt_count.Value();
    coverage_.push_count += workload_.push_random_change(process) ? 1 : 0;
    coverage_.stale_receipt_count +=
        process.replicator.stale_receipt_count.Value() > stale_count ? 1 : 0;
  };
  const std::pair<std::string_view, Activity> activities[] = {
      {"first push", push},
      {"second push", push},
      {"third push", push},
      {"read", [this](Process& process) { workload_.check_objects(process); }},
      {"repair", repair_segments},
      {"cleanup", [this](Process& process) { clean_files(process); }},
      {"cleanup", [this](Process& process) { clean_files(process); }},
      {"merge", [](Process& process) { process.compactor.compact(*process.repository, {}); }},
      {"collection", [this](Process& process) { collect_garbage(process); }},
      {"rewrite", [this](Process& process) { reclaim_space(process); }},
  };
  if (has_tier_ && scheduler_.is_drawn(30)) {
    start_tier_activity(voter);
  } else {
    const auto& [name, activity] = activities[scheduler_.pick(std::size(activities))];
    start_activity(voter, name, activity);
  }
}

void SegmentSimulation::start_tier_activity(Voter& voter) {
  const auto scrub = [this](Process& process) {
    const replication::StatePtr state = process.repository->read_snapshot().state;
    for (const replication::SegmentRecord& segment :
         list_segments(*state, cluster_.repository_id)) {
      if (const auto record = find_offloaded_segment(*state, cluster_.repository_id, segment.id)) {
        scrub_upload(cluster_.bucket, *process.repository, record->upload(), [](uint64_t) {});
      }
    }
  };
  const auto evict = [this, &voter](Process& process) {
    const uint64_t used_bytes = voter.get_used_bytes();
    process.evictor.evict_segments({&process.repository, 1});
    coverage_.evicted_byte_count += used_bytes - std::min(used_bytes, voter.get_used_bytes());
  };
  const auto remove = [this](Process& process) {
    coverage_.store_deletion_count += delete_objects(process);
  };
  const std::pair<std::string_view, Activity> activities[] = {
      {"upload", upload_segments},
      {"upload", upload_segments},
      {"upload", upload_segments},
      {"eviction", evict},
      {"eviction", evict},
      {"deletion", remove},
      {"scrub", scrub},
      {"listing",
       [this](Process& process) { discard_unused_objects(cluster_.bucket, process.log); }},
  };
  const auto& [name, activity] = activities[scheduler_.pick(std::size(activities))];
  start_activity(voter, name, activity);
}

void SegmentSimulation::inject_random_fault(Voter& voter) {
  std::vector<Bytes>& delayed_commands = cluster_.log.delayed_commands;
  const uint64_t kind = scheduler_.pick(has_tier_ ? 16 : 10);
  if (kind == 0) {
    if (voter.process) {
      const uint64_t sequence = voter.process->log.get_state()->get_position().sequence;
      voter.stored_sequence += scheduler_.pick(sequence - voter.stored_sequence + 1);
    }
    cluster_.kill(voter);
  } else if (kind <= 2) {
    voter.is_isolated = true;
  } else if (kind == 3) {
    voter.capacity_bytes = voter.get_used_bytes() + scheduler_.pick(2 * kReservedBytes);
  } else if (kind <= 6) {
    voter.capacity_bytes = kGibibyte;
  } else if (kind <= 8 && !delayed_commands.empty()) {
    std::swap(delayed_commands[scheduler_.pick(delayed_commands.size())], delayed_commands.back());
    cluster_.log.append(delayed_commands.back());
    delayed_commands.pop_back();
  } else if (kind <= 9) {
    abort_sweep();
  } else if (kind <= 12) {
    cluster_.bucket.is_down = scheduler_.is_drawn(20);
    cluster_.bucket.damages_reads = scheduler_.is_drawn(20);
  } else if (kind == 13) {
    cluster_.bucket.deliver_delayed_request();
  } else {
    configure_tier(scheduler_.is_drawn(60), scheduler_.is_drawn(90));
  }
}

// An operator replaces each disk as soon as the status allows it.
void SegmentSimulation::replace_disks() {
  for (uint64_t count = 1 + scheduler_.pick(3); are_all_healthy() && count > 0; --count) {
    Voter& voter = cluster_.voters[scheduler_.pick(cluster_.voters.size())];
    cluster_.kill(voter);
    cluster_.replace_disk(voter);
    cluster_.start(voter);
    ++coverage_.disk_replacement_count;
  }
}

bool SegmentSimulation::are_all_healthy() {
  bool result = true;
  for (Voter& voter : cluster_.voters) {
    const bool is_voter_healthy = voter.process && is_healthy(*voter.process);
    voter.is_rebuilding = voter.is_rebuilding && !is_voter_healthy;
    result = result && is_voter_healthy;
  }
  return result;
}

bool SegmentSimulation::is_healthy(Process& process) {
  try {
    repair_segments(process);
    return process.repository->count_missing_segments().count == 0;
  } catch (const Error&) {
    return false;
  }
}

void SegmentSimulation::run_step() {
  now_ += kStepDuration;
  scheduler_.run_step();
  // A sweep that its collector has left open ends by a timeout.
  if (scheduler_.pick(300) == 0 &&
      cluster_.log.timeout_percent + cluster_.bucket.fault_percent > 0) {
    abort_sweep();
  }
  if (violation_) {
    throw Violation(*violation_);
  }
}

bool SegmentSimulation::run_alone(Voter& voter, const Activity& activity) {
  bool has_succeeded = false;
  start_activity(voter, "alone", [&](Process& process) {
    activity(process);
    has_succeeded = true;
  });
  while (scheduler_.count_tasks() > 0) {
    run_step();
  }
  return has_succeeded;
}

void SegmentSimulation::collect_garbage(Process& process) {
  coverage_.deleted_object_count +=
      server::collect_garbage(*process.repository, process.checkpoint, [] {}, {})
          .deleted_object_count;
}

void SegmentSimulation::reclaim_space(Process& process) {
  SpaceReclaimer reclaimer(process.replicator, process.disk, *process.repository,
                           ReclaimScope::due);
  while (const std::optional<ReclaimResult> step = reclaimer.run_step({})) {
    coverage_.rewritten_segment_count += step->rewritten_segment_count;
    reclaimed_.written_bytes += step->written_bytes;
    reclaimed_.freed_bytes += step->freed_bytes;
  }
}

size_t SegmentSimulation::delete_objects(Process& process) {
  const auto find_borrowed = [&](Repository& repository, auto ids) {
    return process.borrowers.find_borrowed_segments(repository, ids, now_);
  };
  return delete_scheduled_objects(cluster_.bucket, process.log, {&process.repository, 1}, 0ms,
                                  find_borrowed);
}

void SegmentSimulation::clean_files(Process& process) {
  process.cleaner.clean_repositories({&process.repository, 1}, now_);
}

void SegmentSimulation::configure_tier(bool is_enabled, bool is_redundant) {
  replication::ConfigureTier command;
  command.arguments.set_is_enabled(is_enabled);
  command.arguments.set_is_redundant(is_redundant);
  command.arguments.set_cluster_id("cluster");
  cluster_.log.append(command);
}

void SegmentSimulation::advance_clock(Milliseconds duration) {
  const Milliseconds tick = replication::get_tick_interval(kRetention);
  for (Milliseconds elapsed{0}; elapsed < duration; elapsed += tick) {
    cluster_.log.append(replication::AdvanceRetentionClock{
        get_retention_clock_ms(*cluster_.log.get_head()), static_cast<uint64_t>(tick.count()),
        kRetention.count()});
  }
}

void SegmentSimulation::abort_sweep() {
  const auto record = get_repository(*cluster_.log.get_head(), cluster_.repository_id);
  if (record.is_sweeping) {
    cluster_.log.append(replication::AbortSweep{record.id, record.epoch});
  }
}

void SegmentSimulation::end_faults() {
  scheduler_.set_long_pause_percent(0);
  cluster_.log.timeout_percent = 0;
  cluster_.bucket.fault_percent = 0;
  cluster_.bucket.is_down = false;
  cluster_.bucket.damages_reads = false;
  for (Voter& voter : cluster_.voters) {
    voter.is_isolated = false;
    voter.capacity_bytes = kGibibyte;
    cluster_.start(voter);
  }
  while (scheduler_.count_tasks() > 0) {
    abort_sweep();
    run_step();
  }
  for (const Bytes& command : std::exchange(cluster_.log.delayed_commands, {})) {
    cluster_.log.append(command);
  }
  abort_sweep();
  while (!cluster_.bucket.delayed_requests.empty()) {
    cluster_.bucket.deliver_delayed_request();
  }
}

void SegmentSimulation::converge() {
  for (int round = 0; round < kConvergenceRoundCount; ++round) {
    now_ += 1min;
    for (Voter& voter : cluster_.voters) {
      run_alone(voter, repair_segments);
      run_alone(voter, [this](Process& process) { clean_files(process); });
    }
    if (has_tier_) {
      advance_clock(replication::get_tick_interval(kRetention));
      run_alone(cluster_.voters.front(), [this](Process& process) {
        upload_segments(process);
        discard_unused_objects(cluster_.bucket, process.log);
        delete_objects(process);
      });
    }
  }
  for (Voter& voter : cluster_.voters) {
    if (!is_healthy(*voter.process) ||
        !run_alone(voter, [this](Process& process) { workload_.check_objects(process); })) {
      throw Violation("a voter cannot read the repository after the faults");
    }
    voter.is_rebuilding = false;
  }
}

// Objects decay after their upload was checked, while every voter still has their segments.
void SegmentSimulation::check_eviction_of_decayed_objects() {
  constexpr uint64_t kBlobBytes = 64 * kKibibyte;
  configure_tier(true, true);
  run_alone(cluster_.voters.front(), [&](Process& process) {
    workload_.push_commit(process, "decay",
                          workload_.make_commit(std::array{workload_.make_blob(kBlobBytes)}, {}));
  });
  converge();
  const replication::StatePtr state = cluster_.log.get_head();
  std::vector<Bytes> decayed_ids;
  const auto count_copies = [&](const Bytes& id) -> size_t {
    return std::ranges::count_if(cluster_.voters,
                                 [&](const Voter& voter) { return voter.has_whole_file(id); });
  };
  for (const replication::SegmentRecord& segment : list_segments(*state, cluster_.repository_id)) {
    const auto record = find_offloaded_segment(*state, cluster_.repository_id, segment.id);
    if (record && count_copies(segment.id) == cluster_.voters.size()) {
      cluster_.bucket.objects.at(make_object_key(*state, record->upload())).content.front() ^= 1;
      decayed_ids.push_back(segment.id);
    }
  }
  coverage_.decayed_object_count += decayed_ids.size();
  for (Voter& voter : cluster_.voters) {
    run_alone(voter, [](Process& process) {
      process.repository->read_snapshot();
      process.evictor.evict_segments({&process.repository, 1});
    });
  }
  for (const Bytes& id : decayed_ids) {
    if (count_copies(id) < cluster_.voters.size()) {
      throw Violation("a voter dropped its intact copy for a damaged object");
    }
  }
  converge();
}

void SegmentSimulation::check_progress_on_full_disks() {
  constexpr int kCycleCount = 4;
  constexpr int kLiveBlobCount = 64;
  constexpr size_t kDeadBlobCount = 200;
  constexpr uint64_t kLargeBlobBytes = 4000;
  constexpr uint64_t kTableBytesPerObject = 128;
  Voter& collector = cluster_.voters.front();
  const auto push = [&](const std::string& branch, const git::ObjectId& commit) {
    return run_alone(collector,
                     [&](Process& process) { workload_.push_commit(process, branch, commit); });
  };
  // Each segment gets live and dead blobs: one push stores them together.
  std::vector<git::ObjectId> dead_blobs;
  while (dead_blobs.size() < kDeadBlobCount) {
    dead_blobs.push_back(workload_.make_blob(16));
  }
  std::vector<git::ObjectId> all_blobs = dead_blobs;
  std::vector<git::ObjectId> live_blobs;
  for (int index = 0; index < kLiveBlobCount; ++index) {
    live_blobs.push_back(workload_.make_blob(kLargeBlobBytes));
    all_blobs.insert(all_blobs.end(), {live_blobs.back(), workload_.make_blob(kLargeBlobBytes)});
  }
  push("full", workload_.make_commit(all_blobs, std::nullopt));
  push("full", workload_.make_commit(live_blobs, std::nullopt));
  converge();
  advance_clock(2 * kRetention);
  const uint64_t initial_bytes = count_catalog_bytes();
  for (Voter& voter : cluster_.voters) {
    voter.capacity_bytes = voter.get_used_bytes() + kReservedBytes + (initial_bytes / 10);
  }

  reclaimed_ = {};
  for (int cycle = 0; cycle < kCycleCount; ++cycle) {
    scheduler_.set_slow_owner(&collector);
    start_activity(collector, "collection", [this](Process& process) { collect_garbage(process); });
    while (scheduler_.count_tasks() > 0) {
      if (collector.process->running_activities.contains("collection") && !dead_blobs.empty()) {
        start_activity(cluster_.voters.back(), "revival", [&](Process& process) {
          const git::ObjectId blob = dead_blobs.back();
          dead_blobs.pop_back();
          workload_.push_commit(process, "revived",
                                workload_.make_commit({&blob, 1}, std::nullopt));
        });
      }
      run_step();
    }
    scheduler_.set_slow_owner(nullptr);
    run_alone(collector, [this](Process& process) { reclaim_space(process); });
    converge();
  }
  const uint64_t dead_bytes = live_blobs.size() * kLargeBlobBytes;
  if (reclaimed_.freed_bytes + (kDeadBlobCount * kTableBytesPerObject) < dead_bytes) {
    throw Violation("garbage collection did not free the dead space");
  }
  if (reclaimed_.written_bytes > kMaxWriteAmplification * reclaimed_.freed_bytes) {
    throw Violation("garbage collection wrote too much for what it freed");
  }
  if (!push("last", workload_.make_commit(std::array{workload_.make_blob(kLargeBlobBytes)}, {}))) {
    throw Violation("a push failed after garbage collection");
  }
}

void SegmentSimulation::check_nothing_is_left() {
  converge();
  for (const Voter& voter : cluster_.voters) {
    for (const auto& file : std::filesystem::directory_iterator(voter.get_segment_directory())) {
      const auto id = storage::SegmentId::try_parse_hex(file.path().stem().string());
      if (!id || file.path().extension() != ".segment" ||
          !find_segment(*cluster_.log.get_head(), cluster_.repository_id, id->get_bytes())) {
        throw Violation(fmt::format("{} keeps the unreferenced file {}", voter.member.name,
                                    file.path().filename().string()));
      }
    }
  }
  const auto is_writer_token = [](const auto& entry) {
    return entry.first.starts_with("writers/");
  };
  if (!std::ranges::all_of(cluster_.bucket.objects, is_writer_token)) {
    throw Violation("the store has objects after the tier was turned off");
  }
  if (has_tier_) {
    // One complete check removes the tokens of the interrupted ones.
    run_alone(cluster_.voters.front(),
              [this](Process& process) { check_sole_writer(cluster_.bucket, process.log); });
    if (cluster_.bucket.objects.size() != list_key_prefixes(*cluster_.log.get_head()).size()) {
      throw Violation("the store does not have exactly one writer token for each key prefix");
    }
  }
}

void SegmentSimulation::check_copies(const replication::State& previous_state) const {
  const replication::State& state = *cluster_.log.get_head();
  const replication::RepositoryId id = cluster_.repository_id;
  for (const replication::SegmentRecord& segment : list_segments(state, id)) {
    const size_t copy_count = std::ranges::count_if(
        cluster_.voters, [&](const Voter& voter) { return voter.has_whole_file(segment.id); });
    const size_t lost_count = std::ranges::count_if(cluster_.voters, [&](const Voter& voter) {
      return voter.is_rebuilding && !voter.has_whole_file(segment.id);
    });
    const auto record = find_offloaded_segment(state, id, segment.id);
    if (record && record->status() != proto::OffloadedSegment::RELEASED) {
      const auto object = cluster_.bucket.objects.find(make_object_key(state, record->upload()));
      if (object == cluster_.bucket.objects.end() || !object->second.is_intact) {
        throw Violation("a segment is recorded in the store, which has no intact copy");
      }
    } else if (copy_count + lost_count < replication::get_majority(cluster_.voters.size())) {
      throw Violation(find_segment(previous_state, id, segment.id)
                          ? "a committed segment has lost its majority"
                          : "a segment was committed without a majority");
    }
  }
}

uint64_t SegmentSimulation::count_catalog_bytes() const {
  uint64_t size_bytes = 0;
  for (const auto& segment : list_segments(*cluster_.log.get_head(), cluster_.repository_id)) {
    size_bytes += segment.size_bytes;
  }
  return size_bytes;
}

}  // namespace weir::server::simulation
