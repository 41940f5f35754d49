#include "client/store/config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

#include "client/store/git_command.h"
#include "client/store/lock_file.h"
#include "platform/file_system.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Keeps Git from reading the repository around the current directory.
constexpr char kNoRepository[] = "GIT_DIR=/weir-no-repository";

Bytes run_git_config(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "config");
  return run_git(Path(), {.arguments = std::move(arguments), .added_environment = {kNoRepository}});
}

// Puts the section and the name in lower case. A subsection is case-sensitive.
std::string normalize_key(std::string key) {
  const size_t section_end = key.find('.');
  const size_t name_start = key.rfind('.');
  for (size_t index = 0; index < key.size(); ++index) {
    if (index < section_end || index > name_start) {
      key[index] = absl::ascii_tolower(key[index]);
    }
  }
  return key;
}

std::optional<int64_t> try_parse_integer(const std::string& text) {
  char* end = nullptr;
  errno = 0;
  int64_t value = std::strtoll(text.c_str(), &end, 0);
  const std::string_view unit = end;
  const size_t unit_index =
      unit.size() == 1 ? std::string_view("kmg").find(absl::ascii_tolower(*end)) : text.npos;
  const int64_t factor = unit_index == text.npos ? 1 : int64_t{1} << (10 * (unit_index + 1));
  if (errno != 0 || unit.size() == text.size() || (!unit.empty() && factor == 1) ||
      __builtin_mul_overflow(value, factor, &value)) {
    return std::nullopt;
  }
  return value;
}

template <typename Parse>
auto parse_value(const std::string& key, const std::optional<std::string>& text, Parse parse) {
  const auto value = text ? parse(*text) : std::nullopt;
  if (text && !value) {
    throw Error(ErrorCode::invalid_input, "{} has the invalid value {}", key, quote_text(*text));
  }
  return value;
}

std::string quote_config_text(const std::string& text) {
  return '"' + absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}) + '"';
}

std::string format_section_header(const std::string& section) {
  const size_t dot = section.find('.');
  if (section.find('\n') != section.npos) {
    throw Error(ErrorCode::invalid_input, "{} is not a config section", quote_text(section));
  }
  return dot == section.npos ? fmt::format("[{}]\n", section)
                             : fmt::format("[{} {}]\n", section.substr(0, dot),
                                           quote_config_text(section.substr(dot + 1)));
}

// Returns new sections that hold the values of `changes`.
std::string format_sections(const std::vector<ConfigChange>& changes) {
  std::string text;
  std::string last_section;
  for (const auto& [key, values] : changes) {
    const std::string section = key.substr(0, key.rfind('.'));
    for (const std::string& value : values) {
      if (std::exchange(last_section, section) != section) {
        text += format_section_header(section);
      }
      const bool is_plain = value.find_first_of(" #;\t\r\n\"\\") == value.npos;
      text += fmt::format("\t{} = {}\n", key.substr(section.size() + 1),
                          is_plain ? value : quote_config_text(value));
    }
  }
  return text;
}

// Git edits a copy, because it neither syncs the file nor recovers its lock after a crash. New keys
// are appended here, which saves a process for each.
Bytes edit_config(const Path& path, const Config& old_config, std::vector<ConfigChange> changes) {
  const Path copy = path.string() + ".weir";
  remove_file(copy);
  remove_file(copy.string() + ".lock");
  write_file(copy, read_file_if_exists(path).value_or(""), kPrivatePermissions);
  for (auto& [key, values] : changes) {
    if (old_config.get_all(key).empty()) {
      continue;
    }
    if (values.size() == 1) {
      run_git_config({"--file", copy, "--replace-all", "--", key, values.front()});
      values.clear();
    } else {
      run_git_config({"--file", copy, "--unset-all", "--", key});
    }
  }
  Bytes text = read_file(copy);
  remove_file(copy);
  // The blank line ends a last line that has no line feed, or that ends with a backslash.
  const std::string sections = format_sections(changes);
  return sections.empty() || text.empty() ? text + sections : text + '\n' + sections;
}

Config load_file_if_exists(const Path& path) {
  return Config::load_file(exists(path) ? path : "/dev/null");
}

}  // namespace

Config::Config(const std::string& listing) {
  for (const absl::string_view entry : absl::StrSplit(listing, '\0', absl::SkipEmpty())) {
    const size_t key_size = entry.find('\n');
    entries_.emplace_back(entry.substr(0, key_size),
                          key_size == entry.npos ? "true" : entry.substr(key_size + 1));
  }
}

