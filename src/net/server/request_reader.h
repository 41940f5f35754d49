#pragma once

#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "net/exchange.h"
#include "net/server/socket.h"

namespace weir::net {

// Parses one request from a socket. As a Source it yields the body without its chunked encoding.
// Only read() blocks. Every method that receives throws unavailable if the connection ends.
class RequestReader final : public Source {
 public:
  // `input` holds the bytes received and not yet parsed; it carries over to the next request.
  RequestReader(Socket& socket, Bytes& input, Milliseconds stall_timeout);
  RequestReader(RequestReader&&) = delete;
  ~RequestReader() override;

  // Returns true once it has the header and either the whole body or the first 64 KiB of it.
  bool try_receive_prefix();
  // Returns the parsed header, with `body` as its body.
  Request make_request(RequestBody& body) const;

  size_t read(MutableByteView buffer) override;
  // Drops what the handler left of the body. Returns true once there is no more to expect.
  bool try_discard_body();

  // Makes read() return the body again, if try_receive_prefix() has received all of it.
  void rewind();

  // Shrinks the buffers to the bytes that they hold, and returns the memory that is still in use.
  size_t release_buffers();

  bool has_header() const { return parser_.is_header_done(); }
  // Thread-safe. Once it is true, the reader no longer uses the socket.
  bool is_received() const { return is_received_; }
  bool is_gzip_encoded() const;
  bool is_keep_alive() const { return parser_.get().keep_alive(); }
  bool is_http_1_0() const { return parser_.get().version() < 11; }

 private:
  // Returns 0 at the end of the body, and if no input is available.
  size_t try_read_body(MutableByteView buffer);
  // Gives the parser the buffered input, after receiving up to `read_bytes` if it needs more.
  // Returns false if no input is available.
  bool try_parse(size_t read_bytes);

  Socket& socket_;
  Bytes& input_;
  const Milliseconds stall_timeout_;
  boost::beast::http::request_parser<boost::beast::http::buffer_body> parser_;
  size_t input_begin_ = 0;  // input_[input_begin_, input_end_) is not yet parsed.
  size_t input_end_;
  size_t header_bytes_ = 0;
  Bytes body_prefix_;
  size_t body_prefix_offset_ = 0;  // Of the next byte that read() returns.
  bool is_streaming_ = false;      // read() has gone past the prefix.
  bool needs_input_ = false;
  bool is_continue_pending_ = false;
  std::atomic<bool> is_received_ = false;
};

}  // namespace weir::net
