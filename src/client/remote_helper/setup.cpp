#include "client/remote_helper/setup.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "client/workspace/sparse/selection.h"
#include "platform/process.h"

namespace weir::client {
namespace {

constexpr char kFsyncKey[] = "core.fsync";

std::string get_vcs_key(std::string_view remote_name) {
  return fmt::format("remote.{}.vcs", remote_name);
}

std::string make_fallback_alias() {
  // If the location is unknown, the alias finds no program and uses Git's transport.
  const Path program = find_sibling_program("git-remote-weir").value_or("/git-remote-weir");
  return fmt::format(
      R"(!f() {{ p='{}'; if test -x "$p"; then exec "$p" "$@"; fi; exec git remote-http "$@"; }}; f)",
      absl::StrReplaceAll(program.string(), {{"'", R"('\'')"}}));
}

// Returns those that `config` lacks.
std::vector<ConfigChange> get_protective_settings(const Config& config) {
  std::vector<ConfigChange> settings;
  // Git's default syncs no loose object, ref or index, and a power loss can leave them empty.
  // Releases up to 0.3.0 wrote "index".
  if (config.get_string(kFsyncKey).value_or("index") == "index") {
    settings.push_back({kFsyncKey, {"added"}});
  }
  // `git gc` does not traverse a promisor object, so it takes the local objects below one for
  // unreachable. The server may have expired its copies.
  if (config.get_string("gc.pruneExpire") != "never") {
    settings.push_back({"gc.pruneExpire", {"never"}});
  }
  // Otherwise Git before 2.41 keeps those as loose objects, and then advises `git prune`.
  if (!config.get_string("gc.cruftPacks")) {
    settings.push_back({"gc.cruftPacks", {"true"}});
  }
  // For the diffstat of a pull, Git downloads both versions of each file, also outside the profile.
  if (!config.get_string("merge.stat") && !config.get_string("merge.diffstat")) {
    settings.push_back({"merge.stat", {"false"}});
  }
  return settings;
}

}  // namespace

std::vector<ConfigChange> get_workspace_settings(const Config& config,
                                                 std::string_view remote_name) {
  std::vector<ConfigChange> settings = {
      {get_vcs_key(remote_name), {"weir"}},
      {"alias.remote-weir", {make_fallback_alias()}},
      // Git refuses unknown helpers in commands that no user typed, such as submodule updates.
      {"protocol.weir.allow", {"always"}}};
  std::ranges::move(get_protective_settings(config), std::back_inserter(settings));
  return settings;
}

void erase_user_settings(const Config& own_config, std::vector<ConfigChange>& settings) {
  std::erase_if(settings, [&](const ConfigChange& setting) {
    return setting.key.starts_with("gc.") && own_config.get_string(setting.key);
  });
}

void add_missing_settings(LocalRepository& repository, Progress& progress) {
  if (repository.get_remote_setting("vcs") != "weir") {
    return;
  }
  try {
    const GitDirectory& directory = repository.get_directory();
    std::vector<ConfigChange> settings = get_protective_settings(repository.get_config());
    if (!settings.empty()) {
      erase_user_settings(Config::load_file(directory.common_dir / "config"), settings);
    }
    if (!settings.empty()) {
      update_config(directory, settings);
    }
    update_sparse_settings(repository);
  } catch (const Error& error) {
    progress.warn(fmt::format("cannot update the workspace's Git settings: {}", error.what()));
  }
}

void inherit_fsync_setting(const Config& workspace_config, const GitDirectory& submodule,
                           Progress& progress) {
  try {
    const std::optional<std::string> value = workspace_config.get_string(kFsyncKey);
    const Path path = submodule.common_dir / "config";
    // The search of the text saves a process for each submodule and sync.
    if (value && read_file(path).find("\tfsync = ") == Bytes::npos &&
        !Config::load_file(path).get_string(kFsyncKey)) {
      update_config(submodule, {{kFsyncKey, {*value}}});
    }
  } catch (const Error& error) {
    progress.warn(fmt::format("cannot set core.fsync in a submodule: {}", error.what()));
  }
}

ConfigChange get_helper_removal(std::string_view remote_name) {
  return {get_vcs_key(remote_name), {}};
}

}  // namespace weir::client
