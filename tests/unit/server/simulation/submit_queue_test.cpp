#include "server/submit/submit_queue.h"

#include <gtest/gtest.h>

#include "server/simulation/workload.h"

namespace weir::server::simulation {
namespace {

constexpr char kBranch[] = "refs/heads/main";
// Above kMaxUnheldDuration, so that a batch holds its branch after its first failed attempt.
constexpr Milliseconds kAttemptDelay{600};

TEST(SubmitQueue, ASubmitThatLeavesEndsItsHoldOfTheBranch) {
  SimulatedCluster cluster(/*seed=*/0, /*voter_count=*/1);
  Process& process = *cluster.voters.front().process;
  Workload workload(cluster.scheduler);
  std::vector<bool> hold_states;
  SubmitQueue queue(
      process.replicator,
      [&](const proto::BranchHold& hold) { hold_states.push_back(hold.duration_ms() > 0); },
      process.metrics);
  const auto push_commit = [&](const std::string& branch, std::optional<git::ObjectId> parent) {
    const git::ObjectId commit = workload.make_commit(std::array{workload.make_blob(100)}, parent);
    EXPECT_TRUE(workload.push_commit(process, branch, commit));
    return commit;
  };
  int check_count = 0;
  const auto should_leave = [&] {
    std::this_thread::sleep_for(kAttemptDelay);
    return ++check_count > 1;
  };

  cluster.scheduler.start_task(&process, [&] {
    const git::ObjectId base = push_commit("main", std::nullopt);
    const git::ObjectId pushed_commit = push_commit("pushed", base);
    proto::SubmitRequest request;
    request.set_branch(kBranch);
    request.set_author("alice");
    request.set_tip(Bytes(push_commit("submitted", base).get_bytes()));
    request.set_applied_sequence(process.log.get_state()->get_position().sequence);
    // The voter has not applied this entry, so its first attempt fails.
    cluster.log.append(
        replication::UpdateRefs{.repository_id = cluster.repository_id,
                                .epoch = process.repository->read_refs().record.epoch,
                                .updates = {{kBranch, base, pushed_commit}}});
    EXPECT_FALSE(queue.try_land_submit(*process.repository, request, should_leave));
  });
  while (cluster.scheduler.count_tasks() > 0) {
    cluster.scheduler.run_step();
  }

  EXPECT_EQ(hold_states, (std::vector{true, false}));
}

}  // namespace
}  // namespace weir::server::simulation
