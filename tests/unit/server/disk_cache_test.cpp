#include "server/edge/disk_cache.h"

#include <gtest/gtest.h>

#include "platform/file.h"

namespace weir::server {
namespace {

constexpr uint64_t kValueBytes = 100 * kKibibyte;
// Two values, each with its list of ranges.
constexpr uint64_t kCapacityBytes = 250 * kKibibyte;

std::optional<Bytes> read_range(DiskCache& cache, const std::string& key, uint32_t offset,
                                size_t length) {
  Bytes value(length, '\0');
  return cache.try_read(key, offset, value) ? std::optional(value) : std::nullopt;
}

class DiskCacheTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
};

TEST_F(DiskCacheTest, EvictsTheLeastRecentlyUsedBlock) {
  DiskCache cache(directory.get_path(), kCapacityBytes);
  cache.write("a", 0, Bytes(kValueBytes, 'a'));
  cache.write("b", 0, Bytes(kValueBytes, 'b'));
  EXPECT_EQ(read_range(cache, "a", 5, 2), "aa");
  cache.write("c", 0, Bytes(kValueBytes, 'c'));
  EXPECT_EQ(read_range(cache, "a", 0, 1), "a");
  EXPECT_EQ(read_range(cache, "b", 0, 1), std::nullopt);
  EXPECT_LE(cache.get_used_bytes(), kCapacityBytes);
}

TEST_F(DiskCacheTest, ReadsOnlyRangesThatWereWrittenWhole) {
  DiskCache cache(directory.get_path(), kCapacityBytes);
  cache.write("a", 10, "abc");
  cache.write("a", 14, "efg");
  EXPECT_EQ(read_range(cache, "a", 11, 4), std::nullopt);
  cache.write("a", 13, "d");
  EXPECT_EQ(read_range(cache, "a", 11, 4), "bcde");
  EXPECT_EQ(read_range(cache, "a", 9, 2), std::nullopt);
}

TEST_F(DiskCacheTest, AdoptsItsOwnFilesUpToItsCapacity) {
  DiskCache(directory.get_path(), kCapacityBytes).write("a", 1000, "value");
  write_file(directory.get_path() / "0123abcd", "a block of the first format");
  {
    DiskCache cache(directory.get_path(), kCapacityBytes);
    EXPECT_EQ(read_range(cache, "a", 1000, 5), "value");
    EXPECT_EQ(read_range(cache, "a", 0, 5), std::nullopt);
    EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "0123abcd"));
  }
  EXPECT_EQ(DiskCache(directory.get_path(), 1).get_used_bytes(), 0);
}

TEST_F(DiskCacheTest, TreatsALostFileAsAMiss) {
  DiskCache cache(directory.get_path(), kCapacityBytes);
  cache.write("a", 0, "value");
  std::filesystem::remove(directory.get_path() / "2-a");
  EXPECT_EQ(read_range(cache, "a", 0, 5), std::nullopt);
  EXPECT_EQ(cache.get_used_bytes(), 0);
}

}  // namespace
}  // namespace weir::server
