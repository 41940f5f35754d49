#include "client/store/config.h"

#include <absl/strings/ascii.h>

#include <charconv>

#include "client/store/lock_file.h"
#include "git/patterns.h"
#include "util/environment.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr int kMaxIncludeDepth = 10;

int64_t parse_integer(std::string_view key, std::string_view text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const size_t unit_index =
      end + 1 == text.end() ? std::string_view("kmg").find(absl::ascii_tolower(*end)) : text.npos;
  const int64_t factor = unit_index == text.npos ? 1 : int64_t{1} << (10 * (unit_index + 1));
  if (error != std::errc() || (end != text.end() && factor == 1) ||
      __builtin_mul_overflow(value, factor, &value)) {
    throw Error(ErrorCode::invalid_input, "{} has the invalid value {}", key, quote_text(text));
  }
  return value;
}

bool parse_bool(std::string_view key, const std::string& text) {
  const std::string word = absl::AsciiStrToLower(text);
  if (word == "true" || word == "yes" || word == "on") {
    return true;
  }
  if (word == "false" || word == "no" || word == "off" || word.empty()) {
    return false;
  }
  return parse_integer(key, text) != 0;
}

// Whether the entry `key` of the file `path` includes another file.
bool is_active_include(std::string_view key, const Path& path, const Path& git_dir) {
  constexpr std::string_view kPrefix = "includeif.gitdir:";
  constexpr std::string_view kSuffix = ".path";
  if (!key.starts_with(kPrefix) || !key.ends_with(kSuffix) || git_dir.empty()) {
    return key == "include.path";
  }
  key.remove_prefix(kPrefix.size());
  key.remove_suffix(kSuffix.size());
  std::string glob = expand_home_directory(std::string(key));
  if (glob.starts_with("./")) {
    glob = path.parent_path().native() + glob.substr(1);
  } else if (!glob.starts_with('/')) {
    glob = "**/" + glob;
  }
  return git::match_glob(glob.ends_with('/') ? glob + "**" : glob, git_dir.native());
}

bool has_worktree_config(const Config& config) {
  return config.get_bool("extensions.worktreeConfig").value_or(false);
}

}  // namespace

Config Config::load(const GitDirectory& directory) {
  Config config;
  config.git_dir_ = directory.git_dir;
  config.add_user_files();
  config.add_file(directory.common_dir / "config");
  if (has_worktree_config(config)) {
    config.add_file(directory.git_dir / "config.worktree");
  }
  config.add_environment();
  return config;
}

Config Config::load_global() {
  Config config;
  config.add_user_files();
  config.add_environment();
  return config;
}

Config Config::load_file(const Path& path) {
  Config config;
  config.add_file(path);
  return config;
}

void Config::add_user_files() {
  if (!parse_bool("GIT_CONFIG_NOSYSTEM",
                  find_environment_variable("GIT_CONFIG_NOSYSTEM").value_or(""))) {
    add_file(find_environment_variable("GIT_CONFIG_SYSTEM").value_or("/etc/gitconfig"));
  }
  if (const auto path = find_environment_variable("GIT_CONFIG_GLOBAL")) {
    add_file(*path);
    return;
  }
  add_file(get_user_config_directory() / "git/config");
  add_file(expand_home_directory("~/.gitconfig"));
}

void Config::add_file(const Path& path, int include_depth) {
  if (include_depth > kMaxIncludeDepth) {
    throw Error(ErrorCode::invalid_input, "config includes nest deeper than {} at {}",
                kMaxIncludeDepth, quote_text(path.native()));
  }
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    return;
  }
  const Bytes text = read_file(path);
  std::vector<ConfigEntry> entries;
  try {
    entries = parse_config(text);
  } catch (const Error& error) {
    throw Error(error.get_code(), "config file {}, {}", quote_text(path.native()), error.what());
  }
  for (const ConfigEntry& entry : entries) {
    entries_.push_back(entry);
    if (entry.value && is_active_include(entry.key, path, git_dir_)) {
      add_file(path.parent_path() / expand_home_directory(*entry.value), include_depth + 1);
    }
  }
}

void Config::add_environment() {
  const uint64_t count =
      parse_unsigned(find_environment_variable("GIT_CONFIG_COUNT").value_or("")).value_or(0);
  for (uint64_t index = 0; index < count; ++index) {
    const auto key = find_environment_variable(fmt::format("GIT_CONFIG_KEY_{}", index));
    if (!key) {
      throw Error(ErrorCode::invalid_input, "GIT_CONFIG_KEY_{} is not set", index);
    }
    entries_.push_back({normalize_config_key(*key),
                        find_environment_variable(fmt::format("GIT_CONFIG_VALUE_{}", index))});
  }
  std::ranges::move(
      parse_config_parameters(find_environment_variable("GIT_CONFIG_PARAMETERS").value_or("")),
      std::back_inserter(entries_));
}

const ConfigEntry* Config::find_last(const std::string& key) const {
  const auto entry = std::ranges::find(entries_.rbegin(), entries_.rend(),
                                       normalize_config_key(key), &ConfigEntry::key);
  return entry != entries_.rend() ? &*entry : nullptr;
}

std::optional<std::string> Config::get_string(const std::string& key) const {
  const ConfigEntry* entry = find_last(key);
  return entry != nullptr ? std::optional(entry->value.value_or("true")) : std::nullopt;
}

std::optional<Path> Config::get_path(const std::string& key) const {
  const std::optional<std::string> value = get_string(key);
  return value ? std::optional<Path>(expand_home_directory(*value)) : std::nullopt;
}

std::optional<bool> Config::get_bool(const std::string& key) const {
  const auto text = get_string(key);
  return text ? std::optional(parse_bool(key, *text)) : std::nullopt;
}

std::optional<int64_t> Config::get_integer(const std::string& key) const {
  const auto text = get_string(key);
  return text ? std::optional(parse_integer(key, *text)) : std::nullopt;
}

std::vector<std::string> Config::get_all(const std::string& key) const {
  const std::string normalized_key = normalize_config_key(key);
  std::vector<std::string> values;
  for (auto& [found_key, value] : list(normalized_key)) {
    if (found_key == normalized_key) {
      values.push_back(std::move(value));
    }
  }
  return values;
}

std::vector<std::pair<std::string, std::string>> Config::list(std::string_view prefix) const {
  std::vector<std::pair<std::string, std::string>> pairs;
  for (const ConfigEntry& entry : entries_) {
    if (entry.key.starts_with(prefix)) {
      pairs.emplace_back(entry.key, entry.value.value_or("true"));
    }
  }
  return pairs;
}

void update_config(const GitDirectory& directory, const std::vector<ConfigChange>& changes,
                   ConfigScope scope) {
  Path path = directory.common_dir / "config";
  if (scope == ConfigScope::worktree && has_worktree_config(Config::load_file(path))) {
    path = directory.git_dir / "config.worktree";
  }
  LockSet locks(directory);
  locks.acquire(path);
  const Bytes old_text = read_file_if_exists(path).value_or("");
  Bytes text = old_text;
  for (const ConfigChange& change : changes) {
    text = replace_config_values(std::move(text), change.key, change.values);
  }
  if (text != old_text) {
    locks.replace_file(path, text);
  }
}

}  // namespace weir::client
