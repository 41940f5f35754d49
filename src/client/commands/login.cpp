#include "client/commands/login.h"

#include "client/auth/login_helper.h"
#include "client/auth/login_renewal.h"
#include "client/auth/login_store.h"
#include "client/auth/sign_in_client.h"
#include "client/auth/token_variable.h"
#include "client/store/remote_url.h"
#include "net/openid_discovery.h"
#include "platform/environment.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Removes the credentials and the repository's name. A reverse proxy's prefix stays.
std::string get_base_url(const std::string& url) {
  const net::Url parsed = net::Url::parse(url);
  return parsed.get_origin() + parsed.path.substr(0, parsed.path.rfind('/'));
}

LoginResult make_empty_login(const std::string& url) {
  LoginResult result;
  result.login.set_url(net::strip_credentials(url));
  result.login.set_base_url(net::check_secure_url(get_base_url(url)));
  return result;
}

std::optional<std::string> find_workspace_url() {
  try {
    const GitDirectory directory = GitDirectory::discover(".");
    const Config config = Config::load(directory);
    return find_remote_url(directory, config, choose_remote_name(config));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
    return std::nullopt;
  }
}

void run_or_warn(Progress& progress, std::string_view consequence, absl::FunctionRef<void()> step) {
  try {
    step();
  } catch (const Error& error) {
    progress.warn(fmt::format("{}: {}", consequence, error.what()));
  }
}

}  // namespace

std::string choose_default_login_url() {
  if (const auto url = find_workspace_url(); url && url->starts_with("http")) {
    return *url;
  }
  if (const auto url = find_environment_variable("WEIR_URL"); url && !url->empty()) {
    return *url;
  }
  const std::vector<std::string> origins = list_login_origins();
  const auto login = origins.size() == 1 ? read_login(origins.front()) : std::nullopt;
  if (!login) {
    throw Error(ErrorCode::invalid_input,
                "a URL is required outside a workspace, unless you are signed in to one cluster");
  }
  return login->url();
}

LoginResult sign_in_user(const std::string& url,
                         absl::FunctionRef<void(const DevicePrompt&)> show_prompt) {
  LoginResult result = make_empty_login(url);
  const Config config = Config::load_global();
  const ProviderRegistration registration =
      fetch_provider_registration(config, result.login.base_url());
  const std::string id_token = run_device_flow(config, registration, result.login.base_url(),
                                               show_prompt, *result.login.mutable_refresh_grant());
  result.description = exchange_provider_token(config, id_token, result.login);
  return result;
}

LoginResult sign_in_workload(const std::string& url, const Path& token_file) {
  LoginResult result = make_empty_login(url);
  result.login.set_workload_token_file(absolute(token_file).string());
  result.description =
      exchange_provider_token(Config::load_global(), read_workload_token(token_file), result.login);
  return result;
}

void store_login(const proto::StoredLogin& login, Progress& progress) {
  const std::string origin = net::Url::parse(login.base_url()).get_origin();
  const LoginWriter writer = LoginWriter::open(origin);
  writer.write_login(login);
  run_or_warn(progress, "stock Git cannot use this sign-in", [&] { install_login_helper(origin); });
  if (login.has_refresh_grant() && login.refresh_grant().refresh_token().empty()) {
    progress.warn(
        "the identity provider has issued no refresh token, so this sign-in ends when its token "
        "expires; an administrator must allow the scope 'offline_access'");
  }
  if (has_token_variable()) {
    progress.warn("WEIR_TOKEN is set, and weir uses it in place of this sign-in");
  }
}

std::string log_out(const std::string& url, Progress& progress) {
  std::string origin = net::Url::parse(url).get_origin();
  const LoginWriter writer = LoginWriter::open(origin);
  if (!has_login(origin)) {
    throw Error(ErrorCode::not_found, "you are not signed in to {}", origin);
  }
  std::optional<proto::StoredLogin> login;
  run_or_warn(progress, "its tokens are not revoked", [&] { login = read_login(origin); });
  writer.remove_login();
  run_or_warn(progress, "Git's configuration still names the credential helper",
              [&] { uninstall_login_helper(origin); });
  if (login) {
    const Config config = Config::load_global();
    run_or_warn(progress, "the cluster's token stays valid until it expires",
                [&] { revoke_login_token(config, *login); });
    run_or_warn(progress, "the provider's refresh token is not revoked",
                [&] { revoke_refresh_token(config, login->refresh_grant()); });
  }
  return origin;
}

nlohmann::json describe_caller(const std::string& url) {
  return describe_own_token(Config::discover(), url, get_base_url(url));
}

}  // namespace weir::client
