#include "server/edge/disk_cache.h"

#include <gtest/gtest.h>

namespace weir::server {
namespace {

// Each small value costs one disk block.
constexpr uint64_t kBlockBytes = 4 * kKibibyte;

class DiskCacheTest : public testing::Test {
 protected:
  std::vector<Path> list_files() const {
    return {std::filesystem::directory_iterator(directory.get_path()), {}};
  }

  TemporaryDirectory directory;
};

TEST_F(DiskCacheTest, EvictsTheLeastRecentlyUsedValue) {
  DiskCache cache(directory.get_path(), 2 * kBlockBytes);
  cache.insert("a", "first");
  cache.insert("b", "second");
  EXPECT_EQ(cache.find("a"), "first");
  cache.insert("c", "third");
  EXPECT_EQ(cache.find("b"), std::nullopt);
  EXPECT_EQ(cache.find("a"), "first");
  EXPECT_EQ(list_files().size(), 2);
  EXPECT_EQ(cache.get_used_bytes(), 2 * kBlockBytes);
}

TEST_F(DiskCacheTest, KeepsOtherValuesWhenOneIsTooLarge) {
  DiskCache cache(directory.get_path(), kBlockBytes);
  cache.insert("small", "value");
  cache.insert("large", Bytes(2 * kBlockBytes, 'x'));
  EXPECT_EQ(cache.find("large"), std::nullopt);
  EXPECT_EQ(cache.find("small"), "value");
}

TEST_F(DiskCacheTest, ReadsRangesInsideTheValueOnly) {
  DiskCache cache(directory.get_path(), kBlockBytes);
  cache.insert("key", "0123456789");
  Bytes buffer(3, '\0');
  ASSERT_TRUE(cache.read_range("key", 7, buffer));
  EXPECT_EQ(buffer, "789");
  EXPECT_FALSE(cache.read_range("key", 8, buffer));
  EXPECT_FALSE(cache.read_range("other", 0, buffer));
}

TEST_F(DiskCacheTest, AdoptsFilesUpToItsCapacity) {
  {
    DiskCache cache(directory.get_path(), 2 * kBlockBytes);
    cache.insert("a", "value");
    cache.insert("b", "value");
  }
  EXPECT_EQ(DiskCache(directory.get_path(), 2 * kBlockBytes).find("a"), "value");
  EXPECT_EQ(DiskCache(directory.get_path(), kBlockBytes).get_used_bytes(), kBlockBytes);
  EXPECT_EQ(list_files().size(), 1);
}

TEST_F(DiskCacheTest, TreatsADamagedFileAsAMiss) {
  DiskCache cache(directory.get_path(), kBlockBytes);
  for (const size_t kept_bytes : {0, 5, 14}) {
    cache.insert("key", "value");
    std::filesystem::resize_file(list_files().at(0), kept_bytes);
    EXPECT_EQ(cache.find("key"), std::nullopt);
    EXPECT_TRUE(list_files().empty());
  }
}

}  // namespace
}  // namespace weir::server
