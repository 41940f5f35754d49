#include "client/store/remote_url.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "client/store/git_command.h"
#include "platform/environment.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {

std::vector<std::string> list_remote_names(const Config& config) {
  constexpr std::string_view kSection = "remote.";
  constexpr std::string_view kUrlKey = ".url";
  std::vector<std::string> names;
  for (const auto& [key, value] : config.list(kSection)) {
    if (key.ends_with(kUrlKey) && key.size() > kSection.size() + kUrlKey.size()) {
      names.push_back(key.substr(kSection.size(), key.size() - kSection.size() - kUrlKey.size()));
    }
  }
  return names;
}

std::string choose_remote_name(const Config& config) {
  const std::vector<std::string> names = list_remote_names(config);
  const auto get_rank = [&](const std::string& name) {
    return std::tuple(config.get_string(fmt::format("remote.{}.vcs", name)) == "weir",
                      config.get_bool(fmt::format("remote.{}.promisor", name)) == true,
                      name == kDefaultRemoteName);
  };
  return names.empty() ? std::string(kDefaultRemoteName) : std::ranges::max(names, {}, get_rank);
}

std::optional<std::string> find_remote_url(const GitDirectory& directory, const Config& config,
                                           const std::string& remote_name) {
  const std::vector<std::string> urls = config.get_all(fmt::format("remote.{}.url", remote_name));
  if (urls.empty()) {
    return std::nullopt;
  }
  if (urls.size() == 1 && config.list("url.").empty()) {
    return urls.front();  // Saves a process.
  }
  const Bytes output = run_git(directory, {{"ls-remote", "--get-url", "--", remote_name}});
  return output.substr(0, output.find('\n'));
}

std::vector<std::string> list_push_urls(const GitDirectory& directory, const Config& config,
                                        const std::string& remote_name) {
  std::vector<std::string> urls = config.get_all(fmt::format("remote.{}.url", remote_name));
  if (urls.size() == 1 && config.list("url.").empty() &&
      !config.get_string(fmt::format("remote.{}.pushurl", remote_name))) {
    return urls;  // Saves a process.
  }
  return absl::StrSplit(
      run_git(directory, {{"remote", "get-url", "--push", "--all", "--", remote_name}}), '\n',
      absl::SkipEmpty());
}

void check_url_allowed(const Config& config, const std::string& url) {
  const size_t scheme_size = url.find("://");
  if (scheme_size == std::string::npos) {
    return;
  }
  const std::string scheme = url.substr(0, scheme_size);
  const std::string policy = config.get_string(fmt::format("protocol.{}.allow", scheme))
                                 .value_or(config.get_string("protocol.allow").value_or("always"));
  const bool is_from_user =
      try_parse_config_bool(find_environment_variable("GIT_PROTOCOL_FROM_USER").value_or("1")) ==
      true;
  const std::optional<std::string> schemes = find_environment_variable("GIT_ALLOW_PROTOCOL");
  if (schemes ? (':' + *schemes + ':').find(':' + scheme + ':') == std::string::npos
              : policy == "never" || (policy == "user" && !is_from_user)) {
    throw Error(ErrorCode::invalid_input, "{} forbids the protocol {}",
                schemes ? "GIT_ALLOW_PROTOCOL" : "protocol.allow", quote_text(scheme));
  }
  const size_t start = scheme_size + 3;
  const std::string authority = url.substr(start, url.find('/', start) - start);
  const size_t at = authority.rfind('@');
  if (at != std::string::npos && authority.find(':') < at &&
      config.get_string("transfer.credentialsInUrl") == "die") {
    throw Error(ErrorCode::invalid_input,
                "transfer.credentialsInUrl forbids a password in the URL");
  }
}

}  // namespace weir::client
