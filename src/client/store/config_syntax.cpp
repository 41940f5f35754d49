#include "client/store/config_syntax.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

bool is_name_character(char character) {
  return absl::ascii_isalnum(character) || character == '-';
}

bool is_blank(char character) {
  return character == ' ' || character == '\t' || character == '\r';
}

class ConfigParser {
 public:
  explicit ConfigParser(std::string_view text)
      : text_(text), position_(text.size() - strip_byte_order_mark(text).size()) {}

  std::vector<ConfigEntry> parse() {
    std::vector<ConfigEntry> entries;
    while (position_ < text_.size()) {
      const size_t begin_offset = position_;
      skip_blanks();
      if (peek() == '[') {
        parse_section_header();
      } else if (absl::ascii_isalpha(peek())) {
        entries.push_back(parse_entry(begin_offset));
      } else {
        finish_line();
      }
    }
    return entries;
  }

 private:
  // The end of the text reads as line feeds, and CRLF as one line feed.
  char peek() const {
    const bool is_line_end = position_ >= text_.size() || text_.substr(position_, 2) == "\r\n";
    return is_line_end ? '\n' : text_[position_];
  }

  char take() {
    const char character = peek();
    if (position_ < text_.size()) {
      position_ += character == text_[position_] ? 1 : 2;
    }
    return character;
  }

  void expect(char expected) {
    if (peek() != expected) {
      fail(fmt::format("expected {}", quote_text({&expected, 1})));
    }
    take();
  }

  void skip_blanks() {
    while (is_blank(peek())) {
      take();
    }
  }

  bool is_at_comment() const { return peek() == '#' || peek() == ';'; }

  void finish_line() {
    if (is_at_comment()) {
      position_ = std::min(text_.find('\n', position_), text_.size());
    }
    expect('\n');
  }

  void parse_section_header() {
    expect('[');
    section_.clear();
    while (is_name_character(peek()) || peek() == '.') {
      section_ += absl::ascii_tolower(take());
    }
    if (is_blank(peek())) {
      skip_blanks();
      expect('"');
      section_ += '.';
      while (peek() != '"' && peek() != '\n') {
        const char character = take();
        section_ += character == '\\' ? take() : character;
      }
      expect('"');
    }
    expect(']');
  }

  ConfigEntry parse_entry(size_t begin_offset) {
    ConfigEntry entry{.key = section_ + '.', .begin_offset = begin_offset};
    while (is_name_character(peek())) {
      entry.key += absl::ascii_tolower(take());
    }
    skip_blanks();
    if (peek() == '=') {
      take();
      entry.value = parse_value();
    }
    finish_line();
    entry.end_offset = position_;
    return entry;
  }

  std::string parse_value() {
    std::string value;
    size_t trimmed_size = 0;  // Without unquoted trailing blanks.
    bool is_quoted = false;
    while (peek() != '\n' && (is_quoted || !is_at_comment())) {
      const char character = take();
      if (!is_quoted && is_blank(character)) {
        value.append(value.empty() ? 0 : 1, character);
        continue;
      }
      if (character == '"') {
        is_quoted = !is_quoted;
      } else if (character == '\\') {
        value += parse_escape();
      } else {
        value += character;
      }
      trimmed_size = value.size();
    }
    if (is_quoted) {
      fail("a quotation mark is not closed");
    }
    return value.substr(0, trimmed_size);
  }

  // An escaped line feed continues the value on the next line.
  std::string_view parse_escape() {
    const size_t index = std::string_view("ntb\\\"\n").find(take());
    if (index == std::string_view::npos) {
      fail("unknown escape sequence");
    }
    return std::string_view("\n\t\b\\\"").substr(index, 1);
  }

  [[noreturn]] void fail(std::string_view cause) const {
    throw Error(ErrorCode::invalid_input, "line {}: {}",
                std::ranges::count(text_.substr(0, position_), '\n') + 1, cause);
  }

  std::string_view text_;
  size_t position_;
  std::string section_;  // With the subsection, if any.
};

// Removes one word in a shell's single quotes from `text`. Within it, '\X' stands for X.
std::string take_quoted_word(std::string_view& text) {
  std::string word;
  while (text.starts_with('\'') && text.find('\'', 1) != text.npos) {
    const size_t end = text.find('\'', 1);
    word += text.substr(1, end - 1);
    text.remove_prefix(end + 1);
    if (text.size() >= 2 && text.starts_with('\\')) {
      word += text[1];
      text.remove_prefix(2);
    }
  }
  return word;
}

