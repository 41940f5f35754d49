#include "net/curl_options.h"

#include <algorithm>
#include <array>
#include <limits>

#include "platform/environment.h"
#include "util/text.h"

namespace weir::net {
namespace {

constexpr long kBufferBytes = 256 * kKibibyte;
// A request with a long stall timeout notices in 25 s that the server's machine is gone. The
// kernel's defaults take over two hours.
constexpr long kKeepaliveIdleSeconds = 5;
constexpr long kKeepaliveIntervalSeconds = 2;
constexpr long kProxyAuthenticationRequired = 407;
// A body up to this size is written together with the header, also in one TLS record.
constexpr size_t kMaxInlineBodyBytes = 8 * kKibibyte;

CurlList make_list(const std::vector<std::string>& items) {
  CurlList list;
  for (const std::string& item : items) {
    list.reset(curl_slist_append(list.release(), item.c_str()));
  }
  return list;
}

void set_path_option(CURL* easy, CURLoption name, const Path& path) {
  curl_easy_setopt(easy, name, path.empty() ? nullptr : path.c_str());
}

void configure_connection(CURL* easy, const HttpClientOptions& options,
                          const ClientRequest& request) {
  curl_easy_setopt(easy, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(easy, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(easy, CURLOPT_PATH_AS_IS, 1L);
  curl_easy_setopt(easy, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(easy, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(easy, CURLOPT_QUICK_EXIT, 1L);  // A cancellation does not wait for DNS.
  curl_easy_setopt(easy, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(easy, CURLOPT_TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  curl_easy_setopt(easy, CURLOPT_TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  curl_easy_setopt(easy, CURLOPT_BUFFERSIZE, kBufferBytes);
  curl_easy_setopt(easy, CURLOPT_UPLOAD_BUFFERSIZE, kBufferBytes);
  // It includes the TLS handshake, so CurlTransfer enforces the request's timeouts by itself.
  curl_easy_setopt(easy, CURLOPT_CONNECTTIMEOUT_MS, std::numeric_limits<int>::max() + 0L);
  curl_easy_setopt(easy, CURLOPT_SUPPRESS_CONNECT_HEADERS, 1L);
  if (options.proxy) {
    curl_easy_setopt(easy, CURLOPT_PROXY, options.proxy->c_str());
  }
}

// Parsing the bundle of all authorities takes tens of milliseconds for each connection. From the
// hashed directory, OpenSSL reads only the one that it needs.
void configure_system_authorities(CURL* easy, CURLoption file_option) {
  static const std::string file = find_environment_variable("SSL_CERT_FILE").value_or("");
  if (!file.empty() || !get_system_authority_directory().empty()) {
    set_path_option(easy, file_option, file);
  }
}

void configure_tls(CURL* easy, const TlsCredentials& credentials, ByteView server_key_digest) {
  set_path_option(easy, CURLOPT_SSLCERT, credentials.certificate_file);
  set_path_option(easy, CURLOPT_SSLKEY, credentials.key_file);
  configure_system_authorities(easy, CURLOPT_PROXY_CAINFO);
  if (!server_key_digest.empty()) {
    curl_easy_setopt(easy, CURLOPT_PINNEDPUBLICKEY,
                     ("sha256//" + encode_base64(server_key_digest)).c_str());
    curl_easy_setopt(easy, CURLOPT_SSL_VERIFYPEER, 0L);
    curl_easy_setopt(easy, CURLOPT_SSL_VERIFYHOST, 0L);
  }
  if (credentials.ca_file.empty()) {
    configure_system_authorities(easy, CURLOPT_CAINFO);
    // The certificate store of Windows. libcurl 7.88 ignores the option on Linux.
    curl_easy_setopt(easy, CURLOPT_SSL_OPTIONS, static_cast<long>(CURLSSLOPT_NATIVE_CA));
  } else {
    set_path_option(easy, CURLOPT_CAINFO, credentials.ca_file);
    set_path_option(easy, CURLOPT_CAPATH, {});
  }
}

void configure_body(CURL* easy, const ClientRequest& request) {
  curl_easy_setopt(easy, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  if (request.method == "HEAD") {
    curl_easy_setopt(easy, CURLOPT_NOBODY, 1L);
  } else if (request.body_source != nullptr) {
    curl_easy_setopt(easy, CURLOPT_POST, 1L);
    if (request.body_source_size) {
      curl_easy_setopt(easy, CURLOPT_POSTFIELDSIZE_LARGE, *request.body_source_size);
    }
  } else if (request.method != "GET" || !request.body.empty()) {
    curl_easy_setopt(easy, CURLOPT_POSTFIELDSIZE_LARGE, request.body.size());
    curl_easy_setopt(easy, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
  }
}

// With CURLAUTH_ANY, libcurl sends each request without credentials first. A proxy may answer 407
// and close without reading the body, which resets the connection. So Basic is sent at once after a
// challenge for it, and otherwise a large body waits for "100 Continue".
bool is_proxy_auth_negotiated(const HttpClientOptions& options) {
  return std::ranges::any_of(options.curl_options, [](const CurlOption& option) {
    return option.name == CURLOPT_PROXYAUTH &&
           std::get<long>(option.value) == static_cast<long>(CURLAUTH_ANY);
  });
}

// For HTTPS, the proxy challenges the CONNECT request, which has no body.
bool can_proxy_interrupt_body(const ClientRequest& request) {
  return request.url.starts_with("http://") &&
         (request.body_source != nullptr || request.body.size() > kMaxInlineBodyBytes);
}

CurlList list_header_lines(const HttpClientOptions& options, const ClientRequest& request,
                           bool expects_continue) {
  Headers headers = {{"User-Agent", "weir/" WEIR_VERSION},
                     {"Expect", expects_continue ? "100-continue" : ""}};
  if (request.method != "GET" && request.method != "HEAD") {
    headers.set("Content-Type", kBinaryContentType);
  }
  for (const Headers* overrides : {&options.headers, &request.headers}) {
    for (const auto& [name, value] : *overrides) {
      headers.set(name, value);
    }
  }
  std::vector<std::string> lines;
  for (const auto& [name, value] : headers) {
    // A line with no value removes a header that libcurl would add.
    lines.push_back(value.empty() ? name + ":" : fmt::format("{}: {}", name, value));
  }
  return make_list(lines);
}

void set_option(CURL* easy, const CurlOption& option, std::vector<CurlList>& lists) {
  const auto name = static_cast<CURLoption>(option.name);
  CURLcode result = CURLE_OK;
  if (const auto* number = std::get_if<long>(&option.value)) {
    result = curl_easy_setopt(easy, name, *number);
  } else if (const auto* text = std::get_if<std::string>(&option.value)) {
    result = curl_easy_setopt(easy, name, text->c_str());
  } else {
    lists.push_back(make_list(std::get<std::vector<std::string>>(option.value)));
    result = curl_easy_setopt(easy, name, lists.back().get());
  }
  if (result != CURLE_OK) {
    throw Error(ErrorCode::invalid_input, "libcurl refuses the value of its option {}: {}",
                curl_easy_option_by_id(name)->name, curl_easy_strerror(result));
  }
}

bool is_refused_by_proxy(CURL* easy) {
  long tunnel_status = 0;
  long socks_error = CURLPX_OK;
  curl_easy_getinfo(easy, CURLINFO_HTTP_CONNECTCODE, &tunnel_status);
  curl_easy_getinfo(easy, CURLINFO_PROXY_ERROR, &socks_error);
  return tunnel_status == kProxyAuthenticationRequired || socks_error == CURLPX_USER_REJECTED ||
         socks_error == CURLPX_NO_AUTH;
}

// libcurl reports a TLS alert like a cut connection, and only OpenSSL's text tells them apart.
bool is_tls_mismatch(std::string_view message) {
  return std::ranges::any_of(
      std::array{"alert certificate", "alert bad certificate", "alert unknown ca",
                 "alert handshake failure", "alert protocol version", "wrong version number"},
      [&](const char* reason) { return message.find(reason) != std::string_view::npos; });
}

}  // namespace

std::vector<CurlList> configure_curl_handle(CURL* easy, const HttpClientOptions& options,
                                            const ClientRequest& request,
                                            std::optional<long> proxy_auth_methods) {
  configure_connection(easy, options, request);
  configure_tls(easy, options.tls, request.server_key_digest);
  configure_body(easy, request);
  const bool is_negotiated = is_proxy_auth_negotiated(options);
  // With Digest or NTLM as its only method, libcurl first sends a request without its body. A proxy
  // that remembers the client forwards that one.
  const bool sends_basic = is_negotiated && proxy_auth_methods == static_cast<long>(CURLAUTH_BASIC);
  const bool expects_continue =
      is_negotiated && !sends_basic && proxy_auth_methods != 0 && can_proxy_interrupt_body(request);
  std::vector<CurlList> lists;
  curl_easy_setopt(easy, CURLOPT_HTTPHEADER,
                   lists.emplace_back(list_header_lines(options, request, expects_continue)).get());
  for (const CurlOption& option : options.curl_options) {
    set_option(easy, option, lists);
  }
  if (sends_basic) {
    curl_easy_setopt(easy, CURLOPT_PROXYAUTH, *proxy_auth_methods);
  }
  return lists;
}

ErrorCode classify_curl_failure(CURL* easy, CURLcode result, std::string_view message,
                                const HttpClientOptions& options) {
  switch (result) {
    case CURLE_URL_MALFORMAT:
    case CURLE_SSL_CERTPROBLEM:
    case CURLE_SSL_CACERT_BADFILE:
    case CURLE_SSL_CIPHER:
      return ErrorCode::invalid_input;
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_SSL_PINNEDPUBKEYNOTMATCH:
      return options.trust_error_code;
    default:
      if (message.starts_with("Unsupported proxy")) {
        return ErrorCode::invalid_input;
      }
      return is_refused_by_proxy(easy) || is_tls_mismatch(message) ? options.trust_error_code
                                                                   : ErrorCode::unavailable;
  }
}

const std::string& get_system_authority_directory() {
  static const std::string directory = [] {
    const char* path = curl_version_info(CURLVERSION_NOW)->capath;
    return path == nullptr ? "" : path;
  }();
  return directory;
}

}  // namespace weir::net
