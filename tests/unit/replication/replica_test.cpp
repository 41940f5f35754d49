#include "platform/threads.h"
#include "replication/etcd/etcd_client.h"
#include "replication/test_cluster.h"
#include "replication/test_values.h"

namespace weir::replication {
namespace {

constexpr const char* kTopic = "refs/heads/topic";

RepositoryRecord create_repository(TestCluster& cluster) {
  return cluster.get_replica(0).submit(CreateRepository{"game"}, kTestTimeout);
}

// Moves kTopic from `first` to `last`, one log entry at a time.
void advance_topic(Replica& replica, const RepositoryRecord& repository, uint64_t first,
                   uint64_t last) {
  for (uint64_t number = first; number < last; ++number) {
    const UpdateRefs push = make_push(repository, {make_update(kTopic, number, number + 1)});
    ASSERT_TRUE(replica.submit(push, kTestTimeout).rejections.empty());
  }
}

// The log must have an entry after `position`.
bool is_trimmed(const ReplicaOptions& voter, const LogPosition& position) {
  std::stop_source stop;
  try {
    EtcdClient(voter).follow(
        position, [&](std::span<const Bytes> /*entries*/) { stop.request_stop(); },
        stop.get_token());
  } catch (const Error& error) {
    return error.get_code() == ErrorCode::expired;
  }
  return false;
}

TEST(Replica, ShowsEachAcknowledgedPushOnEveryNodeOverTls) {
  TestCluster cluster({.edge_count = 1, .has_tls = true});
  const RepositoryRecord repository = create_repository(cluster);
  for (uint64_t number = 0; number < 20; ++number) {
    advance_topic(cluster.get_replica(number % 3), repository, number, number + 1);
    for (size_t index = 0; index < 4; ++index) {
      EXPECT_EQ(get_ref_number(*cluster.read_state(index), repository, kTopic), number + 1);
    }
  }
  EXPECT_THAT([&] { cluster.get_replica(3).submit(CreateRepository{"game"}, kTestTimeout); },
              ThrowsError(ErrorCode::permission_denied, "cannot append"));
  EXPECT_THAT([&] { cluster.get_replica(2).submit(CreateRepository{"game"}, kTestTimeout); },
              ThrowsError(ErrorCode::conflict, "already exists"));
}

TEST(Replica, LetsExactlyOneOfFiftyRacersWinWhileTheLeaderStops) {
  TestCluster cluster({});
  const RepositoryRecord repository = create_repository(cluster);
  const size_t leader = cluster.wait_for_leader();
  std::atomic<size_t> winner_count = 0;
  run_on_threads(51, 51, [&](size_t racer) {
    if (racer == 0) {
      cluster.stop_node(leader);
      return;
    }
    Replica& replica = cluster.get_replica((leader + 1 + racer % 2) % 3);
    const UpdateRefs push = make_push(repository, {make_update(kTopic, 0, racer)});
    winner_count += replica.submit(push, kTestTimeout).rejections.empty() ? 1 : 0;
  });
  EXPECT_EQ(winner_count, 1);
}

TEST(Replica, AbortsTheSweepOfALeaderThatStopped) {
  TestCluster cluster({});
  const RepositoryRecord repository = create_repository(cluster);
  const size_t leader_index = cluster.wait_for_leader();
  Replica& leader = cluster.get_replica(leader_index);
  const Epoch sweep_epoch = leader.submit(
      BeginSweep{repository.id, repository.epoch, {}, leader.get_instance_id()}, kTestTimeout);
  cluster.stop_node(leader_index);

  const auto read_record = [&] {
    return get_repository(*cluster.read_state((leader_index + 1) % 3), repository.id);
  };
  wait_until([&] { return !read_record().is_sweeping; }, "the sweep ends");
  EXPECT_EQ(read_record().epoch, sweep_epoch + 1);
}

TEST(Replica, AppliesAnAtomicPushOfTwoHundredThousandRefs) {
  TestCluster cluster({.edge_count = 1});
  const RepositoryRecord repository = create_repository(cluster);
  UpdateRefs push = make_push(repository, {});
  push.is_atomic = true;
  for (uint64_t number = 1; number <= 200'000; ++number) {
    push.updates.push_back(make_update(fmt::format("refs/changes/{}/head", number), 0, number));
  }
  EXPECT_TRUE(cluster.get_replica(2).submit(push, kTestTimeout).rejections.empty());

  size_t ref_count = 0;
  visit_refs(*cluster.read_state(3), repository.id, "refs/changes/",
             [&](std::string_view /*name*/, const RefRecord& /*ref*/) { ++ref_count; });
  EXPECT_EQ(ref_count, 200'000);
}

TEST(Replica, InstallsASnapshotWhenTheLogHasBeenTrimmed) {
  TestCluster cluster({.edge_count = 1, .retained_entry_count = 8});
  const RepositoryRecord repository = create_repository(cluster);
  const LogPosition old_position = cluster.read_state(2)->get_position();
  cluster.stop_node(2);
  cluster.stop_node(3);
  advance_topic(cluster.get_replica(0), repository, 0, 40);
  wait_until([&] { return is_trimmed(cluster.get_options(0), old_position); },
             "the log is trimmed");

  for (const size_t index : {2, 3}) {
    std::filesystem::remove_all(get_state_directory(cluster.get_options(index)));
    cluster.start_node(index);
    EXPECT_EQ(get_ref_number(*cluster.read_state(index), repository, kTopic), 40);
  }
  advance_topic(cluster.get_replica(2), repository, 40, 41);
  EXPECT_EQ(get_ref_number(*cluster.read_state(3), repository, kTopic), 41);
}

// The first voter cannot publish the entry without the second, which needs its snapshot to confirm.
TEST(Replica, ServesASnapshotWhileTheHeadAwaitsTheCallersConfirmation) {
  TestCluster cluster({.retained_entry_count = 8});
  const RepositoryRecord repository = create_repository(cluster);
  const LogPosition old_position = cluster.read_state(0)->get_position();
  advance_topic(cluster.get_replica(0), repository, 0, 40);
  wait_until([&] { return is_trimmed(cluster.get_options(1), old_position); },
             "the log is trimmed");
  cluster.stop_node(2);
  cluster.stop_node(1);
  std::filesystem::remove_all(get_state_directory(cluster.get_options(1)));
  const std::jthread pusher([&] { advance_topic(cluster.get_replica(0), repository, 40, 41); });
  cluster.start_node(1);
  wait_until([&] { return get_ref_number(*cluster.read_state(1), repository, kTopic) == 41; },
             "the push is visible");
}

// The entries add up to twice the quota, and are far fewer than are retained by count.
TEST(Replica, TrimsByBytesAndRecoversFromAFullDatabase) {
  constexpr uint64_t kQuotaBytes = 4 * kMebibyte;
  TestCluster cluster({.etcd_quota_bytes = kQuotaBytes});
  const RepositoryRecord repository = create_repository(cluster);
  for (uint64_t batch = 0; batch < 20; ++batch) {
    UpdateRefs push = make_push(repository, {});
    for (uint64_t number = 1; number <= 1500; ++number) {
      push.updates.push_back(
          make_update(fmt::format("refs/heads/{}/{:x>240}", batch, number), 0, number));
    }
    ASSERT_TRUE(cluster.get_replica(0).submit(push, kTestTimeout).rejections.empty());
  }
  for (size_t index = 0; index < 3; ++index) {
    EtcdClient etcd(cluster.get_options(index));
    wait_until([&] { return etcd.read_status({}).database_bytes <= kQuotaBytes / 2; },
               "the database is defragmented");
  }
  advance_topic(cluster.get_replica(1), repository, 0, 1);
}

TEST(Replica, RefusesReadsAndWritesWithoutAQuorum) {
  TestCluster cluster({.edge_count = 1});
  const RepositoryRecord repository = create_repository(cluster);
  cluster.stop_node(1);
  cluster.stop_node(2);
  for (const size_t index : {0, 3}) {
    Replica& replica = cluster.get_replica(index);
    EXPECT_THAT([&] { replica.read_current_state(Milliseconds(500)); },
                ThrowsError(ErrorCode::unavailable));
  }
  const UpdateRefs push = make_push(repository, {make_update(kTopic, 0, 1)});
  EXPECT_THAT([&] { cluster.get_replica(0).submit(push, Milliseconds(500)); },
              ThrowsError(ErrorCode::unavailable));
}

// Both the rejoin rules and the marker are defeated here, as they would be if a virtual machine
// were restored with its memory. The edge still knows a later position.
TEST(Replica, DetectsALogThatWasRolledBackAndThenGrewAgain) {
  TestCluster cluster({.voter_count = 1, .edge_count = 1});
  const RepositoryRecord repository = create_repository(cluster);
  const ReplicaOptions& voter = cluster.get_options(0);
  const Path old_copy = voter.data_directory.string() + "-old";
  cluster.stop_node(0);
  std::filesystem::copy(voter.data_directory, old_copy, std::filesystem::copy_options::recursive);
  cluster.start_node(0);
  advance_topic(cluster.get_replica(0), repository, 0, 3);
  cluster.read_state(1);
  cluster.stop_node(1);
  cluster.stop_node(0);
  std::filesystem::remove_all(voter.runtime_directory);
  std::filesystem::remove_all(voter.data_directory);
  std::filesystem::rename(old_copy, voter.data_directory);
  cluster.start_node(0);
  cluster.read_state(0);
  cluster.start_node(1);

  Replica& edge = cluster.get_replica(1);
  wait_until([&] { return !edge.get_status().problem.empty(); }, "the edge sees the rollback");
  advance_topic(cluster.get_replica(0), repository, 0, 20);
  EXPECT_THAT([&] { edge.read_current_state(std::chrono::seconds(1)); },
              ThrowsError(ErrorCode::unavailable, "rolled back or has forked"));
  EXPECT_EQ(get_ref_number(*edge.get_state(), repository, kTopic), 3);
}

TEST(Replica, GrowsToFiveVotersAndRemovesTheFounders) {
  TestCluster cluster({.edge_count = 1});
  const RepositoryRecord repository = create_repository(cluster);
  Replica& edge = cluster.get_replica(3);
  const auto wait_for_voters = [&](size_t count) {
    wait_until(
        [&] {
          const Membership membership = edge.get_membership();
          return membership.list_voters().size() == count &&
                 membership.list_active_voters().size() == count;
        },
        "the membership change is complete");
  };
  // As in the routes, a barrier comes first. A voter that has not applied the previous change would
  // have this one refused as concurrent.
  const auto submit_change = [&](size_t index, const auto& change) {
    cluster.read_state(index);
    cluster.get_replica(index).submit(change, kTestTimeout);
  };
  for (const size_t count : {4, 5}) {
    const size_t index = cluster.add_node(Role::voter);
    submit_change(0, AddMember{cluster.get_options(index).self});
    cluster.start_node(index);
    wait_for_voters(count);
  }
  for (const size_t index : {0, 1, 2}) {
    submit_change(4, RemoveMember{cluster.get_options(index).self.name});
    wait_for_voters(4 - index);
    cluster.stop_node(index);
  }
  advance_topic(cluster.get_replica(5), repository, 0, 1);
  EXPECT_EQ(get_ref_number(*cluster.read_state(3), repository, kTopic), 1);
}

TEST(Replica, PassesBarriersWithoutProposalsAfterEachStart) {
  TestCluster cluster({});
  const auto passes_without_proposal = [&](size_t index) {
    const BarrierCounts before = cluster.get_replica(index).get_barrier_counts();
    cluster.read_state(index);
    const BarrierCounts after = cluster.get_replica(index).get_barrier_counts();
    return after.staged_round_count > before.staged_round_count &&
           after.proposed_round_count == before.proposed_round_count;
  };
  wait_until([&] { return passes_without_proposal(0); }, "a barrier has a staged head");

  cluster.stop_node(0);
  cluster.get_replica(1).submit(CreateRepository{"game"}, kTestTimeout);
  cluster.start_node(0);
  cluster.stop_node(1);

  EXPECT_TRUE(find_repository(*cluster.read_state(0), "game"));
  wait_until([&] { return passes_without_proposal(0); }, "a barrier has a staged head again");
}

}  // namespace
}  // namespace weir::replication
