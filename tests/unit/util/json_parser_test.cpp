#include "util/json_parser.h"

#include <gtest/gtest.h>

#include "util/error.h"

namespace weir {
namespace {

std::string make_nested_arrays(size_t depth) {
  return std::string(depth, '[') + std::string(depth, ']');
}

TEST(ParseJson, AcceptsNestingUpToTheLimit) {
  EXPECT_TRUE(parse_json(make_nested_arrays(kMaxJsonDepth)).is_array());
  EXPECT_THROW(parse_json(make_nested_arrays(kMaxJsonDepth + 1)), Error);
  EXPECT_THROW(parse_json(R"({"a": 1, "b": )" + make_nested_arrays(500'000) + "}"), Error);
}

TEST(ParseJson, DiscardsInvalidText) {
  EXPECT_TRUE(parse_json("").is_discarded());
  EXPECT_TRUE(parse_json(std::string(500'000, '[')).is_discarded());
}

}  // namespace
}  // namespace weir
