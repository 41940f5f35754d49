#include "client/workspace/index/index.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "git/hasher.h"
#include "support/error_matchers.h"

namespace weir::client {
namespace {

constexpr auto kAlgorithm = git::HashAlgorithm::sha1;

git::ObjectId make_id(std::string_view text, git::HashAlgorithm algorithm = kAlgorithm) {
  return git::hash_bytes(algorithm, text);
}

Index make_index(const std::set<std::string>& paths) {
  Index index;
  for (const std::string& path : paths) {
    index.entries.push_back({.path = path, .id = make_id(path)});
  }
  return index;
}

Bytes replace_checksum(Bytes body) {
  return body.append(make_id(body).get_bytes());
}

Bytes encode_without_checksum(const Index& index) {
  const Bytes data = index.encode(kAlgorithm);
  return data.substr(0, data.size() - git::get_hash_size(kAlgorithm));
}

RC_GTEST_PROP(IndexTest, RoundTrips, (bool is_sha256, bool compresses_paths)) {
  const auto algorithm = is_sha256 ? git::HashAlgorithm::sha256 : kAlgorithm;
  const auto paths = *rc::gen::container<std::set<std::string>>(
      rc::gen::nonEmpty(rc::gen::container<std::string>(rc::gen::element('a', 'b', '/', '\xff'))));
  Index index;
  for (const std::string& path : paths) {
    index.entries.push_back({.path = path,
                             .id = make_id(path, algorithm),
                             .mode = path.ends_with('/') ? git::kModeTree : git::kModeExecutable,
                             .stage = *rc::gen::inRange<uint8_t>(0, 4),
                             .skips_worktree = *rc::gen::arbitrary<bool>(),
                             .is_intent_to_add = *rc::gen::arbitrary<bool>(),
                             .is_assumed_unchanged = *rc::gen::arbitrary<bool>(),
                             .stat = {1, 2, 3, 4, 5, 6, 7, 8, *rc::gen::arbitrary<uint32_t>()}});
  }
  index.cache_tree.children = {{"a", make_id("a", algorithm), 3}, {"b"}};
  RC_ASSERT(Index::decode(index.encode(algorithm, {.compresses_paths = compresses_paths}),
                          algorithm) == index);
}

TEST(IndexTest, RoundTripsPathsLongerThanTheLengthField) {
  const Index index = make_index({std::string(20000, 'a'), "b"});
  EXPECT_EQ(Index::decode(index.encode(kAlgorithm), kAlgorithm), index);
}

TEST(IndexTest, RejectsEveryTruncationOfAnEntry) {
  const Bytes body = encode_without_checksum(make_index({"file"}));
  for (size_t size = 0; size <= body.find("file") + 4; ++size) {
    EXPECT_THAT([&] { Index::decode(replace_checksum(body.substr(0, size)), kAlgorithm); },
                ThrowsError(ErrorCode::corruption));
  }
}

TEST(IndexTest, RejectsAWrongChecksumAndAcceptsAZeroOne) {
  const Index index = make_index({"file"});
  const Bytes body = encode_without_checksum(index);
  EXPECT_THAT([&] { Index::decode(body + Bytes(20, 'x'), kAlgorithm); },
              ThrowsError(ErrorCode::corruption, "checksum"));
  EXPECT_EQ(Index::decode(body + Bytes(20, '\0'), kAlgorithm), index);
}

TEST(IndexTest, SkipsOptionalExtensionsAndNamesRequiredOnes) {
  const Index index = make_index({"file"});
  const auto decode_with = [&](const Bytes& name) {
    return Index::decode(replace_checksum(encode_without_checksum(index) + name + Bytes(4, '\0')),
                         kAlgorithm);
  };
  EXPECT_EQ(decode_with("UNTR"), index);
  EXPECT_THAT([&] { decode_with("link"); },
              ThrowsError(ErrorCode::invalid_input, "--no-split-index"));
}

TEST(IndexTest, ClearsStatDataThatIsNotOlderThanTheFile) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "index";
  Index index = make_index({"old", "racy"});
  index.entries[0].stat.mtime_seconds = 999;
  index.entries[1].stat.mtime_seconds = 1000;
  write_file(path, index.encode(kAlgorithm));
  const timespec times[] = {{1000, 0}, {1000, 500}};
  ASSERT_EQ(::utimensat(AT_FDCWD, path.c_str(), times, 0), 0);
  index.entries[1].stat = {};
  EXPECT_EQ(read_index(path, kAlgorithm), index);
}

TEST(IndexTest, TrustsStatDataOnlyIfItIsOlderThanTheFileByNanoseconds) {
  FileStatus status;
  status.modification_time = {1000, 500};
  Index index = make_index({"file"});
  index.entries[0].stat = StatData::from_status(status);
  const Bytes data = index.encode(kAlgorithm);
  const auto read_record = [&](FileTime index_time) {
    return EncodedIndex::parse(data, kAlgorithm, index_time).records.front();
  };
  EXPECT_FALSE(read_record({1000, 500}).matches(status));
  EXPECT_TRUE(read_record({1000, 501}).matches(status));
  EXPECT_TRUE(read_record({1000, 501}).is_racy());
  EXPECT_FALSE(read_record({1001, 0}).is_racy());
}

TEST(StatDataTest, StoresAMultipleOfFourGibibytesAsNonzero) {
  FileStatus status;
  status.size = 4 * kGibibyte;
  EXPECT_EQ(StatData::from_status(status).size, 0x80000000);
}

}  // namespace
}  // namespace weir::client
