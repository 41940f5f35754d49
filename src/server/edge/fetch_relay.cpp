#include "server/edge/fetch_relay.h"

#include <spdlog/spdlog.h>

#include "git/hasher.h"
#include "git/pkt_line.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxAttemptCount = 4;
// A fetch may wait for admission on the voter, with no byte in between.
constexpr PeerTimeouts kRelayTimeouts{.silent = 10s, .busy = 1h};
// Enough for the most ids that a voter accepts in one request.
constexpr uint64_t kMaxRequestBytes = 384 * kMebibyte;
constexpr size_t kRelayBufferBytes = 64 * kKibibyte;

// A failure that no further voter can make up for.
class RelayError final : public Error {
 public:
  explicit RelayError(const Error& error) : Error(error) {}
};

bool has_band(const git::Packet& packet, git::Band band) {
  return packet.is_data() && packet.payload.starts_with(static_cast<char>(band));
}

// Writes one response from several attempts. It compares their *content*: all bytes except the
// framing of the data band and its keepalives, which depend on timing.
class ResumableRelay {
 public:
  // `is_framed` says that a successful response consists of packets, and has no bare pack.
  ResumableRelay(net::Response& response, bool is_framed)
      : response_(response), is_framed_(is_framed) {}

  void relay_attempt(net::ResponseStream& input) {
    if (output_ == nullptr) {
      output_ = &start_relayed_response(input, response_);
    } else if (input.get_status() != response_.status) {
      throw Error(ErrorCode::unavailable, "the voter answered with status {}", input.get_status());
    }
    repeated_hasher_.emplace(kAlgorithm);
    repeated_bytes_ = relayed_bytes_;
    if (is_framed_ && input.get_status() == kStatusOk) {
      relay_packets(input);
    } else {
      Bytes buffer(kRelayBufferBytes, '\0');
      while (const size_t length = input.read(buffer)) {
        write(take_new_content(ByteView(buffer).substr(0, length)));
      }
    }
    if (repeated_bytes_ > 0) {
      throw_other_response();
    }
  }

 private:
  static constexpr git::HashAlgorithm kAlgorithm = git::HashAlgorithm::sha256;
  static constexpr int kStatusOk = 200;

  [[noreturn]] static void throw_other_response() {
    throw Error(ErrorCode::unavailable, "the voter's response differs from the interrupted one");
  }

  // Only whole packets are written, so that another attempt can follow each of them.
  void relay_packets(Source& input) {
    git::PacketReader reader(input);
    for (git::Packet packet = reader.read_packet(); packet.type != git::PacketType::end_of_input;
         packet = reader.read_packet()) {
      Bytes bytes;
      if (has_band(packet, git::Band::data)) {
        // A packet that the client already has becomes a keepalive.
        MemorySink sink(bytes);
        git::write_band(sink, git::Band::data, take_new_content(packet.payload.substr(1)));
        write(bytes);
        continue;
      }
      if (packet.is_data()) {
        git::append_packet(bytes, packet.payload);
      } else {
        bytes = packet.type == git::PacketType::flush ? git::kFlushPacket : git::kDelimiterPacket;
      }
      write(take_new_content(bytes));
    }
  }

  // Returns the part of `content` that the client lacks, which the caller must write.
  ByteView take_new_content(ByteView content) {
    if (repeated_bytes_ > 0) {
      const ByteView repeated = content.substr(0, repeated_bytes_);
      repeated_hasher_->write(repeated);
      repeated_bytes_ -= repeated.size();
      content.remove_prefix(repeated.size());
      if (repeated_bytes_ == 0 && repeated_hasher_->finish() != relayed_hasher_.finish()) {
        throw_other_response();
      }
    }
    relayed_hasher_.write(content);
    relayed_bytes_ += content.size();
    return content;
  }

  void write(ByteView bytes) {
    try {
      output_->write(bytes);
      output_->flush();
    } catch (const Error& error) {
      throw RelayError(error);
    }
  }

  net::Response& response_;
  const bool is_framed_;
  Sink* output_ = nullptr;
  git::Hasher relayed_hasher_{kAlgorithm};
  uint64_t relayed_bytes_ = 0;
  std::optional<git::Hasher> repeated_hasher_;  // Of the current attempt.
  uint64_t repeated_bytes_ = 0;                 // The content that it has yet to repeat.
};

}  // namespace

void relay_fetch(VoterForwarder& forwarder, net::Request& request, net::Response& response) {
  const Bytes body = request.read_body(kMaxRequestBytes);
  ResumableRelay relay(
      response, body.find("command=") != Bytes::npos || body.find(" side-band") != Bytes::npos);
  for (int attempt_count = 1;; ++attempt_count) {
    const Peer voter = forwarder.choose_voter(request, /*needs_disk_space=*/false).peer;
    try {
      MemorySource source(body);
      relay.relay_attempt(*forwarder.send(voter, request, source, {}, kRelayTimeouts,
                                          [&] { return response.is_client_connected(); }));
      return;
    } catch (const RelayError&) {
      throw;
    } catch (const Error& error) {
      if (attempt_count == kMaxAttemptCount || !response.is_client_connected()) {
        throw;
      }
      spdlog::info("a fetch through voter {} is repeated: {}", voter.name, error.what());
      forwarder.record_refusal(voter);
    }
  }
}

}  // namespace weir::server
