#include "client/push/push_request.h"

#include <algorithm>

#include "client/fetch/verification.h"
#include "git/pkt_line.h"
#include "util/text.h"
#include "wire/protocol.h"
#include "wire/submit.h"

namespace weir::client {
namespace {

void print_messages(ByteView messages, const PushOptions& options) {
  const std::string ignored_option_warning =
      fmt::format("warning: ignoring the unknown push option '{}", wire::kClientOptionPrefix);
  for (const std::string_view line : split_trimmed_lines(messages)) {
    if (!line.empty() && !line.starts_with(ignored_option_warning) &&
        (options.shows_messages || line.starts_with("warning:"))) {
      fmt::print(stderr, "remote: {}\n", escape_text(line));
    }
  }
}

// Returns the cause if the server has refused the whole push.
std::optional<std::string> read_report(Source& body, std::span<RefPush* const> updates,
                                       const PushOptions& options) {
  git::PacketReader bands(body);
  Bytes messages;
  MemorySink progress_band(messages);
  git::SidebandSource data_band(bands, &progress_band);
  git::PacketReader report(data_band);
  const auto read_line = [&] {
    return std::string(parse_received([&] { return report.read_packet(); }).get_line());
  };
  const auto fail = [](std::string_view line) {
    throw Error(ErrorCode::corruption, "unexpected line in the push report: {}", quote_text(line));
  };

  constexpr std::string_view kUnpackPrefix = "unpack ";
  const std::string unpack_line = read_line();
  print_messages(messages, options);
  if (!unpack_line.starts_with(kUnpackPrefix)) {
    fail(unpack_line);
  }
  if (unpack_line != "unpack ok") {
    return escape_text(unpack_line.substr(kUnpackPrefix.size()));
  }
  for (RefPush* update : updates) {
    const std::string line = read_line();
    const std::string rejection_prefix = fmt::format("ng {} ", update->name);
    if (line == "ok " + update->name) {
      update->status = PushStatus::updated;
    } else if (line.starts_with(rejection_prefix)) {
      update->reject(escape_text(line.substr(rejection_prefix.size())));
    } else {
      fail(line);
    }
  }
  if (std::ranges::count(options.server_options, wire::kReportLandingOption) > 0) {
    if (const std::string line = read_line(); line.starts_with(wire::kLandedIdPrefix)) {
      updates.front()->landed_id =
          git::ObjectId::try_parse_hex(line.substr(wire::kLandedIdPrefix.size()));
    }
  }
  return std::nullopt;
}

}  // namespace

Bytes encode_push_commands(std::span<RefPush* const> updates, const PushOptions& options) {
  std::string capabilities = fmt::format("{}report-status side-band-64k object-format={}{}{}", '\0',
                                         git::to_string(updates.front()->new_id.get_algorithm()),
                                         options.is_atomic ? " atomic" : "",
                                         options.server_options.empty() ? "" : " push-options");
  Bytes commands;
  for (const RefPush* update : updates) {
    git::append_packet_line(commands, fmt::format("{} {} {}{}", update->old_id, update->new_id,
                                                  update->name, std::exchange(capabilities, "")));
  }
  commands += git::kFlushPacket;
  for (const std::string& option : options.server_options) {
    git::append_packet_line(commands, option);
  }
  return options.server_options.empty() ? commands : commands.append(git::kFlushPacket);
}

std::optional<std::string> send_push_request(Remote& remote, RemoteRequest request, uint64_t nonce,
                                             std::span<RefPush* const> updates,
                                             const PushOptions& options) {
  request.endpoint = "git-receive-pack";
  request.is_git_service = true;
  request.headers = {{wire::kPushNonceHeader, std::to_string(nonce)},
                     {wire::kRefsVersionHeader, std::to_string(updates.front()->refs_version)}};
  std::optional<std::string> refusal;
  remote.stream_write(std::move(request), "the push",
                      [&](Source& response) { refusal = read_report(response, updates, options); });
  return refusal;
}

}  // namespace weir::client
