#include <gmock/gmock.h>

#include <map>
#include <set>

#include "server/swarm/tracker.h"

namespace weir::server {
namespace {

using wire::proto::ClaimResponse;

constexpr uint64_t kRepository = 7;

wire::proto::ClaimRequest make_claim(int host, int piece_count, const std::string& site = "site") {
  wire::proto::ClaimRequest request;
  request.mutable_host()->set_address(std::to_string(host));
  request.set_site(site);
  for (int piece = 0; piece < piece_count; ++piece) {
    request.add_piece_ids(std::to_string(piece));
  }
  return request;
}

std::vector<int> list_sources(const ClaimResponse& response, int piece) {
  std::vector<int> hosts;
  for (const uint32_t index : response.sources(piece).host_indexes()) {
    hosts.push_back(std::stoi(response.hosts(static_cast<int>(index)).address()));
  }
  return hosts;
}

TEST(SwarmTrackerTest, TreesAreAcyclicShallowAndBalanced) {
  constexpr int kHostCount = 3000;
  constexpr int kPieceCount = 64;
  SwarmTracker tracker;
  std::map<int, int> sent_counts;
  uint32_t max_depth = 0;
  for (int host = 0; host < kHostCount; ++host) {
    wire::proto::ClaimRequest claim = make_claim(host, kPieceCount);
    claim.set_is_bulk(true);
    const ClaimResponse response = tracker.claim_pieces(kRepository, claim, Clock::now());
    EXPECT_LE(response.hosts_size(), SwarmTracker::kStripeCount + 4);
    for (int piece = 0; piece < kPieceCount; ++piece) {
      const std::vector<int> sources = list_sources(response, piece);
      ASSERT_EQ(std::set(sources.begin(), sources.end()).size(), sources.size());
      ASSERT_GE(sources.size(), std::min(host, 3));
      ASSERT_THAT(sources, testing::Each(testing::Lt(host)));
      max_depth = std::max(max_depth, response.sources(piece).depth());
      sent_counts[sources.empty() ? -1 : sources.front()] += 1;
    }
  }
  EXPECT_EQ(sent_counts[-1], kPieceCount) << "the nodes send each piece once";
  EXPECT_LE(max_depth, 15);
  for (const auto& [host, count] : sent_counts) {
    EXPECT_LE(count, (host == 3 ? 7 : 5) * kPieceCount / 4) << host;
  }
}

TEST(SwarmTrackerTest, APieceOfAnEarlierTransferDoesNotDecideTheParents) {
  constexpr int kPieceCount = 64;
  SwarmTracker tracker;
  SwarmTracker reference_tracker;
  const auto make_bulk_claim = [](int host, int piece_count) {
    wire::proto::ClaimRequest claim = make_claim(host, piece_count);
    claim.set_is_bulk(true);
    return claim;
  };
  for (int earlier_host = 1000; earlier_host < 1100; ++earlier_host) {
    tracker.claim_pieces(kRepository, make_bulk_claim(earlier_host, 1), {});
  }
  for (int host = 0; host < 50; ++host) {
    const wire::proto::ClaimRequest claim = make_bulk_claim(host, kPieceCount);
    const ClaimResponse response = tracker.claim_pieces(kRepository, claim, {});
    const ClaimResponse expected = reference_tracker.claim_pieces(kRepository, claim, {});
    for (int piece = 1; host > 0 && piece < kPieceCount; ++piece) {
      ASSERT_EQ(list_sources(response, piece).front(), list_sources(expected, piece).front());
    }
  }
}

TEST(SwarmTrackerTest, AHostKeepsItsParentsWhenLaterPiecesAreClaimedInAnotherOrder) {
  constexpr int kHostCount = 100;
  SwarmTracker tracker;
  std::vector<ClaimResponse> responses;
  for (int host = 0; host < kHostCount; ++host) {
    wire::proto::ClaimRequest claim = make_claim(host, 32);
    claim.set_is_bulk(true);
    responses.push_back(tracker.claim_pieces(kRepository, claim, {}));
  }
  const auto claim_later_piece = [&](int host) {
    wire::proto::ClaimRequest claim = make_claim(host, 0);
    claim.set_is_bulk(true);
    claim.add_piece_ids("later");
    *claim.mutable_stripe_parents() = responses[host].stripe_parents();
    return tracker.claim_pieces(kRepository, claim, {});
  };
  // The 33rd tree is in the stripe of the first. Every position is one less than it was there.
  for (int host = 1; host < kHostCount; ++host) {
    const ClaimResponse response = claim_later_piece(host);
    if (host > 4) {
      EXPECT_EQ(list_sources(response, 0).front(), list_sources(responses[host], 0).front());
    }
  }
}

TEST(SwarmTrackerTest, HostsWithDifferentProtocolsAreSeparate) {
  SwarmTracker tracker;
  tracker.claim_pieces(kRepository, make_claim(0, 1), {});
  wire::proto::ClaimRequest claim = make_claim(1, 1);
  claim.set_host_protocol_version(wire::kHostProtocolVersion);
  EXPECT_THAT(list_sources(tracker.claim_pieces(kRepository, claim, {}), 0), testing::IsEmpty());
}

TEST(SwarmTrackerTest, ASmallTransferHasOneParent) {
  constexpr int kPieceCount = 10;
  SwarmTracker tracker;
  tracker.claim_pieces(kRepository, make_claim(0, kPieceCount), {});
  std::map<int, int> child_counts;
  for (int host = 1; host < 3000; ++host) {
    const ClaimResponse response =
        tracker.claim_pieces(kRepository, make_claim(host, kPieceCount), {});
    const int parent = list_sources(response, 0).front();
    ASSERT_LT(parent, host);
    ASSERT_LE(++child_counts[parent], 4);
    for (int piece = 0; piece < kPieceCount; ++piece) {
      ASSERT_EQ(list_sources(response, piece).front(), parent);
      ASSERT_LE(response.sources(piece).depth(), 6);
    }
  }
}

TEST(SwarmTrackerTest, AConnectedHostIsPreferredWithinItsLimits) {
  SwarmTracker tracker;
  const auto claim = [&](int host, int connected_host) {
    wire::proto::ClaimRequest request = make_claim(host, 1);
    request.add_connected_hosts()->set_address(std::to_string(connected_host));
    return tracker.claim_pieces(kRepository, request, {});
  };
  const auto get_parent = [&](int host, int connected_host) {
    return list_sources(claim(host, connected_host), 0).front();
  };
  claim(0, -1);
  EXPECT_EQ(get_parent(1, 99), 0) << "host 99 has not claimed the piece";
  for (int host = 2; host < 10; ++host) {
    EXPECT_EQ(get_parent(host, 1), 1);
  }
  EXPECT_NE(get_parent(10, 1), 1) << "host 1 has 8 children";
  EXPECT_EQ(get_parent(1, 2), 0) << "a repeated claim cannot close a cycle";
  for (int host = 11; host < 100; ++host) {
    EXPECT_LE(claim(host, host - 1).sources(0).depth(), 11);
  }
}

TEST(SwarmTrackerTest, SitesAndRepositoriesAreSeparate) {
  SwarmTracker tracker;
  const auto claim = [&](uint64_t repository, int host, const std::string& site) {
    return list_sources(tracker.claim_pieces(repository, make_claim(host, 1, site), {}), 0);
  };
  EXPECT_THAT(claim(1, 1, "east"), testing::IsEmpty());
  EXPECT_THAT(claim(1, 2, "west"), testing::IsEmpty());
  EXPECT_THAT(claim(2, 3, "east"), testing::IsEmpty());
  EXPECT_THAT(claim(1, 4, "east"), testing::ElementsAre(1));
  EXPECT_THAT(claim(1, 1, "east"), testing::IsEmpty()) << "a repeated claim cannot close a cycle";
}

TEST(SwarmTrackerTest, TreesAreDroppedWhenCredentialsExpireOrAtTheMemoryLimit) {
  SwarmTracker tracker({.max_claim_count = 100});
  const auto has_source = [&](int host, Clock::time_point now) {
    return !list_sources(tracker.claim_pieces(kRepository, make_claim(host, 1), now), 0).empty();
  };
  const Clock::time_point start = Clock::now();
  EXPECT_FALSE(has_source(1, start));
  EXPECT_TRUE(has_source(2, start + std::chrono::minutes(3)));
  const Clock::time_point later = start + wire::kCredentialLifetime;
  EXPECT_FALSE(has_source(3, later));
  tracker.claim_pieces(kRepository, make_claim(4, 100, "other"), later);
  EXPECT_FALSE(has_source(5, later));
}

}  // namespace
}  // namespace weir::server
