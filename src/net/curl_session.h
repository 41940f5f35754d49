// libcurl's state that outlives a request: open connections and TLS sessions.

#pragma once

#include <curl/curl.h>

#include <array>
#include <list>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "util/c_pointer.h"

namespace weir::net {

// The handles of one request at a time. The multi handle keeps the connection between requests.
struct CurlSession {
  std::string origin;
  CPointer<CURLM, curl_multi_cleanup> multi;
  CPointer<CURL, curl_easy_cleanup> easy;
  std::set<std::string> cookies;  // Those of `easy` between requests, in Netscape format.
  // The CURLAUTH_ bits of the proxy's last challenge to any session of the pool. Zero if there has
  // been none, and nullopt before the first response.
  std::optional<long> proxy_auth_methods;
};

// libcurl cannot share connections between threads, so the pool hands out whole sessions. They
// share TLS sessions and DNS answers. It cannot share cookies either, so those are copied.
// Thread-safe.
class CurlSessionPool {
 public:
  explicit CurlSessionPool(size_t max_idle_count);

  // Returns the session that was last used for `origin`, or a new one. No option is set in it.
  CurlSession acquire(const std::string& origin);
  void release(CurlSession session);

 private:
  CurlSession take_session(const std::string& origin);
  // These require `mutex_`.
  void load_cookies(CurlSession& session) const;
  void save_cookies(CurlSession& session);
  void save_proxy_auth_methods(CURL* easy);

  const size_t max_idle_count_;
  std::array<std::mutex, CURL_LOCK_DATA_LAST> share_mutexes_;
  CPointer<CURLSH, curl_share_cleanup> share_;

  std::mutex mutex_;
  std::list<CurlSession> idle_sessions_;  // The most recently used comes first.
  std::set<std::string> cookies_;
  std::optional<long> proxy_auth_methods_;
};

}  // namespace weir::net
