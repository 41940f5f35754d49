#include "replication/etcd/etcd_client.h"

#include <gmock/gmock.h>

#include "replication/etcd/etcd_process.h"
#include "replication/etcd/etcd_space.h"
#include "replication/etcd/gateway.h"
#include "replication/etcd/workarounds/wal_reader.h"
#include "replication/state/state_machine.h"
#include "replication/test_cluster.h"
#include "support/error_matchers.h"
#include "util/text.h"

namespace weir::replication {
namespace {

// Answers each route of etcd's gateway with a fixed body.
class EtcdClientTest : public testing::Test {
 protected:
  // The first entry has revision 2.
  void set_head(Sequence sequence, ByteView entry) {
    const Json pair = {
        {"key", encode_base64("weir/head")},
        {"value", encode_base64(wrap_in_envelope(serialize(compute_checksum(entry))))}};
    const Json range = {{"header", {{"revision", std::to_string(sequence + 1)}}},
                        {"kvs", Json::array({pair})}};
    bodies["/v3/kv/txn"] = Json{{"responses", Json::array({{{"response_range", range}}})}}.dump();
  }

  void add_watch_event(Sequence sequence, ByteView entry) {
    const Json pair = {{"mod_revision", std::to_string(sequence + 1)},
                       {"value", encode_base64(entry)}};
    bodies["/v3/watch"] +=
        Json{{"result", {{"events", Json::array({{{"kv", pair}}})}}}}.dump() + "\n";
  }

  std::vector<Bytes> follow_log(const LogPosition& position) {
    std::vector<Bytes> entries;
    const auto visitor = [&](std::span<const Bytes> received) {
      entries.insert(entries.end(), received.begin(), received.end());
    };
    etcd.follow(position, visitor, {});
    return entries;
  }

  const Bytes first = encode_entry(1, {});
  const Bytes second = encode_entry(2, {});
  std::map<std::string, std::string> bodies;
  std::atomic<int> defragmentation_count = 0;
  std::atomic<int> transaction_count = 0;
  net::HttpServer server{{.address = {"127.0.0.1", 0}},
                         [this](net::Request& request, net::Response& response) {
                           request.read_body(kMebibyte);
                           defragmentation_count += request.path.ends_with("defragment") ? 1 : 0;
                           transaction_count += request.path.ends_with("txn") ? 1 : 0;
                           response.send(net::kJsonContentType, bodies.at(request.path));
                         }};
  TemporaryDirectory directory;
  const ReplicaOptions options{.data_directory = directory.get_path(),
                               .etcd = {.client_port = server.get_port(), .quota_bytes = 1000}};
  EtcdClient etcd{options};
};

TEST_F(EtcdClientTest, SkipsRepeatedWatchEvents) {
  set_head(2, second);
  add_watch_event(1, first);
  add_watch_event(1, first);
  add_watch_event(2, second);
  add_watch_event(1, first);
  EXPECT_THAT(follow_log({}), testing::ElementsAre(first, second));
}

TEST_F(EtcdClientTest, FollowsFromAHeadWhoseEntryIsDamaged) {
  set_head(1, first);
  add_watch_event(1, first + "damage");
  add_watch_event(2, second);
  EXPECT_THAT(follow_log({1, compute_checksum(first)}), testing::ElementsAre(second));
}

// After a trim, etcd reports the freed pages as used until the next write.
TEST_F(EtcdClientTest, DefragmentsALargeDatabaseThatReportsNoFreePages) {
  bodies["/v3/maintenance/status"] = R"({"dbSize": "600", "dbSizeInUse": "600"})";
  bodies["/v3/maintenance/defragment"] = "{}";
  Deadline next_time = Deadline::max();
  reclaim_etcd_space(etcd, options, next_time, {});
  EXPECT_EQ(defragmentation_count, 0);
  next_time = Clock::now();
  reclaim_etcd_space(etcd, options, next_time, {});
  EXPECT_EQ(defragmentation_count, 1);
}

TEST_F(EtcdClientTest, ProposesNoEntryPastTheQuotaOrDuringAnAlarm) {
  bodies["/v3/kv/txn"] = "{}";
  const auto append_entry = [&] { etcd.append(first, get_deadline_after(kTestTimeout), {}); };
  for (const char* status : {R"({"dbSize": "1001"})", R"({"errors": ["alarm:NOSPACE"]})"}) {
    bodies["/v3/maintenance/status"] = status;
    EXPECT_THAT(append_entry, ThrowsError(ErrorCode::unavailable));
  }
  EXPECT_EQ(transaction_count, 0);
  bodies["/v3/maintenance/status"] = R"({"dbSize": "1000"})";
  append_entry();
  EXPECT_EQ(transaction_count, 1);
}

// A member that restarts after an alarm may apply the puts that the alarm has refused.
TEST(EtcdClient, RaisesNoAlarmPastTheQuota) {
  TestCluster cluster({.voter_count = 1, .etcd_quota_bytes = kMebibyte});
  ReplicaOptions options = cluster.get_options(0);
  options.etcd.quota_bytes = kGibibyte;
  EtcdClient etcd(options);
  const Bytes data(400 * kKibibyte, 'x');
  for (uint64_t nonce = 1; nonce <= 20; ++nonce) {
    const RequestPart part{.request_id = {0, nonce}, .part_count = 2, .data = data};
    etcd.append(encode_entry(nonce, {part}), get_deadline_after(kTestTimeout), {});
    ASSERT_FALSE(etcd.read_status({}).has_alarm);
  }
}

// A deposed leader can answer any other kind of read from its old state.
TEST(EtcdClient, CommitsARaftEntryForEachReadOfTheHead) {
  constexpr uint64_t kReadCount = 50;
  TestCluster cluster({.voter_count = 1});
  EtcdClient etcd(cluster.get_options(0));
  WalReader wal_reader(get_etcd_directory(cluster.get_options(0)));
  for (uint64_t count = 0; count < kReadCount; ++count) {
    const uint64_t index = wal_reader.refresh().position.index;
    etcd.read_head(get_deadline_after(kTestTimeout), {});
    ASSERT_GT(wal_reader.refresh().position.index, index);
  }
}

}  // namespace
}  // namespace weir::replication
