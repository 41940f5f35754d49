#include "client/transport/remote.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "client/transfer/fake_node.h"
#include "client/transport/retry_policy.h"
#include "net/queue_progress.h"
#include "platform/threads.h"
#include "support/error_matchers.h"

namespace weir::client {
namespace {

Bytes answer_refs(std::string_view, ByteView, net::Response&) {
  return wire::RefList{.version = 42}.encode();
}

Bytes wait_for_disconnection(std::string_view, ByteView, net::Response& response) {
  while (response.is_client_connected()) {
    std::this_thread::sleep_for(Milliseconds(10));
  }
  return {};
}

FakeNode::Answer make_failing_answer(ErrorCode code) {
  return [code](auto&&...) -> Bytes { throw Error(code, "refused by the test"); };
}

TEST(RemoteTest, TransientErrorsFailOverToAnotherNode) {
  for (const ErrorCode code : {ErrorCode::overloaded, ErrorCode::unavailable, ErrorCode::io_failure,
                               ErrorCode::corruption, ErrorCode::internal}) {
    const FakeNode healthy(answer_refs);
    const FakeNode failing(make_failing_answer(code), {healthy.get_origin()});
    Remote remote(failing.get_url(), make_direct_options());
    EXPECT_EQ(remote.list_refs({}).version, 42) << to_string(code);
    EXPECT_EQ(healthy.get_request_count(), 1);
  }
}

TEST(RemoteTest, FinalErrorsAreNotRetried) {
  for (const ErrorCode code :
       {ErrorCode::not_found, ErrorCode::invalid_input, ErrorCode::permission_denied}) {
    const FakeNode node(make_failing_answer(code));
    Remote remote(node.get_url(), make_direct_options());
    EXPECT_THAT([&] { remote.list_refs({}); }, ThrowsError(code, "refused by the test"));
    EXPECT_EQ(node.get_request_count(), 1);
  }
}

TEST(RemoteTest, WrongBytesAreFetchedFromAnotherNode) {
  const FakeNode healthy(answer_refs);
  const FakeNode damaged([](auto&&...) { return Bytes("damaged"); }, {healthy.get_origin()});
  Remote remote(damaged.get_url(), make_direct_options());
  EXPECT_EQ(remote.list_refs({}).version, 42);
}

TEST(RemoteTest, ABusyNodeIsRetriedUntilItAnswers) {
  std::atomic<int> refusal_count = 0;
  const FakeNode node([&](auto&&... arguments) {
    if (refusal_count++ < 4) {
      throw Error(ErrorCode::unavailable, "no quorum");
    }
    return answer_refs(arguments...);
  });
  Remote remote(node.get_url(), make_direct_options());
  EXPECT_EQ(remote.list_refs({}).version, 42);
  EXPECT_EQ(remote.get_statistics().retry_count, 4);
}

TEST(RemoteTest, ANodeThatHasRefusedARequestStaysTheOwner) {
  const FakeNode other([](auto&&...) { return Bytes("other"); });
  const FakeNode owner(
      [](std::string_view endpoint, ByteView, net::Response&) {
        if (endpoint == "slice") {
          throw Error(ErrorCode::overloaded, "the node is still copying a push");
        }
        return Bytes("owner");
      },
      {other.get_origin()});
  uint64_t affinity = 0;
  while (wire::compute_affinity_score(owner.get_origin(), affinity) <
         wire::compute_affinity_score(other.get_origin(), affinity)) {
    ++affinity;
  }
  Remote remote(owner.get_url(), make_direct_options());
  remote.discover_nodes();
  remote.stream({.endpoint = "slice", .affinity = affinity}, [](Source&) {});
  EXPECT_EQ(remote.call_owner("claim", "", affinity, std::chrono::minutes(1)), "owner");
}

TEST(RemoteTest, ASilentNodeIsHedged) {
  const FakeNode healthy(answer_refs);
  const FakeNode silent(wait_for_disconnection, {healthy.get_origin()});
  Remote remote(silent.get_url(), make_direct_options());
  EXPECT_EQ(remote.list_refs({}).version, 42);
  EXPECT_EQ(remote.get_statistics().retry_count, 0);
  EXPECT_EQ(healthy.get_request_count(), 1);
}

TEST(RemoteTest, AHedgeThatFindsTheDataGoneEndsTheRequest) {
  for (const ErrorCode code : {ErrorCode::not_found, ErrorCode::expired}) {
    const FakeNode healthy(make_failing_answer(code));
    const FakeNode silent(wait_for_disconnection, {healthy.get_origin()});
    Remote remote(silent.get_url(), make_direct_options());
    EXPECT_THAT([&] { remote.list_refs({}); }, ThrowsError(code, "refused by the test"));
    EXPECT_EQ(remote.get_statistics().retry_count, 0);
  }
}

TEST(RemoteTest, ASliceIsHedgedOnlyOnceAnotherNodeIsIdle) {
  FakeNode other([](auto&&...) { return Bytes("slice"); });
  other.set_busy(true);
  FakeNode saturated(
      [&](std::string_view, ByteView, net::Response& response) {
        Sink& body = response.start_stream(wire::kContentType);
        while (response.is_client_connected()) {
          other.set_busy(other.get_refusal_count() == 0);
          body.write("s");
          body.flush();
          std::this_thread::sleep_for(Milliseconds(10));
        }
        return Bytes();
      },
      {other.get_origin()});
  saturated.set_busy(true);
  uint64_t affinity = 0;
  while (wire::compute_affinity_score(saturated.get_origin(), affinity) <
         wire::compute_affinity_score(other.get_origin(), affinity)) {
    ++affinity;
  }

  Remote remote(saturated.get_url(), make_direct_options());
  remote.discover_nodes();
  Bytes slice;
  remote.download({.endpoint = "slice", .affinity = affinity}, slice, [](ByteView) {});
  EXPECT_EQ(slice, "slice");
  EXPECT_GE(other.get_refusal_count(), 1);
}

TEST(RemoteTest, ASmallTransferUsesOneConnectionToOneNode) {
  const FakeNode other(answer_refs);
  const FakeNode entry(answer_refs, {other.get_origin()});
  Remote remote(entry.get_url(), make_direct_options());
  while (remote.get_round_trip_time() > Milliseconds(10)) {
    remote.list_refs({});
  }
  Remote transfer = remote.for_transfer(/*is_small=*/true);
  run_on_threads(32, 8, [&](size_t index) {
    Bytes buffer;
    transfer.download({.endpoint = "slice", .affinity = index}, buffer, [](ByteView) {});
  });
  EXPECT_EQ(entry.get_connection_count(), 1);
  EXPECT_EQ(other.get_request_count(), 0);
}

TEST(RemoteTest, ADownloadStatesTheSizeOfItsTransfer) {
  const net::HttpServer server({.address = {"127.0.0.1", 0}}, [](net::Request& request,
                                                                 net::Response& response) {
    response.send(wire::kContentType, request.headers.find(net::kTransferSizeHeader).value_or(""));
  });
  const Remote remote(fmt::format("http://127.0.0.1:{}/game.git", server.get_port()),
                      make_direct_options());
  const auto download = [](Remote transfer, bool is_bulk) {
    Bytes buffer;
    transfer.download({.endpoint = "slice", .is_bulk = is_bulk}, buffer, [](ByteView) {});
    return buffer;
  };
  EXPECT_EQ(download(remote, /*is_bulk=*/false), "small");
  EXPECT_EQ(download(remote, /*is_bulk=*/true), "large");
  EXPECT_EQ(download(remote.for_transfer(/*is_small=*/true), /*is_bulk=*/false), "small");
  EXPECT_EQ(download(remote.for_transfer(/*is_small=*/false), /*is_bulk=*/false), "large");
}

TEST(RemoteTest, TheDownloadsOfALargeTransferTakeTurnsAfterRefusals) {
  constexpr size_t kThreadCount = 8;
  // Each download is refused twice, and so is serial by the time at which it is answered.
  std::array<std::atomic<int>, kThreadCount> attempt_counts{};
  std::atomic<int> running_count = 0;
  std::atomic<int> overlap_count = 0;
  const FakeNode node([&](std::string_view, ByteView body, net::Response& response) {
    response.headers.set(net::kQueueLengthHeader, "100");
    if (++attempt_counts.at(body.size() - 1) <= 2) {
      throw Error(ErrorCode::overloaded, "refused by the test");
    }
    overlap_count += running_count++;
    std::this_thread::sleep_for(Milliseconds(100));
    --running_count;
    return Bytes();
  });
  Remote transfer = Remote(node.get_url(), make_direct_options()).for_transfer(/*is_small=*/false);
  run_on_threads(kThreadCount, kThreadCount, [&](size_t index) {
    const Bytes body(index + 1, 'x');
    Bytes buffer;
    transfer.download({.endpoint = "slice", .body = body}, buffer, [](ByteView) {});
  });
  EXPECT_EQ(overlap_count, 0);
}

TEST(RemoteTest, DownloadsThatTakeTurnsShareOneRetryTimeout) {
  constexpr size_t kThreadCount = 8;
  std::array<std::atomic<bool>, kThreadCount> was_requested{};
  const FakeNode node([&](std::string_view endpoint, ByteView body, net::Response& response) {
    if (endpoint != "slice") {
      return answer_refs(endpoint, body, response);
    }
    was_requested.at(body.size() - 1) = true;
    throw Error(ErrorCode::unavailable, "no quorum");
  });
  RemoteOptions options = make_direct_options();
  options.retry_timeout = Milliseconds(100);
  Remote remote(node.get_url(), options);
  while (remote.get_round_trip_time() > Milliseconds(10)) {
    remote.list_refs({});
  }
  Remote transfer = remote.for_transfer(/*is_small=*/true);
  run_on_threads(kThreadCount, kThreadCount, [&](size_t index) {
    const Bytes body(index + 1, 'x');
    const auto download = [&] {
      Bytes buffer;
      transfer.download({.endpoint = "slice", .body = body}, buffer, [](ByteView) {});
    };
    EXPECT_THAT(download, ThrowsError(ErrorCode::unavailable, "no quorum"));
  });
  EXPECT_EQ(std::count(was_requested.begin(), was_requested.end(), true), 1);
}

TEST(RemoteTest, OnlyARefusalByAStalledQueueCountsTowardsTheRetryTimeout) {
  constexpr int kAdvancingCount = 2;
  std::atomic<int> attempt_count = 0;
  const FakeNode node([&](std::string_view, ByteView, net::Response& response) -> Bytes {
    if (++attempt_count <= kAdvancingCount) {
      response.headers.set(net::kQueueAdvancingHeader, "1");
    }
    throw Error(ErrorCode::overloaded, "refused by the test");
  });
  RemoteOptions options = make_direct_options();
  options.retry_timeout = Milliseconds(0);
  Remote remote(node.get_url(), options);
  EXPECT_THAT([&] { remote.list_refs({}); }, ThrowsError(ErrorCode::overloaded));
  EXPECT_EQ(attempt_count, kAdvancingCount + 1);
}

TEST(RemoteTest, CommandsWithRememberedDistancesSpreadOverTheNearNodes) {
  const TemporaryDirectory directory;
  RemoteOptions options = make_direct_options();
  options.nodes.node_file = directory.get_path() / "nodes";
  const FakeNode entry(answer_refs);
  const FakeNode near(answer_refs);
  const FakeNode far(answer_refs);
  write_node_file(options.nodes.node_file, entry.get_origin(),
                  {.urls = {entry.get_origin(), near.get_origin(), far.get_origin()},
                   .near_urls = {entry.get_origin(), near.get_origin()},
                   .unix_time = get_unix_time()});
  for (int command = 0; command < 40; ++command) {
    Remote(entry.get_url(), options).list_refs({});
  }
  EXPECT_GT(entry.get_request_count(), 0);
  EXPECT_GT(near.get_request_count(), 0);
  EXPECT_EQ(far.get_request_count(), 0);
}

TEST(RemoteTest, RememberedNodesOutliveTheNodeInTheUrl) {
  const TemporaryDirectory directory;
  RemoteOptions options = make_direct_options();
  options.nodes.node_file = directory.get_path() / "weir" / "nodes";
  const FakeNode survivor(answer_refs);
  std::optional<FakeNode> first(std::in_place, answer_refs, std::vector{survivor.get_origin()});
  const std::string url = first->get_url();
  Remote(url, options).list_refs({});
  first.reset();

  EXPECT_EQ(Remote(url, options).list_refs({}).version, 42);
  EXPECT_THAT([&] { Remote(url, make_direct_options()).list_refs({}); },
              ThrowsError(ErrorCode::unavailable, "no node is reachable"));
}

TEST(RemoteTest, ARememberedClusterIsUsedOnlyWhileItListsTheNodeInTheUrl) {
  const TemporaryDirectory directory;
  RemoteOptions options = make_direct_options();
  options.nodes.cluster_file = directory.get_path() / "weir" / "clusters";
  FakeNode survivor(answer_refs);
  std::optional<FakeNode> stopped(std::in_place, answer_refs);
  const std::string url = stopped->get_url();
  survivor.set_node_list({survivor.get_origin(), stopped->get_origin()});
  stopped->set_node_list({survivor.get_origin(), stopped->get_origin()});
  Remote(url, options).discover_nodes();
  stopped.reset();
  EXPECT_EQ(Remote(url, options).list_refs({}).version, 42);

  survivor.set_node_list({survivor.get_origin()});
  EXPECT_THAT([&] { Remote(url, options).list_refs({}); },
              ThrowsError(ErrorCode::unavailable, "no node is reachable"));
  EXPECT_EQ(survivor.get_request_count(), 1);
}

TEST(RemoteTest, AServerThatClaimsTheNodeOfAnotherClusterGetsNoRequestForIt) {
  const TemporaryDirectory directory;
  RemoteOptions options = make_direct_options();
  options.nodes.cluster_file = directory.get_path() / "weir" / "clusters";
  FakeNode other(answer_refs);
  std::optional<FakeNode> stopped(std::in_place, answer_refs);
  const std::string url = stopped->get_url();
  other.set_node_list({other.get_origin(), stopped->get_origin()});
  stopped.reset();
  Remote(other.get_url(), options).discover_nodes();
  EXPECT_THAT([&] { Remote(url, options).list_refs({}); },
              ThrowsError(ErrorCode::unavailable, "no node is reachable (1 tried)"));
}

TEST(RemoteTest, AConfiguredClusterReplacesADeadNodeInTheUrl) {
  const FakeNode survivor(answer_refs);
  std::optional<FakeNode> stopped(std::in_place, answer_refs);
  const std::string url = stopped->get_url();
  const std::string stopped_origin = stopped->get_origin();
  stopped.reset();
  RemoteOptions options = make_direct_options();
  options.nodes.configured_clusters = {{"http://127.0.0.1:7400", survivor.get_origin()}};
  EXPECT_THAT([&] { Remote(url, options).list_refs({}); }, ThrowsError(ErrorCode::unavailable));
  options.nodes.configured_clusters.push_back({stopped_origin + "/", survivor.get_origin()});
  EXPECT_EQ(Remote(url, options).list_refs({}).version, 42);
}

TEST(RemoteTest, AStopRequestEndsOnlyTheCallsOfItsCopy) {
  std::stop_source stop_source;
  const FakeNode node([&](auto&&... arguments) {
    return stop_source.request_stop() ? wait_for_disconnection(arguments...)
                                      : answer_refs(arguments...);
  });
  Remote remote(node.get_url(), make_direct_options());
  EXPECT_THAT([&] { remote.with_stop_token(stop_source.get_token()).list_refs({}); },
              ThrowsError(ErrorCode::unavailable, "cancelled"));
  EXPECT_EQ(remote.list_refs({}).version, 42);
  EXPECT_EQ(remote.get_statistics().retry_count, 0);
}

TEST(RemoteTest, ARedirectLoopEnds) {
  const FakeNode node([](std::string_view endpoint, ByteView, net::Response& response) {
    response.status = 302;
    response.headers.set("Location", fmt::format("/other.git{}{}", wire::kPathPrefix, endpoint));
    return Bytes();
  });
  EXPECT_THAT([&] { Remote(node.get_url(), make_direct_options()).list_refs({}); },
              ThrowsError(ErrorCode::invalid_input, "redirects to '/other.git"));
}

TEST(NodeDirectoryTest, ARedirectCannotDropTls) {
  NodeDirectory directory("http://a.example/game", {});
  directory.follow_redirect("https://b.example/scm/other.git");
  EXPECT_EQ(directory.get_repository_url(directory.get_entry_node()),
            "https://b.example:443/scm/other.git");
  EXPECT_THAT([&] { directory.follow_redirect("http://b.example/other.git"); },
              ThrowsError(ErrorCode::invalid_input, "redirects from https"));
}

TEST(RemoteTest, AUrlWithoutARepositoryIsRefused) {
  EXPECT_THAT([] { Remote("http://127.0.0.1:1"); },
              ThrowsError(ErrorCode::invalid_input, "names no repository"));
}

TEST(RetryPolicyTest, TheDelayIsAtLeastRetryAfter) {
  RetryPolicy policy(std::chrono::minutes(1));
  policy.record_failure(
      0, Error(ErrorCode::overloaded, "busy").with_retry_after(std::chrono::seconds(7)),
      FailureKind::failed);
  EXPECT_GE(policy.finish_round(), std::chrono::seconds(7));
  EXPECT_TRUE(policy.get_failed_nodes().empty());
}

TEST(RetryPolicyTest, NoDelayOutlastsTheTimeout) {
  RetryPolicy policy(std::chrono::seconds(30));
  policy.record_failure(
      0, Error(ErrorCode::overloaded, "busy").with_retry_after(std::chrono::seconds(60)),
      FailureKind::failed);
  EXPECT_LE(policy.finish_round(), std::chrono::seconds(30));
}

TEST(RetryPolicyTest, TheConnectTimeoutGrowsWhileNoNodeIsReachable) {
  RetryPolicy policy(std::chrono::minutes(1));
  const Milliseconds first_timeout = policy.get_connect_timeout();
  policy.record_failure(0, Error(ErrorCode::unavailable, "connecting timed out"),
                        FailureKind::unreachable);
  policy.finish_round();
  EXPECT_EQ(policy.get_connect_timeout(), 2 * first_timeout);
  policy.record_failure(0, Error(ErrorCode::overloaded, "busy"), FailureKind::failed);
  policy.finish_round();
  EXPECT_EQ(policy.get_connect_timeout(), first_timeout);
}

TEST(RetryPolicyTest, AfterRecentContactOnlyRefusalsMeanAnOutage) {
  const auto fail_rounds = [](bool has_recent_contact, FailureKind kind) {
    RetryPolicy policy(std::chrono::minutes(1), has_recent_contact);
    for (int round = 0; round < 40; ++round) {
      policy.record_failure(0, Error(ErrorCode::unavailable, "cannot connect"), kind);
      policy.finish_round();
    }
    return policy.get_connect_timeout();
  };
  EXPECT_EQ(fail_rounds(true, FailureKind::silent), std::chrono::seconds(16));
  EXPECT_THROW(fail_rounds(true, FailureKind::unreachable), Error);
  EXPECT_THROW(fail_rounds(false, FailureKind::silent), Error);
}

TEST(RetryPolicyTest, AtTheTimeoutANodesAnswerIsPreferredToAConnectionFailure) {
  RetryPolicy policy(Milliseconds(0));
  policy.record_failure(0, Error(ErrorCode::unavailable, "no quorum"), FailureKind::failed);
  policy.record_failure(1, Error(ErrorCode::unavailable, "connection refused"),
                        FailureKind::unreachable);
  EXPECT_THAT([&] { policy.finish_round(); }, ThrowsError(ErrorCode::unavailable, "no quorum"));
}

}  // namespace
}  // namespace weir::client
