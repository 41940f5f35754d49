#include "util/json_parser.h"

#include "util/error.h"

namespace weir {
namespace {

void check_depth(const nlohmann::json& value, size_t depth) {
  if (!value.is_structured()) {
    return;
  }
  if (depth > kMaxJsonDepth) {
    throw Error(ErrorCode::limit_exceeded, "the JSON text has more than {} levels of nesting",
                kMaxJsonDepth);
  }
  for (const nlohmann::json& element : value) {
    check_depth(element, depth + 1);
  }
}

}  // namespace

// The parser and the destructor do not recurse. A parser callback could stop sooner, but with one
// the library scans the enclosing array at the end of each object.
nlohmann::json parse_json(std::string_view text) {
  nlohmann::json value = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  check_depth(value, 1);
  return value;
}

std::string get_json_string(const nlohmann::json& value, std::string_view name) {
  const auto field = value.find(name);
  return field != value.end() && field->is_string() ? field->get<std::string>() : "";
}

}  // namespace weir
