#include "git/ref_name.h"

#include <algorithm>
#include <ranges>

#include "util/error.h"
#include "util/text.h"

namespace weir::git {
namespace {

// A client stores a ref as a file, and first as a file with the suffix ".lock".
constexpr size_t kMaxComponentBytes = 250;

bool is_forbidden(unsigned char character) {
  return character <= ' ' || character == 0x7f || character == '~' || character == '^' ||
         character == ':' || character == '?' || character == '*' || character == '[' ||
         character == '\\';
}

std::optional<std::string> find_defect(std::string_view name) {
  const auto contains = [&](std::string_view text) { return name.find(text) != name.npos; };
  if (name.size() > kMaxRefNameBytes) {
    return fmt::format("it is longer than {} bytes", kMaxRefNameBytes);
  }
  if (!name.starts_with("refs/")) {
    return "it does not start with 'refs/'";
  }
  if (std::ranges::any_of(name, is_forbidden)) {
    return "it contains a space, a control character or one of ~^:?*[\\";
  }
  if (contains("..") || contains("@{")) {
    return "it contains '..' or '@{'";
  }
  if (contains("//") || name.ends_with('/')) {
    return "a component is empty";
  }
  if (contains("/.") || name.ends_with('.')) {
    return "a component starts with '.', or the name ends with it";
  }
  if (contains(".lock/") || name.ends_with(".lock")) {
    return "a component ends with '.lock'";
  }
  return std::nullopt;
}

std::optional<std::string> find_publishing_defect(std::string_view name) {
  if (std::ranges::count(name, '/') < 2) {
    return "it needs two components after 'refs/', as in refs/heads/NAME";
  }
  for (const auto component : std::views::split(name, '/')) {
    if (component.size() > kMaxComponentBytes) {
      return fmt::format("a component is longer than {} bytes", kMaxComponentBytes);
    }
  }
  if (name == "refs/heads/HEAD" || name.starts_with("refs/heads/HEAD/")) {
    return "in every clone it would collide with refs/remotes/origin/HEAD";
  }
  return std::nullopt;
}

// Returns one text that `glob` matches, if any ref name does.
std::string replace_wildcards(std::string_view glob) {
  std::string text;
  for (size_t index = 0; index < glob.size(); ++index) {
    const char character = glob[index];
    // A class has at least one character, which may be ']'.
    const size_t class_end = character == '[' ? glob.find(']', index + 2) : glob.npos;
    if (character == '\\' && index + 1 < glob.size()) {
      text += glob[++index];
    } else if (class_end != glob.npos) {
      text += 'x';
      index = class_end;
    } else if (character == '{') {
      throw Error(ErrorCode::invalid_input,
                  "invalid pattern {}: '{{' is no wildcard, so pass one pattern for each "
                  "alternative, or write '\\{{' for the character",
                  quote_text(glob));
    } else {
      text += character == '*' || character == '?' ? 'x' : character;
    }
  }
  return text;
}

}  // namespace

bool is_valid_ref_name(std::string_view name) {
  return !find_defect(name);
}

void check_ref_name(std::string_view name) {
  if (const auto defect = find_defect(name)) {
    throw Error(ErrorCode::invalid_input, "invalid ref name {}: {}", quote_text(name), *defect);
  }
}

void check_published_ref_name(std::string_view name) {
  check_ref_name(name);
  if (const auto defect = find_publishing_defect(name)) {
    throw Error(ErrorCode::invalid_input, "invalid ref name {}: {}", quote_text(name), *defect);
  }
}

void check_ref_glob(std::string_view glob) {
  if (const auto defect = find_defect(replace_wildcards(glob) + "/x")) {
    throw Error(ErrorCode::invalid_input, "pattern {} can match no ref: without its wildcards, {}",
                quote_text(glob), *defect);
  }
}

}  // namespace weir::git
