#include "client/workspace/checkout/base_prefetcher.h"

#include <gtest/gtest.h>

#include <deque>
#include <numeric>

namespace weir::client {
namespace {

class BasePrefetcherTest : public testing::Test, protected BlobConsumer {
 protected:
  void prefetch_bases(std::span<const size_t> indexes) override {
    prefetched_indexes_.insert(prefetched_indexes_.end(), indexes.begin(), indexes.end());
  }

  // Without `old_size`, the changes add files.
  void add_changes(size_t count, std::optional<uint32_t> old_size) {
    for (size_t index = 0; index < count; ++index) {
      FileChange& change = storage_.emplace_back();
      if (old_size) {
        IndexEntry entry{.path = "file", .id = git::ObjectId(git::HashAlgorithm::sha1)};
        entry.stat.size = *old_size;
        change.old_record = IndexRecord::create(entry, memory_);
      }
      changes_.push_back(&change);
    }
  }

  std::pmr::monotonic_buffer_resource memory_;
  std::deque<FileChange> storage_;
  std::vector<FileChange*> changes_;
  std::vector<size_t> prefetched_indexes_;
};

TEST_F(BasePrefetcherTest, ContinuesWhereItWasStopped) {
  add_changes(200, 10);
  BasePrefetcher prefetcher(changes_, *this, kMebibyte);
  prefetcher.prefetch_while([] { return false; });
  EXPECT_TRUE(prefetched_indexes_.empty());
  prefetcher.prefetch_while([&] { return prefetched_indexes_.empty(); });
  EXPECT_GT(prefetched_indexes_.size(), 0);
  EXPECT_LT(prefetched_indexes_.size(), 200);

  prefetcher.prefetch_while([] { return true; });
  std::vector<size_t> expected(200);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(prefetched_indexes_, expected);
}

TEST_F(BasePrefetcherTest, SkipsAddedAndLargeFilesAndStopsAtItsBound) {
  add_changes(1, std::nullopt);
  add_changes(1, kMaxRewrittenBytes + 1);
  add_changes(10, 1000);
  BasePrefetcher(changes_, *this, 3000).prefetch_while([] { return true; });
  EXPECT_EQ(prefetched_indexes_, (std::vector<size_t>{2, 3, 4}));
}

}  // namespace
}  // namespace weir::client
