#include "client/auth/http_settings.h"

#include <absl/strings/ascii.h>

#include <map>

#include "client/auth/git_authenticator.h"
#include "util/environment.h"

namespace weir::client {
namespace {

constexpr std::string_view kSection = "http.";

// Returns the length of the part of `url` that `scope` matches, or nullopt.
std::optional<size_t> match_scope(std::string_view scope, const net::Url& url) {
  if (scope.empty()) {
    return 0;
  }
  try {
    const net::Url prefix = net::Url::parse(scope);
    if (prefix.get_origin() == url.get_origin() &&
        (url.path + "/").starts_with(prefix.path + "/")) {
      return 1 + prefix.path.size();
    }
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;  // The scope is not an http or https URL.
  }
}

// As in Git, a value is skipped if an earlier one has a longer scope.
std::vector<std::string> list_settings(const Config& config, std::string_view name,
                                       const net::Url& url) {
  std::vector<std::string> values;
  size_t best_length = 0;
  for (const auto& [key, value] : config.list(kSection)) {
    const size_t name_begin = key.rfind('.') + 1;
    if (key.substr(name_begin) != name) {
      continue;
    }
    const size_t scope_size = std::max(name_begin - 1, kSection.size()) - kSection.size();
    const std::optional<size_t> length = match_scope(key.substr(kSection.size(), scope_size), url);
    if (length && *length >= best_length) {
      best_length = *length;
      values.push_back(value);
    }
  }
  return values;
}

std::optional<std::string> find_setting(const Config& config, std::string_view name,
                                        const net::Url& url) {
  const std::vector<std::string> values = list_settings(config, name, url);
  return values.empty() ? std::nullopt : std::optional(values.back());
}

net::Headers load_extra_headers(const Config& config, const net::Url& url) {
  net::Headers headers;
  for (const std::string& line : list_settings(config, "extraheader", url)) {
    const size_t colon = line.find(':');
    if (line.empty()) {
      headers = {};
    } else if (colon == std::string::npos || colon == 0) {
      throw Error(ErrorCode::invalid_input, "a value of http.extraHeader is not NAME: VALUE");
    } else {
      headers.set(line.substr(0, colon),
                  std::string(absl::StripAsciiWhitespace(line.substr(colon + 1))));
    }
  }
  return headers;
}

// One per URL for the whole process, so that a command asks for credentials at most once.
std::shared_ptr<GitAuthenticator> get_authenticator(std::string_view url) {
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<GitAuthenticator>> authenticators;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<GitAuthenticator>& authenticator = authenticators[std::string(url)];
  if (!authenticator) {
    authenticator = std::make_shared<GitAuthenticator>(net::Url::parse(url));
  }
  return authenticator;
}

}  // namespace

net::HttpClientOptions load_http_settings(std::string_view url, const Config& config) {
  const net::Url parsed = net::Url::parse(url);
  const std::string ca_file = find_environment_variable("GIT_SSL_CAINFO")
                                  .value_or(find_setting(config, "sslcainfo", parsed).value_or(""));
  return {.tls = {.ca_file = expand_home_directory(ca_file)},
          .headers = load_extra_headers(config, parsed),
          .authenticator = get_authenticator(url),
          .proxy = find_setting(config, "proxy", parsed)};
}

}  // namespace weir::client
