#include "git/delta.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "git/compression.h"
#include "support/error_matchers.h"
#include "support/random_content.h"

namespace weir::git {
namespace {

using namespace std::string_literals;

constexpr size_t kNoLimit = std::numeric_limits<size_t>::max();

size_t get_verified_delta_size(ByteView base, ByteView target) {
  const Bytes delta = encode_delta(base, target, kNoLimit).value();
  EXPECT_TRUE(apply_delta(base, delta) == target);
  return delta.size();
}

// Joins pieces from a small pool, so that several results share repeated and overlapping text.
Bytes generate_text(const std::vector<std::string>& pool) {
  Bytes text;
  for (const Bytes& piece : *rc::gen::container<std::vector<Bytes>>(rc::gen::elementOf(pool))) {
    text += piece;
  }
  return text;
}

RC_GTEST_PROP(DeltaTest, AComposedDeltaHasTheEffectOfBoth, ()) {
  const auto pool = *rc::gen::nonEmpty<std::vector<std::string>>();
  const Bytes base = generate_text(pool);
  const Bytes middle = generate_text(pool) + "middle";
  const Bytes target = generate_text(pool) + "target";
  const Bytes composed = compose_deltas(encode_delta(base, middle, kNoLimit).value(),
                                        encode_delta(middle, target, kNoLimit).value());
  RC_ASSERT(apply_delta(base, composed) == target);
}

TEST(DeltaTest, RefusesToComposeDeltasThatDoNotFollowEachOther) {
  const Bytes delta = encode_delta("short", "much longer", kNoLimit).value();
  EXPECT_THAT([&] { compose_deltas(delta, delta); },
              ThrowsError(ErrorCode::invalid_input, "its base has 11 bytes, not 5"));
}

RC_GTEST_PROP(DeltaTest, RoundTripsRearrangedText, ()) {
  const auto pool = *rc::gen::nonEmpty<std::vector<std::string>>();
  const Bytes base = generate_text(pool);
  const Bytes target = generate_text(pool);
  RC_PRE(!target.empty());
  const Bytes delta = encode_delta(base, target, kNoLimit).value();
  RC_ASSERT(apply_delta(base, delta) == target);
  RC_ASSERT(!encode_delta(base, target, delta.size() - 1));
}

TEST(DeltaTest, CostsLittleMoreThanTheEdits) {
  const Bytes base = generate_incompressible(1, 20 * kMebibyte);
  EXPECT_LT(get_verified_delta_size(base, base), 30);
  EXPECT_LT(get_verified_delta_size(base, base.substr(70001) + base.substr(0, 70001)), 50);

  Bytes edited = base;
  edited.insert(100, generate_incompressible(2, 100000));
  edited.erase(5 * kMebibyte, 333);
  edited.replace(9 * kMebibyte, 10, "ten bytes!");
  EXPECT_LT(get_verified_delta_size(base, edited), 101000);

  const Bytes zeros(kMebibyte, '\0');
  EXPECT_LT(get_verified_delta_size("a" + zeros + "b", "c" + zeros + zeros + "d"), 50);
}

TEST(DeltaTest, FindsNoDeltaBetweenUnrelatedInputs) {
  EXPECT_EQ(
      encode_delta(generate_incompressible(1, 50000), generate_incompressible(2, 50000), 25000),
      std::nullopt);
  EXPECT_EQ(encode_delta("base", "", kNoLimit), std::nullopt);
}

TEST(DeltaTest, RejectsMalformedDeltas) {
  const std::vector<std::pair<Bytes, std::string>> cases = {
      {"\x05\x01\x01z", "base has 4 bytes"},
      {"\x04\x01\x00"s, "reserved"},
      {"\x04\x02\x91\x03\x02", "past the end"},
      {"\x04\x01\x02yz", "longer"},
      {"\x04\x02\x01z", "shorter"},
      {"\x04\x02\x02z", "truncated"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { apply_delta("base", test_case.first); },
                ThrowsError(ErrorCode::invalid_input, test_case.second));
  }
  EXPECT_THAT([] { apply_delta("base", "\x04\xff\xff\xff\xff\x7f"); },
              ThrowsError(ErrorCode::limit_exceeded));
}

TEST(CompressionTest, OneShotAndStreamingFormsReadEachOther) {
  for (const size_t size : {0UL, 1UL, 70000UL, 5 * kMebibyte}) {
    const Bytes data = generate_incompressible(1, size / 2) + Bytes(size - size / 2, 'a');
    for (const int level : {kNoCompression, kFastCompression}) {
      Bytes one_shot;
      append_deflated(one_shot, data, level);
      Bytes inflated;
      MemorySink inflated_sink(inflated);
      EXPECT_EQ(inflate_to_sink(one_shot + "next", size, inflated_sink), one_shot.size());
      EXPECT_TRUE(inflated == data);

      Bytes streamed;
      MemorySink streamed_sink(streamed);
      Deflater deflater(streamed_sink, level);
      deflater.write(data);
      deflater.finish();
      EXPECT_TRUE(inflate_bytes(streamed, size) == data);
    }
  }
}

TEST(CompressionTest, RejectsAWrongSizeOrATruncatedStream) {
  CallbackSink discard([](ByteView) {});
  for (const size_t size : {100UL, 5 * kMebibyte}) {
    Bytes stream;
    append_deflated(stream, Bytes(size, 'a'));
    const auto is_rejected = ThrowsError(ErrorCode::invalid_input);
    EXPECT_THAT([&] { inflate_to_sink(stream, size - 1, discard); }, is_rejected);
    EXPECT_THAT([&] { inflate_to_sink(stream, size + 1, discard); }, is_rejected);
    EXPECT_THAT([&] { inflate_to_sink(stream.substr(0, stream.size() - 1), size, discard); },
                is_rejected);
    EXPECT_THAT([&] { inflate_bytes(stream, uint64_t{1} << 60); }, is_rejected);
  }
}

TEST(Inflater, ChecksTheTrailerHoweverTheInputIsSplit) {
  const Bytes content(1000, 'a');
  Bytes stream;
  append_deflated(stream, content);
  const auto inflate_in_pieces = [&](size_t piece_size) {
    Inflater inflater;
    Bytes output(content.size(), '\0');
    for (size_t offset = 0; offset < stream.size(); offset += piece_size) {
      ByteView piece = ByteView(stream).substr(offset, piece_size);
      inflater.inflate(piece, output);
    }
    return inflater.is_finished();
  };
  for (size_t piece_size = 1; piece_size <= stream.size(); ++piece_size) {
    EXPECT_TRUE(inflate_in_pieces(piece_size));
    stream[stream.size() - 4] ^= 1;
    EXPECT_THAT([&] { inflate_in_pieces(piece_size); }, ThrowsError(ErrorCode::invalid_input));
    stream[stream.size() - 4] ^= 1;
  }
}

}  // namespace
}  // namespace weir::git
