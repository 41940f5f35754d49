#pragma once

#include <toml++/toml.h>

#include <set>

#include "platform/file.h"
#include "util/clock.h"
#include "util/error.h"

namespace weir::server {

// Throws invalid_input, naming `path` and the line, if `text` is not valid TOML.
toml::table parse_toml(const Path& path, std::string_view text);

// Typed access to a configuration file by dotted keys, such as "etcd.client_port" and
// "voters[0].name". Each `read` method leaves `value` unchanged if the key is absent, and throws
// invalid_input, naming the file, the line and the key, if the key's value is not acceptable.
class ConfigTable {
 public:
  // `text` is the content of `path`.
  ConfigTable(const Path& path, std::string_view text);

  void read_flag(const std::string& key, bool& value);
  void read_text(const std::string& key, std::string& value);
  // A relative path is taken from the directory of the file.
  void read_path(const std::string& key, Path& value);
  // Positive, with a unit: "500ms", "14d".
  void read_duration(const std::string& key, Milliseconds& value);
  // An integer, or text with a unit: "20GiB".
  void read_byte_count(const std::string& key, uint64_t& value);

  // A positive integer that fits in `value`.
  template <std::unsigned_integral Integer>
  void read_count(const std::string& key, Integer& value) {
    value = find_count(key, std::numeric_limits<Integer>::max()).value_or(value);
  }

  // Text that `parse` converts. An Error from `parse` becomes the cause.
  template <typename Value, typename Parse>
  void read_parsed(const std::string& key, Value& value, const Parse& parse) {
    if (const std::optional<std::string> text = find_text(key)) {
      try {
        value = parse(*text);
      } catch (const Error& error) {
        fail(key, error.what());
      }
    }
  }

  // An array of such texts. It appends to `values`.
  template <typename Value, typename Parse>
  void read_parsed_list(const std::string& key, std::vector<Value>& values, const Parse& parse) {
    const size_t element_count = get_element_count(key);
    for (size_t index = 0; index < element_count; ++index) {
      std::optional<Value> value;
      read_parsed(fmt::format("{}[{}]", key, index), value, parse);
      values.push_back(value.value());
    }
  }

  // The number of tables in the array `key`.
  size_t get_table_count(const std::string& key);

  // Returns the top-level table `name` as TOML, or an empty string if there is none.
  std::string format_table(const std::string& name, std::string_view omitted_key) const;

  bool has_key(const std::string& key) const { return static_cast<bool>(root_.at_path(key)); }
  void require_key(const std::string& key) const;
  // Throws for the first key that no method has asked for, which is probably misspelt.
  void reject_unknown_keys() const;
  [[noreturn]] void fail(const std::string& key, std::string_view cause) const;

 private:
  const toml::node* find_node(const std::string& key);
  size_t get_element_count(const std::string& key);
  std::optional<std::string> find_text(const std::string& key);
  std::optional<uint64_t> find_count(const std::string& key, uint64_t max_value);
  void reject_unknown_keys_below(const std::string& key, const toml::node& node) const;

  const Path path_;
  const toml::table root_;
  std::set<std::string> known_keys_;
};

}  // namespace weir::server