Config Config::load(const GitDirectory& directory) {
  return Config(run_git(directory, {{"config", "--null", "--list"}}));
}

Config Config::discover() {
  return Config(run_git(Path(), {{"config", "--null", "--list"}}));
}

Config Config::load_global() {
  return Config(run_git_config({"--null", "--list"}));
}

Config Config::load_file(const Path& path) {
  return Config(run_git_config({"--null", "--list", "--file", path}));
}

std::optional<std::string> Config::get_string(const std::string& key) const {
  std::vector<std::string> values = get_all(key);
  return values.empty() ? std::nullopt : std::optional(std::move(values.back()));
}

std::optional<Path> Config::get_path(const std::string& key) const {
  const std::optional<std::string> value = get_string(key);
  if (!value || value->find_first_of("~%:") != 0) {
    return value;
  }
  const Bytes output = run_git_config(
      {"--null", "--type=path", "--file=/dev/null", "--default", *value, "--get", "--", key});
  return output.substr(0, output.find('\0'));
}

std::optional<bool> Config::get_bool(const std::string& key) const {
  return parse_value(key, get_string(key), try_parse_config_bool);
}

std::optional<int64_t> Config::get_integer(const std::string& key) const {
  return parse_value(key, get_string(key), try_parse_integer);
}

std::vector<std::string> Config::get_all(const std::string& key) const {
  const std::string normalized_key = normalize_key(key);
  std::vector<std::string> values;
  for (const auto& [found_key, value] : entries_) {
    if (found_key == normalized_key) {
      values.push_back(value);
    }
  }
  return values;
}

std::vector<std::pair<std::string, std::string>> Config::list(std::string_view prefix) const {
  std::vector<std::pair<std::string, std::string>> pairs;
  std::ranges::copy_if(entries_, std::back_inserter(pairs),
                       [&](const auto& entry) { return entry.first.starts_with(prefix); });
  return pairs;
}

std::optional<bool> try_parse_config_bool(std::string_view text) {
  const std::string word = absl::AsciiStrToLower(std::string(text));
  if (word == "true" || word == "yes" || word == "on") {
    return true;
  }
  if (word == "false" || word == "no" || word == "off" || word.empty()) {
    return false;
  }
  const std::optional<int64_t> number = try_parse_integer(word);
  return number ? std::optional(*number != 0) : std::nullopt;
}

SharingRule get_sharing_rule(const Config& config) {
  constexpr Permissions kGroupBits = 0660;
  constexpr Permissions kEverybodyBits = 0664;
  const std::string value = config.get_string("core.sharedRepository").value_or("umask");
  if (value == "all" || value == "world" || value == "everybody" || value == "2") {
    return {.bits = kEverybodyBits};
  }
  Permissions mode = 0;
  const char* const end = value.data() + value.size();
  if (std::from_chars(value.data(), end, mode, 8).ptr == end && (mode & 0600) == 0600) {
    return {.bits = mode & 0666, .is_exact = true};
  }
  if (value == "umask" || try_parse_config_bool(value) == false) {
    return {};
  }
  if (value == "group" || (mode <= 1 && try_parse_config_bool(value) == true)) {
    return {.bits = kGroupBits};
  }
  throw Error(ErrorCode::invalid_input, "core.sharedRepository has the invalid value {}",
              quote_text(value));
}

void update_config(const GitDirectory& directory, const std::vector<ConfigChange>& changes,
                   ConfigScope scope) {
  LockSet locks(directory);
  Path path = directory.common_dir / "config";
  locks.acquire(path);
  Config old_config = load_file_if_exists(path);
  if (scope == ConfigScope::main_worktree ||
      (scope == ConfigScope::worktree &&
       old_config.get_bool("extensions.worktreeConfig") == true)) {
    path = (scope == ConfigScope::worktree ? directory.git_dir : directory.common_dir) /
           "config.worktree";
    locks.acquire(path);
    old_config = load_file_if_exists(path);
  }
  std::vector<ConfigChange> differences = changes;
  std::erase_if(differences, [&](const ConfigChange& change) {
    return old_config.get_all(change.key) == change.values;
  });
  if (!differences.empty()) {
    locks.replace_file(path, edit_config(path, old_config, std::move(differences)));
  }
}

void sync_config(const GitDirectory& directory) {
  for (const char* name : {"config", "config.worktree"}) {
    sync_entry_if_exists(directory.common_dir / name);
  }
  sync_directory(directory.common_dir);
}

}  // namespace weir::client
