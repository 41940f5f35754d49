#pragma once

#include <atomic>

#include "net/http_client.h"
#include "platform/threads.h"
#include "server/tier/bucket.h"
#include "server/tier/store_health.h"
#include "server/tier/tier_options.h"

namespace weir::server {

// A bucket of an S3-compatible store. A request that the store throttles or fails is repeated a few
// times, and a response that it cuts is resumed. Each request is signed with the credentials that
// the files hold at that time. A background task probes the store for StoreHealth.
class S3Bucket final : public Bucket {
 public:
  // Throws like read_s3_credentials().
  S3Bucket(TierOptions options, Metrics& metrics);
  ~S3Bucket() override { stop(); }

  // Cancels the calls in progress and makes later ones throw unavailable.
  void stop() { stop_source_.request_stop(); }
  const StoreHealth& get_health() const { return health_; }
  bool update_health() override;

  void put_object(const std::string& key, ContentOpener open_content, uint64_t size_bytes) override;
  std::unique_ptr<Source> open_object(const std::string& key, uint64_t offset,
                                      uint64_t length) override;
  void delete_object(const std::string& key) override;
  void list_objects(const std::string& prefix,
                    absl::FunctionRef<void(std::string_view key)> visit) override;

 private:
  class ObjectSource;
  using ResponsePointer = std::unique_ptr<net::ResponseStream>;

  // The result of one HTTP request.
  struct Attempt {
    ResponsePointer response;  // Null unless the status is 2xx or 416.
    std::string error_code;    // Of S3.
    std::string cause;
    bool is_transient = false;

    bool is_answered() const { return response || error_code == "NoSuchKey"; }
  };

  // Sends `length` bytes from `offset`. `query` is empty or starts with '?'. Returns the ETag.
  std::string send_content(const std::string& key, std::string_view query,
                           ContentOpener open_content, uint64_t offset, uint64_t length);
  void send_parts(const std::string& key, const std::string& upload_query,
                  ContentOpener open_content, uint64_t size_bytes);
  // Returns null if the object ends before `offset`.
  ResponsePointer open_range(const std::string& key, uint64_t offset, uint64_t length);

  net::ClientRequest make_request(std::string method, std::string_view target) const;
  net::ClientRequest make_object_request(std::string method, const std::string& key) const;
  net::ClientRequest make_range_request(const std::string& key, uint64_t offset,
                                        uint64_t length) const;

  // Returns a response with a status of 2xx or 416.
  ResponsePointer send_request(const net::ClientRequest& request);
  // Returns the last attempt. It calls `rewind_body` before each.
  Attempt send_with_retries(
      const net::ClientRequest& request, absl::FunctionRef<void()> rewind_body = [] {});
  Attempt send_once(net::ClientRequest request);
  // Throws not_found or an outage unless `attempt` has a response.
  ResponsePointer take_response(Attempt attempt, const net::ClientRequest& request) const;
  // Signs later requests with the time in a response. Returns false if it has none.
  bool adopt_clock(const net::Headers& headers);

  void probe_store();
  void recheck_unreadable_objects();

  const TierOptions options_;
  net::HttpClient http_;
  std::stop_source stop_source_;
  StoreHealth health_;
  prometheus::Counter& request_count_;
  prometheus::Counter& failure_count_;
  // The store's Unix time minus the monotonic time, so that a jump of the wall clock fails no
  // upload.
  std::atomic<std::chrono::seconds> clock_origin_;

  std::mutex probe_mutex_;          // Keeps an older probe's result from replacing a newer one.
  Deadline next_probe_time_;        // Used by `probe_task_` only.
  std::string last_rechecked_key_;  // Likewise.
  PeriodicTask probe_task_;
};

}  // namespace weir::server
