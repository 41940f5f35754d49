#include "client/commands/adopt.h"

#include <algorithm>

#include "client/remote_helper/setup.h"
#include "client/store/git_command.h"
#include "client/workspace/sparse/selection.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Has "KEY=VALUE" with the earlier value, or "KEY", for each setting that the adoption has changed.
constexpr char kReplacedSettingKey[] = "weir.replacedSetting";

Config load_own_config(const LocalRepository& repository) {
  return Config::load_file(repository.get_directory().common_dir / "config");
}

// True also if Git cannot tell.
bool lacks_objects(const LocalRepository& repository) {
  const GitResult result = try_run_git(
      repository.get_directory(), {{"rev-list", "--quiet", "--objects", "--missing=print", "--all",
                                    "--reflog", "--indexed-objects"}});
  return result.exit_code != 0 || !result.output.empty();
}

}  // namespace

void adopt(LocalRepository& repository, ObjectFetcher& fetcher) {
  const std::string& remote_name = repository.get_remote_name();
  try {
    fetcher.list_remote_refs({.prefixes = {"HEAD"}});
  } catch (const Error& error) {
    throw Error(error.get_code(), "cannot use remote {} as a Weir repository: {}",
                quote_text(remote_name), error.what());
  }
  std::vector<ConfigChange> settings = get_workspace_settings(repository.get_config(), remote_name);
  settings.push_back({fmt::format("remote.{}.promisor", remote_name), {"true"}});
  const Config config = load_own_config(repository);
  erase_user_settings(config, settings);
  if (repository.get_remote_setting("vcs") != "weir") {
    ConfigChange record{kReplacedSettingKey};
    for (const ConfigChange& setting : settings) {
      const std::optional<std::string> value = config.get_string(setting.key);
      if (value != setting.values.front()) {
        record.values.push_back(value ? setting.key + '=' + *value : setting.key);
      }
    }
    // The next command sets them in a sparse checkout.
    for (const char* key : {kLibraryGuardKey, kJgitGuardKey}) {
      if (is_sparse_checkout_enabled(repository.get_config()) && !config.get_string(key)) {
        record.values.emplace_back(key);
      }
    }
    settings.push_back(std::move(record));
  }
  update_config(repository.get_directory(), settings);
}

void remove_helper(const LocalRepository& repository) {
  const Config config = load_own_config(repository);
  const std::vector<std::string> entries = config.get_all(kReplacedSettingKey);
  // Git needs the promisor remote to fetch an absent object, and the settings of `git gc` to keep
  // the local objects below a promisor object.
  const bool stays_partial =
      !entries.empty() &&
      (repository.get_remote_setting("partialclonefilter") || lacks_objects(repository));
  std::vector<ConfigChange> settings = {{kReplacedSettingKey, {}}};
  for (const std::string& entry : entries) {
    const size_t separator = entry.find('=');
    ConfigChange setting{entry.substr(0, separator)};
    if (separator != std::string::npos) {
      setting.values = {entry.substr(separator + 1)};
    }
    if (!stays_partial || !(setting.key.starts_with("gc.") || setting.key.ends_with(".promisor"))) {
      settings.push_back(std::move(setting));
    }
  }
  if (ConfigChange removal = get_helper_removal(repository.get_remote_name());
      std::ranges::count(settings, removal.key, &ConfigChange::key) == 0) {
    settings.push_back(std::move(removal));
  }
  update_config(repository.get_directory(), settings);
}

}  // namespace weir::client
