// The cookie with which a browser sends its token.
//
// A browser attaches a cookie, and Basic credentials that it has cached, to requests that any page
// starts. It also states that page's relation to this origin in Sec-Fetch-Site, which no script can
// set. So the cookie counts only if that header proves that no other origin has started the
// request.

#pragma once

#include "net/exchange.h"

namespace weir::server {

// Copies the cookie's token to the Authorization header, if the request has none and is from this
// origin. Throws permission_denied if another origin has started a request that is not a GET.
void apply_browser_policy(net::Request& request, net::Response& response);

// `token` must be a valid token. The cookie ends with the browser's session.
void set_session_cookie(std::string_view token, net::Headers& headers);
void clear_session_cookie(net::Headers& headers);

}  // namespace weir::server
