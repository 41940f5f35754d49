#include "client/push/push_exchange.h"

#include "client/push/push_exchange.pb.h"
#include "platform/environment.h"
#include "platform/permissions.h"
#include "platform/process.h"
#include "util/schema.h"

namespace weir::client {
namespace {

constexpr char kVariableName[] = "WEIR_PUSH_EXCHANGE";

proto::PushExchange read_message(const Path& path) {
  return parse_message<proto::PushExchange>(read_file(path));
}

}  // namespace

PushExchange::PushExchange(const GitDirectory& directory,
                           const std::vector<std::string>& ref_prefixes)
    : file_(File::create_in_memory("the report of the push")) {
  proto::PushExchange message;
  message.set_git_dir(directory.git_dir);
  message.set_command_pid(get_process_id());
  message.mutable_ref_prefixes()->Add(ref_prefixes.begin(), ref_prefixes.end());
  file_.write(message.SerializeAsString());
}

std::string PushExchange::get_environment_variable() const {
  return fmt::format("{}={}", kVariableName, get_path_for_descendants(file_).string());
}

PushReport PushExchange::read_report() const {
  const auto message = parse_message<proto::PushExchange>(MappedFile(file_).get_data());
  PushReport report{.sent = {.object_count = message.object_count(),
                             .large_blob_count = message.large_blob_count()},
                    .statistics = {.request_count = message.request_count(),
                                   .retry_count = message.retry_count(),
                                   .hedge_count = message.hedge_count(),
                                   .sent_bytes = message.sent_bytes(),
                                   .received_bytes = message.received_bytes()}};
  for (const proto::PushExchange::Update& update : message.updates()) {
    report.sent.refs.push_back(
        {update.name(), git::ObjectId::try_parse_hex(update.old_id()).value_or(git::ObjectId()),
         git::ObjectId::try_parse_hex(update.new_id()).value_or(git::ObjectId())});
    report.sent.refs.back().landed_id = git::ObjectId::try_parse_hex(update.landed_id());
  }
  if (const std::optional<ErrorCode> code = parse_error_code(message.error_code())) {
    report.error = Error(*code, "{}", message.error_message());
  }
  return report;
}

std::optional<PushResultWriter> PushResultWriter::find(const GitDirectory& directory) {
  const std::optional<std::string> path = find_environment_variable(kVariableName);
  if (!path || !is_readable_and_writable(*path) ||
      read_message(*path).git_dir() != directory.git_dir) {
    return std::nullopt;
  }
  return PushResultWriter(*path);
}

void PushResultWriter::exit_with_command() const {
  exit_with_process(static_cast<ProcessId>(read_message(path_).command_pid()));
}

std::vector<std::string> PushResultWriter::take_ref_prefixes() const {
  proto::PushExchange message = read_message(path_);
  std::vector<std::string> prefixes(message.ref_prefixes().begin(), message.ref_prefixes().end());
  message.clear_ref_prefixes();
  write_file(path_, message.SerializeAsString());
  return prefixes;
}

void PushResultWriter::add_report(const PushReport& report) const {
  proto::PushExchange message = read_message(path_);
  for (const RefPush& ref : report.sent.refs) {
    proto::PushExchange::Update& update = *message.add_updates();
    update.set_name(ref.name);
    update.set_old_id(ref.old_id.to_hex());
    update.set_new_id(ref.new_id.to_hex());
    update.set_landed_id(ref.landed_id ? ref.landed_id->to_hex() : "");
  }
  message.set_object_count(message.object_count() + report.sent.object_count);
  message.set_large_blob_count(message.large_blob_count() + report.sent.large_blob_count);
  message.set_request_count(message.request_count() + report.statistics.request_count);
  message.set_retry_count(message.retry_count() + report.statistics.retry_count);
  message.set_hedge_count(message.hedge_count() + report.statistics.hedge_count);
  message.set_sent_bytes(message.sent_bytes() + report.statistics.sent_bytes);
  message.set_received_bytes(message.received_bytes() + report.statistics.received_bytes);
  if (report.error) {
    message.set_error_code(std::string(to_string(report.error->get_code())));
    message.set_error_message(report.error->what());
  }
  write_file(path_, message.SerializeAsString());
}

}  // namespace weir::client
