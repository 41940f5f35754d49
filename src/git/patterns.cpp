#include "git/patterns.h"

#include <algorithm>
#include <array>
#include <cctype>

#include "util/cancellation_check.h"
#include "util/text.h"

namespace weir::git {
namespace {

constexpr size_t kNone = std::string_view::npos;
// Work between two cancellation checks: this many patterns, or one element of a longer glob.
constexpr size_t kPatternsPerCancellationCheck = 32;
constexpr size_t kMaxUncheckedGlobBytes = 4096;

// Returns nullopt for an unknown class.
std::optional<bool> is_in_class(std::string_view name, unsigned char character) {
  using Predicate = int (*)(int);
  static const std::array<std::pair<std::string_view, Predicate>, 12> kClasses = {{
      {"alnum", isalnum},
      {"alpha", isalpha},
      {"blank", isblank},
      {"cntrl", iscntrl},
      {"digit", isdigit},
      {"graph", isgraph},
      {"lower", islower},
      {"print", isprint},
      {"punct", ispunct},
      {"space", isspace},
      {"upper", isupper},
      {"xdigit", isxdigit},
  }};
  for (const auto& [class_name, contains] : kClasses) {
    if (class_name == name) {
      return character < 0x80 && contains(character) != 0;
    }
  }
  return std::nullopt;
}

// Removes one character, which may be escaped, from the non-empty `glob`.
std::optional<unsigned char> take_literal(std::string_view& glob) {
  if (glob.starts_with('\\')) {
    glob.remove_prefix(1);
    if (glob.empty()) {
      return std::nullopt;
    }
  }
  const unsigned char character = glob.front();
  glob.remove_prefix(1);
  return character;
}

// Removes one class, range or character of a bracket expression from the non-empty `glob`.
// Returns nullopt if it is malformed.
std::optional<bool> match_bracket_item(std::string_view& glob, unsigned char character) {
  if (glob.starts_with("[:")) {
    const size_t end = glob.find(']');
    if (end != kNone && end > 2 && glob[end - 1] == ':') {
      const std::string_view name = glob.substr(2, end - 3);
      glob.remove_prefix(end + 1);
      return is_in_class(name, character);
    }
  }
  const auto first = take_literal(glob);
  auto last = first;
  if (glob.size() >= 2 && glob[0] == '-' && glob[1] != ']') {
    glob.remove_prefix(1);
    last = take_literal(glob);
  }
  if (!last) {
    return std::nullopt;
  }
  return character == *first || (character > *first && character <= *last);
}

// `glob` starts after the opening bracket. A malformed expression matches nothing.
bool match_bracket(std::string_view& glob, unsigned char character) {
  const bool is_negated = glob.starts_with('!') || glob.starts_with('^');
  glob.remove_prefix(is_negated ? 1 : 0);
  bool is_member = false;
  do {
    const auto item_result = glob.empty() ? std::nullopt : match_bracket_item(glob, character);
    if (!item_result) {
      return false;
    }
    is_member = is_member || *item_result;
  } while (!glob.starts_with(']'));
  glob.remove_prefix(1);
  return is_member != is_negated && character != '/';
}

// Removes one element other than a star from the non-empty `glob`.
bool match_element(std::string_view& glob, unsigned char character) {
  if (glob.starts_with('?')) {
    glob.remove_prefix(1);
    return character != '/';
  }
  if (glob.starts_with('[')) {
    glob.remove_prefix(1);
    return match_bracket(glob, character);
  }
  return take_literal(glob) == character;
}

// What remains to be matched.
struct MatchState {
  std::string_view glob;
  std::string_view text;
};

std::string_view trim_unescaped_trailing_spaces(std::string_view line) {
  size_t size = 0;
  for (size_t index = 0; index < line.size(); ++index) {
    if (line[index] != ' ') {
      index += line[index] == '\\' ? 1 : 0;
      size = index + 1;
    }
  }
  return line.substr(0, size);
}

}  // namespace

// After a mismatch only the latest `*` needs to take more text, or failing that the latest `**/`.
bool match_glob(std::string_view glob, std::string_view text) {
  MatchState state{glob, text};
  std::optional<MatchState> after_star;
  std::optional<MatchState> after_double_star;
  while (!state.glob.empty() || !state.text.empty()) {
    if (glob.size() > kMaxUncheckedGlobBytes) {
      CancellationCheck::throw_if_cancelled();
    }
    if (state.glob.starts_with('*')) {
      const bool starts_component =
          state.glob.data() == glob.data() || state.glob.data()[-1] == '/';
      const size_t star_count = std::min(state.glob.find_first_not_of('*'), state.glob.size());
      state.glob.remove_prefix(star_count);
      after_star = state;
      if (star_count > 1 && starts_component && state.glob.empty()) {
        return true;
      }
      if (star_count > 1 && starts_component && state.glob.starts_with('/')) {
        state.glob.remove_prefix(1);
        after_double_star = state;
        after_star.reset();
      }
    } else if (!state.glob.empty() && !state.text.empty() &&
               match_element(state.glob, state.text.front())) {
      state.text.remove_prefix(1);
    } else if (after_star && !after_star->text.empty() && !after_star->text.starts_with('/')) {
      after_star->text.remove_prefix(1);
      state = *after_star;
    } else if (after_double_star && after_double_star->text.find('/') != kNone) {
      after_double_star->text.remove_prefix(after_double_star->text.find('/') + 1);
      state = *after_double_star;
      after_star.reset();
    } else {
      return false;
    }
  }
  return true;
}

std::string_view get_literal_prefix(std::string_view glob) {
  return glob.substr(0, glob.find_first_of("*?[\\"));
}

PathPattern::PathPattern(std::string_view line) : is_negated_(line.starts_with('!')) {
  line.remove_prefix(is_negated_ ? 1 : 0);
  is_directory_only_ = line.ends_with('/');
  line.remove_suffix(is_directory_only_ ? 1 : 0);
  is_basename_only_ = line.find('/') == kNone;
  line.remove_prefix(line.starts_with('/') ? 1 : 0);
  glob_ = line;
  literal_prefix_size_ = get_literal_prefix(line).size();
}

bool PathPattern::matches(std::string_view path, bool is_directory) const {
  if (is_directory_only_ && !is_directory) {
    return false;
  }
  if (is_basename_only_) {
    path.remove_prefix(path.rfind('/') + 1);
  }
  if (literal_prefix_size_ == glob_.size()) {
    return path == glob_;
  }
  return path.starts_with(std::string_view(glob_).substr(0, literal_prefix_size_)) &&
         match_glob(glob_, path);
}

PatternList PatternList::parse(std::string_view text) {
  PatternList list;
  text = strip_byte_order_mark(text);
  while (!text.empty()) {
    std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    line.remove_suffix(line.ends_with('\r') ? 1 : 0);
    line = trim_unescaped_trailing_spaces(line);
    if (!line.empty() && !line.starts_with('#')) {
      list.patterns_.emplace_back(line);
    }
  }
  return list;
}

std::optional<bool> PatternList::match(std::string_view path, bool is_directory) const {
  CancellationCheck::throw_if_cancelled();
  for (auto pattern = patterns_.rbegin(); pattern != patterns_.rend(); ++pattern) {
    if ((pattern - patterns_.rbegin() + 1) % kPatternsPerCancellationCheck == 0) {
      CancellationCheck::throw_if_cancelled();
    }
    if (pattern->matches(path, is_directory)) {
      return !pattern->is_negated();
    }
  }
  return std::nullopt;
}

bool PatternList::selects_file(std::string_view path) const {
  std::optional<bool> result = match(path, false);
  while (!result && path.find('/') != kNone) {
    path = path.substr(0, path.rfind('/'));
    result = match(path, true);
  }
  return result.value_or(false);
}

}  // namespace weir::git
