// The positional messages have the bytes that release 0.1.0 sends and accepts.

#include <gtest/gtest.h>

#include "util/bytes.h"
#include "wire/checkout.h"
#include "wire/large_files.h"
#include "wire/prefetch.h"
#include "wire/promises.h"
#include "wire/records.h"
#include "wire/refs.h"

namespace weir::wire {
namespace {

constexpr git::HashAlgorithm kSha1 = git::HashAlgorithm::sha1;

git::ObjectId make_id(char byte) {
  return git::ObjectId::from_bytes(Bytes(git::get_hash_size(kSha1), byte));
}

// `checksum` is compute_checksum() of the released encoding.
template <typename Message>
void expect_released_bytes(const Message& message, uint64_t checksum) {
  const Bytes encoded = message.encode();
  EXPECT_EQ(compute_checksum(encoded), checksum);
  EXPECT_EQ(Message::decode(encoded).encode(), encoded);
}

TEST(ReleasedBytesTest, EveryMessageIsUnchanged) {
  const git::ObjectId first = make_id('a');
  const git::ObjectId second = make_id('b');
  const std::chrono::seconds retention(1000);
  const git::Manifest manifest{{{second, 300}}, 7};
  expect_released_bytes(RefsRequest{{"refs/heads/", ""}}, 0x0f54e13e5eafb88e);
  expect_released_bytes(RefList{kSha1, 300, retention, "a", {{"a", first}, {"b", second, first}}},
                        0x7d1cf4af72de3063);
  expect_released_bytes(NodeList{{"http://a:1", "http://b:2"}}, 0xf4c59366797f0c34);
  expect_released_bytes(HistoryRequest{kSha1, {first}, {second}, "tree:0", true},
                        0xa4be6e7f678b1784);
  expect_released_bytes(HistoryPlan{kSha1, {{"key", 5, 900, SliceKind::blobs}}, {{first, 300}}},
                        0xa7bc5f2b2c14163a);
  expect_released_bytes(CheckoutRequest{first, second, {{"x/y"}}, false}, 0xca52bc840bb772ef);
  expect_released_bytes(ObjectsRequest{kSha1, {{first}, {second, first}}}, 0x53b8f9e8db5e2ced);
  expect_released_bytes(SurveyRequest{kSha1, {first}, {second}}, 0xf7b5372b2dbde365);
  expect_released_bytes(Survey{300, 900, {{std::nullopt, false}, {0, true}}}, 0x3d080e611652ceee);
  expect_released_bytes(PinRequest{kSha1, {first}, true}, 0xf60efe23e0d63c90);
  expect_released_bytes(PinResponse{kSha1, retention, {first}, {second}}, 0x25d7075b07d94fe9);
  expect_released_bytes(PrefetchRequest{kSha1, {first}, second, 300}, 0xb2ed3bd3d8dc5da3);
  expect_released_bytes(PrefetchPlan{kSha1, {std::nullopt, git::ObjectType::blob}, {{first, 300}}},
                        0x61fe6ad27a5367ab);
  expect_released_bytes(IdList{kSha1, {first, second}}, 0xbf866bc0f6b86532);
  expect_released_bytes(BlobList{kSha1, {{first, manifest}}}, 0x2c1f41003181ba2b);
  const Bytes prefix = encode_blob_prefix({first, 900, manifest.chunks});
  EXPECT_EQ(compute_checksum(prefix), 0x97f8c77bf4de32eeU);
  EXPECT_EQ(encode_blob_prefix(decode_blob_prefix(prefix)), prefix);
}

}  // namespace
}  // namespace weir::wire
