#include <gmock/gmock.h>

#include "replication/model/retention.h"
#include "replication/model/update_refs.h"
#include "server/maintenance/live_set.h"
#include "server/maintenance/merge_policy.h"
#include "server/maintenance/rewrite_policy.h"
#include "support/object_fixture.h"

namespace weir::server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

MergeCandidate make_history_segment(uint64_t size) {
  return {size, SegmentContent::history};
}

TEST(MergePolicyTest, AGeometricSeriesIsLeftAlone) {
  std::vector<MergeCandidate> segments;
  for (uint64_t size = 10; size < kSmallMergeTier.max_segment_bytes; size *= 3) {
    segments.push_back(make_history_segment(size));
  }
  ASSERT_GT(segments.size(), kSmallMergeTier.min_segment_count);
  EXPECT_THAT(choose_merges(segments, kSmallMergeTier), IsEmpty());
}

TEST(MergePolicyTest, BlobsAndHistoryAreMergedSeparately) {
  std::vector<MergeCandidate> segments(8, make_history_segment(100));
  segments.resize(17, {100, SegmentContent::blobs});
  EXPECT_THAT(choose_merges(segments, kSmallMergeTier), ElementsAre(SizeIs(8), SizeIs(9)));
  EXPECT_THAT(choose_merges(segments, kLargeMergeTier), IsEmpty());
}

TEST(MergePolicyTest, UploadedChunksAreCopiedOnceAndWithinTheirPeriod) {
  std::vector<MergeCandidate> segments(10, {12 * kMebibyte, SegmentContent::chunks, 1});
  segments.resize(20, {12 * kMebibyte, SegmentContent::chunks, 2});
  EXPECT_THAT(choose_merges(segments, kLargeMergeTier), IsEmpty());
  segments.resize(100, segments.back());
  const auto merges = choose_merges(segments, kLargeMergeTier);
  ASSERT_THAT(merges, ElementsAre(SizeIs(21)));
  EXPECT_EQ(merges.front().front(), 10);
}

TEST(MergePolicyTest, SegmentCountAndCopiesStayLogarithmic) {
  constexpr uint64_t kPushCount = 100'000;
  constexpr uint64_t kPushBytes = 1000;
  std::vector<MergeCandidate> segments;
  uint64_t copied_bytes = 0;
  for (uint64_t push = 0; push < kPushCount; ++push) {
    segments.push_back(make_history_segment(kPushBytes));
    for (const MergeTier& tier : {kSmallMergeTier, kLargeMergeTier}) {
      for (const std::vector<size_t>& merge : choose_merges(segments, tier)) {
        uint64_t size = 0;
        for (const size_t index : merge) {
          size += std::exchange(segments[index].size_bytes, 0);
        }
        std::erase_if(segments,
                      [](const MergeCandidate& segment) { return segment.size_bytes == 0; });
        segments.push_back(make_history_segment(size));
        copied_bytes += size;
      }
    }
    ASSERT_LT(segments.size(), 24);
  }
  EXPECT_LT(copied_bytes, 16 * kPushCount * kPushBytes);
}

storage::EntryTable make_table(std::span<const storage::Entry> entries, uint64_t table_offset) {
  const storage::SegmentInfo info{.tail_offset = table_offset,
                                  .table_offset = table_offset,
                                  .history = {static_cast<storage::EntryIndex>(entries.size()),
                                              static_cast<storage::EntryIndex>(entries.size())}};
  return {info, {entries.begin(), entries.end()}, Bytes(20 * entries.size(), 'i')};
}

TEST(RewritePolicyTest, ASmallPartOfASegmentIsNotWorthARewrite) {
  const std::array<storage::Entry, 3> entries = {
      {{.offset = 0}, {.offset = 1'000'000}, {.offset = 1'010'000}}};
  const storage::EntryTable table = make_table(entries, 1'100'000);
  EXPECT_FALSE(estimate_rewrite(table, Roaring::bitmapOf(1, 1)).is_within_write_limit());
  EXPECT_EQ(estimate_rewrite(table, Roaring::bitmapOf(1, 2)).freed_bytes, 90'000);
  EXPECT_TRUE(estimate_rewrite(table, Roaring::bitmapOf(1, 2)).is_within_write_limit());
}

TEST(RewritePolicyTest, DeletingTheBaseOfALiveDeltaFreesNoBytes) {
  const std::array<storage::Entry, 2> entries = {
      {{.offset = 0, .content_size = 100'000},
       {.offset = 100'000, .kind = storage::EntryKind::delta, .content_size = 100'000}}};
  const storage::EntryTable table = make_table(entries, 100'100);
  EXPECT_EQ(estimate_rewrite(table, Roaring::bitmapOf(1, 0)).freed_bytes, 0);
  EXPECT_EQ(estimate_rewrite(table, Roaring::bitmapOf(2, 0, 1)).freed_bytes, 100'100);
}

TEST(UploadTest, AnUploadTimeFromAnotherClusterIsNotRecent) {
  EXPECT_FALSE(is_recent_upload(replication::State(), {.upload_clock_ms = 1}, Milliseconds(1000)));
}

TEST(UploadTest, ASegmentThatCameWithNoRefIsProtectedForALimitedTime) {
  constexpr Milliseconds kRetention{1000};
  replication::State state;
  const replication::RepositoryRecord record =
      replication::CreateRepository{.name = "game"}.apply(state);
  const git::ObjectId commit = git::ObjectId::from_bytes(Bytes(20, 'c'));
  replication::UpdateRefs{
      .repository_id = record.id, .epoch = record.epoch, .segments = {{"upload"}}}
      .apply(state);
  replication::UpdateRefs{.repository_id = record.id,
                          .epoch = record.epoch,
                          .updates = {{"refs/heads/main", git::ObjectId(), commit}},
                          .segments = {{"push"}}}
      .apply(state);
  const auto is_protected = [&](ByteView id) {
    return is_recent_upload(state, find_segment(state, record.id, id).value(), kRetention);
  };

  EXPECT_FALSE(is_protected("push"));
  for (uint64_t clock_ms = 0; Milliseconds(clock_ms) < kRetention; clock_ms += 100) {
    EXPECT_TRUE(is_protected("upload"));
    replication::AdvanceRetentionClock{clock_ms, 100, kRetention.count()}.apply(state);
  }
  EXPECT_FALSE(is_protected("upload"));
}

TEST(LiveSetTest, ALaterRootRevivesWhatItReaches) {
  ObjectFixture objects;
  const git::ObjectId base = objects.add_commit(objects.add_tree({{"file", "base"}}));
  const git::ObjectId dead = objects.add_commit(objects.add_tree({{"dir/file", "dead"}}), {base});
  const git::ObjectId late = objects.add_commit(objects.add_tree({{"other/file", "dead"}}), {base});
  const storage::ObjectReader reader = objects.open_reader();
  graph::HistoryIndex history(objects.directory.get_path() / "history-index");
  LiveSet live(history);
  const auto is_live = [&](const git::ObjectId& id) {
    return live.get_objects().contains(reader.get_ordinal(id));
  };

  live.add_roots(reader, storage::ObjectSet::bitmapOf(1, reader.get_ordinal(base)));
  EXPECT_EQ(live.get_objects().cardinality(), 3);

  live.add_roots(reader, storage::ObjectSet::bitmapOf(1, reader.get_ordinal(late)));
  EXPECT_TRUE(is_live(objects.add_blob("dead")));
  EXPECT_TRUE(is_live(objects.add_tree({{"file", "dead"}})));
  EXPECT_FALSE(is_live(dead));
}

}  // namespace
}  // namespace weir::server
