#include "git/sparse_profile.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "util/error.h"
#include "util/text.h"

namespace weir::git {
namespace {

constexpr size_t kNone = std::string_view::npos;
constexpr std::string_view kGlobCharacters = "*?[\\";
constexpr std::string_view kEverythingPattern = "/*";
constexpr std::string_view kNoRootDirectoryPattern = "!/*/";

std::string_view get_parent(std::string_view path) {
  const size_t separator = path.rfind('/');
  return path.substr(0, separator == kNone ? 0 : separator);
}

std::string normalize_directory(std::string_view directory) {
  const auto fail = [&](std::string_view cause) {
    throw Error(ErrorCode::invalid_input, "directory {} has {}", quote_text(directory), cause);
  };
  if (std::ranges::any_of(directory, [](unsigned char byte) { return byte < ' '; })) {
    fail("a control character");
  }
  std::string_view remaining = directory.substr(0, directory.find_last_not_of('/') + 1);
  remaining.remove_prefix(remaining.starts_with('/') ? 1 : 0);
  std::string normalized;
  while (!remaining.empty()) {
    const std::string_view name = remaining.substr(0, remaining.find('/'));
    remaining.remove_prefix(std::min(name.size() + 1, remaining.size()));
    if (name.empty() || name == "..") {
      fail("an empty or '..' component");
    }
    if (name != ".") {
      normalized.append(normalized.empty() ? "" : "/").append(name);
    }
  }
  return normalized;
}

// Returns the size of the C string literal at the start of `line`, or 0 if there is none.
size_t get_quoted_size(std::string_view line) {
  for (size_t index = 1; line.starts_with('"') && index < line.size(); ++index) {
    if (line[index] == '"') {
      return index + 1;
    }
    index += line[index] == '\\' ? 1 : 0;
  }
  return 0;
}

std::string parse_quoted_directory(std::string_view line) {
  const std::string directory = unquote_c_string(line);
  // A Windows path such as "src\tools" has an invalid escape, or that of a control character.
  if (get_quoted_size(line) != line.size() || directory == line || directory.empty() ||
      std::ranges::any_of(directory, absl::ascii_iscntrl)) {
    throw Error(ErrorCode::invalid_input,
                "{} is not one path in Git's quoted form; remove the quotes, or use '/' between "
                "the names",
                quote_text(line));
  }
  return normalize_directory(directory);
}

std::string parse_profile_line(std::string_view line) {
  if (line.starts_with('"')) {
    return parse_quoted_directory(line);
  }
  if (line.starts_with('!') || line.find_first_of("*?") != kNone) {
    throw Error(ErrorCode::invalid_input, "{} is a pattern, but a profile lists directories",
                quote_text(line));
  }
  std::string directory(line);
  std::ranges::replace(directory, '\\', '/');
  return normalize_directory(directory);
}

std::string escape_glob(std::string_view directory) {
  std::string escaped;
  for (const char character : directory) {
    if (kGlobCharacters.find(character) != kNone) {
      escaped += '\\';
    }
    escaped += character;
  }
  return escaped;
}

// Returns the directory in the pattern `prefix` DIRECTORY `suffix`, unless it has another form.
std::optional<std::string> parse_cone_pattern(std::string_view line, std::string_view prefix,
                                              std::string_view suffix) {
  if (line.size() <= prefix.size() + suffix.size() || !line.starts_with(prefix) ||
      !line.ends_with(suffix)) {
    return std::nullopt;
  }
  line = line.substr(prefix.size(), line.size() - prefix.size() - suffix.size());
  std::string directory;
  for (size_t index = 0; index < line.size(); ++index) {
    if (line[index] == '\\' && index + 1 < line.size()) {
      ++index;
    } else if (kGlobCharacters.find(line[index]) != kNone) {
      return std::nullopt;
    }
    directory += line[index];
  }
  return directory;
}

}  // namespace

std::string_view strip_profile_comment(std::string_view line) {
  if (line.starts_with('#')) {
    return {};
  }
  for (size_t index = line.find('#', get_quoted_size(line)); index != kNone;
       index = line.find('#', index + 1)) {
    const char next = index + 1 < line.size() ? line[index + 1] : ' ';
    if (!absl::ascii_isblank(line[index - 1]) || absl::ascii_isdigit(next)) {
      continue;
    }
    if (!absl::ascii_isblank(next) && next != '#') {
      throw Error(ErrorCode::invalid_input,
                  "{} is ambiguous; put a space after '#' for a comment, or double quotes around a "
                  "path that contains it",
                  quote_text(line));
    }
    return line.substr(0, line.find_last_not_of(" \t", index - 1) + 1);
  }
  return line;
}

SparseProfile SparseProfile::from_directories(std::vector<std::string> directories) {
  if (directories.size() > kMaxProfileDirectories) {
    throw Error(ErrorCode::limit_exceeded, "a profile lists {} directories; the limit is {}",
                directories.size(), kMaxProfileDirectories);
  }
  std::ranges::transform(directories, directories.begin(), normalize_directory);
  std::ranges::sort(directories);
  SparseProfile profile;
  profile.directories_.clear();
  // An ancestor sorts before its descendants.
  for (std::string& directory : directories) {
    if (!profile.is_in_listed_directory(directory)) {
      profile.directories_.push_back(std::move(directory));
    }
  }
  return profile;
}

SparseProfile SparseProfile::parse(std::string_view text) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    throw Error(ErrorCode::invalid_input, "the profile is encoded as UTF-16; save it as UTF-8");
  }
  std::vector<std::string> directories;
  size_t line_number = 0;
  for (const std::string_view line : split_trimmed_lines(text)) {
    ++line_number;
    try {
      if (const std::string_view content = strip_profile_comment(line); !content.empty()) {
        directories.push_back(parse_profile_line(content));
      }
    } catch (const Error& error) {
      throw Error(error.get_code(), "line {}: {}", line_number, error.what());
    }
  }
  return from_directories(std::move(directories));
}

