#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <map>
#include <mutex>

#include "git/attributes/attribute_file.h"
#include "git/attributes/conversion.h"

namespace weir::git {

inline constexpr char kAttributeFileName[] = ".gitattributes";

// What the attributes depend on besides the .gitattributes files.
struct ExternalAttributes {
  std::string global_rules;   // The system's and the user's attribute files.
  std::string local_rules;    // info/attributes, which overrides every other file.
  bool detects_text = false;  // core.autocrlf is true or input.
  bool prefers_crlf = false;  // From core.autocrlf and core.eol.
  bool ignores_case = false;  // core.ignoreCase
};

// Maps paths to conversions. It reads the .gitattributes file of a directory when a path below it
// is first looked up. Thread-safe.
class Attributes {
 public:
  // Returns the content of the .gitattributes file at `path`, or nullopt if there is none.
  using FileReader = std::function<std::optional<Bytes>(const std::string& path)>;

  Attributes(const ExternalAttributes& settings, FileReader read_file);

  Conversion get_conversion(std::string_view path) const;
  // Whether the attribute `name` is set, without a value.
  bool is_set(std::string_view name, std::string_view path, bool is_directory) const;

 private:
  // The attributes of one path. Each name occurs once, with its value of highest precedence.
  using Assignments = std::vector<const Attribute*>;

  struct DirectoryRules {
    AttributeFile file;
    size_t prefix_size = 0;
    const DirectoryRules* ancestor = nullptr;  // The nearest one that has a rule.
  };

  const DirectoryRules& get_rules(std::string_view prefix) const;
  AttributeFile parse_file(std::string_view text) const;
  Assignments get_assignments(std::string_view path, bool is_directory) const;
  void apply_file(const AttributeFile& file, std::string_view relative_path, bool is_directory,
                  Assignments& assignments) const;
  void assign(const std::vector<Attribute>& attributes, Assignments& assignments) const;

  const bool detects_text_;
  const bool prefers_crlf_;
  const bool ignores_case_;
  const FileReader read_file_;
  const AttributeFile global_file_;
  const AttributeFile local_file_;
  std::map<std::string, std::vector<Attribute>> macros_;

  mutable std::mutex mutex_;
  mutable absl::node_hash_map<std::string, DirectoryRules> rules_by_prefix_;
};

}  // namespace weir::git
