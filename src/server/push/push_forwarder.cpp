#include "server/push/push_forwarder.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "net/write_outcome.h"
#include "platform/random.h"
#include "server/peer/replayable_source.h"
#include "server/push/push_reporter.h"
#include "server/push/receive_pack_request.h"
#include "util/retry.h"
#include "util/text.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxAttemptCount = 3;
// Leaving a live voter by mistake only costs a repetition. A queued push gets no byte for long.
constexpr PeerTimeouts kTimeouts{.silent = 2s, .busy = 1h};
constexpr uint64_t kMaxReportBytes = 2 * kMaxPushCommandBytes;
constexpr uint64_t kMaxGuessedPushBytes = 512 * kKibibyte;

// Makes one response out of those of several voters: keepalives pass at once, and the report is
// held back until it is complete.
class ReportRelay {
 public:
  explicit ReportRelay(net::Response& response) : response_(response) {}

  // Returns the rest of `input` after its keepalives. If it throws, it may be called again.
  Bytes relay_keepalives(Source& input) {
    Bytes packet(git::kKeepalivePacket.size(), '\0');
    packet.resize(read_fully(input, packet));
    while (packet == git::kKeepalivePacket) {
      get_output().write(packet);
      get_output().flush();
      packet.resize(read_fully(input, packet));
    }
    return packet + read_all(input, kMaxReportBytes, "the report of a push");
  }

  Sink& get_output() {
    if (output_ == nullptr) {
      response_.headers.set("Cache-Control", "no-cache");
      output_ = &response_.start_stream(kReceivePackResultContentType);
    }
    return *output_;
  }

 private:
  net::Response& response_;
  Sink* output_ = nullptr;  // Null until the response has started.
};

// Stock Git gives its push no identity, so it gets one here. `last_id` is from a current state.
net::Headers make_identity_headers(const net::Headers& request_headers, uint64_t last_id) {
  replication::PushIdentity identity = read_push_identity(request_headers);
  const bool generates_nonce = identity.nonce == 0;
  if (generates_nonce) {
    identity = {.nonce = generate_nonce(), .min_change_id = last_id + 1};
  }
  net::Headers headers = {{wire::kPushNonceHeader, std::to_string(identity.nonce)},
                          {wire::kRefsVersionHeader, std::to_string(identity.min_change_id)}};
  if (generates_nonce) {
    headers.set(kGeneratedNonceHeader, "1");
  }
  if (request_headers.find(wire::kRepeatedHeader)) {
    headers.set(wire::kRepeatedHeader, "1");
  }
  return headers;
}

// A push with its own identity needs nothing from a voter before it is sent. If it is small, a
// wrong guess costs little more than the round trip that a right one saves.
WritableVoter choose_first_voter(VoterForwarder& forwarder, const ReplayableSource& body,
                                 const net::Request& request) {
  const auto size_bytes = parse_unsigned(request.headers.find("Content-Length").value_or(""));
  const bool may_guess = read_push_identity(request.headers).nonce != 0 && body.can_rewind() &&
                         size_bytes && *size_bytes <= kMaxGuessedPushBytes;
  const auto guess = may_guess ? forwarder.guess_voter(request) : std::nullopt;
  return guess ? *guess : forwarder.choose_voter(request);
}

// Sets `response.may_have_effect` while a voter may have a whole copy that it has not refused.
void send_copies(VoterForwarder& forwarder, const PeerClient& peers, ReplayableSource& body,
                 ReportRelay& relay, net::Request& request, net::Response& response) {
  WritableVoter voter = choose_first_voter(forwarder, body, request);
  net::Headers headers = make_identity_headers(request.headers, voter.last_id);
  RetrySchedule schedule({.max_attempt_count = kMaxAttemptCount});
  while (true) {
    bool is_refused = false;
    bool is_copy_void = false;
    try {
      // A voter commits nothing before the end of the request.
      const absl::Cleanup record_copy = [&] {
        response.may_have_effect |= !is_copy_void && request.body.is_received();
      };
      // The first attempt is abandoned if its voter is much slower than another and the body can be
      // sent again.
      const auto is_still_needed = [&] {
        return !schedule.is_first_attempt() || !body.can_rewind() || !peers.is_slow(voter.peer);
      };
      // A voter that has lost the quorum, or was removed, fails a push that another can take.
      const auto can_change_voter = [&] {
        return schedule.is_first_attempt() && body.can_rewind() &&
               forwarder.is_isolated(voter.peer);
      };
      net::Headers copy_headers = headers;
      if (voter.condition) {
        copy_headers.set(voter.condition->first, voter.condition->second);
      }
      const auto input =
          forwarder.send(voter.peer, request, body, copy_headers, kTimeouts, is_still_needed);
      if (input->get_status() != 200) {
        is_refused = input->get_status() != 503 || !can_change_voter();
        is_copy_void = net::is_refusal_status(input->get_status());
        throw net::make_response_error(input->get_status(), input->get_headers(),
                                       read_all(*input, kMaxReportBytes, "an error response"));
      }
      const Bytes report = relay.relay_keepalives(*input);
      // The report has no error code, so a client's invalid pack counts too.
      if (report.find("unpack ok\n") == Bytes::npos) {
        forwarder.record_refusal(voter.peer);
        if (can_change_voter()) {
          throw Error(ErrorCode::unavailable, "voter {} has lost the quorum", voter.peer.name);
        }
      } else {
        forwarder.report_upload(request, UploadKind::push, body);
      }
      relay.get_output().write(report);
      return;
    } catch (const Error& error) {
      if (voter.condition && is_copy_void && body.try_rewind()) {
        voter = forwarder.choose_voter(request);
        continue;
      }
      if (is_refused || error.get_code() != ErrorCode::unavailable ||
          !schedule.wait_for_next_attempt() || !response.is_client_connected() ||
          !body.try_rewind()) {
        throw;
      }
      spdlog::info("repeating a push that voter {} did not finish: {}", voter.peer.name,
                   escape_text(error.what()));
    }
    headers.set(wire::kRepeatedHeader, "1");
    voter = forwarder.choose_voter(request);
  }
}

}  // namespace

void forward_push(VoterForwarder& forwarder, const PeerClient& peers, const DiskSpace& disk,
                  const Path& spool_directory, net::Request& request, net::Response& response) {
  ReplayableSource body(request.body, spool_directory, disk);
  ReportRelay relay(response);
  try {
    send_copies(forwarder, peers, body, relay, request, response);
  } catch (const Error& error) {
    if (!response.may_have_effect) {
      throw;
    }
    // Git shows the message of no status. A client without a side band fails on this packet too.
    write_push_error(relay.get_output(), net::make_unknown_outcome_error("the push", error));
  }
}

}  // namespace weir::server
