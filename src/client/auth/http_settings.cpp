#include "client/auth/http_settings.h"

#include <absl/strings/ascii.h>

#include <map>

#include "client/auth/git_authenticator.h"
#include "client/auth/url_config.h"
#include "net/curl_options.h"
#include "platform/environment.h"
#include "util/text.h"

namespace weir::client {
namespace {

using CurlOptions = std::vector<net::CurlOption>;
using Choices = std::map<std::string, long>;

enum class ValueType : uint8_t { text, path, number };

// A key whose value goes to libcurl as it is.
struct DirectSetting {
  std::string_view name;
  const char* variable;
  CURLoption option;
  ValueType type;
};

constexpr std::array<DirectSetting, 15> kDirectSettings = {{
    {"cookiefile", nullptr, CURLOPT_COOKIEFILE, ValueType::path},
    {"keepaliveidle", "GIT_TCP_KEEPIDLE", CURLOPT_TCP_KEEPIDLE, ValueType::number},
    {"keepaliveinterval", "GIT_TCP_KEEPINTVL", CURLOPT_TCP_KEEPINTVL, ValueType::number},
    {"lowspeedlimit", "GIT_HTTP_LOW_SPEED_LIMIT", CURLOPT_LOW_SPEED_LIMIT, ValueType::number},
    {"lowspeedtime", "GIT_HTTP_LOW_SPEED_TIME", CURLOPT_LOW_SPEED_TIME, ValueType::number},
    {"pinnedpubkey", nullptr, CURLOPT_PINNEDPUBLICKEY, ValueType::path},
    {"proxysslcainfo", "GIT_PROXY_SSL_CAINFO", CURLOPT_PROXY_CAINFO, ValueType::path},
    {"proxysslcert", "GIT_PROXY_SSL_CERT", CURLOPT_PROXY_SSLCERT, ValueType::path},
    {"proxysslkey", "GIT_PROXY_SSL_KEY", CURLOPT_PROXY_SSLKEY, ValueType::path},
    {"sslcapath", "GIT_SSL_CAPATH", CURLOPT_CAPATH, ValueType::path},
    {"sslcert", "GIT_SSL_CERT", CURLOPT_SSLCERT, ValueType::path},
    {"sslcerttype", "GIT_SSL_CERT_TYPE", CURLOPT_SSLCERTTYPE, ValueType::text},
    {"sslcipherlist", "GIT_SSL_CIPHER_LIST", CURLOPT_SSL_CIPHER_LIST, ValueType::text},
    {"sslkey", "GIT_SSL_KEY", CURLOPT_SSLKEY, ValueType::path},
    {"sslkeytype", "GIT_SSL_KEY_TYPE", CURLOPT_SSLKEYTYPE, ValueType::text},
}};

long parse_number(std::string_view name, const std::string& value) {
  try {
    return static_cast<long>(parse_byte_count(value));
  } catch (const Error& error) {
    throw Error(ErrorCode::invalid_input, "http.{}: {}", name, error.what());
  }
}

long parse_choice(std::string_view key, const std::string& value, const Choices& choices) {
  const auto choice = choices.find(value);
  if (choice == choices.end()) {
    throw Error(ErrorCode::invalid_input, "{} has the unknown value {}", key, quote_text(value));
  }
  return choice->second;
}

void add_direct_options(const UrlConfig& settings, CurlOptions& options) {
  for (const auto& [name, variable, option, type] : kDirectSettings) {
    const std::optional<std::string> value = settings.get_string(name, variable);
    // An empty cookie file keeps cookies in memory. Any other empty value selects the default.
    if (!value || (value->empty() && option != CURLOPT_COOKIEFILE)) {
      continue;
    }
    if (type == ValueType::number) {
      options.push_back({option, parse_number(name, *value)});
    } else {
      options.push_back({option, type == ValueType::path ? expand_home_directory(*value) : *value});
    }
  }
  if (settings.get_bool("savecookies") == true) {
    if (const std::string file = settings.get_string("cookiefile").value_or(""); !file.empty()) {
      options.push_back({CURLOPT_COOKIEJAR, expand_home_directory(file)});
    }
  }
  if (std::vector<std::string> hosts = settings.get_all("curloptresolve"); !hosts.empty()) {
    options.push_back({CURLOPT_RESOLVE, std::move(hosts)});
  }
}

std::string ask_for_key_password(const Path& git_dir, const std::string& certificate_file) {
  const auto credential = GitCredential::fill(
      git_dir, fmt::format("protocol=cert\nhost=\nusername=\npath={}\n", certificate_file));
  return credential ? std::string(credential->get_attribute("password")) : "";
}

void add_key_passwords(const UrlConfig& settings, const Path& git_dir, CurlOptions& options) {
  const auto add = [&](const std::string& name, const std::string& variable, CURLoption option) {
    const std::string file = settings.get_string(name, variable.c_str()).value_or("");
    const bool is_protected = find_environment_variable(variable + "_PASSWORD_PROTECTED") ||
                              settings.get_bool(name + "passwordprotected") == true;
    if (!file.empty() && is_protected) {
      options.push_back({option, ask_for_key_password(git_dir, expand_home_directory(file))});
    }
  };
  add("sslcert", "GIT_SSL_CERT", CURLOPT_KEYPASSWD);
  add("proxysslcert", "GIT_PROXY_SSL_CERT", CURLOPT_PROXY_KEYPASSWD);
}

void add_tls_options(const UrlConfig& settings, CurlOptions& options) {
  // As in Git, http.sslCAInfo replaces the system's bundle and leaves its directory trusted.
  if (const std::string& directory = net::get_system_authority_directory(); !directory.empty()) {
    options.push_back({CURLOPT_CAPATH, directory});
  }
  if (find_environment_variable("GIT_SSL_NO_VERIFY") || settings.get_bool("sslverify") == false) {
    options.push_back({CURLOPT_SSL_VERIFYPEER, 0L});
    options.push_back({CURLOPT_SSL_VERIFYHOST, 0L});
  }
  const std::string version = settings.get_string("sslversion", "GIT_SSL_VERSION").value_or("");
  if (!version.empty()) {
    options.push_back({CURLOPT_SSLVERSION, parse_choice("http.sslVersion", version,
                                                        {{"tlsv1", CURL_SSLVERSION_TLSv1},
                                                         {"tlsv1.0", CURL_SSLVERSION_TLSv1_0},
                                                         {"tlsv1.1", CURL_SSLVERSION_TLSv1_1},
                                                         {"tlsv1.2", CURL_SSLVERSION_TLSv1_2},
                                                         {"tlsv1.3", CURL_SSLVERSION_TLSv1_3}})});
  }
}

std::optional<std::string> get_remote_setting(const Config& config, const UrlOwner& owner,
                                              std::string_view name) {
  return owner.remote_name.empty()
             ? std::nullopt
             : config.get_string(fmt::format("remote.{}.{}", owner.remote_name, name));
}

// Git asks the credential helpers for the password of a proxy that has only a user name.
void add_proxy_password(const std::string& proxy, const Path& git_dir, CurlOptions& options) {
  const std::string text = proxy.find("://") == std::string::npos ? "http://" + proxy : proxy;
  const std::optional<net::Url> url = net::Url::try_parse(text, 0);
  if (url && !url->user.empty() && url->password.empty()) {
    if (const auto credential = GitCredential::fill(git_dir, fmt::format("url={}\n", text))) {
      // A user name in CURLOPT_PROXY would override the two options after it.
      options.push_back({CURLOPT_PROXY, net::strip_credentials(text)});
      options.push_back({CURLOPT_PROXYUSERNAME, url->user});
      options.push_back(
          {CURLOPT_PROXYPASSWORD, std::string(credential->get_attribute("password"))});
    }
  }
}

void configure_proxy(const Config& config, const UrlConfig& settings, const UrlOwner& owner,
                     net::HttpClientOptions& client) {
  client.proxy = get_remote_setting(config, owner, "proxy");
  if (!client.proxy) {
    client.proxy = settings.get_string("proxy");
  }
  add_proxy_password(client.proxy.value_or(""), owner.git_dir, client.curl_options);
  const std::string method =
      find_environment_variable("GIT_HTTP_PROXY_AUTHMETHOD")
          .value_or(get_remote_setting(config, owner, "proxyauthmethod")
                        .value_or(settings.get_string("proxyauthmethod").value_or("anyauth")));
  client.curl_options.push_back(
      {CURLOPT_PROXYAUTH, parse_choice("http.proxyAuthMethod", method,
                                       {{"anyauth", static_cast<long>(CURLAUTH_ANY)},
                                        {"basic", CURLAUTH_BASIC},
                                        {"digest", CURLAUTH_DIGEST},
                                        {"negotiate", CURLAUTH_NEGOTIATE},
                                        {"ntlm", CURLAUTH_NTLM}})});
}

net::Headers load_headers(const UrlConfig& settings) {
  net::Headers headers;
  if (const auto agent = settings.get_string("useragent", "GIT_HTTP_USER_AGENT")) {
    headers.set("User-Agent", *agent);
  }
  for (const std::string& line : settings.get_all("extraheader")) {
    const size_t colon = line.find(':');
    if (colon == std::string::npos || colon == 0) {
      throw Error(ErrorCode::invalid_input, "a value of http.extraHeader is not NAME: VALUE");
    }
    headers.set(line.substr(0, colon),
                std::string(absl::StripAsciiWhitespace(line.substr(colon + 1))));
  }
  return headers;
}

// One for each URL and repository in the process, so that a command asks for credentials once.
std::shared_ptr<GitAuthenticator> get_authenticator(std::string_view url,
                                                    const GitAuthenticator::Options& options) {
  static std::mutex mutex;
  static std::map<std::pair<std::string, Path>, std::shared_ptr<GitAuthenticator>> authenticators;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<GitAuthenticator>& authenticator =
      authenticators[{std::string(url), options.git_dir}];
  if (!authenticator) {
    authenticator = std::make_shared<GitAuthenticator>(net::Url::parse(url), options);
  }
  return authenticator;
}

}  // namespace

HttpSettings load_http_settings(std::string_view url, const Config& config, const UrlOwner& owner) {
  const UrlConfig settings(config, net::Url::parse(url));
  const bool is_proactive = settings.get_string("proactiveauth").value_or("none") != "none";
  net::HttpClientOptions client{.trust_error_code = ErrorCode::permission_denied};
  client.tls.ca_file =
      expand_home_directory(settings.get_string("sslcainfo", "GIT_SSL_CAINFO").value_or(""));
  client.headers = load_headers(settings);
  client.authenticator = get_authenticator(
      url,
      {.git_dir = owner.git_dir, .is_proactive = is_proactive, .is_cluster = owner.is_cluster});
  add_tls_options(settings, client.curl_options);
  add_direct_options(settings, client.curl_options);
  add_key_passwords(settings, owner.git_dir, client.curl_options);
  configure_proxy(config, settings, owner, client);
  const bool follows_redirects = settings.get_string("followredirects") == "initial" ||
                                 settings.get_bool("followredirects") != false;
  return {.client = std::move(client), .follows_redirects = follows_redirects};
}

}  // namespace weir::client
