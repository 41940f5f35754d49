#include "net/server_timing.h"

#include <fmt/format.h>

#include "util/text.h"

namespace weir::net {
namespace {

constexpr std::string_view kName = "Server-Timing";
constexpr std::string_view kValuePrefix = "weir;dur=";

}  // namespace

std::string format_server_timing(Clock::duration duration) {
  return fmt::format("{}: {}{}\r\n", kName, kValuePrefix,
                     std::chrono::floor<Milliseconds>(duration).count());
}

std::optional<Clock::duration> find_server_time(const Headers& headers) {
  const std::string_view value = headers.find(kName).value_or("");
  const std::optional<uint64_t> count = value.starts_with(kValuePrefix)
                                            ? parse_unsigned(value.substr(kValuePrefix.size()))
                                            : std::nullopt;
  return count && *count <= INT32_MAX ? std::optional(Milliseconds(*count)) : std::nullopt;
}

}  // namespace weir::net
