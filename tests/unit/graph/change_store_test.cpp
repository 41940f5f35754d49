#include "graph/index/change_store.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace weir::graph {
namespace {

constexpr uint32_t kListCount = 400;

std::vector<Change> make_list(uint32_t list_index) {
  std::vector<Change> changes(list_index == 7 ? 20'000 : list_index * 37 % 1000);
  for (uint32_t index = 0; index < changes.size(); ++index) {
    changes[index] = {list_index, index, index % 2, list_index % 2};
  }
  return changes;
}

class ChangeStoreTest : public testing::Test {
 protected:
  void append_lists(ChangeStore& store) {
    for (uint32_t index = 0; index < kListCount; ++index) {
      locations.push_back(store.append(make_list(index)));
    }
  }

  // Expects each readable list to be right.
  size_t count_unreadable_lists(const ChangeStore& store) const {
    ChangeReader reader(store);
    size_t count = 0;
    for (uint32_t index = 0; index < kListCount; ++index) {
      const auto changes = reader.try_read(locations[index]);
      count += changes ? 0 : 1;
      EXPECT_TRUE(!changes ||
                  std::ranges::equal(std::as_bytes(*changes),
                                     std::as_bytes(std::span<const Change>(make_list(index)))));
    }
    return count;
  }

  File open_unnamed_file() const {
    for (const auto& link : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code ignored;
      if (Path(std::filesystem::read_symlink(link, ignored)).parent_path() ==
          directory.get_path()) {
        return File::open(link.path(), OpenMode::read_write);
      }
    }
    throw std::logic_error("the store has no file");
  }

  const TemporaryDirectory directory;
  std::vector<ChangeListLocation> locations;
};

TEST_F(ChangeStoreTest, OldListsMoveToTheFileAndDamagedOnesAreNotReturned) {
  ChangeStore store({.directory = directory.get_path(), .max_resident_bytes = 256 * kKibibyte});
  append_lists(store);
  const File file = open_unnamed_file();
  EXPECT_GT(file.get_size(), kMebibyte);
  EXPECT_EQ(count_unreadable_lists(store), 0);

  file.write_at(file.get_size() / 2, "damage");
  EXPECT_THAT(count_unreadable_lists(store), testing::AllOf(testing::Gt(0), testing::Lt(40)));
  file.truncate(0);
  EXPECT_THAT(count_unreadable_lists(store),
              testing::AllOf(testing::Gt(300), testing::Lt(kListCount)));
}

TEST_F(ChangeStoreTest, ListsStayInMemoryIfTheFileCannotBeWritten) {
  ChangeStore store({.directory = directory.get_path() / "absent", .max_resident_bytes = 0});
  append_lists(store);
  EXPECT_EQ(count_unreadable_lists(store), 0);
}

}  // namespace
}  // namespace weir::graph
