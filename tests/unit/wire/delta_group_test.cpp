#include "wire/delta_group.h"

#include <gtest/gtest.h>

#include "git/hasher.h"
#include "git/pack_format.h"

namespace weir::wire {
namespace {

constexpr git::HashAlgorithm kAlgorithm = git::HashAlgorithm::sha256;

git::ObjectId make_id(ByteView content) {
  return git::hash_object(kAlgorithm, git::ObjectType::blob, content);
}

Bytes make_delta_record(ByteView delta) {
  Bytes entry;
  git::append_ref_delta_entry(entry, make_id("base"), delta);
  Bytes record;
  append_record(record, {.id = make_id(delta), .entry = entry});
  return record;
}

TEST(DeltaGroupTest, GroupsOnlyShortDeltas) {
  Bytes others = make_delta_record(Bytes(5000, 'a'));
  Bytes entry;
  git::append_object_entry(entry, git::ObjectType::blob, "whole");
  append_record(others, {.id = make_id("whole"), .entry = entry});
  append_record(others, {.kind = RecordKind::expired, .id = make_id("expired")});
  EXPECT_EQ(group_deltas(kAlgorithm, others), others);

  const Bytes records =
      group_deltas(kAlgorithm, make_delta_record("first") + others + make_delta_record("second"));
  ASSERT_TRUE(records.starts_with(others));
  const Bytes message = encode_records_header(kAlgorithm) + records.substr(others.size());
  RecordReader reader(message);
  const Record group = reader.read_next().value();
  EXPECT_FALSE(reader.read_next());
  Bytes buffer;
  const std::vector<GroupedDelta> expected = {{make_id("first"), "first", make_id("base")},
                                              {make_id("second"), "second", make_id("base")}};
  EXPECT_EQ(decode_delta_group(group, buffer), expected);
}

TEST(DeltaGroupTest, GroupsKeepTheOrderAndHaveABoundedSize) {
  Bytes records;
  std::vector<Bytes> deltas;
  for (int index = 0; index < 100; ++index) {
    records += make_delta_record(deltas.emplace_back(fmt::format("{:1000}", index)));
  }
  const Bytes message = encode_records_header(kAlgorithm) + group_deltas(kAlgorithm, records);
  RecordReader reader(message);
  Bytes buffer;
  size_t index = 0;
  while (const std::optional<Record> group = reader.read_next()) {
    for (const GroupedDelta& delta : decode_delta_group(*group, buffer)) {
      const Bytes& expected = deltas.at(index++);
      EXPECT_EQ(delta, (GroupedDelta{make_id(expected), expected, make_id("base")}));
    }
    EXPECT_LT(buffer.size(), 34 * kKibibyte);
  }
  EXPECT_EQ(index, deltas.size());
}

TEST(DeltaGroupTest, ATruncatedGroupIsCorruption) {
  const Bytes message =
      encode_records_header(kAlgorithm) + group_deltas(kAlgorithm, make_delta_record("delta"));
  Record group = RecordReader(message).read_next().value();
  Bytes buffer;
  while (!group.entry.empty()) {
    group.entry.remove_suffix(1);
    try {
      decode_delta_group(group, buffer);
      ADD_FAILURE() << group.entry.size();
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::corruption);
    }
  }
}

}  // namespace
}  // namespace weir::wire
