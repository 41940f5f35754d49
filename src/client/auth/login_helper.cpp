#include "client/auth/login_helper.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "client/auth/login_renewal.h"
#include "client/auth/login_store.h"
#include "client/auth/token_variable.h"
#include "platform/environment.h"
#include "util/text.h"

namespace weir::client {
namespace {

// The exit code of `git config --unset-all` if no value matches.
constexpr int kNoSuchValueExitCode = 5;

std::string get_helper_key(const std::string& origin) {
  return fmt::format("credential.{}.helper", origin);
}

// Git replaces the file by a rename. For root, that succeeds even if the file is /dev/null.
void check_global_config_replaceable() {
  const std::optional<std::string> path = find_environment_variable("GIT_CONFIG_GLOBAL");
  if (path && exists(Path(*path)) && !is_regular_file(Path(*path))) {
    throw Error(ErrorCode::invalid_input, "GIT_CONFIG_GLOBAL names {}, which is not a regular file",
                quote_text(*path));
  }
}

// The next use renews the token.
void expire_refused_token(const std::string& origin, std::string_view input) {
  const LoginWriter writer = LoginWriter::open(origin);
  std::optional<proto::StoredLogin> login = read_login(origin);
  if (login && std::ranges::count(split_trimmed_lines(input), "password=" + login->token()) > 0) {
    login->clear_expiry_unix_time();
    writer.write_login(*login);
  }
}

std::string format_login_helper(const std::string& origin) {
  return fmt::format("!weir credential '{}'", absl::StrReplaceAll(origin, {{"'", R"('\'')"}}));
}

}  // namespace

void add_login_helper(const std::string& url, const std::vector<std::string>& node_urls,
                      GitCommand& command) {
  const std::string origin = net::Url::parse(url).get_origin();
  if (has_login(origin)) {
    for (const std::string& node_url : node_urls) {
      replace_credential_helpers(net::Url::parse(node_url), format_login_helper(origin), command);
    }
  }
}

void install_login_helper(const std::string& origin) {
  uninstall_login_helper(origin);
  for (const std::string& value : {std::string(), format_login_helper(origin)}) {
    run_git(Path(), {{"config", "--global", "--add", get_helper_key(origin), value}});
  }
}

void uninstall_login_helper(const std::string& origin) {
  check_global_config_replaceable();
  const GitResult result = try_run_git(Path(), {{"config", "--global", "--unset-all",
                                                 get_helper_key(origin), "^$|^!weir credential "}});
  if (result.exit_code != 0 && result.exit_code != kNoSuchValueExitCode) {
    throw Error(ErrorCode::io_failure, "{}", result.describe_errors());
  }
}

std::string run_login_helper(const std::string& origin, std::string_view action,
                             std::string_view input) {
  if (action == "erase") {
    expire_refused_token(origin, input);
  }
  if (action != "get") {
    return "";
  }
  const std::optional<proto::StoredLogin> login = load_renewed_login(origin);
  if (!login) {
    throw Error(ErrorCode::unauthenticated, "you are not signed in to {}", origin);
  }
  return fmt::format("username=weir\npassword={}\n", login->token());
}

}  // namespace weir::client
