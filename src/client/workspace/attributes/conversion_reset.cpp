#include "client/workspace/attributes/conversion_reset.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>

#include "client/location/worktrees.h"
#include "client/store/config.h"
#include "client/store/staged_file.h"
#include "platform/file_system.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::array<std::string_view, 4> kConversionKeys = {"core.attributesfile", "core.autocrlf",
                                                             "core.eol", "core.symlinks"};
constexpr std::string_view kSkipFilterKey = "weir.skipfilter";
constexpr std::string_view kFilterPrefix = "filter.";
constexpr char kAttributesPath[] = "info/attributes";

// `config` has every scope, and `own_config` one file of the repository.
std::vector<std::string> list_conversion_keys(bool is_virtual, const Config& config,
                                              const Config& own_config) {
  std::vector<std::string> keys;
  for (const auto& [key, value] : own_config.list("")) {
    const std::string section = key.substr(0, key.rfind('.') + 1);
    const bool overrides_driver =
        key == kSkipFilterKey || (key.starts_with(kFilterPrefix) &&
                                  config.list(section).size() > own_config.list(section).size());
    if ((!is_virtual && overrides_driver) || std::ranges::count(kConversionKeys, key) > 0) {
      keys.push_back(key);
    }
  }
  sort_and_deduplicate(keys);
  return keys;
}

// An earlier file stays, since the first one may be the only copy of an operator's settings.
void keep_old_content(const GitDirectory& directory, std::string_view name, ByteView content,
                      std::string_view description, Progress& progress) {
  const Path path =
      directory.git_dir / fmt::format("weir-replaced-{}-{:016x}", name, compute_checksum(content));
  write_file_atomically(path, content);
  progress.warn(fmt::format("--clean-ignored has reset {} as in a new clone; {} has the old value",
                            description, quote_text(path.string())));
}

bool reset_keys(const GitDirectory& directory, ConfigScope scope, const Config& own_config,
                const std::vector<std::string>& keys, const Config& expected_config,
                Progress& progress) {
  std::vector<ConfigChange> changes;
  std::vector<std::string> changed_keys;
  Bytes old_values;
  for (const std::string& key : keys) {
    if (own_config.get_all(key) != expected_config.get_all(key)) {
      changes.push_back({key, expected_config.get_all(key)});
      changed_keys.push_back(key);
      for (const std::string& value : own_config.get_all(key)) {
        old_values += fmt::format("{}={}\n", key, value);
      }
    }
  }
  if (!changes.empty()) {
    keep_old_content(directory, "keys", old_values, absl::StrJoin(changed_keys, ", "), progress);
    update_config(directory, changes, scope);
  }
  return !changes.empty();
}

}  // namespace

bool reset_conversion_settings(const GitDirectory& directory, bool is_virtual, Progress& progress) {
  if (directory.git_dir != directory.common_dir) {
    return false;
  }
  const Config config = Config::load(directory);
  bool has_changed = false;
  if (const Path path = directory.git_dir / "config.worktree"; exists(path)) {
    const Config own_config = Config::load_file(path);
    has_changed = reset_keys(directory, ConfigScope::main_worktree, own_config,
                             list_conversion_keys(is_virtual, config, own_config),
                             Config::load_file("/dev/null"), progress);
  }
  const Config own_config = Config::load_file(directory.git_dir / "config");
  const std::vector<std::string> keys =
      list_conversion_keys(is_virtual, has_changed ? Config::load(directory) : config, own_config);
  const Path attributes_path = directory.git_dir / kAttributesPath;
  const std::optional<Bytes> attributes = read_file_if_exists(attributes_path);
  if ((keys.empty() && !attributes) || has_external_worktree(directory)) {
    return has_changed;
  }

  // `git init` copies the user's template, and probes the file system.
  const Path sample_path = directory.get_weir_directory() / "sample";
  remove_tree(sample_path);
  const absl::Cleanup remove_sample = [&] { try_remove_tree(sample_path); };
  const Path sample_git_dir =
      GitDirectory::create(sample_path, directory.algorithm, "refs/heads/main").git_dir;
  has_changed |= reset_keys(directory, ConfigScope::repository, own_config, keys,
                            Config::load_file(sample_git_dir / "config"), progress);
  const Bytes expected_attributes =
      read_file_if_exists(sample_git_dir / kAttributesPath).value_or("");
  if (attributes && *attributes != expected_attributes) {
    keep_old_content(directory, "attributes", *attributes, quote_text(attributes_path.string()),
                     progress);
    if (expected_attributes.empty()) {
      remove_file(attributes_path);
    } else {
      write_file_atomically(attributes_path, expected_attributes);
    }
    has_changed = true;
  }
  return has_changed;
}

}  // namespace weir::client
