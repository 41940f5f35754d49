#include "server/push/push_reporter.h"

#include "util/text.h"
#include "wire/submit.h"

namespace weir::server {
namespace {

constexpr size_t kMaxShownWarningCount = 20;
// With a ref name, even an invalid one, a reason must fit in one packet.
constexpr size_t kMaxFieldBytes = 2000;

std::string format_reason(std::string_view reason) {
  return escape_text(reason.substr(0, kMaxFieldBytes));
}

// Git matches the name to its own command, so it is repeated as it was sent.
void append_rejection(Bytes& report, std::string_view ref_name, std::string_view reason) {
  git::append_packet_line(
      report, fmt::format("ng {} {}", ref_name.substr(0, kMaxFieldBytes), format_reason(reason)));
}

}  // namespace

void write_push_error(Sink& output, const Error& error) {
  git::write_band(output, git::Band::error, format_reason(error.what()) + "\n");
}

PushReporter::PushReporter(const ReceivePackRequest& request, net::Response& response,
                           std::function<bool()> is_stalled)
    : request_(request),
      response_(response),
      output_(response.start_stream(kReceivePackResultContentType)) {
  if (request.uses_sideband) {
    response.set_keepalive(git::kKeepalivePacket, std::move(is_stalled));
  }
}

void PushReporter::add_warning(std::string_view text) {
  if (++warning_count_ <= kMaxShownWarningCount) {
    messages_ += fmt::format("warning: {}\n", format_reason(text));
  }
}

void PushReporter::add_message(std::string_view text) {
  messages_ += format_reason(text) + '\n';
}

void PushReporter::report_result(const std::vector<replication::RefRejection>& rejections) {
  if (!request_.expects_report && !rejections.empty()) {
    throw Error(ErrorCode::conflict, "ref {} was rejected: {}",
                quote_text(request_.updates[rejections.front().update_index].name),
                rejections.front().reason);
  }
  Bytes report;
  git::append_packet_line(report, "unpack ok");
  auto rejection = rejections.begin();
  for (size_t index = 0; index < request_.updates.size(); ++index) {
    const std::string& name = request_.updates[index].name;
    if (rejection != rejections.end() && rejection->update_index == index) {
      append_rejection(report, name, rejection->reason);
      ++rejection;
    } else {
      git::append_packet_line(report, "ok " + name);
    }
  }
  if (landed_id_) {
    git::append_packet_line(report, fmt::format("{}{}", wire::kLandedIdPrefix, *landed_id_));
  }
  send_report(report);
}

void PushReporter::report_failure(const Error& error) {
  if (!request_.expects_report ||
      (error.get_code() == ErrorCode::overloaded && response_.can_send_error())) {
    throw error;
  }
  // A report would pass for the refusal of an invalid pack, which no client repeats for long.
  if (error.get_code() == ErrorCode::overloaded && request_.uses_sideband) {
    write_push_error(output_, error);
    return;
  }
  Bytes report;
  git::append_packet_line(report, "unpack " + format_reason(error.what()));
  for (const replication::RefUpdate& update : request_.updates) {
    append_rejection(report, update.name, "unpacker error");
  }
  send_report(report);
}

void PushReporter::report_unknown_outcome(const Error& error) {
  if (!request_.uses_sideband) {
    throw error;
  }
  write_push_error(output_, error);
}

void PushReporter::send_report(ByteView lines) {
  const Bytes report = request_.expects_report ? Bytes(lines).append(git::kFlushPacket) : Bytes();
  if (!request_.uses_sideband) {
    output_.write(report);
    return;
  }
  if (warning_count_ > kMaxShownWarningCount) {
    messages_ += fmt::format("warning: and {} more\n", warning_count_ - kMaxShownWarningCount);
  }
  if (!messages_.empty()) {
    git::write_band(output_, git::Band::progress, messages_);
  }
  git::write_band(output_, git::Band::data, report);
  output_.write(git::kFlushPacket);
}

}  // namespace weir::server
