// The contracts that the implementation of every system must meet.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "platform/capabilities.h"
#include "platform/directory.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "platform/key_locks.h"
#include "platform/links.h"
#include "platform/network.h"
#include "platform/permissions.h"
#include "platform/process_channel.h"
#include "platform/write_guard.h"
#include "util/error.h"

namespace weir {
namespace {

class PlatformTest : public testing::Test {
 protected:
  File open_lock_file() const { return File::open(path_, OpenMode::read_write_or_create); }

  TemporaryDirectory directory_;
  const Path root_ = directory_.get_path();
  const Path path_ = root_ / "file";
};

TEST_F(PlatformTest, OpenModesCreateAppendAndOverwrite) {
  EXPECT_FALSE(File::open_if_exists(path_, OpenMode::write));
  File::open(path_, OpenMode::create_new).write("abc");
  EXPECT_THROW(File::open(path_, OpenMode::create_new), Error);
  File::open(path_, OpenMode::append).write("d");
  File::open(path_, OpenMode::write_or_create).write("x");
  EXPECT_EQ(read_file(path_), "xbcd");
  File::open(path_, OpenMode::overwrite).write("y");
  EXPECT_EQ(read_file(path_), "y");
}

TEST_F(PlatformTest, TransferAtAnOffsetKeepsThePosition) {
  File file = File::open(path_, OpenMode::read_write_or_create);
  file.write("abc");
  file.write_at(0, "x");
  Bytes buffer(2, '\0');
  file.read_at(0, buffer);
  file.write("d");
  EXPECT_EQ(read_file(path_), "xbcd");
}

TEST_F(PlatformTest, MappedFileCanBeRemoved) {
  write_file(path_, "pack", kDefaultPermissions & ~kWritePermissions);
  {
    const MappedFile mapping(path_);
    remove_file(path_);
    EXPECT_EQ(get_entry_type(path_), FileType::absent);
    EXPECT_EQ(mapping.get_data(), "pack");
  }
  EXPECT_THAT(list_directory(root_), testing::IsEmpty());
}

TEST_F(PlatformTest, ReadOnlyFileCanBeSyncedAndReplaced) {
  write_file(path_, "old", kDefaultPermissions & ~kWritePermissions);
  sync_file(path_);
  EXPECT_TRUE(try_get_file_status(path_).value().is_read_only());
  write_file_atomically(path_, "new");
  EXPECT_EQ(read_file(path_), "new");
}

TEST_F(PlatformTest, DirectoryLocksExcludeEachOtherWithinOneProcess) {
  const File first = File::open(root_, OpenMode::directory_lock);
  const File second = File::open(root_, OpenMode::directory_lock);
  first.lock(LockMode::shared);
  EXPECT_TRUE(second.try_lock(LockMode::shared));
  second.unlock();
  EXPECT_FALSE(second.try_lock());
  first.unlock();
  EXPECT_TRUE(second.try_lock());
}

TEST_F(PlatformTest, KeysAndValuesVanishWithTheirFile) {
  const File reader = open_lock_file();
  {
    const File writer = open_lock_file();
    ASSERT_TRUE(try_lock_key(writer, UINT64_MAX));
    publish_value(writer, {1, 7}, 900);
    publish_value(writer, {1, 7}, kPublishedValueCount + 5);
    EXPECT_FALSE(try_lock_key(reader, UINT64_MAX));
    EXPECT_FALSE(is_key_locked(reader, 7));
    EXPECT_EQ(read_published_value(reader, {1, 7}), 5);
    EXPECT_EQ(read_published_value(reader, {0, 7}), std::nullopt);
  }
  EXPECT_FALSE(is_key_locked(reader, UINT64_MAX));
  EXPECT_EQ(read_published_value(reader, {1, 7}), std::nullopt);
}

TEST_F(PlatformTest, LabelNeverReplacesAnEntry) {
  EXPECT_EQ(create_label(root_ / "absent/label", "one"), LabelResult::parent_missing);
  EXPECT_EQ(create_label(path_, "one"), LabelResult::created);
  EXPECT_EQ(create_label(path_, "two"), LabelResult::exists);
  EXPECT_EQ(read_label(path_), "one");
}

TEST_F(PlatformTest, FileStaysReplaceableWhileItIsLoaded) {
  write_file(path_, "old");
  const MappedFile loaded = MappedFile::load_replaceable(File::open(path_, OpenMode::read));
  write_file_atomically(path_, "new");
  EXPECT_EQ(loaded.get_data(), "old");
  EXPECT_EQ(read_file(path_), "new");
}

TEST_F(PlatformTest, ImmutableFileIsPublishedOverAMappedCopy) {
  write_file(path_, "pack");
  write_file(root_ / "staged", "pack");
  const MappedFile mapping(path_);
  publish_immutable_file(root_ / "staged", path_);
  EXPECT_THAT(list_directory(root_), testing::ElementsAre(path_));
}

TEST_F(PlatformTest, RenameKeepsTheVersionAndTheIdentity) {
  write_file(path_, "content", kDefaultPermissions & ~kWritePermissions);
  const File file = File::open(path_, OpenMode::read);
  const FileStatus status = get_file_status(file);
  EXPECT_TRUE(status.is_regular_file() && status.is_read_only() && is_owned_by_user(status));
  publish_file(path_, root_ / "moved");
  EXPECT_FALSE(is_file_at(file, path_));
  EXPECT_TRUE(is_file_at(file, root_ / "moved"));
  EXPECT_TRUE(is_same_file_version(status, get_file_status(file)));
  ASSERT_TRUE(try_touch_file(file, FileTime{.seconds = 1000}));
  EXPECT_FALSE(is_same_file_version(status, get_file_status(file)));
}

TEST_F(PlatformTest, NoOperationOnATreeFollowsALink) {
  create_directories(root_ / "outside");
  create_directories(root_ / "tree");
  write_file(root_ / "outside/kept", "");
  if (!try_create_symbolic_link(root_ / "outside", root_ / "tree/link")) {
    ASSERT_FALSE(get_system_capabilities().accepts_all_names);
    GTEST_SKIP() << "Windows needs a privilege for symbolic links, and Wine has none";
  }
  EXPECT_EQ(get_entry_type(root_ / "tree/link"), FileType::link);
  EXPECT_FALSE(Directory::open_root(root_ / "tree").create_below("link/new/"));
  remove_tree(root_ / "tree");
  EXPECT_EQ(get_entry_type(root_ / "tree"), FileType::absent);
  EXPECT_THAT(list_directory(root_ / "outside"), testing::ElementsAre(root_ / "outside/kept"));
}

TEST_F(PlatformTest, PublishingAMappedDuplicateEmptiesItsDirectory) {
  create_directories(root_ / "incoming");
  write_file(root_ / "incoming/file", "content", 0444);
  write_file(path_, "content", 0444);
  const MappedFile source(root_ / "incoming/file");
  const MappedFile destination(path_);
  publish_immutable_file(root_ / "incoming/file", path_);
  EXPECT_TRUE(try_remove_empty_directory(root_ / "incoming"));
  EXPECT_EQ(read_file(path_), "content");
}

TEST_F(PlatformTest, WriteGuardReportsAnOpenWriter) {
  const Directory directory = Directory::open_root(root_);
  const auto has_writer = [&] {
    return WriteGuard(directory, "file", directory.get_lease_support(), WriterSnapshot())
        .is_in_use();
  };
  std::optional<File> writer = File::open(path_, OpenMode::create_new);
  EXPECT_TRUE(has_writer());
  writer.reset();
  EXPECT_FALSE(has_writer());
}

TEST_F(PlatformTest, WriteGuardRenamesAndRemovesItsFile) {
  const Directory directory = Directory::open_root(root_);
  const WriterSnapshot writers;
  EXPECT_FALSE(WriteGuard(directory, "file", directory.get_lease_support(), writers).get_status());
  write_file(path_, "content", 0444);
  write_file(root_ / "other", "");
  WriteGuard guard(directory, "file", directory.get_lease_support(), writers);
  EXPECT_EQ(guard.rename_entry("other"), RenameResult::destination_exists);
  EXPECT_EQ(guard.rename_entry("displaced"), RenameResult::renamed);
  EXPECT_TRUE(is_same_file_version(guard.get_status().value(), guard.read_status().value()));
  guard.remove_file();
  EXPECT_THAT(directory.list_names(), testing::ElementsAre("other"));
}

TEST_F(PlatformTest, WriteToAnEndedProcessFailsWithoutASignal) {
  ProcessChannel channel({.arguments = {"git", "check-ref-format", "--branch", "name"}});
  EXPECT_EQ(read_all(channel.get_output(), kKibibyte, "output"), "name\n");
  EXPECT_FALSE(channel.try_write("request"));
  EXPECT_FALSE(is_start_failure_expected("git", root_));
  EXPECT_TRUE(is_start_failure_expected("./absent", root_));
}

TEST(NetworkTest, ParsesOnlyLiteralAddresses) {
  EXPECT_EQ(parse_ip_address("10.1.2.3"), "\x0a\x01\x02\x03");
  EXPECT_EQ(parse_ip_address("::1"), Bytes(15, '\0') + '\x01');
  EXPECT_EQ(parse_ip_address("localhost"), std::nullopt);
  EXPECT_EQ(parse_ip_address("10.1.2"), std::nullopt);
}

}  // namespace
}  // namespace weir
