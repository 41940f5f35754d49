#pragma once

#include <map>

#include "client/store/config.h"
#include "client/workspace/attributes/attribute_file.h"
#include "client/workspace/attributes/conversion.h"
#include "client/workspace/index/index.h"

namespace weir::client {

// What the attributes depend on besides the tracked .gitattributes files.
struct AttributeSettings {
  std::string global_rules;   // The system's and the user's attribute files.
  std::string local_rules;    // info/attributes, which overrides every other file.
  bool detects_text = false;  // core.autocrlf is true or input.
  bool prefers_crlf = false;  // From core.autocrlf and core.eol.

  static AttributeSettings load(const GitDirectory& directory, const Config& config);
};

// Maps paths to conversions, by the .gitattributes files of one index. Thread-safe.
class Attributes {
 public:
  // An attribute file that `objects` lacks counts as empty.
  Attributes(const AttributeSettings& settings, const Index& index,
             const git::ObjectReader& objects);

  Conversion get_conversion(std::string_view path) const;

 private:
  // The attributes of one path. Each name occurs once, with its value of highest precedence.
  using Assignments = std::vector<const Attribute*>;

  void add_macros(const AttributeFile& file);
  void apply_file(const AttributeFile& file, std::string_view relative_path,
                  Assignments& assignments) const;
  void assign(const std::vector<Attribute>& attributes, Assignments& assignments) const;

  const bool detects_text_;
  const bool prefers_crlf_;
  const AttributeFile global_file_;
  const AttributeFile local_file_;
  std::map<std::string, AttributeFile, std::less<>> files_by_prefix_;
  std::map<std::string, std::vector<Attribute>> macros_;
};

}  // namespace weir::client
