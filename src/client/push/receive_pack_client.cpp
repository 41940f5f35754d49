#include "client/push/receive_pack_client.h"

#include <algorithm>

#include "client/fetch/verification.h"
#include "client/push/released_locks.h"
#include "client/push/unanswered_pushes.h"
#include "git/pkt_line.h"
#include "platform/random.h"
#include "util/text.h"
#include "wire/protocol.h"
#include "wire/submit.h"

namespace weir::client {
namespace {

Bytes encode_commands(std::span<RefPush* const> updates, const PushOptions& options) {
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

void send_ref_updates(LocalRepository& repository, ObjectFetcher& fetcher,
                      std::span<RefPush* const> updates, std::span<const OutgoingObject> objects,
                      const PushOptions& options) {
  // Any other push is a compare-and-swap of refs, and changes nothing else.
  const bool is_recorded =
      may_release_locks(options) || (updates.front()->name.starts_with(wire::kSubmitRefPrefix) &&
                                     updates.front()->name != wire::kUploadRef);
  PushOptions sent_options = options;
  const std::vector<uint64_t> cancelled_nonces =
      is_recorded ? list_unanswered_pushes(repository) : std::vector<uint64_t>();
  for (const uint64_t nonce : cancelled_nonces) {
    sent_options.server_options.push_back(fmt::format("{}{}", wire::kCancelOptionPrefix, nonce));
  }
  // The request is kept in a file, so that it can be repeated whatever its size.
  File file = File::create_anonymous(repository.get_directory().git_dir);
  BufferedSink output(file);
  output.write(encode_commands(updates, sent_options));
  if (std::ranges::any_of(updates,
                          [](const RefPush* update) { return !update->new_id.is_zero(); })) {
    write_outgoing_pack(repository.get_objects(), objects, output);
  }
  output.flush();

  const MappedFile body(file);
  const uint64_t nonce = generate_nonce();
  const std::optional<File> record =
      is_recorded ? std::optional(record_unanswered_push(repository, nonce)) : std::nullopt;
  std::optional<std::string> refusal;
  fetcher.get_remote().stream_write(
      {.endpoint = "git-receive-pack",
       .body = body.get_data(),
       .is_git_service = true,
       .headers = {{wire::kPushNonceHeader, std::to_string(nonce)},
                   {wire::kRefsVersionHeader, std::to_string(updates.front()->refs_version)}}},
      "the push", [&](Source& response) { refusal = read_report(response, updates, options); });
  if (record) {
    erase_unanswered_pushes(repository, {&nonce, 1});
  }
  if (refusal) {
    throw Error(ErrorCode::conflict, "the server did not accept the objects: {}", *refusal);
  }
  erase_unanswered_pushes(repository, cancelled_nonces);
  fetcher.get_progress().add_received(TransferPhase::upload, objects.size(),
                                      body.get_data().size());
}

void send_objects(LocalRepository& repository, ObjectFetcher& fetcher, const RefPush& update,
                  std::span<const OutgoingObject> objects, const PushOptions& options) {
  RefPush upload{.name = std::string(wire::kUploadRef),
                 .old_id = git::ObjectId(repository.get_algorithm()),
                 .new_id = objects.front().id,
                 .refs_version = update.refs_version};
  send_ref_updates(repository, fetcher, {{&upload}}, objects,
                   {.shows_messages = options.shows_messages});
}

}  // namespace weir::client
