#include "client/store/versioned_settings.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/store/git_command.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr char kIncludeKey[] = "includeIf.worktree:**.path";
constexpr std::pair<uint64_t, uint64_t> kMinGitVersion = {2, 56};

struct SettingsFile {
  const char* path;  // From the common Git directory.
  const char* content;
};

SettingsFile get_settings_file(VersionedSettings settings) {
  if (settings == VersionedSettings::sparse_index) {
    return {"weir/sparse-index.config", "[index]\n\tsparse = true\n"};
  }
  return {"weir/file-monitor.config",
          "[core]\n\tfsmonitor = true\n\tuntrackedCache = true\n[index]\n\tthreads = true\n"};
}

}  // namespace

void add_versioned_settings(const GitDirectory& directory, VersionedSettings settings) {
  const auto [path, content] = get_settings_file(settings);
  create_directories_durably(directory.get_weir_directory());
  write_file_atomically(directory.common_dir / path, content);
  std::vector<std::string> paths =
      Config::load_file(directory.common_dir / "config").get_all(kIncludeKey);
  if (std::ranges::count(paths, path) == 0) {
    paths.emplace_back(path);
    update_config(directory, {{kIncludeKey, paths}});
  }
}

bool has_versioned_settings(const Config& config, VersionedSettings settings) {
  return std::ranges::count(config.get_all(kIncludeKey), get_settings_file(settings).path) > 0;
}

bool is_git_current() {
  // Such as "git version 2.56.0.windows.1".
  const std::vector<std::string> words =
      absl::StrSplit(run_git(Path(), {{"version"}}), absl::ByAnyChar(" .\n"));
  return words.size() > 3 && std::pair(parse_unsigned(words[2]).value_or(0),
                                       parse_unsigned(words[3]).value_or(0)) >= kMinGitVersion;
}

}  // namespace weir::client
