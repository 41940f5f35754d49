#include "server/durability/drain_notifier.h"

#include <spdlog/spdlog.h>

#include "server/repository/reader_grace_period.h"

namespace weir::server {
namespace {

// The body is the sender's name.
constexpr std::string_view kDrainPath = "/peer/v1/draining";
constexpr uint64_t kMaxNameBytes = kKibibyte;
constexpr Milliseconds kNoticeInterval = kMinGracePeriod / 4;
constexpr std::chrono::seconds kNoticeTimeout{10};

void send_drain_notice(PeerClient& peers, const Peer& voter, const std::stop_token& stop_token) {
  net::ClientRequest request = peers.make_request(voter, "POST", kDrainPath);
  request.body = peers.get_self().name;
  request.deadline = get_deadline_after(kNoticeTimeout);
  request.stop_token = stop_token;
  try {
    peers.send(voter, request);
  } catch (const Error& error) {
    spdlog::debug("cannot send a drain notice to voter {}: {}", voter.name, error.what());
  }
}

}  // namespace

DrainNotifier::DrainNotifier(PeerClient& peers) {
  for (const Peer& voter : peers.list_voters()) {
    tasks_.emplace_back("drain notice", kNoticeInterval,
                        std::bind_front(send_drain_notice, std::ref(peers), voter));
  }
}

void register_drain_route(Router& router, replication::Replica& replica, BorrowerPoll& borrowers) {
  const auto record_notice = [&replica, &borrowers](net::Request& request,
                                                    net::Response& response) {
    const std::string name = request.read_body(kMaxNameBytes);
    if (!request.edge_name.empty() && name != request.edge_name) {
      throw Error(ErrorCode::permission_denied, "edge {} can report only its own drain",
                  request.edge_name);
    }
    if (std::ranges::count(replica.get_membership().members, name, &Peer::name) > 0) {
      borrowers.record_drain_notice(name, Clock::now());
    }
    response.send(net::kBinaryContentType, {});
  };
  router.add_route({"POST", std::string(kDrainPath), Access::member, record_notice});
}

}  // namespace weir::server
