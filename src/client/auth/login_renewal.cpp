#include "client/auth/login_renewal.h"

#include <algorithm>

#include "client/auth/login_store.h"
#include "client/auth/sign_in_client.h"
#include "git/attributes/conversion.h"
#include "net/http.h"
#include "util/json_parser.h"
#include "util/text.h"

namespace weir::client {
namespace {

// After a failed renewal of a token that is still valid. All processes share this delay.
constexpr int64_t kMaxRenewalDelaySeconds = 120;
// A process with many requests reads the login, and asks the provider, no more often than this.
constexpr int64_t kMinReloadDelaySeconds = 2;
// A node that refuses every token must not cause a renewal for each request.
constexpr std::chrono::seconds kMinReplacementInterval{5};

bool is_usable(const proto::StoredLogin& login, std::string_view refused_token) {
  return login.token() != refused_token && get_unix_time() < login.expiry_unix_time();
}

bool is_renewal_due(const proto::StoredLogin& login, std::string_view refused_token) {
  return !is_usable(login, refused_token) || get_unix_time() >= login.renewal_unix_time();
}

void renew_token(const LoginWriter& writer, proto::StoredLogin& login) {
  // A repository's own settings must not decide which certificates the refresh token is sent to.
  const Config config = Config::load_global();
  std::string provider_token;
  if (login.has_refresh_grant()) {
    provider_token = refresh_id_token(config, *login.mutable_refresh_grant());
    writer.write_login(login);  // The old refresh token may be void, even if the exchange fails.
  } else {
    provider_token = read_workload_token(login.workload_token_file());
  }
  exchange_provider_token(config, provider_token, login);
  writer.write_login(login);
}

void try_renew_early(const std::string& origin) {
  const std::optional<LoginWriter> writer = LoginWriter::try_open(origin);
  std::optional<proto::StoredLogin> login = writer ? read_login(origin) : std::nullopt;
  if (writer && login && is_renewal_due(*login, {})) {
    // Stored first, so that it also holds if this process is killed while the provider hangs.
    const int64_t remaining_seconds = login->expiry_unix_time() - get_unix_time();
    login->set_renewal_unix_time(get_unix_time() +
                                 std::min(remaining_seconds / 2, kMaxRenewalDelaySeconds));
    writer->write_login(*login);
    renew_token(*writer, *login);
  }
}

}  // namespace

std::string read_workload_token(const Path& path) {
  const Bytes content = git::decode_user_text(read_file(path));
  std::vector<std::string_view> lines = split_trimmed_lines(content);
  std::erase(lines, "");
  if (lines.size() != 1) {
    throw Error(ErrorCode::invalid_input,
                "{} has {} lines; expected one, with the workload's token",
                quote_text(path.string()), lines.size());
  }
  return std::string(lines.front());
}

std::optional<proto::StoredLogin> load_renewed_login(const std::string& origin,
                                                     std::string_view refused_token) {
  std::optional<proto::StoredLogin> login = read_login(origin);
  if (!login || !is_renewal_due(*login, refused_token)) {
    return login;
  }
  if (is_usable(*login, refused_token)) {
    try {
      try_renew_early(origin);
    } catch (const Error&) {
      return login;  // The cause is reported if it lasts until the token expires.
    }
    return read_login(origin);
  }
  const LoginWriter writer = LoginWriter::open(origin);
  login = read_login(origin);
  try {
    if (login && !is_usable(*login, refused_token)) {
      renew_token(writer, *login);
    }
  } catch (const Error& error) {
    throw Error(error.get_code(), "cannot renew the sign-in to {}: {}", origin, error.what());
  }
  return login;
}

std::string LoginAuthorization::LoadedToken::format_authorization() const {
  if (error) {
    throw Error(*error);
  }
  return token.empty() ? "" : net::format_basic_authorization("weir", token);
}

std::string LoginAuthorization::get_authorization() {
  LoadedToken loaded = get_loaded_token();
  if (get_unix_time() < loaded.reload_unix_time) {
    return loaded.format_authorization();
  }
  std::unique_lock load_lock(load_mutex_, std::try_to_lock);
  if (!load_lock) {
    if (get_unix_time() < loaded.expiry_unix_time) {
      return loaded.format_authorization();
    }
    load_lock.lock();
  }
  loaded = get_loaded_token();
  return (get_unix_time() < loaded.reload_unix_time ? loaded : load_token({}))
      .format_authorization();
}

std::string LoginAuthorization::replace_authorization(const std::string& authorization) {
  const std::scoped_lock load_lock(load_mutex_);
  const LoadedToken loaded = get_loaded_token();
  if (loaded.format_authorization().empty()) {
    return load_token({}).format_authorization();  // The user may have signed in meanwhile.
  }
  if (loaded.format_authorization() != authorization || Clock::now() < next_replacement_time_) {
    return loaded.format_authorization();
  }
  const LoadedToken replacement = load_token(loaded.token);
  next_replacement_time_ = get_deadline_after(kMinReplacementInterval);
  return replacement.format_authorization();
}

LoginAuthorization::LoadedToken LoginAuthorization::get_loaded_token() {
  const std::scoped_lock lock(mutex_);
  return loaded_;
}

LoginAuthorization::LoadedToken LoginAuthorization::load_token(std::string_view refused_token) {
  LoadedToken loaded{.reload_unix_time = std::numeric_limits<int64_t>::max()};
  try {
    if (const auto login = load_renewed_login(origin_, refused_token)) {
      loaded = {
          login->token(), login->expiry_unix_time(),
          std::min(login->expiry_unix_time(),
                   std::max(login->renewal_unix_time(), get_unix_time() + kMinReloadDelaySeconds))};
    }
  } catch (const Error& error) {
    loaded = {.reload_unix_time = get_unix_time() + kMinReloadDelaySeconds, .error = error};
  }
  const std::scoped_lock lock(mutex_);
  loaded_ = loaded;
  return loaded;
}

}  // namespace weir::client
