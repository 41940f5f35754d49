#pragma once

#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "net/client/byte_stream.h"

namespace weir::net {

// Parses one response from a stream. As a Source it yields the body without its chunked encoding.
class ResponseReader final : public Source {
 public:
  static constexpr size_t kBufferBytes = 256 * kKibibyte;

  // `buffer` is scratch space of kBufferBytes. All three arguments must outlive the reader.
  ResponseReader(ByteStream& stream, MutableByteView buffer, Waiter& waiter);

  // Reads the next header. Returns false if it is an interim one (1xx), which another will follow.
  bool read_header();
  int get_status() const { return static_cast<int>(parser_->get().result_int()); }
  Headers copy_headers() const;

  size_t read(MutableByteView buffer) override;

  bool has_received_bytes() const { return has_received_bytes_; }
  // True if the whole response has been read, and the server keeps the connection open.
  bool is_connection_reusable() const;

 private:
  bool is_done() const;
  size_t read_sized_body(MutableByteView buffer);
  // Gives the parser the buffered input, after receiving more if it needs more.
  void parse_some();
  // Appends to `input_`. Returns false at the end of the connection.
  bool receive_input();

  ByteStream& stream_;
  const MutableByteView buffer_;
  Waiter& waiter_;
  std::optional<boost::beast::http::response_parser<boost::beast::http::buffer_body>> parser_;
  ByteView input_;  // The part of `buffer_` that is received and not yet parsed.
  bool needs_input_ = false;
  bool has_received_bytes_ = false;
  // Set for a body with a Content-Length, which bypasses the parser and so saves a copy.
  std::optional<uint64_t> remaining_bytes_;
};

}  // namespace weir::net
