#pragma once

#include <mutex>

#include "net/exchange.h"
#include "net/server/request_reader.h"

namespace weir::net {

// Writes one response to a socket. send_keepalive() may be called by any thread at any time, and
// the other methods by one thread at a time.
class ResponseWriter final : public Response, private Sink {
 public:
  // `socket` and `request` must live until close().
  ResponseWriter(Socket& socket, const RequestReader& request, Milliseconds stall_timeout);

  void send(std::string_view content_type, ByteView body) override;
  Sink& start_stream(std::string_view content_type,
                     std::optional<uint64_t> content_length) override;
  void set_keepalive(ByteView filler, std::function<bool()> is_stalled) override;
  void disable_reuse() override;
  bool can_send_error() const override;
  void wait_until_delivered() override;
  bool is_client_connected() const override { return !socket_.is_closed_by_client(); }
  bool can_suspend() const override { return resume_ && request_.is_received(); }
  std::function<void()> suspend(Handler continuation) override;
  bool has_body() const override { return is_body_started_; }

  // Call it before each handler. suspend() returns `resume`, and is not allowed if that is empty.
  void allow_suspension(std::function<void()> resume) { resume_ = std::move(resume); }
  // Returns the argument of suspend(), once. It is empty if the handler has not called that.
  Handler take_continuation() { return std::exchange(continuation_, nullptr); }

  // Allows the form of net/delayed_response.h.
  void allow_delay(bool accepts_positions);
  bool is_connection_reusable() const;

  // Ends the response unless it has been ended.
  void finish();
  // Replaces the response with `error`. Returns false if a part of it has already been sent.
  bool send_error(const Error& error);

  // If the response has been silent for too long, sends a few bytes where its format allows that.
  // It never blocks.
  void send_keepalive() noexcept;
  // Thread-safe. Returns the time for the next send_keepalive(), given that one follows at `now`.
  Deadline get_next_keepalive_time(Clock::time_point now) const;
  // Ends the keepalives.
  void close();

 private:
  enum class HeaderState : uint8_t { unsent, delayed, sent };

  void write(ByteView data) override;
  void flush() override;

  // These require `mutex_`.
  void send_filler();
  // How many of the latest bytes stay in `pending_body_`, to serve as keepalives.
  size_t get_reserve_bytes() const;
  // How many bytes of `pending_body_` the next keepalive sends.
  size_t count_keepalive_bytes() const;
  // Sends `prefix` and `data` as a part of the body, preceded by the header if that is still
  // unsent.
  void transmit_body(ByteView prefix, ByteView data, Milliseconds timeout);
  void transmit_pending_body(size_t size, Milliseconds timeout);
  void transmit(Bytes header, ByteView prefix, ByteView data, Milliseconds timeout);
  // Also decides how the body is framed.
  Bytes make_header(int header_status, const Headers& fields, std::optional<uint64_t> length);

  Socket& socket_;
  const RequestReader& request_;
  const Milliseconds stall_timeout_;
  const Clock::time_point start_time_ = Clock::now();
  std::function<void()> resume_;
  Handler continuation_;

  mutable std::mutex mutex_;
  bool is_reusable_;
  bool is_delay_allowed_ = false;
  bool accepts_positions_ = false;
  bool is_body_started_ = false;
  bool is_chunked_ = false;
  bool is_finished_ = false;
  HeaderState header_state_ = HeaderState::unsent;
  std::optional<uint64_t> content_length_;
  uint64_t body_size_ = 0;  // Written by the handler.
  Bytes pending_body_;
  Bytes filler_;
  std::function<bool()> is_stalled_;
  std::atomic<Clock::time_point> transmit_time_ = Clock::now();
};

}  // namespace weir::net
