#include "git/attributes/attribute_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "util/text.h"

namespace weir::git {
namespace {

constexpr std::string_view kBlanks = " \t\r";
constexpr std::string_view kMacroPrefix = "[attr]";
constexpr size_t kMaxLineBytes = 2048;

// Removes the next word from `line` and returns it. It is empty at the end of the line.
std::string_view take_word(std::string_view& line) {
  line.remove_prefix(std::min(line.find_first_not_of(kBlanks), line.size()));
  const std::string_view word = line.substr(0, line.find_first_of(kBlanks));
  line.remove_prefix(word.size());
  return word;
}

// A pattern may be a quoted string with C escapes.
std::string take_pattern(std::string_view& line) {
  size_t end = 1;
  while (line.starts_with('"') && end < line.size() && line[end] != '"') {
    end += line[end] == '\\' ? 2 : 1;
  }
  std::string pattern;
  if (line.starts_with('"') && end < line.size() &&
      absl::CUnescape({line.data() + 1, end - 1}, &pattern)) {
    line.remove_prefix(end + 1);
    return pattern;
  }
  return std::string(take_word(line));
}

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.front() != '-' && std::ranges::all_of(name, [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '.' ||
           character == '_';
  });
}

Attribute parse_attribute(std::string_view word) {
  const size_t separator = word.find('=');
  const std::string_view name = word.substr(0, separator);
  if (word.starts_with('-') || word.starts_with('!')) {
    return {std::string(name.substr(1)),
            word.starts_with('-') ? Attribute::State::unset : Attribute::State::unspecified};
  }
  if (separator == std::string_view::npos) {
    return {std::string(name), Attribute::State::set};
  }
  return {std::string(name), Attribute::State::has_value, std::string(word.substr(separator + 1))};
}

}  // namespace

AttributeFile AttributeFile::parse(std::string_view text, bool ignores_case) {
  AttributeFile file;
  for (std::string_view line : split_trimmed_lines(text)) {
    if (line.empty() || line.starts_with('#') || line.size() >= kMaxLineBytes) {
      continue;
    }
    const std::string pattern = take_pattern(line);
    std::vector<Attribute> attributes;
    for (std::string_view word = take_word(line); !word.empty(); word = take_word(line)) {
      attributes.push_back(parse_attribute(word));
    }
    if (pattern.starts_with('!') ||
        !std::ranges::all_of(attributes, is_valid_name, &Attribute::name)) {
      continue;
    }
    if (pattern.starts_with(kMacroPrefix) && pattern != kMacroPrefix) {
      file.macros.push_back({pattern.substr(kMacroPrefix.size()), std::move(attributes)});
    } else {
      file.rules.push_back({PathPattern(ignores_case ? absl::AsciiStrToLower(pattern) : pattern),
                            std::move(attributes)});
    }
  }
  return file;
}

}  // namespace weir::git
