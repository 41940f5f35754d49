#include "net/curl_session.h"

#include <algorithm>
#include <utility>

#include "util/error.h"

namespace weir::net {
namespace {

void lock_shared_data(CURL* /*easy*/, curl_lock_data data, curl_lock_access /*access*/,
                      void* mutexes) {
  static_cast<std::mutex*>(mutexes)[data].lock();
}

void unlock_shared_data(CURL* /*easy*/, curl_lock_data data, void* mutexes) {
  static_cast<std::mutex*>(mutexes)[data].unlock();
}

std::set<std::string> list_cookies(CURL* easy) {
  curl_slist* head = nullptr;
  curl_easy_getinfo(easy, CURLINFO_COOKIELIST, &head);
  const CPointer<curl_slist, curl_slist_free_all> owner(head);
  std::set<std::string> cookies;
  for (const curl_slist* item = head; item != nullptr; item = item->next) {
    cookies.insert(item->data);
  }
  return cookies;
}

}  // namespace

CurlSessionPool::CurlSessionPool(size_t max_idle_count) : max_idle_count_(max_idle_count) {
  [[maybe_unused]] static const CURLcode initialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  share_.reset(curl_share_init());
  curl_share_setopt(share_.get(), CURLSHOPT_USERDATA, share_mutexes_.data());
  curl_share_setopt(share_.get(), CURLSHOPT_LOCKFUNC, lock_shared_data);
  curl_share_setopt(share_.get(), CURLSHOPT_UNLOCKFUNC, unlock_shared_data);
  for (const auto data : {CURL_LOCK_DATA_SSL_SESSION, CURL_LOCK_DATA_DNS}) {
    curl_share_setopt(share_.get(), CURLSHOPT_SHARE, data);
  }
}

CurlSession CurlSessionPool::acquire(const std::string& origin) {
  CurlSession session = take_session(origin);
  const std::scoped_lock lock(mutex_);
  load_cookies(session);
  session.proxy_auth_methods = proxy_auth_methods_;
  return session;
}

CurlSession CurlSessionPool::take_session(const std::string& origin) {
  {
    const std::scoped_lock lock(mutex_);
    const auto idle = std::ranges::find(idle_sessions_, origin, &CurlSession::origin);
    if (idle != idle_sessions_.end()) {
      CurlSession session = std::move(*idle);
      idle_sessions_.erase(idle);
      return session;
    }
  }
  CurlSession session{.origin = origin};
  session.multi.reset(curl_multi_init());
  session.easy.reset(curl_easy_init());
  if (!session.multi || !session.easy) {
    throw Error(ErrorCode::unavailable, "{}: cannot create a libcurl handle", origin);
  }
  curl_easy_setopt(session.easy.get(), CURLOPT_SHARE, share_.get());
  return session;
}

void CurlSessionPool::release(CurlSession session) {
  CurlSession evicted;  // Its connection closes after the mutex is released.
  const std::scoped_lock lock(mutex_);
  save_cookies(session);
  save_proxy_auth_methods(session.easy.get());
  curl_easy_reset(session.easy.get());
  idle_sessions_.push_front(std::move(session));
  if (idle_sessions_.size() > max_idle_count_) {
    evicted = std::move(idle_sessions_.back());
    idle_sessions_.pop_back();
  }
}

void CurlSessionPool::load_cookies(CurlSession& session) const {
  if (session.cookies != cookies_) {
    curl_easy_setopt(session.easy.get(), CURLOPT_COOKIELIST, "ALL");  // Erases them.
    for (const std::string& cookie : cookies_) {
      curl_easy_setopt(session.easy.get(), CURLOPT_COOKIELIST, cookie.c_str());
    }
    session.cookies = cookies_;
  }
}

// Only the request's own changes are applied, since other sessions have run meanwhile.
void CurlSessionPool::save_cookies(CurlSession& session) {
  const std::set<std::string> old_cookies =
      std::exchange(session.cookies, list_cookies(session.easy.get()));
  if (session.cookies == old_cookies) {
    return;
  }
  std::erase_if(cookies_, [&](const std::string& cookie) {
    return old_cookies.contains(cookie) && !session.cookies.contains(cookie);
  });
  std::ranges::set_difference(session.cookies, old_cookies,
                              std::inserter(cookies_, cookies_.end()));
  load_cookies(session);
  curl_easy_setopt(session.easy.get(), CURLOPT_COOKIELIST, "FLUSH");  // To any CURLOPT_COOKIEJAR.
}

void CurlSessionPool::save_proxy_auth_methods(CURL* easy) {
  long methods = 0;
  long status = 0;
  curl_easy_getinfo(easy, CURLINFO_PROXYAUTH_AVAIL, &methods);
  curl_easy_getinfo(easy, CURLINFO_RESPONSE_CODE, &status);
  if (methods != 0 || (status != 0 && !proxy_auth_methods_)) {
    proxy_auth_methods_ = methods;
  }
}

}  // namespace weir::net
