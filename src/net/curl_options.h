// Translates this project's options and requests into libcurl's options, and its failures back.

#pragma once

#include <curl/curl.h>

#include "net/http_client.h"
#include "util/c_pointer.h"

namespace weir::net {

using CurlList = CPointer<curl_slist, curl_slist_free_all>;

// Sets everything but the callbacks. The result must outlive the transfer. Throws invalid_input for
// an option that libcurl refuses. `proxy_auth_methods` is that of the CurlSession.
std::vector<CurlList> configure_curl_handle(CURL* easy, const HttpClientOptions& options,
                                            const ClientRequest& request,
                                            std::optional<long> proxy_auth_methods);

// Returns the code for a transfer on `easy` that ended with `result` and libcurl's `message`.
ErrorCode classify_curl_failure(CURL* easy, CURLcode result, std::string_view message,
                                const HttpClientOptions& options);

// Returns the hashed directory of the system's authorities, or an empty string if there is none.
const std::string& get_system_authority_directory();

}  // namespace weir::net
