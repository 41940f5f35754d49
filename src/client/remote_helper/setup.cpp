#include "client/remote_helper/setup.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace weir::client {
namespace {

std::string get_vcs_key(std::string_view remote_name) {
  return fmt::format("remote.{}.vcs", remote_name);
}

std::string make_fallback_alias() {
  std::error_code ignored;  // Without /proc, the alias finds no program and uses Git's transport.
  const Path program =
      std::filesystem::read_symlink("/proc/self/exe", ignored).replace_filename("git-remote-weir");
  return fmt::format(
      R"(!f() {{ p='{}'; if test -x "$p"; then exec "$p" "$@"; fi; exec git remote-http "$@"; }}; f)",
      absl::StrReplaceAll(("/" / program).native(), {{"'", R"('\'')"}}));
}

}  // namespace

std::vector<ConfigChange> get_workspace_settings(const Config& config,
                                                 std::string_view remote_name) {
  std::vector<ConfigChange> settings = {
      {get_vcs_key(remote_name), {"weir"}},
      {"alias.remote-weir", {make_fallback_alias()}},
      // Git refuses unknown helpers in commands that no user typed, such as submodule updates.
      {"protocol.weir.allow", {"always"}}};
  std::ranges::move(get_fsync_settings(config), std::back_inserter(settings));
  return settings;
}

// Even `git status` replaces the index. Unless Git syncs it, a power loss can leave it empty.
std::vector<ConfigChange> get_fsync_settings(const Config& config) {
  if (config.get_string("core.fsync")) {
    return {};
  }
  return {{"core.fsync", {"index"}}};
}

ConfigChange get_helper_removal(std::string_view remote_name) {
  return {get_vcs_key(remote_name), {}};
}

}  // namespace weir::client
