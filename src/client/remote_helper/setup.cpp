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

std::vector<ConfigChange> get_helper_settings(std::string_view remote_name) {
  return {{get_vcs_key(remote_name), {"weir"}},
          {"alias.remote-weir", {make_fallback_alias()}},
          // Git refuses unknown helpers in commands that no user typed, such as submodule updates.
          {"protocol.weir.allow", {"always"}}};
}

ConfigChange get_helper_removal(std::string_view remote_name) {
  return {get_vcs_key(remote_name), {}};
}

}  // namespace weir::client
