#pragma once

#include "server/http/router.h"
#include "server/metrics/metrics.h"

namespace weir::server {

// Dispatches each request, and records it in the metrics and the log. Thread-safe.
class RequestRecorder {
 public:
  // Both must outlive the recorder.
  RequestRecorder(const Router& router, Metrics& metrics);

  void handle_request(net::Request& request, net::Response& response);

 private:
  void record_error(const net::Request& request, const Error& error);

  const Router& router_;
  Metrics& metrics_;
  prometheus::Counter& repository_request_count_;
  prometheus::Counter& repository_sent_bytes_;
};

}  // namespace weir::server
