// Keeps the token of a `weir login` valid.

#pragma once

#include <mutex>
#include <optional>

#include "client/auth/stored_login.pb.h"
#include "platform/file.h"
#include "util/clock.h"
#include "util/error.h"

namespace weir::client {

// Returns the text of a workload's token. Throws invalid_input unless the file has one line.
std::string read_workload_token(const Path& path);

// Returns the login of `origin`, if there is one, with a token other than `refused_token`. It
// renews a token that has passed half of its lifetime. While that token is valid, it neither waits
// for another process nor reports a failure.
std::optional<proto::StoredLogin> load_renewed_login(const std::string& origin,
                                                     std::string_view refused_token = {});

// The Authorization header of one origin's login, for a process of any duration. Thread-safe.
class LoginAuthorization {
 public:
  explicit LoginAuthorization(std::string origin) : origin_(std::move(origin)) {}

  // Empty if there is no login. Throws if its token has expired and cannot be renewed.
  std::string get_authorization();

  // Reads the login again after a node has refused `authorization`, and renews its token if that is
  // the refused one. Returns the value to try next, which may be the same.
  std::string replace_authorization(const std::string& authorization);

 private:
  struct LoadedToken {
    std::string token;
    int64_t expiry_unix_time = 0;
    int64_t reload_unix_time = 0;
    std::optional<Error> error;

    std::string format_authorization() const;
  };

  LoadedToken get_loaded_token();
  LoadedToken load_token(std::string_view refused_token);

  const std::string origin_;
  std::mutex load_mutex_;  // Held during a renewal, and locked before `mutex_`.
  Deadline next_replacement_time_ = Deadline::min();  // Guarded by `load_mutex_`.
  std::mutex mutex_;
  LoadedToken loaded_;
};

}  // namespace weir::client
