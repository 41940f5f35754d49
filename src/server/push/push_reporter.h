#pragma once

#include "net/exchange.h"
#include "server/push/receive_pack_request.h"

namespace weir::server {

inline constexpr std::string_view kReceivePackResultContentType =
    "application/x-git-receive-pack-result";

// Ends a response with `error` on side band 3, which claims nothing about any ref.
void write_push_error(Sink& output, const Error& error);

// The response to one receive-pack request: keepalives while the push runs, then one result.
// Its methods are called by one thread at a time.
class PushReporter {
 public:
  // Both must outlive the reporter. Keepalives begin once the request has been received: many
  // proxies stop an upload when the response starts. They pause while `is_stalled` holds.
  PushReporter(const ReceivePackRequest& request, net::Response& response,
               std::function<bool()> is_stalled = {});

  // Shows `text` to the user before the result, if the client has a side band. Only the first few
  // warnings are shown.
  void add_warning(std::string_view text);
  // Shows the line `text` in the same way.
  void add_message(std::string_view text);
  // Adds the line `option new-oid` of report-status-v2 to the result of a submit.
  void set_landed_id(const git::ObjectId& id) { landed_id_ = id; }

  // `rejections` is in ascending index. Every other ref is reported as updated.
  void report_result(const std::vector<replication::RefRejection>& rejections);
  // Reports every ref as rejected because of `error`. It rethrows `overloaded` while that can
  // still become a status with a retry hint, and otherwise sends it on side band 3.
  void report_failure(const Error& error);
  // Makes the client fail with the message of `error`, and claims nothing about any ref.
  void report_unknown_outcome(const Error& error);

 private:
  void send_report(ByteView lines);

  const ReceivePackRequest& request_;
  net::Response& response_;
  Bytes messages_;
  std::optional<git::ObjectId> landed_id_;
  size_t warning_count_ = 0;
  Sink& output_;
};

}  // namespace weir::server
