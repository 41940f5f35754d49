#include "platform/file.h"

#include "support/error_matchers.h"

namespace weir {
namespace {

TEST(FileTest, AtomicWriteReplacesContentAndLeavesNoOtherFile) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "a" / "b" / "file";
  create_directories_durably(path.parent_path());
  EXPECT_EQ(read_file_if_exists(path), std::nullopt);
  write_file_atomically(path, "old");
  write_file_atomically(path, "new");
  EXPECT_EQ(MappedFile(path).get_data(), "new");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(path.parent_path()), {}), 1);
}

TEST(FileTest, ShortFileIsCorruptionAndMissingFileIsIoFailure) {
  const TemporaryDirectory directory;
  File file = File::create_anonymous(directory.get_path());
  file.write("abc");
  Bytes buffer(4, '\0');
  EXPECT_THAT([&] { file.read_at(0, buffer); }, ThrowsError(ErrorCode::corruption, "offset 3"));
  EXPECT_THAT([&] { read_file(directory.get_path() / "absent"); },
              ThrowsError(ErrorCode::io_failure, "absent"));
}

TEST(FileTest, LockIsExclusiveUntilClosed) {
  const TemporaryDirectory directory;
  std::optional<File> first = File::create_unique(directory.get_path(), "lock");
  const File second = File::open(first->get_path(), OpenMode::read);
  EXPECT_TRUE(first->try_lock());
  EXPECT_FALSE(second.try_lock());
  first.reset();
  EXPECT_TRUE(second.try_lock());
}

}  // namespace
}  // namespace weir
