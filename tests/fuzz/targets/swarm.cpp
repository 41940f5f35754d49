// The transfer between hosts: what they read from each other, and what the tracker reads from them.

#include "wire/swarm.h"

#include "client/swarm/piece_request.h"
#include "fuzz_target.h"
#include "server/swarm/tracker.h"
#include "util/schema.h"
#include "util/text.h"

namespace weir::fuzz {
namespace {

using namespace wire;

constexpr std::string_view kClaimSeparator = "||";

void run_host_pieces(ByteView input) {
  MemorySource source(input);
  for (size_t min_index = 0;
       const auto frame = PieceFrame::read(source, min_index, kMaxPiecesPerHostRequest);) {
    min_index = frame->index + 1;
    Bytes piece(std::min<size_t>(frame->size, input.size()), '\0');
    piece.resize(read_fully(source, piece));
    PieceVerifier verifier;
    verifier.write(piece);
    check_property(!verifier.is_valid({}, "id"));
  }
}

FuzzTarget make_host_request_target() {
  const SigningKey key = SigningKey::generate();
  wire::proto::SwarmTrust trust;
  trust.add_node_keys(key.get_public_key());
  const auto check_request = [trust](const net::Request& request) {
    const client::PieceRequest query = client::parse_piece_request(request);
    check_property(!query.piece_ids.empty() && query.piece_ids.size() <= kMaxPiecesPerHostRequest);
    check_property(query.piece_ids.back().size() == kPieceIdBytes);
    check_property(query.wait >= Milliseconds(0) && query.wait <= kMaxHostWait);
    check_property(!is_credential_valid(trust, query.credential, "another key digest", 0));
  };
  return {"host-request",
          [check_request](ByteView input) { for_each_request(input, check_request); },
          {fmt::format("GET {}/00ff?ids={}&wait_ms=5 HTTP/1.1\r\n{}: {}\r\n\r\n", kHostPiecePath,
                       encode_hex(Bytes(2 * kPieceIdBytes, 'a')), kHostCredentialHeader,
                       encode_base64(sign_credential(key, {})))}};
}

// The input is a series of claims. No host may become its own source.
void run_claims(ByteView input) {
  server::SwarmTracker tracker({.max_claim_count = 100, .seed = 1});
  for (Clock::time_point now; !input.empty(); now += std::chrono::seconds(10)) {
    const ByteView message = input.substr(0, input.find(kClaimSeparator));
    input.remove_prefix(std::min(input.size(), message.size() + kClaimSeparator.size()));
    const auto claim = parse_message<wire::proto::ClaimRequest>(message);
    const wire::proto::ClaimResponse response = tracker.claim_pieces(1, claim, now);
    check_property(response.sources_size() == claim.piece_ids_size());
    for (const wire::proto::PieceSources& sources : response.sources()) {
      check_property(sources.host_indexes().empty() == (sources.depth() == 0));
      for (const uint32_t index : sources.host_indexes()) {
        check_property(std::cmp_less(index, response.hosts_size()));
      }
    }
    for (const wire::proto::Host& host : response.hosts()) {
      check_property(host.SerializeAsString() != claim.host().SerializeAsString());
    }
  }
}

Bytes make_claims() {
  Bytes input;
  for (int index = 0; index < 12; ++index) {
    wire::proto::ClaimRequest claim;
    claim.mutable_host()->set_address(std::to_string(index));
    claim.add_piece_ids("a");
    claim.add_piece_ids(std::to_string(index % 2));
    claim.set_is_bulk(index % 3 != 0);
    claim.add_connected_hosts()->set_address("1");
    claim.add_stripe_parents()->set_address("2");
    input.append(claim.SerializeAsString()).append(kClaimSeparator);
  }
  return input;
}

}  // namespace

std::vector<FuzzTarget> list_swarm_targets() {
  return {
      {"host-pieces", run_host_pieces, {PieceFrame{1, 5}.encode() + "piece"}},
      {"signed-piece", get_piece_content, {sign_piece(SigningKey::generate(), 1, "id", "content")}},
      make_host_request_target(),
      {.name = "claims", .run = run_claims, .seeds = {make_claims()}, .needs_hashes = true},
  };
}

}  // namespace weir::fuzz