std::string escape_string(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (character == '"' || character == '\\' || character == '\n') {
      escaped += '\\';
    }
    escaped += character == '\n' ? 'n' : character;
  }
  return escaped;
}

std::string format_entry(std::string_view name, std::string_view value) {
  const bool needs_quotes =
      value.find_first_of("#;\t\r") != value.npos || value.starts_with(' ') || value.ends_with(' ');
  return fmt::format("\t{0} = {1}{2}{1}\n", name, needs_quotes ? "\"" : "", escape_string(value));
}

std::string format_section_header(std::string_view section) {
  const size_t dot = section.find('.');
  if (dot == section.npos) {
    return fmt::format("[{}]\n", section);
  }
  return fmt::format("[{} \"{}\"]\n", section.substr(0, dot),
                     escape_string(section.substr(dot + 1)));
}

std::string_view get_section(std::string_view key) {
  return key.substr(0, key.rfind('.'));
}

void check_key(std::string_view key) {
  const auto is_name = [](std::string_view name) {
    return !name.empty() && std::ranges::all_of(name, is_name_character);
  };
  const std::string_view name = key.substr(key.rfind('.') + 1);
  if (name.size() == key.size() || !is_name(name) || !absl::ascii_isalpha(name.front()) ||
      !is_name(key.substr(0, key.find('.'))) || key.find('\n') != key.npos) {
    throw Error(ErrorCode::invalid_input, "{} is not a config key", quote_text(key));
  }
}

}  // namespace

std::string normalize_config_key(std::string_view key) {
  std::string normalized(key);
  const size_t section_end = key.find('.');
  const size_t name_start = key.rfind('.');
  for (size_t index = 0; index < key.size(); ++index) {
    if (index < section_end || index > name_start) {
      normalized[index] = absl::ascii_tolower(key[index]);
    }
  }
  return normalized;
}

std::vector<ConfigEntry> parse_config(std::string_view text) {
  return ConfigParser(text).parse();
}

std::vector<ConfigEntry> parse_config_parameters(std::string_view text) {
  std::vector<ConfigEntry> entries;
  while (text.find_first_not_of(' ') != text.npos) {
    text.remove_prefix(text.find_first_not_of(' '));
    ConfigEntry entry{.key = take_quoted_word(text)};
    if (entry.key.empty()) {
      throw Error(ErrorCode::invalid_input, "GIT_CONFIG_PARAMETERS is malformed");
    }
    if (text.starts_with('=')) {  // 'KEY'='VALUE' or 'KEY'=
      text.remove_prefix(1);
      entry.value = text.starts_with('\'') ? std::optional(take_quoted_word(text)) : std::nullopt;
    } else if (const size_t equals = entry.key.find('='); equals != text.npos) {  // 'KEY=VALUE'
      entry.value = entry.key.substr(equals + 1);
      entry.key.resize(equals);
    }
    entry.key = normalize_config_key(entry.key);
    entries.push_back(std::move(entry));
  }
  return entries;
}

std::string replace_config_values(std::string text, std::string_view key,
                                  const std::vector<std::string>& values) {
  check_key(key);
  if (!text.empty() && !text.ends_with('\n')) {
    text += '\n';
  }
  // A value that continues past the last line would take the next line in.
  if (text.ends_with("\\\n") || text.ends_with("\\\r\n")) {
    text += '\n';
  }
  std::string lines;
  for (const std::string& value : values) {
    lines += format_entry(key.substr(key.rfind('.') + 1), value);
  }
  // Backwards, so that an edit does not move the entries that are still to be visited.
  const std::string normalized_key = normalize_config_key(key);
  const std::vector<ConfigEntry> entries = parse_config(text);
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    if (get_section(entry->key) == get_section(normalized_key)) {
      text.insert(entry->end_offset, std::exchange(lines, {}));
    }
    if (entry->key == normalized_key) {
      text.erase(entry->begin_offset, entry->end_offset - entry->begin_offset);
    }
  }
  return lines.empty() ? text : text + format_section_header(get_section(key)) + lines;
}

}  // namespace weir::client
