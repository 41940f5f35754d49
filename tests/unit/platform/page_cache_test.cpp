#include "platform/page_cache.h"

#include <gtest/gtest.h>

#include "platform/direct_writer.h"
#include "platform/random.h"

namespace weir {
namespace {

constexpr size_t kPageBytes = 4 * kKibibyte;

class DirectIoTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!try_set_direct_io(file_, true)) {
      GTEST_SKIP() << "the temporary directory has no direct I/O";
    }
    try_set_direct_io(file_, false);
    file_.write(content_);
  }

  const TemporaryDirectory directory_;
  const Path path_ = directory_.get_path() / "file";
  File file_ = File::open(path_, OpenMode::read_write_or_create);
  Bytes content_ = generate_random_bytes(3 * kMebibyte + 5);
  Bytes buffer_;
};

TEST_F(DirectIoTest, ReadIncludesThePartialLastPage) {
  EXPECT_TRUE(try_read_directly(file_, content_.size(), buffer_) == content_);
}

TEST_F(DirectIoTest, ReadOfPagesPastTheEndFailsAndRestoresOrdinaryIo) {
  EXPECT_EQ(try_read_directly(file_, content_.size() + kPageBytes, buffer_), std::nullopt);
  file_.write_at(1, "x");
  EXPECT_EQ(read_file(path_)[1], 'x');
}

TEST_F(DirectIoTest, WriteReturnsThePartialLastPageAndReplacesCachedPages) {
  const Bytes pages = generate_random_bytes(2 * kMebibyte + kPageBytes);
  EXPECT_EQ(write_pages_directly(file_, kPageBytes, pages + "rest", buffer_), "rest");
  EXPECT_TRUE(read_file(path_) == content_.replace(kPageBytes, pages.size(), pages));
}

TEST_F(DirectIoTest, FailedWriteReturnsAllBytes) {
  const File read_only_file = File::open(path_, OpenMode::read);
  EXPECT_EQ(write_pages_directly(read_only_file, 0, content_, buffer_).size(), content_.size());
}

TEST_F(DirectIoTest, WriterKeepsAnUnalignedEndAndRestoresOrdinaryIo) {
  File file = File::open(path_, OpenMode::overwrite);
  DirectWriter writer(file);
  writer.write(ByteView(content_).substr(0, 1));
  writer.write(ByteView(content_).substr(1));
  writer.flush();
  writer.flush();
  file.write("end");
  EXPECT_TRUE(read_file(path_) == content_ + "end");
}

}  // namespace
}  // namespace weir