std::optional<SparseProfile> SparseProfile::parse_sparse_checkout(std::string_view text) {
  std::vector<std::string_view> lines = split_trimmed_lines(text);
  std::erase_if(lines, [](std::string_view line) { return line.empty() || line[0] == '#'; });
  if (lines.size() == 1 && lines[0] == kEverythingPattern) {
    return SparseProfile();
  }
  if (lines.size() < 2 || lines[0] != kEverythingPattern || lines[1] != kNoRootDirectoryPattern) {
    return std::nullopt;
  }
  std::set<std::string> directories;
  std::set<std::string> parents;
  for (const std::string_view line : std::span(lines).subspan(2)) {
    if (auto directory = parse_cone_pattern(line, "/", "/")) {
      directories.insert(std::move(*directory));
    } else if (auto parent = parse_cone_pattern(line, "!/", "/*/")) {
      directories.erase(*parent);
      parents.insert(std::move(*parent));
    } else {
      return std::nullopt;
    }
  }
  SparseProfile profile = from_directories({directories.begin(), directories.end()});
  // A directory with only its own files included cannot be expressed as a profile.
  const auto is_partial = [&](const std::string& parent) {
    return profile.get_coverage(parent) == Coverage::partial;
  };
  return std::ranges::all_of(parents, is_partial) ? std::optional(std::move(profile))
                                                  : std::nullopt;
}

std::string SparseProfile::to_sparse_checkout() const {
  if (is_full()) {
    return fmt::format("{}\n", kEverythingPattern);
  }
  std::set<std::string_view> parents;
  for (const std::string& directory : directories_) {
    for (auto parent = get_parent(directory); !parent.empty(); parent = get_parent(parent)) {
      parents.insert(parent);
    }
  }
  std::string text = fmt::format("{}\n{}\n", kEverythingPattern, kNoRootDirectoryPattern);
  for (const std::string_view parent : parents) {
    text += fmt::format("/{0}/\n!/{0}/*/\n", escape_glob(parent));
  }
  for (const std::string& directory : directories_) {
    text += fmt::format("/{}/\n", escape_glob(directory));
  }
  return text;
}

Coverage SparseProfile::get_coverage(std::string_view directory) const {
  if (is_in_listed_directory(directory)) {
    return Coverage::full;
  }
  if (directory.empty()) {
    return Coverage::partial;
  }
  const std::string prefix = std::string(directory) + '/';
  const auto next = std::ranges::lower_bound(directories_, prefix);
  const bool has_listed_descendant = next != directories_.end() && next->starts_with(prefix);
  return has_listed_descendant ? Coverage::partial : Coverage::none;
}

bool SparseProfile::includes_file(std::string_view path) const {
  return get_coverage(get_parent(path)) != Coverage::none;
}

bool SparseProfile::is_in_listed_directory(std::string_view directory) const {
  if (is_full()) {
    return true;
  }
  for (; !directory.empty(); directory = get_parent(directory)) {
    if (std::binary_search(directories_.begin(), directories_.end(), directory)) {
      return true;
    }
  }
  return false;
}

}  // namespace weir::git
