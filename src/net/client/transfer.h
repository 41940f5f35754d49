#pragma once

#include "net/client/connection_pool.h"
#include "net/client/response_reader.h"

namespace weir::net {

// One request and its response. The body is received only inside read(), so a caller that reads
// slowly slows the sender.
class Transfer final : public ResponseStream {
 public:
  // Sends the request and returns when the response header has arrived. `pool` must outlive it.
  Transfer(ConnectionPool& pool, const HttpClientOptions& options, ClientRequest request);
  Transfer(Transfer&&) = delete;
  // Returns the connection to the pool if the exchange is complete.
  ~Transfer() override;

  // Throws the server's error for a status outside 2xx.
  void check_status();
  Bytes read_remaining_body(uint64_t limit_bytes);

  size_t read(MutableByteView buffer) override { return reader_->read(buffer); }
  int get_status() const override { return reader_->get_status(); }
  const Headers& get_headers() const override { return headers_; }

 private:
  std::string format_header(const HttpClientOptions& options) const;
  // Returns false if the server had closed the idle connection, so that another may be used.
  bool try_idle_connection(const std::string& header);
  void exchange(ClientConnection connection, const std::string& header);
  // These two return false if the server has refused the request before the end of its body.
  bool send_sized_request(const std::string& header);
  bool send_chunked_request(const std::string& header);
  bool send_part(ByteView data);
  void receive_header();

  ConnectionPool& pool_;
  const ClientRequest request_;
  const Route route_;
  Waiter waiter_;
  ClientConnection connection_;
  std::optional<ResponseReader> reader_;  // Reads from `connection_`.
  Headers headers_;
  bool has_final_header_ = false;
  bool is_request_sent_ = false;
};

}  // namespace weir::net
