#include "client/auth/login_store.h"

#include "net/http.h"
#include "platform/environment.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr char kLoginExtension[] = ".login";
constexpr std::chrono::minutes kLockTimeout{2};
constexpr Milliseconds kLockPollInterval{20};

Path get_login_directory() {
  return get_user_config_directory() / "weir" / "logins";
}

Path get_login_path(const std::string& origin, const char* extension = kLoginExtension) {
  return get_login_directory() / (net::encode_url_component(origin) + extension);
}

}  // namespace

bool has_login(const std::string& origin) {
  return try_get_file_status(get_login_path(origin)).has_value();
}

std::optional<proto::StoredLogin> read_login(const std::string& origin) {
  const Path path = get_login_path(origin);
  const auto content = has_login(origin) ? read_file_if_exists(path) : std::nullopt;
  if (!content) {
    return std::nullopt;
  }
  proto::StoredLogin login;
  if (!login.ParseFromString(*content) || login.base_url().empty()) {
    throw Error(ErrorCode::unauthenticated, "{} is damaged; run 'weir login {}'",
                quote_text(path.string()), origin);
  }
  return login;
}

std::vector<std::string> list_login_origins() {
  std::vector<std::string> origins;
  for (const Path& path : list_directory(get_login_directory())) {
    if (path.extension() == kLoginExtension) {
      origins.push_back(net::decode_url_component(path.stem().string()));
    }
  }
  return origins;
}

std::optional<LoginWriter> LoginWriter::try_open(const std::string& origin) {
  create_directories_durably(get_login_directory());
  File lock = File::open(get_login_path(origin, ".lock"), OpenMode::read_write_or_create,
                         kPrivatePermissions);
  if (!lock.try_lock()) {
    return std::nullopt;
  }
  return LoginWriter(get_login_path(origin), std::move(lock));
}

LoginWriter LoginWriter::open(const std::string& origin) {
  RetrySchedule schedule({.timeout = kLockTimeout, .first_delay = kLockPollInterval});
  do {
    if (std::optional<LoginWriter> writer = try_open(origin)) {
      return std::move(*writer);
    }
  } while (schedule.wait_for_next_attempt());
  throw Error(ErrorCode::unavailable, "another process has held {} for {}",
              quote_text(get_login_path(origin, ".lock").string()), format_duration(kLockTimeout));
}

void LoginWriter::write_login(const proto::StoredLogin& login) const {
  write_file_atomically(path_, login.SerializeAsString(), kPrivatePermissions);
}

void LoginWriter::remove_login() const {
  remove_file(path_);
  sync_directory(path_.parent_path());
}

}  // namespace weir::client
