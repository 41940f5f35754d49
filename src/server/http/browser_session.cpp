#include "server/http/browser_session.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

namespace weir::server {
namespace {

// With the prefix __Host-, a browser lets no other host of the domain set it.
constexpr std::string_view kCookiePrefix = "__Host-weir-token=";
constexpr std::string_view kCookieAttributes = "Path=/; Secure; HttpOnly; SameSite=Strict";

std::optional<std::string> find_cookie_token(const net::Headers& headers) {
  const std::vector<std::string> cookies =
      absl::StrSplit(std::string(headers.find("Cookie").value_or("")), ';');
  for (std::string cookie : cookies) {
    absl::StripAsciiWhitespace(&cookie);
    if (cookie.starts_with(kCookiePrefix)) {
      return cookie.substr(kCookiePrefix.size());
    }
  }
  return std::nullopt;
}

}  // namespace

void apply_browser_policy(net::Request& request, net::Response& response) {
  const std::optional<std::string_view> site = request.headers.find("Sec-Fetch-Site");
  if (!site) {
    return;
  }
  if (site == "same-origin") {
    // The challenge Basic would make the browser prompt for a password over the page.
    response.headers.set("WWW-Authenticate", R"(Bearer realm="weir")");
  } else if (request.method != "GET") {
    throw Error(ErrorCode::permission_denied, "a page of another origin has started this request");
  } else if (site != "none") {  // Which is an address that the user has typed, or a bookmark.
    return;
  }
  const std::optional<std::string> token = find_cookie_token(request.headers);
  if (token && !request.headers.find("Authorization")) {
    request.headers.set("Authorization", "Bearer " + *token);
  }
}

void set_session_cookie(std::string_view token, net::Headers& headers) {
  headers.set("Set-Cookie", fmt::format("{}{}; {}", kCookiePrefix, token, kCookieAttributes));
}

void clear_session_cookie(net::Headers& headers) {
  headers.set("Set-Cookie", fmt::format("{}; {}; Max-Age=0", kCookiePrefix, kCookieAttributes));
}

}  // namespace weir::server
