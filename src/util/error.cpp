#include "util/error.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

namespace weir {
namespace {

// Indexed by ErrorCode. The names are part of the wire format.
constexpr std::array<std::string_view, 12> kCodeNames = {
    "invalid_input", "limit_exceeded",  "not_found",         "expired",
    "conflict",      "unauthenticated", "permission_denied", "overloaded",
    "unavailable",   "corruption",      "io_failure",        "internal"};
static_assert(kCodeNames.size() == static_cast<size_t>(ErrorCode::internal) + 1);

}  // namespace

std::string_view to_string(ErrorCode code) {
  return kCodeNames.at(static_cast<size_t>(code));
}

std::optional<ErrorCode> parse_error_code(std::string_view name) {
  const auto* match = std::ranges::find(kCodeNames, name);
  if (match == kCodeNames.end()) {
    return std::nullopt;
  }
  return static_cast<ErrorCode>(match - kCodeNames.begin());
}

Error Error::with_retry_after(std::chrono::seconds delay) const {
  Error error = *this;
  error.retry_after_ = delay;
  return error;
}

Error to_error(const std::exception& exception) {
  if (const auto* error = dynamic_cast<const Error*>(&exception)) {
    return *error;
  }
  const bool is_system_error = dynamic_cast<const std::system_error*>(&exception) != nullptr;
  return {is_system_error ? ErrorCode::io_failure : ErrorCode::internal, "{}", exception.what()};
}

void throw_system_error(std::string_view action, std::string_view subject) {
  const std::string cause = std::generic_category().message(errno);
  throw Error(ErrorCode::io_failure, "cannot {} {}: {}", action, subject, cause);
}

}  // namespace weir
