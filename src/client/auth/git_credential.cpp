#include "client/auth/git_credential.h"

#include <absl/strings/str_split.h>

#include <atomic>

#include "net/http.h"
#include "platform/child_process.h"

namespace weir::client {
namespace {

constexpr char kHelperTimeout[] = "30s";

std::atomic<bool> has_helper_timeout = false;

ProcessResult run_git_credential(const Path& git_dir, const std::string& action, ByteView input) {
  ProcessOptions options{.arguments = {"git", "credential", action}};
  if (has_helper_timeout) {
    // timeout(1) kills the whole process group, and so the helpers too.
    options.arguments.insert(options.arguments.begin(), {"timeout", "-s", "KILL", kHelperTimeout});
  }
  if (!git_dir.empty()) {
    options.added_environment.push_back("GIT_DIR=" + git_dir.string());
  }
  return run_process(std::move(options), input);
}

}  // namespace

void enable_credential_helper_timeout() {
  has_helper_timeout = true;
}

std::optional<GitCredential> GitCredential::fill(const Path& git_dir,
                                                 std::string_view description) {
  // A url= line resets everything before it. A Git before 2.46 ignores the capability.
  ProcessResult result =
      run_git_credential(git_dir, "fill", fmt::format("{}capability[]=authtype\n", description));
  if (result.exit.code != 0) {
    return std::nullopt;
  }
  return GitCredential(git_dir, std::move(result.output));
}

std::string_view GitCredential::get_attribute(std::string_view name) const {
  const std::string prefix = fmt::format("{}=", name);
  for (const absl::string_view piece : absl::StrSplit(attributes_, '\n')) {
    if (const std::string_view line(piece.data(), piece.size()); line.starts_with(prefix)) {
      return line.substr(prefix.size());
    }
  }
  return {};
}

std::string GitCredential::format_authorization() const {
  if (const std::string_view scheme = get_attribute("authtype"); !scheme.empty()) {
    return fmt::format("{} {}", scheme, get_attribute("credential"));
  }
  return net::format_basic_authorization(get_attribute("username"), get_attribute("password"));
}

void GitCredential::approve() const {
  run_git_credential(git_dir_, "approve", attributes_);
}

void GitCredential::reject() const {
  run_git_credential(git_dir_, "reject", attributes_);
}

}  // namespace weir::client
