#include "util/codec.h"

#include <rapidcheck.h>

#include "support/error_matchers.h"

namespace weir {
namespace {

TEST(CodecTest, RoundTripsAndRejectsEveryTruncation) {
  EXPECT_TRUE(rc::check([](uint64_t number, uint32_t fixed, const std::string& text) {
    Bytes encoded;
    Encoder encoder(encoded);
    encoder.write_varint(number);
    encoder.write_fixed(fixed);
    encoder.write_string(text);
    const auto decode = [](ByteView input) {
      Decoder decoder(input, "sample");
      return std::tuple{decoder.read_varint(), decoder.read_fixed<uint32_t>(),
                        std::string(decoder.read_string())};
    };
    RC_ASSERT(decode(encoded) == std::tuple(number, fixed, text));
    for (size_t size = 0; size < encoded.size(); ++size) {
      RC_ASSERT_THROWS_AS(decode(ByteView(encoded).substr(0, size)), Error);
    }
  }));
}

TEST(CodecTest, NamesTheCause) {
  const Bytes overlong(11, '\xff');
  EXPECT_THAT([&] { Decoder(overlong, "sample").read_varint(); },
              ThrowsError(ErrorCode::invalid_input, "exceeds 64 bits"));
  EXPECT_THAT([] { Decoder("\x7f", "sample").read_count(); },
              ThrowsError(ErrorCode::invalid_input, "element count 127"));
  EXPECT_THAT([] { Decoder("\x02", "sample", ErrorCode::corruption).expect_version(1); },
              ThrowsError(ErrorCode::corruption, "invalid sample: version 2"));
}

}  // namespace
}  // namespace weir
