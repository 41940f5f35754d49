#include "server/node/config_table.h"

#include <sstream>

#include "git/attributes/conversion.h"
#include "util/text.h"

namespace weir::server {
namespace {

// A name in quotes is one key, and must not match the path that it spells.
std::string format_key(std::string_view name) {
  return name.find_first_of(".[") == name.npos ? std::string(name) : fmt::format("\"{}\"", name);
}

}  // namespace

toml::table parse_toml(const Path& path, std::string_view text) {
  try {
    return toml::parse(strip_byte_order_mark(git::decode_user_text(text)));
  } catch (const toml::parse_error& error) {
    throw Error(ErrorCode::invalid_input, "{}:{}: {}", path.string(), error.source().begin.line,
                escape_text(error.description()));
  }
}

ConfigTable::ConfigTable(const Path& path, std::string_view text)
    : path_(path), root_(parse_toml(path, text)) {}

void ConfigTable::read_flag(const std::string& key, bool& value) {
  if (const toml::node* node = find_node(key)) {
    if (!node->is_boolean()) {
      fail(key, "expected true or false");
    }
    value = node->as_boolean()->get();
  }
}

void ConfigTable::read_text(const std::string& key, std::string& value) {
  value = find_text(key).value_or(value);
}

void ConfigTable::read_path(const std::string& key, Path& value) {
  if (const std::optional<std::string> text = find_text(key)) {
    // The file's author and the service usually have different home directories.
    if (text->starts_with('~')) {
      fail(key,
           "a leading ~ is not expanded; expected an absolute path, or one relative to this file");
    }
    value = (absolute(path_).parent_path() / *text).lexically_normal();
  }
}

void ConfigTable::read_duration(const std::string& key, Milliseconds& value) {
  read_parsed(key, value, [](std::string_view text) {
    const Milliseconds duration = parse_duration(text);
    if (duration.count() <= 0) {
      throw Error(ErrorCode::invalid_input, "expected a positive duration");
    }
    return duration;
  });
}

void ConfigTable::read_byte_count(const std::string& key, uint64_t& value) {
  const toml::node* node = find_node(key);
  if (node == nullptr || !node->is_integer()) {
    read_parsed(key, value, parse_byte_count);
  } else if (node->as_integer()->get() < 0) {
    fail(key, "expected a size that is not negative");
  } else {
    value = node->as_integer()->get();
  }
}

size_t ConfigTable::get_table_count(const std::string& key) {
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_array_of_tables()) {
    fail(key, fmt::format("expected tables that each start with [[{}]]", key));
  }
  return node != nullptr ? node->as_array()->size() : 0;
}

size_t ConfigTable::get_element_count(const std::string& key) {
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_array()) {
    fail(key, "expected an array in brackets");
  }
  return node != nullptr ? node->as_array()->size() : 0;
}

std::string ConfigTable::format_table(const std::string& name, std::string_view omitted_key) const {
  const toml::table* table = root_.get_as<toml::table>(name);
  if (table == nullptr) {
    return "";
  }
  toml::table copy = *table;
  copy.erase(omitted_key);
  std::ostringstream text;
  text << toml::table{{name, std::move(copy)}};
  return text.str();
}

void ConfigTable::require_key(const std::string& key) const {
  if (!has_key(key)) {
    fail(key, "this key is required");
  }
}

void ConfigTable::reject_unknown_keys() const {
  for (const auto& [name, node] : root_) {
    reject_unknown_keys_below(format_key(name), node);
  }
}

void ConfigTable::fail(const std::string& key, std::string_view cause) const {
  const toml::node* node = root_.at_path(key).node();
  const std::string line = node != nullptr ? fmt::format(":{}", node->source().begin.line) : "";
  throw Error(ErrorCode::invalid_input, "{}{}: {}: {}", path_.string(), line, escape_text(key),
              cause);
}

const toml::node* ConfigTable::find_node(const std::string& key) {
  known_keys_.insert(key);
  return root_.at_path(key).node();
}

std::optional<std::string> ConfigTable::find_text(const std::string& key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  if (!node->is_string() || node->as_string()->get().empty()) {
    fail(key, "expected text in quotes that is not empty");
  }
  return node->as_string()->get();
}

std::optional<uint64_t> ConfigTable::find_count(const std::string& key, uint64_t max_value) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  const int64_t value = node->is_integer() ? node->as_integer()->get() : 0;
  if (value < 1 || static_cast<uint64_t>(value) > max_value) {
    fail(key, fmt::format("expected an integer from 1 to {}", max_value));
  }
  return value;
}

void ConfigTable::reject_unknown_keys_below(const std::string& key, const toml::node& node) const {
  if (const toml::table* table = node.as_table(); table != nullptr && !known_keys_.contains(key)) {
    for (const auto& [name, child] : *table) {
      reject_unknown_keys_below(fmt::format("{}.{}", key, format_key(name)), child);
    }
  } else if (!known_keys_.contains(key)) {
    fail(key, "this key is not known");
  } else if (node.is_array_of_tables()) {
    for (size_t index = 0; index < node.as_array()->size(); ++index) {
      reject_unknown_keys_below(fmt::format("{}[{}]", key, index), *node.as_array()->get(index));
    }
  }
}

}  // namespace weir::server
