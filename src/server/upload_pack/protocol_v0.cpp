#include "server/upload_pack/protocol_v0.h"

#include <ranges>

#include "server/upload_pack/fetch.h"
#include "server/upload_pack/ref_listing.h"
#include "util/text.h"

namespace weir::server::upload_pack {
namespace {

// The two allow- capabilities let Git fetch a missing object by its id.
constexpr std::string_view kCapabilities =
    "multi_ack multi_ack_detailed no-done thin-pack side-band side-band-64k ofs-delta shallow "
    "deepen-since deepen-not deepen-relative no-progress include-tag allow-tip-sha1-in-want "
    "allow-reachable-sha1-in-want filter";

enum class AckMode : uint8_t { single, multiple, detailed };

struct V0Request {
  FetchRequest fetch;
  AckMode ack_mode = AckMode::single;
  bool may_skip_done = false;
  size_t band_data_size = 0;
  bool has_haves_section = false;  // A shallow client first sends a request without one.
};

// Unknown capabilities are ignored, as in Git.
void parse_capabilities(std::string_view text, git::HashAlgorithm algorithm, V0Request& request) {
  for (const auto word : std::views::split(text, ' ')) {
    std::string_view capability(word.begin(), word.end());
    if (capability == "multi_ack") {
      request.ack_mode = std::max(request.ack_mode, AckMode::multiple);
    } else if (capability == "multi_ack_detailed") {
      request.ack_mode = AckMode::detailed;
    } else if (capability == "no-done") {
      request.may_skip_done = true;
    } else if (capability == "side-band") {
      request.band_data_size = std::max(request.band_data_size, git::kMaxSmallBandDataSize);
    } else if (capability == "side-band-64k") {
      request.band_data_size = git::kMaxBandDataSize;
    } else if (consume_prefix(capability, "object-format=")) {
      check_object_format(capability, algorithm);
    } else {
      request.fetch.try_parse_flag(capability);
    }
  }
}

// Reads lines up to "done" or a packet that has no data. Returns false if the input has ended.
bool read_section(git::PacketReader& input, git::HashAlgorithm algorithm, V0Request& request) {
  git::Packet packet = input.read_packet();
  for (size_t count = 1; packet.is_data(); packet = input.read_packet()) {
    check_count(count++, kMaxRequestIdCount + kMaxRepeatedLineCount, "lines");
    std::string_view line = packet.get_line();
    if (line == "done") {
      request.fetch.is_done = true;
      break;
    }
    constexpr std::string_view kWant = "want ";
    if (line.starts_with(kWant)) {
      const size_t id_end = std::min(line.find(' ', kWant.size()), line.size());
      parse_capabilities(line.substr(id_end), algorithm, request);
      line = line.substr(0, id_end);
    }
    if (!request.fetch.try_parse_line(algorithm, line)) {
      throw Error(ErrorCode::invalid_input, "unexpected line {}", quote_text(line));
    }
  }
  return packet.type != git::PacketType::end_of_input;
}

// Returns whether the pack follows.
bool write_acknowledgments(Exchange& exchange, const Fetch& fetch, const V0Request& request) {
  const std::vector<git::ObjectId>& common_ids = fetch.get_common_ids();
  if (common_ids.empty()) {
    exchange.write_line("NAK");
    return request.fetch.is_done;
  }
  if (request.ack_mode == AckMode::single) {
    exchange.write_line(fmt::format("ACK {}", common_ids.front()));
    return request.fetch.is_done;
  }

  const bool is_detailed = request.ack_mode == AckMode::detailed;
  for (const git::ObjectId& id : common_ids) {
    exchange.write_line(fmt::format("ACK {} {}", id, is_detailed ? "common" : "continue"));
  }
  if (!request.fetch.is_done) {
    const bool is_ready = is_detailed && fetch.is_ready();
    if (is_ready) {
      exchange.write_line(fmt::format("ACK {} ready", common_ids.back()));
    }
    exchange.write_line("NAK");
    if (!is_ready || !request.may_skip_done) {
      return false;
    }
  }
  exchange.write_line(fmt::format("ACK {}", common_ids.back()));
  return true;
}

}  // namespace

void advertise_v0(Exchange& exchange) {
  const RefSnapshot refs = exchange.read_refs();
  exchange.write_line("# service=git-upload-pack");
  exchange.write_flush_packet();
  write_ref_advertisement(exchange.get_output(), refs,
                          fmt::format("{} object-format={} {}", kCapabilities,
                                      git::to_string(refs.record.hash_algorithm), kAgent));
  exchange.write_flush_packet();
}

void serve_v0(Exchange& exchange, git::PacketReader& input) {
  const git::HashAlgorithm algorithm = exchange.get_repository().get_algorithm();
  V0Request request;
  if (!read_section(input, algorithm, request) && !request.fetch.wants.empty()) {
    throw Error(ErrorCode::invalid_input, "expected a flush packet after the wants");
  }
  if (request.fetch.wants.empty()) {
    return;
  }
  request.has_haves_section = read_section(input, algorithm, request);
  read_request_end(input);

  exchange.admit(CostClass::small);
  Fetch fetch(exchange, request.fetch);
  if (request.fetch.is_deepening()) {
    fetch.update_shallow_boundary();
    exchange.write_flush_packet();
  }
  if (request.has_haves_section && write_acknowledgments(exchange, fetch, request)) {
    fetch.send_pack(request.band_data_size);
  }
}

}  // namespace weir::server::upload_pack
