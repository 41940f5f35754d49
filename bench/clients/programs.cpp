#include "bench/clients/programs.h"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "util/threads.h"

namespace weir::bench {
namespace {

// Git gains nothing from more threads than this, and keeps two busy even on a saturated machine.
constexpr size_t kMaxGitThreadCount = 16;
constexpr size_t kMinGitThreadCount = 2;

}  // namespace

std::string_view get_client_name(ClientKind kind) {
  constexpr auto kNames = std::to_array<std::string_view>({"weir", "git", "light", "light-git"});
  return kNames.at(static_cast<size_t>(kind));
}

void isolate_git_configuration() {
  setenv("GIT_CONFIG_GLOBAL", "/dev/null", 1);
  setenv("GIT_CONFIG_NOSYSTEM", "1", 1);
  setenv("GIT_TERMINAL_PROMPT", "0", 1);
  setenv("XDG_CACHE_HOME", "/dev/null", 1);
  setenv("no_proxy", "*", 1);
}

Arguments make_weir_clone_command(const Programs& programs, const std::string& url,
                                  const std::string& name, const NamedProfile& profile,
                                  const Arguments& options) {
  Arguments command{programs.weir, "clone", url, name};
  if (!profile.name.empty()) {
    command.insert(command.end(), {"--profile", profile.name});
  }
  command.insert(command.end(), options.begin(), options.end());
  return command;
}

Arguments make_git_clone_command(const Programs& programs, const std::string& url,
                                 const std::string& name, size_t concurrent_count,
                                 const Arguments& options) {
  const size_t thread_count =
      std::clamp(get_core_count() / concurrent_count, kMinGitThreadCount, kMaxGitThreadCount);
  Arguments command{programs.git,
                    "clone",
                    "--quiet",
                    "--no-checkout",
                    "--template=",
                    "--config=gc.auto=0",
                    "--config=maintenance.auto=false",
                    "--config=index.version=4",
                    fmt::format("--config=checkout.workers={}", thread_count),
                    fmt::format("--config=pack.threads={}", thread_count)};
  command.insert(command.end(), options.begin(), options.end());
  command.insert(command.end(), {url, name});
  return command;
}

std::vector<Arguments> make_git_checkout_commands(const Programs& programs, const std::string& name,
                                                  const NamedProfile& profile,
                                                  const std::string& revision) {
  std::vector<Arguments> commands;
  if (!profile.profile.is_full()) {
    Arguments& command = commands.emplace_back(
        Arguments{programs.git, "-C", name, "sparse-checkout", "set", "--cone", "--sparse-index"});
    const std::vector<std::string>& directories = profile.profile.get_directories();
    command.insert(command.end(), directories.begin(), directories.end());
  }
  commands.push_back({programs.git, "-C", name, "checkout", "--quiet", revision});
  return commands;
}

}  // namespace weir::bench
