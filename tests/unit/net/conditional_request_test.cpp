#include "net/conditional_request.h"

#include <gmock/gmock.h>

namespace weir::net {
namespace {

ContentSelection select_of_ten_bytes(const Headers& headers) {
  return select_content(headers, R"("a")", 10);
}

TEST(ConditionalRequest, SelectsOneRangeWithinTheContent) {
  const std::vector<std::pair<std::string_view, ContentSelection>> cases = {
      {"bytes=0-0", {206, 0, 1}},
      {"bytes=2-5", {206, 2, 4}},
      {"bytes=2-", {206, 2, 8}},
      {"bytes=9-18446744073709551615", {206, 9, 1}},
      {"bytes=-3", {206, 7, 3}},
      {"bytes=-30", {206, 0, 10}},
      {"bytes=10-", {416}},
      {"bytes=-0", {416}},
      {"bytes=5-2", {200, 0, 10}},
      {"bytes=-", {200, 0, 10}},
      {"bytes=0-1,4-5", {200, 0, 10}},
      {"lines=0-1", {200, 0, 10}},
  };
  for (const auto& [range, expected] : cases) {
    EXPECT_EQ(select_of_ten_bytes({{"Range", range}}), expected) << range;
  }
  EXPECT_EQ(select_content({{"Range", "bytes=0-"}}, R"("a")", 0).status, 416);
}

TEST(ConditionalRequest, ComparesWeakTagsOnlyForIfNoneMatch) {
  EXPECT_EQ(select_of_ten_bytes({{"If-None-Match", R"("b", W/"a")"}}).status, 304);
  EXPECT_EQ(select_of_ten_bytes({{"If-None-Match", R"("b")"}}).status, 200);
  EXPECT_EQ(select_of_ten_bytes({{"If-Match", R"("b", "a")"}}).status, 200);
  EXPECT_EQ(select_of_ten_bytes({{"If-Match", R"(W/"a")"}}).status, 412);
  EXPECT_EQ(select_of_ten_bytes({{"Range", "bytes=1-"}, {"If-Range", R"("a")"}}).status, 206);
  EXPECT_EQ(select_of_ten_bytes({{"Range", "bytes=1-"}, {"If-Range", R"(W/"a")"}}).status, 200);
}

}  // namespace
}  // namespace weir::net
