#include "client/auth/token_variable.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include <mutex>

#include "platform/environment.h"
#include "util/text.h"

namespace weir::client {
namespace {

// It reads the variable, since any user can see the arguments of a process.
constexpr std::string_view kHelper =
    R"(!f() { test "$1" != get || printf 'username=weir\npassword=%s\n' "$WEIR_TOKEN"; }; f)";

constexpr char kBindingVariable[] = "WEIR_TOKEN_ORIGINS";

struct BoundToken {
  std::string value;
  std::optional<std::string> origins;  // Separated by spaces. Unset if the token is not bound.

  bool operator==(const BoundToken&) const = default;
};

std::mutex mutex;
std::optional<BoundToken> replacement;

BoundToken get_token() {
  const std::scoped_lock lock(mutex);
  if (replacement) {
    return *replacement;
  }
  const std::string value = find_environment_variable("WEIR_TOKEN").value_or("");
  // The variable is often filled from a file, with that file's line ending.
  const std::vector<std::string_view> lines = split_trimmed_lines(value);
  return {std::string(lines.empty() ? "" : lines.front()),
          find_environment_variable(kBindingVariable)};
}

std::string join_origins(const std::vector<std::string>& origins) {
  return get_token().origins.value_or(absl::StrJoin(origins, " "));
}

}  // namespace

bool has_token_variable() {
  return !get_token().value.empty();
}

std::string read_token_variable(std::string_view origin) {
  const BoundToken token = get_token();
  const bool applies =
      !token.origins || absl::StrContains(' ' + *token.origins + ' ', fmt::format(" {} ", origin));
  return applies ? token.value : "";
}

std::string format_token_binding(const std::vector<std::string>& origins) {
  return fmt::format("{}={}", kBindingVariable, join_origins(origins));
}

// A mount of release 0.2.0 reads only the first line.
Bytes encode_token_offer(const std::vector<std::string>& origins) {
  return has_token_variable() ? get_token().value + '\n' + join_origins(origins) : "";
}

bool accept_token_offer(ByteView offer) {
  const size_t separator = offer.find('\n');
  const BoundToken token{std::string(offer.substr(0, separator)),
                         std::string(offer.substr(separator + 1))};
  if (separator == offer.npos || token == get_token()) {
    return false;
  }
  const std::scoped_lock lock(mutex);
  replacement = token;
  return true;
}

void bind_token_variable(const std::vector<std::string>& origins) {
  accept_token_offer(encode_token_offer(origins));
}

bool is_plain_text(const net::Url& url) {
  return url.scheme == "http" && !url.address.is_loopback();
}

void replace_credential_helpers(const net::Url& url, std::string_view helper, GitCommand& command) {
  if (!is_plain_text(url)) {
    // The empty value drops the user's helpers, which Git would tell to store the token.
    const std::string setting = fmt::format("credential.{}.helper=", url.get_origin());
    command.arguments.insert(command.arguments.begin(),
                             {"-c", setting, "-c", setting + std::string(helper)});
  }
}

void add_token_helper(const std::vector<std::string>& origins, GitCommand& command) {
  if (!has_token_variable()) {
    return;
  }
  command.added_environment.push_back("WEIR_TOKEN=" + get_token().value);
  for (const std::string& origin : origins) {
    if (const net::Url url = net::Url::parse(origin);
        !read_token_variable(url.get_origin()).empty()) {
      replace_credential_helpers(url, kHelper, command);
    }
  }
}

}  // namespace weir::client
