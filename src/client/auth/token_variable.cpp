#include "client/auth/token_variable.h"

#include <mutex>

#include "util/environment.h"
#include "util/text.h"

namespace weir::client {
namespace {

// It reads the variable, since any user can see the arguments of a process.
constexpr std::string_view kHelper =
    R"(!f() { test "$1" != get || printf 'username=weir\npassword=%s\n' "$WEIR_TOKEN"; }; f)";

std::mutex mutex;
std::optional<std::string> replacement;

// Requires `mutex`.
std::string get_value() {
  return replacement ? *replacement : find_environment_variable("WEIR_TOKEN").value_or("");
}

}  // namespace

std::string read_token_variable() {
  const std::scoped_lock lock(mutex);
  const std::string value = get_value();
  // The variable is often filled from a file, with that file's line ending.
  const std::vector<std::string_view> lines = split_trimmed_lines(value);
  return lines.empty() ? "" : std::string(lines.front());
}

bool replace_token_variable(std::string_view value) {
  const std::scoped_lock lock(mutex);
  const bool is_new = get_value() != value;
  replacement = value;
  return is_new;
}

bool is_plain_text(const net::Url& url) {
  return url.scheme == "http" && !url.address.is_loopback();
}

void add_token_helper(const std::vector<std::string>& origins, GitCommand& command) {
  const std::string token = read_token_variable();
  if (token.empty()) {
    return;
  }
  command.added_environment.push_back("WEIR_TOKEN=" + token);
  for (const std::string& origin : origins) {
    if (const net::Url url = net::Url::parse(origin); !is_plain_text(url)) {
      // The empty value drops the user's helpers, which Git would tell to store the token.
      const std::string setting = fmt::format("credential.{}.helper=", url.get_origin());
      command.arguments.insert(command.arguments.begin(),
                               {"-c", setting, "-c", setting + std::string(kHelper)});
    }
  }
}

}  // namespace weir::client
