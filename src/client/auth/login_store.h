// The user's sign-ins: one private file for each origin, in ~/.config/weir/logins.

#pragma once

#include <optional>
#include <vector>

#include "client/auth/stored_login.pb.h"
#include "platform/file.h"

namespace weir::client {

// False also for a service's user that has no home directory, or cannot search it.
bool has_login(const std::string& origin);
// Throws unauthenticated if the file is damaged.
std::optional<proto::StoredLogin> read_login(const std::string& origin);
std::vector<std::string> list_login_origins();

// Excludes the other writers of one origin's login, in any process. A provider may accept each
// refresh token once, and end the sign-in when it sees one twice.
class LoginWriter {
 public:
  // Returns nullopt if another writer exists.
  static std::optional<LoginWriter> try_open(const std::string& origin);
  // Waits for the other writer. Throws unavailable if that takes longer than any renewal.
  static LoginWriter open(const std::string& origin);

  // Atomic and durable.
  void write_login(const proto::StoredLogin& login) const;
  void remove_login() const;

 private:
  LoginWriter(Path path, File lock) : path_(std::move(path)), lock_(std::move(lock)) {}

  Path path_;
  File lock_;
};

}  // namespace weir::client
