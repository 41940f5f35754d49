#include <gtest/gtest.h>

#include "replication/model/retention.h"
#include "server/simulation/workload.h"

namespace weir::server::simulation {
namespace {

void expire_old_values(SharedLog& log) {
  const Milliseconds tick = replication::get_tick_interval(kRetention);
  for (Milliseconds elapsed{0}; elapsed < 3 * kRetention; elapsed += tick) {
    log.append(replication::AdvanceRetentionClock{get_retention_clock_ms(*log.get_head()),
                                                  static_cast<uint64_t>(tick.count()),
                                                  kRetention.count()});
  }
}

TEST(GarbageCollection, DeletesWhatExpiredDuringThePreviousCycle) {
  SimulatedCluster cluster(/*seed=*/0, /*voter_count=*/1);
  Process& process = *cluster.voters.front().process;
  Workload workload(cluster.scheduler);
  const auto delete_branch = [&](const std::string& branch) {
    EXPECT_TRUE(workload.push_commit(process, branch, git::ObjectId()));
    expire_old_values(cluster.log);
  };
  std::vector<uint64_t> deletion_counts;
  const auto run_cycle = [&](absl::FunctionRef<void()> before_sweep) {
    deletion_counts.push_back(
        collect_garbage(*process.repository, process.checkpoint, before_sweep, {})
            .deleted_object_count);
  };

  cluster.scheduler.start_task(&process, [&] {
    for (const char* branch : {"first", "second"}) {
      const std::array blobs = {workload.make_blob(100)};
      EXPECT_TRUE(workload.push_commit(process, branch, workload.make_commit(blobs, std::nullopt)));
    }
    delete_branch("first");
    run_cycle([&] { delete_branch("second"); });
    run_cycle([] {});
  });
  while (cluster.scheduler.count_tasks() > 0) {
    cluster.scheduler.run_step();
  }

  // Each branch has a commit, a tree and a blob.
  EXPECT_EQ(deletion_counts, (std::vector<uint64_t>{3, 3}));
}

}  // namespace
}  // namespace weir::server::simulation
