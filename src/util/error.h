// The one exception type of the project.

#pragma once

#include <fmt/format.h>

#include <chrono>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

namespace weir {

// What the caller can do about a failure. The HTTP layer carries the code to the other side.
enum class ErrorCode {
  invalid_input,      // The request or file is malformed. Retrying cannot help.
  limit_exceeded,     // The input is past a stated limit of size, count or nesting.
  not_found,          // The named repository, ref, object or file does not exist.
  expired,            // The object existed and its retention period has ended.
  conflict,           // The current state forbids the change: stale value, lock, local edit.
  unauthenticated,    // The caller has no valid credential.
  permission_denied,  // The credential does not grant the operation.
  overloaded,         // Admission was refused. Retry after get_retry_after().
  unavailable,        // Timeout, cut connection or no quorum. Another node or a retry may work.
  corruption,         // Bytes do not match their checksum or hash. Another copy may be intact.
  io_failure,         // A system call on a local file failed, for instance on a full disk.
  internal,           // An invariant of this program does not hold.
};

std::string_view to_string(ErrorCode code);
std::optional<ErrorCode> parse_error_code(std::string_view name);

class Error : public std::runtime_error {
 public:
  template <typename... Args>
  Error(ErrorCode code, fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)), code_(code) {}

  ErrorCode get_code() const { return code_; }

  // The minimum delay before a retry; zero if the source of the error gave no hint.
  std::chrono::seconds get_retry_after() const { return retry_after_; }
  Error with_retry_after(std::chrono::seconds delay) const;

 private:
  ErrorCode code_;
  std::chrono::seconds retry_after_{0};
};

// Returns `exception` if it is an Error, and otherwise an Error with the same message.
Error to_error(const std::exception& exception);

// Throws io_failure with the message "cannot ACTION SUBJECT: strerror(errno)".
[[noreturn]] void throw_system_error(std::string_view action, std::string_view subject);

}  // namespace weir
