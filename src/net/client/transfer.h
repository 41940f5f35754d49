#pragma once

#include <curl/curl.h>

#include <functional>

#include "net/http_client.h"
#include "util/c_pointer.h"

namespace weir::net {

// libcurl state that outlives a request. The multi handle caches the open connections.
struct CurlSession {
  CPointer<CURLM, curl_multi_cleanup> multi{curl_multi_init()};
  CPointer<CURL, curl_easy_cleanup> easy{curl_easy_init()};
};

// One request on a session. libcurl runs only inside read() and wait_for_header(), so a caller that
// reads slowly slows the sender.
class Transfer final : public ResponseStream {
 public:
  using ReleaseSession = std::function<void(CurlSession)>;

  Transfer(CurlSession session, ReleaseSession release_session, const HttpClientOptions& options,
           ClientRequest request);
  Transfer(Transfer&&) = delete;
  ~Transfer() override;

  void wait_for_header();
  // Throws the server's error for a status outside 2xx.
  void check_status();
  Bytes read_remaining_body(uint64_t limit_bytes);

  size_t read(MutableByteView buffer) override;
  int get_status() const override { return status_; }
  const Headers& get_headers() const override { return headers_; }

 private:
  void configure_connection(const HttpClientOptions& options);
  void configure_message(const HttpClientOptions& options);
  // Runs libcurl until `is_satisfied` holds or the transfer ends.
  void run_until(const std::function<bool()>& is_satisfied);
  void collect_result();
  uint64_t get_transferred_bytes() const;
  [[noreturn]] void fail(std::string_view cause) const;

  static size_t handle_header_line(char* data, size_t, size_t size, void* self);
  static size_t handle_body_data(char* data, size_t, size_t size, void* self);
  static size_t supply_body_data(char* data, size_t, size_t size, void* self);

  CurlSession session_;
  const ReleaseSession release_session_;
  const ClientRequest request_;
  CPointer<curl_slist, curl_slist_free_all> request_headers_;
  char error_text_[CURL_ERROR_SIZE] = {};
  std::exception_ptr upload_error_;

  int status_ = 0;  // Zero until the final response header is complete.
  Headers headers_;
  std::optional<CURLcode> result_;  // Set when the transfer has ended.

  // Body bytes go to destination_, and what does not fit there goes to overflow_.
  MutableByteView destination_;
  Bytes overflow_;
  size_t overflow_offset_ = 0;
};

}  // namespace weir::net
