#include "util/text.h"

#include "support/error_matchers.h"

namespace weir {
namespace {

TEST(TextTest, ParsesQuantities) {
  EXPECT_EQ(parse_byte_count("10 MiB"), 10 * kMebibyte);
  EXPECT_EQ(parse_byte_count("64k"), 65536);
  EXPECT_EQ(format_byte_count(1536 * kMebibyte), "1.5 GiB");
  EXPECT_EQ(parse_duration("14d"), std::chrono::days(14));
  EXPECT_EQ(format_duration(std::chrono::seconds(90)), "90s");
  for (const char* text : {"", "14", "-1s", "1.5h", "3M", "2w", "99999999999999999d"}) {
    EXPECT_THAT([&] { parse_duration(text); }, ThrowsError(ErrorCode::invalid_input, text));
  }
}

TEST(TextTest, EscapesControlCharacters) {
  EXPECT_EQ(quote_text("a\n\x1b[0mé"), "'a\\x0a\\x1b[0mé'");
  EXPECT_EQ(escape_text("\u009b2J \u2028 \u20ac"), "\\xc2\\x9b2J \\xe2\\x80\\xa8 \u20ac");
  EXPECT_EQ(escape_lines("a\r\n\tb\x1b"), "a\\x0d\n\tb\\x1b");
}

TEST(TextTest, SplitsLinesAsSavedOnAnySystem) {
  EXPECT_THAT(split_trimmed_lines("\xef\xbb\xbf"
                                  "a \r\n\r\n\tb\rc\n"),
              testing::ElementsAre("a", "", "b", "c"));
}

TEST(TextTest, DecodesHexStrictly) {
  EXPECT_EQ(decode_hex("00fF"), Bytes("\0\xff", 2));
  EXPECT_EQ(decode_hex("0"), std::nullopt);
  EXPECT_EQ(decode_hex("0g"), std::nullopt);
}

}  // namespace
}  // namespace weir
