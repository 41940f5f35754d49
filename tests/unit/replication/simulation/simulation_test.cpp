// WEIR_SIMULATION_SEEDS sets the number of schedules, for a longer run than the default.

#include <gtest/gtest.h>
#include <tbb/parallel_for.h>

#include <mutex>

#include "replication/simulation/barrier_simulation.h"
#include "replication/simulation/rejoin_simulation.h"
#include "replication/simulation/retention_simulation.h"
#include "util/text.h"

namespace weir::replication {
namespace {

uint64_t get_seed_count() {
  const char* text = std::getenv("WEIR_SIMULATION_SEEDS");
  return text != nullptr ? parse_unsigned(text).value() : 5'000;
}

// Returns the violation of each schedule that has one. `inspect` sees the others, one at a time.
template <typename Simulation>
std::map<uint64_t, std::string> run_schedules(uint64_t seed_count,
                                              absl::FunctionRef<void(const Simulation&)> inspect) {
  std::mutex mutex;
  std::map<uint64_t, std::string> violations;
  tbb::parallel_for(uint64_t{0}, seed_count, [&](uint64_t seed) {
    Simulation simulation(seed, {});
    try {
      simulation.run();
      const std::scoped_lock lock(mutex);
      inspect(simulation);
    } catch (const Violation& violation) {
      const std::scoped_lock lock(mutex);
      violations.emplace(seed, violation.what());
    }
  });
  return violations;
}

template <typename Simulation, typename Defect>
bool finds_violation(Defect defect, std::string_view expected_text) {
  for (uint64_t seed = 0; seed < get_seed_count(); ++seed) {
    try {
      Simulation(seed, defect).run();
    } catch (const Violation& violation) {
      if (violation.what() == expected_text) {
        return true;
      }
    }
  }
  return false;
}

const std::map<uint64_t, std::string> kNoViolations;

TEST(RejoinSimulation, LosesNoCommittedEntryAndRecoversUnattended) {
  RejoinSimulation::Coverage total;
  const auto add_coverage = [&](const RejoinSimulation& simulation) {
    total.assistance_count += simulation.get_coverage().assistance_count;
    total.replacement_count += simulation.get_coverage().replacement_count;
  };
  EXPECT_EQ(run_schedules<RejoinSimulation>(get_seed_count(), add_coverage), kNoViolations);
  EXPECT_GT(total.assistance_count, get_seed_count());
  EXPECT_GT(total.replacement_count, get_seed_count());
}

TEST(RejoinSimulation, FindsEachDefect) {
  for (const RejoinDefect defect :
       {RejoinDefect::starts_unconditionally, RejoinDefect::ignores_silent_voters,
        RejoinDefect::ignores_marker_position, RejoinDefect::allows_any_assistant}) {
    EXPECT_TRUE(finds_violation<RejoinSimulation>(defect, "a committed entry was lost"))
        << static_cast<int>(defect);
  }
}

struct ResumeSimulation : RejoinSimulation {
  using RejoinSimulation::RejoinSimulation;
  void run() { run_with_operator(); }
};

TEST(ResumeSimulation, LosesNoCommittedEntryAndResumesWithAMajority) {
  RejoinSimulation::Coverage total;
  const auto add_coverage = [&](const ResumeSimulation& simulation) {
    total.resumption_count += simulation.get_coverage().resumption_count;
    total.refused_resumption_count += simulation.get_coverage().refused_resumption_count;
  };
  EXPECT_EQ(run_schedules<ResumeSimulation>(get_seed_count(), add_coverage), kNoViolations);
  EXPECT_GT(total.resumption_count, 3 * get_seed_count());
  EXPECT_GT(total.refused_resumption_count, get_seed_count());
}

TEST(ResumeSimulation, FindsADeclarationThatIgnoresEvidence) {
  EXPECT_TRUE(finds_violation<ResumeSimulation>(RejoinDefect::resumes_on_old_disk,
                                                "a committed entry was lost"));
}

TEST(BarrierSimulation, MissesNoPublishedEntry) {
  const uint64_t seed_count = get_seed_count();
  BarrierSimulation::Coverage total;
  const auto add_coverage = [&](const BarrierSimulation& simulation) {
    total.barrier_count += simulation.get_coverage().barrier_count;
    total.lagging_barrier_count += simulation.get_coverage().lagging_barrier_count;
    total.later_epoch_barrier_count += simulation.get_coverage().later_epoch_barrier_count;
  };
  EXPECT_EQ(run_schedules<BarrierSimulation>(seed_count, add_coverage), kNoViolations);
  EXPECT_GT(total.barrier_count, 10 * seed_count);
  EXPECT_GT(total.lagging_barrier_count, seed_count);
  EXPECT_GT(total.later_epoch_barrier_count, seed_count);
}

TEST(BarrierSimulation, FindsEachDefect) {
  using enum BarrierDefect;
  for (const BarrierDefect defect :
       {polls_minority, answers_published_position, qualifies_without_proposals,
        qualifies_by_own_member, ignores_discards, ignores_epoch_of_caller, qualifies_during_change,
        allows_concurrent_changes, omits_replacement_record}) {
    EXPECT_TRUE(finds_violation<BarrierSimulation>(defect, "a barrier missed a published entry"))
        << static_cast<int>(defect);
  }
}

TEST(RetentionSimulation, KeepsServedObjectsAndAppliesEachPushAtMostOnce) {
  size_t collected_count = 0;
  const auto add_coverage = [&](const RetentionSimulation& simulation) {
    collected_count += simulation.get_collected_count();
  };
  EXPECT_EQ(run_schedules<RetentionSimulation>(get_seed_count() / 10, add_coverage), kNoViolations);
  EXPECT_GT(collected_count, get_seed_count() / 10);
}

TEST(RetentionSimulation, FindsEachDefect) {
  using enum RetentionDefect;
  const std::pair<RetentionDefect, std::string_view> cases[] = {
      {ignores_superseded_values, "a served object was collected within the retention period"},
      {halves_retention, "a served object was collected within the retention period"},
      {skips_check_after_begin_sweep, "the catalog lacks an object that it needs"},
      {reads_epoch_after_verification, "the catalog lacks an object that it needs"},
      {retries_with_new_request_id, "a push took effect twice"},
  };
  for (const auto& [defect, expected_text] : cases) {
    EXPECT_TRUE(finds_violation<RetentionSimulation>(defect, expected_text))
        << static_cast<int>(defect);
  }
}

}  // namespace
}  // namespace weir::replication
