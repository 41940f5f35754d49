#pragma once

#include <absl/functional/function_ref.h>

#include "net/curl_options.h"
#include "net/curl_session.h"
#include "platform/network.h"

namespace weir::net {

// One request and its response. libcurl runs only inside the constructor and the reading methods,
// so a caller that reads slowly slows the sender. Not thread-safe.
class CurlTransfer final : public ResponseStream {
 public:
  // Returns when the response header has arrived. `pool` and `options` must outlive the transfer.
  CurlTransfer(CurlSessionPool& pool, const HttpClientOptions& options, ClientRequest request);

  // Throws the server's error for a status outside 2xx.
  void check_status();
  // Returns the start of the body, which is all of any real error message.
  Bytes read_error_body();
  Bytes read_remaining_body(uint64_t limit_bytes);

  size_t read(MutableByteView buffer) override;
  size_t read_appending(Bytes& body) override;
  int get_status() const override { return status_; }
  const Headers& get_headers() const override { return headers_; }
  std::optional<Clock::duration> find_round_trip_time() const override { return round_trip_time_; }

 private:
  // A session that is taken from the pool, and returned with its transfer removed.
  struct BorrowedSession : CurlSession {
    BorrowedSession(CurlSessionPool& pool, const std::string& origin)
        : CurlSession(pool.acquire(origin)), pool(pool) {}
    BorrowedSession(BorrowedSession&&) = delete;
    ~BorrowedSession();

    CurlSessionPool& pool;
  };

  void receive_header();
  // Runs libcurl until `is_satisfied` holds or the transfer ends, and throws if it failed first.
  void run_until(absl::FunctionRef<bool()> is_satisfied);
  void wait_for_progress();
  // Lets libcurl do what it can without waiting. Returns true if a byte moved or the transfer
  // ended.
  bool perform();
  // Clears `connect_deadline_` once the TCP connection exists, be it new or reused.
  void check_connected();
  void abandon_connection_attempts();
  [[noreturn]] void fail_to_connect() const;
  [[noreturn]] void fail(std::string_view cause, ErrorCode code = ErrorCode::unavailable) const;

  static int handle_new_socket(void* self, curl_socket_t socket, curlsocktype purpose);
  static int handle_send(void* self, char*, char*, int, int);
  static size_t handle_header_line(char* data, size_t, size_t size, void* self);
  static size_t handle_body_data(char* data, size_t, size_t size, void* self);
  static size_t supply_body_data(char* data, size_t, size_t size, void* self);

  const HttpClientOptions& options_;
  const ClientRequest request_;
  const Clock::time_point start_time_ = Clock::now();
  Clock::time_point header_time_;
  Deadline connect_deadline_ = get_deadline_after(request_.connect_timeout);
  // Duplicates of libcurl's descriptors, which it may close at any time.
  std::vector<ConnectingSocket> connecting_sockets_;
  bool has_silent_address_ = false;
  std::optional<Clock::duration> round_trip_time_;
  std::vector<CurlList> option_lists_;
  std::array<char, CURL_ERROR_SIZE> error_text_ = {};
  std::exception_ptr upload_error_;

  bool is_response_pending_ = false;  // The request has been sent, and no header line has arrived.
  int status_ = 0;                    // Zero until the final response header is complete.
  Headers headers_;
  std::optional<CURLcode> result_;  // Set when the transfer has ended.
  uint64_t transferred_bytes_ = 0;

  // Body bytes go to `destination_`, and what does not fit there goes to `overflow_`.
  MutableByteView destination_;
  Bytes overflow_;
  size_t overflow_offset_ = 0;
  bool is_header_returned_ = false;  // Before that, a long body is paused.
  bool is_paused_ = false;

  BorrowedSession session_;  // Last, since libcurl refers to the members above.
};

}  // namespace weir::net
