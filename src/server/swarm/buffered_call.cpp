#include "server/swarm/buffered_call.h"

namespace weir::server {
namespace {

class MemoryBody final : public net::RequestBody {
 public:
  explicit MemoryBody(ByteView data) : source_(data) {}

  size_t read(MutableByteView buffer) override { return source_.read(buffer); }
  bool is_received() const override { return true; }
  Clock::duration get_stall_time() const override { return {}; }
  bool try_evict() override { return false; }

 private:
  MemorySource source_;
};

class MemoryResponse final : public net::Response, private Sink {
 public:
  MemoryResponse(const net::Response& outer, uint64_t limit_bytes)
      : outer_(outer), limit_bytes_(limit_bytes) {}

  void send(std::string_view /*content_type*/, ByteView data) override { write(data); }
  Sink& start_stream(std::string_view /*content_type*/,
                     std::optional<uint64_t> /*content_length*/) override {
    return *this;
  }
  void set_keepalive(ByteView /*filler*/, std::function<bool()> /*is_stalled*/) override {}
  void disable_reuse() override {}
  bool can_send_error() const override { return true; }
  void wait_until_delivered() override {}
  bool is_client_connected() const override { return outer_.is_client_connected(); }

  Bytes body;

 private:
  void write(ByteView data) override {
    if (body.size() + data.size() > limit_bytes_) {
      throw Error(ErrorCode::limit_exceeded, "the response exceeds the limit of {} bytes",
                  limit_bytes_);
    }
    body.append(data);
  }

  const net::Response& outer_;
  const uint64_t limit_bytes_;
};

}  // namespace

Bytes call_buffered(const net::Handler& handler, const net::Request& request, ByteView body,
                    const net::Response& response, uint64_t limit_bytes) {
  MemoryBody inner_body(body);
  net::Request inner_request{.method = request.method,
                             .target = request.target,
                             .path = request.path,
                             .parameters = request.parameters,
                             .headers = request.headers,
                             .body = inner_body,
                             .identity = request.identity};
  MemoryResponse inner_response(response, limit_bytes);
  handler(inner_request, inner_response);
  return std::move(inner_response.body);
}

}  // namespace weir::server
