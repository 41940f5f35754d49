#include <fcntl.h>
#include <sys/resource.h>

#include "test_repository.h"

namespace weir::storage {
namespace {

// A segment whose file is copied into the directory of a second store.
class SegmentDamage : public testing::Test {
 protected:
  SegmentDamage()
      : original(origin.push(make_versioned_pack(1, 3, 3)).at(0)),
        id(original->get_id()),
        path(replica.directory.get_path() / (id.to_hex() + ".segment")) {
    MemorySink sink(intact);
    original->write_part(SegmentPart::whole, sink);
  }

  SegmentPointer install(SegmentPart part) {
    MemorySource source(ByteView(intact).substr(original->get_info().get_start_offset(part)));
    return replica.store.install(id, part, source);
  }

  TestRepository origin;
  TestRepository replica;
  const SegmentPointer original;
  const SegmentId id;
  const Path path;
  Bytes intact;
};

TEST_F(SegmentDamage, ATailRepairsEveryByteOfTheTableAndKeepsTheBlobs) {
  for (size_t offset = original->get_info().table_offset; offset < intact.size(); offset += 7) {
    Bytes damaged = intact;
    damaged[offset] ^= 0x10;
    write_file(path, damaged);
    ASSERT_THAT([&] { replica.store.find_segment(id); }, ThrowsError(ErrorCode::corruption));
    EXPECT_EQ(replica.store.read_unchecked_range(id, 5, 100), intact.substr(5, 100));
    EXPECT_TRUE(install(SegmentPart::tail)->is_fully_stored());
    ASSERT_EQ(read_file(path), intact) << offset;
  }
}

TEST_F(SegmentDamage, SavedTableCopyRepairsEveryByteOfTheTable) {
  replica.store.save_table_copy(*install(SegmentPart::whole));
  for (size_t offset = original->get_info().table_offset; offset < intact.size(); offset += 7) {
    Bytes damaged = intact;
    damaged[offset] ^= 0x10;
    write_file(path, offset % 2 == 0 ? damaged : damaged.substr(0, offset));
    ASSERT_NE(replica.store.find_segment(id), nullptr);
    ASSERT_EQ(read_file(path), intact) << offset;
  }
  replica.store.remove(id);
  EXPECT_EQ(replica.count_files(), 0);
}

TEST_F(SegmentDamage, ADamagedCopyOfTheTableIsNotUsedAndIsWrittenAgain) {
  const Path copy_path = Path(path).replace_extension(".table");
  replica.store.save_table_copy(*install(SegmentPart::whole));
  const Bytes intact_copy = read_file(copy_path);
  write_file(copy_path, "x" + intact_copy.substr(1));
  const Bytes damaged = intact.substr(0, intact.size() - 1);
  write_file(path, damaged);
  EXPECT_THAT([&] { replica.store.find_segment(id); }, ThrowsError(ErrorCode::corruption));
  EXPECT_EQ(read_file(path), damaged);

  replica.store.save_table_copy(*install(SegmentPart::whole));
  EXPECT_EQ(read_file(copy_path), intact_copy);
}

TEST_F(SegmentDamage, ATruncatedFileKeepsItsEntriesAndAwaitsRepair) {
  write_file(path, intact.substr(0, original->get_table().get_offset(2)));
  const SegmentPointer segment = install(SegmentPart::tail);
  EXPECT_FALSE(segment->is_fully_stored());
  EXPECT_EQ(segment->read_entry(1), original->read_entry(1));
  EXPECT_THAT([&] { segment->read_entry(2); }, ThrowsError(ErrorCode::corruption));

  install(SegmentPart::whole);
  EXPECT_TRUE(segment->is_fully_stored());
  EXPECT_EQ(read_file(path), intact);
}

TEST_F(SegmentDamage, UnrepairedDamageIsKnownAfterARestartUntilTheFileIsIntact) {
  install(SegmentPart::whole);
  write_file(path, "damage" + intact.substr(6));
  EXPECT_THROW(replica.store.find_segment(id)->read_entry(0), Error);

  SegmentStore restarted(replica.directory.get_path(), git::HashAlgorithm::sha1, replica.caches,
                         nullptr);
  const SegmentPointer segment = restarted.find_segment(id);
  EXPECT_THROW(restarted.recheck_damage(*segment), Error);
  EXPECT_FALSE(restarted.has_whole_file(id));
  write_file(path, intact);
  restarted.recheck_damage(*segment);
  EXPECT_TRUE(restarted.has_whole_file(id));
  EXPECT_EQ(replica.count_files(), 1);
}

TEST_F(SegmentDamage, ALackOfDescriptorsIsNotDamage) {
  const SegmentPointer segment = install(SegmentPart::whole);
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit no_descriptors{0, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &no_descriptors), 0);
  EXPECT_THROW(segment->read_entry(0), Error);
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(replica.caches->damaged_read_count, 0);
  EXPECT_TRUE(segment->is_fully_stored());
}

}  // namespace
}  // namespace weir::storage
