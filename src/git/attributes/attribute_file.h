// One file in the syntax of gitattributes(5).

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "git/patterns.h"

namespace weir::git {

struct Attribute {
  enum class State : uint8_t { unspecified, set, unset, has_value };

  std::string name;
  State state = State::unspecified;
  std::string value;  // Empty unless `state` is has_value.
};

struct AttributeFile {
  struct Rule {
    PathPattern pattern;
    std::vector<Attribute> attributes;
  };
  struct Macro {
    std::string name;
    std::vector<Attribute> attributes;
  };

  std::vector<Rule> rules;
  std::vector<Macro> macros;

  // Skips the lines that Git skips: negated patterns, invalid names and overlong lines.
  // With `ignores_case`, the patterns match paths that were converted to lower case.
  static AttributeFile parse(std::string_view text, bool ignores_case);
};

}  // namespace weir::git
