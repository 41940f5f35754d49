#include "git/profiles/named_profiles.h"

#include <algorithm>
#include <set>

#include "git/attributes/conversion.h"
#include "git/object_walk.h"
#include "git/tree_diff.h"
#include "util/error.h"
#include "util/suggestion.h"
#include "util/text.h"

namespace weir::git {
namespace {

constexpr std::string_view kIncludeDirective = "%include";
constexpr std::string_view kRootFilesDirective = "%root-files";

std::string parse_include(std::string_view line) {
  const size_t separator = line.find_first_of(" \t");
  if (line.substr(0, separator) != kIncludeDirective || separator == std::string_view::npos) {
    throw Error(ErrorCode::invalid_input, "expected '{} NAME', but found {}", kIncludeDirective,
                quote_text(line));
  }
  return unquote_c_string(line.substr(line.find_first_not_of(" \t", separator)));
}

void parse_directive(std::string_view line, size_t line_number, Selection& selection) {
  try {
    const std::string_view directive = strip_profile_comment(line);
    if (directive == kRootFilesDirective) {
      selection.allows_no_directory = true;
    } else {
      selection.profile_names.push_back(parse_include(directive));
    }
  } catch (const Error& error) {
    throw Error(error.get_code(), "line {}: {}", line_number, error.what());
  }
}

Selection parse_text(std::string_view text) {
  Selection selection;
  std::string directory_lines;  // With the line numbers of `text`.
  size_t line_number = 0;
  for (const std::string_view line : split_trimmed_lines(text)) {
    ++line_number;
    if (line.starts_with('%')) {
      parse_directive(line, line_number, selection);
    } else {
      directory_lines.append(line);
    }
    directory_lines.push_back('\n');
  }
  selection.directories = SparseProfile::parse(directory_lines);
  return selection;
}

}  // namespace

Selection Selection::parse(ByteView content, std::string_view file_name) {
  try {
    return parse_text(decode_user_text(content));
  } catch (const Error& error) {
    throw Error(error.get_code(), "{}: {}", quote_text(file_name), error.what());
  }
}

void Selection::add(const Selection& other) {
  allows_no_directory |= other.allows_no_directory;
  for (const std::string& name : other.profile_names) {
    if (std::ranges::count(profile_names, name) == 0) {
      profile_names.push_back(name);
    }
  }
  std::vector<std::string> all = directories.get_directories();
  std::ranges::copy(other.directories.get_directories(), std::back_inserter(all));
  directories = SparseProfile::from_directories(std::move(all));
}

std::vector<std::string> ProfileReader::list_names() const {
  std::vector<std::string> names;
  const auto directory = find_path(objects_, tree_, kProfileDirectory);
  if (directory && directory->mode == kModeTree) {
    diff_trees(objects_, ObjectId(objects_.get_algorithm()), directory->id,
               [&](const TreeChange& change) {
                 if (change.new_entry->is_blob()) {
                   names.emplace_back(change.path);
                 }
                 return true;
               });
  }
  return names;
}

Selection ProfileReader::read_profile(const std::string& name) const {
  const std::string path = fmt::format("{}/{}", kProfileDirectory, name);
  const std::optional<PathEntry> file = find_path(objects_, tree_, path);
  const bool is_file = file && (file->mode == kModeFile || file->mode == kModeExecutable);
  if (!is_file || name != escape_text(name)) {
    std::vector<std::string> names = list_names();
    const std::string suggestion = suggest_name(name, names);
    throw Error(ErrorCode::not_found, "there is no profile {}{}; {}/ has{}", quote_text(name),
                suggestion, kProfileDirectory, names.empty() ? " none" : ":" + format_list(names));
  }
  const Bytes content = objects_.read(file->id, ObjectType::blob);
  if (content.size() > kMaxProfileBytes) {
    throw Error(ErrorCode::limit_exceeded, "{} is larger than {}", quote_text(path),
                format_byte_count(kMaxProfileBytes));
  }
  return Selection::parse(content, path);
}

SparseProfile ProfileReader::resolve(const Selection& selection) const {
  std::vector<std::string> directories = selection.directories.get_directories();
  std::vector<std::string> pending = selection.profile_names;
  std::set<std::string> included;
  while (!pending.empty()) {
    const auto [name, is_new] = included.insert(std::move(pending.back()));
    pending.pop_back();
    if (included.size() > kMaxIncludedProfiles) {
      throw Error(ErrorCode::limit_exceeded, "more than {} profiles are included",
                  kMaxIncludedProfiles);
    }
    if (is_new) {
      const Selection profile = read_profile(*name);
      std::ranges::copy(profile.profile_names, std::back_inserter(pending));
      std::ranges::copy(profile.directories.get_directories(), std::back_inserter(directories));
    }
  }
  return SparseProfile::from_directories(std::move(directories));
}

}  // namespace weir::git
