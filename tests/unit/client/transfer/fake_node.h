#pragma once

#include <atomic>

#include "client/transport/remote.h"
#include "net/server/http_server.h"
#include "wire/protocol.h"

namespace weir::client {

// A node on loopback whose answers a test supplies. It answers the node list itself.
class FakeNode {
 public:
  // Gets the path below wire::kPathPrefix and the request body, and returns the response body.
  using Answer = std::function<Bytes(std::string_view endpoint, ByteView body, net::Response&)>;

  explicit FakeNode(Answer answer, std::vector<std::string> other_urls = {})
      : answer_(std::move(answer)),
        other_urls_(std::move(other_urls)),
        server_(
            {.address = {"127.0.0.1", 0}},
            [this](net::Request& request, net::Response& response) { serve(request, response); }) {}

  std::string get_origin() const { return fmt::format("http://127.0.0.1:{}", server_.get_port()); }
  std::string get_url() const { return get_origin() + "/game.git"; }
  // Call it while no request is in progress.
  void set_node_list(std::vector<std::string> urls) { other_urls_ = std::move(urls); }
  // Does not count requests for the node list.
  int get_request_count() const { return request_count_; }
  // Makes the node refuse the requests that need an idle node, and counts them.
  void set_busy(bool is_busy) { is_busy_ = is_busy; }
  uint64_t get_connection_count() const { return server_.get_statistics().connection_count; }
  int get_refusal_count() const { return refusal_count_; }

 private:
  void serve(net::Request& request, net::Response& response) {
    const std::string endpoint =
        request.path.substr(request.path.find(wire::kPathPrefix) + wire::kPathPrefix.size());
    if (endpoint == wire::kNodesEndpoint) {
      response.send(wire::kContentType, wire::NodeList{other_urls_}.encode());
      return;
    }
    if (is_busy_) {
      if (request.headers.find(wire::kIfIdleHeader)) {
        ++refusal_count_;
        throw Error(ErrorCode::overloaded, "the node is busy");
      }
      response.headers.set(wire::kBusyHeader, "1");
    }
    ++request_count_;
    const Bytes body = request.read_body(wire::kMaxRequestBytes);
    response.send(wire::kContentType, answer_(endpoint, body, response));
  }

  const Answer answer_;
  std::vector<std::string> other_urls_;
  std::atomic<int> request_count_ = 0;
  std::atomic<int> refusal_count_ = 0;
  std::atomic<bool> is_busy_ = false;
  net::HttpServer server_;
};

// Ignores any proxy that the environment names.
inline RemoteOptions make_direct_options() {
  return {.http = {.proxy = ""}};
}

}  // namespace weir::client
