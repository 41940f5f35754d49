#pragma once

#include "net/exchange.h"
#include "net/server/socket.h"

namespace weir::net {

// Writes one response to a socket.
class ResponseWriter final : public Response, private Sink {
 public:
  ResponseWriter(Socket& socket, Milliseconds stall_timeout)
      : socket_(socket), stall_timeout_(stall_timeout) {}

  // Whether the connection may carry another request after this response.
  bool is_keep_alive = false;
  // HTTP/1.0 has no chunked encoding; its body ends when the connection closes.
  bool is_chunking_allowed = true;

  void send(std::string_view content_type, ByteView body) override;
  Sink& start_stream(std::string_view content_type,
                     std::optional<uint64_t> content_length) override;
  void wait_until_delivered() override;
  bool is_client_connected() const override { return !socket_.is_closed_by_client(); }

  // Ends the response unless it has been ended.
  void finish();
  // Replaces the response with `error`. Returns false if a part of it has already been sent.
  bool send_error(const Error& error);

 private:
  // Sends `data` as a part of the body, preceded by the header if that is still unsent.
  void write(ByteView data) override;
  void flush() override { write({}); }
  Bytes format_header() const;

  Socket& socket_;
  const Milliseconds stall_timeout_;
  std::optional<BufferedSink> body_;  // Set once the handler has started the body.
  std::optional<uint64_t> content_length_;
  uint64_t body_size_ = 0;
  bool is_chunked_ = false;
  bool is_header_sent_ = false;
  bool is_finished_ = false;
};

}  // namespace weir::net
