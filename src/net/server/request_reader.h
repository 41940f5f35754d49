#pragma once

#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "net/exchange.h"
#include "net/server/socket.h"

namespace weir::net {

// Parses one request from a socket. As a Source it yields the body without its chunked encoding.
class RequestReader final : public Source {
 public:
  // `input` holds the bytes received and not yet parsed; it carries over to the next request.
  RequestReader(Socket& socket, Bytes& input, Milliseconds stall_timeout);
  RequestReader(RequestReader&&) = delete;
  ~RequestReader() override;

  // Returns false if the client closed the connection without starting a request.
  bool read_header(Deadline deadline);
  // Returns the parsed header, with `body` as its body.
  Request make_request(Source& body) const;

  size_t read(MutableByteView buffer) override;
  // Reads what the handler left of the body, so that a client which is still sending gets to read
  // the response. Returns false if the body did not end within a few seconds.
  bool discard_body();

  bool is_gzip_encoded() const;
  bool is_keep_alive() const { return parser_.get().keep_alive(); }
  bool is_http_1_0() const { return parser_.get().version() < 11; }

 private:
  size_t read_body(MutableByteView buffer, Deadline deadline);
  // Gives the parser the buffered input, after receiving more if it needs more.
  // Returns false at the end of the connection.
  bool parse_some(Deadline deadline);

  Socket& socket_;
  Bytes& input_;
  const Milliseconds stall_timeout_;
  boost::beast::http::request_parser<boost::beast::http::buffer_body> parser_;
  size_t input_begin_ = 0;  // input_[input_begin_, input_end_) is not yet parsed.
  size_t input_end_;
  bool needs_input_ = false;
  bool is_continue_pending_ = false;
};

}  // namespace weir::net
