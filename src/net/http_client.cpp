#include "net/http_client.h"

#include <map>
#include <mutex>

#include "net/client/transfer.h"

namespace weir::net {

// Keeps idle sessions, most recently used last, so that a request finds an open connection.
class HttpClient::Pool {
 public:
  explicit Pool(HttpClientOptions options) : options_(std::move(options)) {}

  std::unique_ptr<Transfer> open(const ClientRequest& request) {
    std::unique_ptr<Transfer> transfer = start_authenticated_transfer(request);
    if (!request.is_error_status_accepted) {
      transfer->check_status();
    }
    return transfer;
  }

 private:
  static constexpr size_t kMaxIdleSessionsPerOrigin = 64;

  std::unique_ptr<Transfer> start_authenticated_transfer(const ClientRequest& request) {
    Authenticator* authenticator = options_.authenticator.get();
    if (authenticator == nullptr || request.headers.find("Authorization")) {
      return start_transfer(request);
    }
    while (true) {
      const std::string authorization = authenticator->get_authorization();
      ClientRequest authenticated_request = request;
      authenticated_request.headers.set("Authorization", authorization);
      std::unique_ptr<Transfer> transfer = start_transfer(authenticated_request);
      if (transfer->get_status() != get_http_status(ErrorCode::unauthenticated)) {
        authenticator->handle_acceptance();
        return transfer;
      }
      if (request.body_source != nullptr || !authenticator->handle_refusal(authorization)) {
        return transfer;
      }
    }
  }

  std::unique_ptr<Transfer> start_transfer(const ClientRequest& request) {
    std::string origin = request.url.substr(0, request.url.find('/', sizeof("https://") - 1));
    CurlSession session = acquire_session(origin);
    auto release = [this, origin = std::move(origin)](CurlSession used_session) {
      release_session(origin, std::move(used_session));
    };
    auto transfer =
        std::make_unique<Transfer>(std::move(session), std::move(release), options_, request);
    transfer->wait_for_header();
    return transfer;
  }

  CurlSession acquire_session(const std::string& origin) {
    std::unique_lock lock(mutex_);
    std::vector<CurlSession>& sessions = idle_sessions_[origin];
    if (sessions.empty()) {
      lock.unlock();
      return {};
    }
    CurlSession session = std::move(sessions.back());
    sessions.pop_back();
    return session;
  }

  void release_session(const std::string& origin, CurlSession session) {
    const std::scoped_lock lock(mutex_);
    std::vector<CurlSession>& sessions = idle_sessions_[origin];
    if (sessions.size() < kMaxIdleSessionsPerOrigin) {
      sessions.push_back(std::move(session));
    }
  }

  const HttpClientOptions options_;
  std::mutex mutex_;
  std::map<std::string, std::vector<CurlSession>> idle_sessions_;
};

HttpClient::HttpClient(HttpClientOptions options)
    : pool_(std::make_unique<Pool>(std::move(options))) {}

HttpClient::~HttpClient() = default;

ClientResponse HttpClient::send(const ClientRequest& request) {
  const std::unique_ptr<Transfer> transfer = pool_->open(request);
  return {.status = transfer->get_status(),
          .headers = transfer->get_headers(),
          .body = transfer->read_remaining_body(request.max_response_bytes)};
}

std::unique_ptr<ResponseStream> HttpClient::open(const ClientRequest& request) {
  return pool_->open(request);
}

}  // namespace weir::net
