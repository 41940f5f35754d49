#include <gtest/gtest.h>

#include "git/hasher.h"
#include "support/error_matchers.h"
#include "wire/checkout.h"
#include "wire/prefetch.h"
#include "wire/protocol.h"
#include "wire/records.h"
#include "wire/refs.h"

namespace weir::wire {
namespace {

class MessagesTest : public testing::TestWithParam<git::HashAlgorithm> {
 protected:
  static git::ObjectId make_id(ByteView seed) { return git::hash_bytes(GetParam(), seed); }

  template <typename Message>
  static void expect_exact_decoding(const Message& message, ErrorCode code) {
    const Bytes encoded = message.encode();
    EXPECT_EQ(Message::decode(encoded), message);
    for (size_t size = 0; size < encoded.size(); ++size) {
      EXPECT_THAT([&] { Message::decode(encoded.substr(0, size)); }, ThrowsError(code)) << size;
    }
    EXPECT_THAT([&] { Message::decode(encoded + "x"); }, ThrowsError(code));
  }

  template <typename Message>
  static void expect_checked_response(const Message& message) {
    expect_exact_decoding(message, ErrorCode::corruption);
    const Bytes encoded = message.encode();
    for (size_t bit = 0; bit < encoded.size() * 8; ++bit) {
      Bytes damaged = encoded;
      damaged[bit / 8] ^= static_cast<char>(1 << (bit % 8));
      EXPECT_THAT([&] { Message::decode(damaged); }, ThrowsError(ErrorCode::corruption)) << bit;
    }
  }
};

TEST_P(MessagesTest, RequestsRoundTripAndRejectAnyOtherLength) {
  expect_exact_decoding(RefsRequest{{"refs/heads/", ""}}, ErrorCode::invalid_input);
  expect_exact_decoding(HistoryRequest{GetParam(), {make_id("a")}, {make_id("b")}, "tree:0", true},
                        ErrorCode::invalid_input);
  expect_exact_decoding(CheckoutRequest{make_id("a"), make_id("b"), {{"x/y"}}, false},
                        ErrorCode::invalid_input);
  expect_exact_decoding(CheckoutRequest{make_id("a")}, ErrorCode::invalid_input);
  expect_exact_decoding(ObjectsRequest{GetParam(), {{make_id("a")}, {make_id("b"), make_id("c")}}},
                        ErrorCode::invalid_input);
}

TEST_P(MessagesTest, ResponsesRoundTripAndDetectEveryFlippedBit) {
  expect_checked_response(RefList{
      .algorithm = GetParam(),
      .version = 3,
      .retention = std::chrono::seconds(60),
      .head_target = "refs/heads/main",
      .refs = {{"refs/heads/main", make_id("a")}, {"refs/tags/v", make_id("b"), make_id("a")}}});
  expect_checked_response(NodeList{{"http://a:1", "http://b:2"}});
  expect_checked_response(
      HistoryPlan{GetParam(), {{"key", 5, 900, SliceKind::blobs}}, {{make_id("a"), 1}}});
}

TEST_P(MessagesTest, RecordsRoundTrip) {
  const std::vector<Record> records = {
      {.id = make_id("a"), .entry = "entry bytes"},
      {.kind = RecordKind::large_blob, .id = make_id("b"), .size = 5 * kGibibyte},
      {.kind = RecordKind::expired, .id = make_id("c")},
      {.kind = RecordKind::unknown, .id = make_id("d")}};
  Bytes message = encode_records_header(GetParam());
  for (const Record& record : records) {
    append_record(message, record);
  }
  RecordReader reader(message);
  for (const Record& record : records) {
    EXPECT_EQ(reader.read_next(), record);
  }
  EXPECT_EQ(reader.read_next(), std::nullopt);
}

TEST_P(MessagesTest, DamageCannotTurnAnEntryIntoAnAbsence) {
  Bytes message = encode_records_header(GetParam());
  const size_t kind_offset = message.size();
  append_record(message, {.id = make_id("a"), .entry = "entry bytes"});
  message[kind_offset] = static_cast<char>(RecordKind::expired);
  EXPECT_THAT([&] { RecordReader(message).read_next(); }, ThrowsError(ErrorCode::corruption));
}

TEST_P(MessagesTest, PrefetchMessagesRoundTrip) {
  expect_exact_decoding(PrefetchRequest{GetParam(), {make_id("a")}, make_id("b"), 1000},
                        ErrorCode::invalid_input);
  expect_checked_response(
      PrefetchPlan{GetParam(), {git::ObjectType::tag, std::nullopt}, {{make_id("c"), 300}}});
}

TEST_P(MessagesTest, TooManyObjectsAreRefused) {
  ObjectsRequest request{GetParam()};
  request.objects.resize(kMaxObjectsPerRequest + 1, {make_id("a")});
  EXPECT_THAT([&] { ObjectsRequest::decode(request.encode()); },
              ThrowsError(ErrorCode::limit_exceeded, "4096"));
}

INSTANTIATE_TEST_SUITE_P(BothFormats, MessagesTest,
                         testing::Values(git::HashAlgorithm::sha1, git::HashAlgorithm::sha256));

}  // namespace
}  // namespace weir::wire
