#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "client/virtual/simulated_kernel.h"
#include "client/virtual/simulated_mount.h"

namespace weir::client {
namespace {

// A state directory with a mounted tree, an edited file and a new one, all synced.
class MountState : public testing::Test {
 protected:
  MountState() {
    spdlog::set_level(spdlog::level::off);
    SimulatedMount mount(storage_, source_);
    mount.try_switch(mount.create_request(source_.add_tree({{"src/edited", "old"}}), false));
    SimulatedKernel kernel(mount.files);
    for (const auto& [path, content] : edits_) {
      const SimulatedKernel::Descriptor file = kernel.open_file(path, /*truncates=*/true);
      mount.files.write_file(file->id, 0, content);
      mount.files.sync_node(file->id);
    }
  }

  ~MountState() override { spdlog::set_level(log_level_); }

  // Returns the content of each salvaged file by its path, or nullopt if there was no damage.
  std::optional<FileContents> start_mount(SimulatedStorage& storage) {
    SimulatedMount mount(storage, source_);
    const std::string directory = mount.get_checkout().salvage_directory();
    if (directory.empty()) {
      for (const auto& [path, content] : edits_) {
        EXPECT_EQ(SimulatedKernel(mount.files).read_file(path), content);
      }
      return std::nullopt;
    }
    EXPECT_FALSE(mount.files.look_up(kRootNodeId, "src"));
    FileContents files;
    for (const auto& [name, inode] : storage.get_names()) {
      if (name.starts_with(directory)) {
        files[name.substr(directory.size() + 1)] = inode->content;
      }
    }
    return files;
  }

  // Release 0.2.0 wrote the same records after a shorter header.
  void convert_to_format_1() {
    storage_.get_content(kJournalName).replace(0, 31, "weir journal 1\n");
  }

  // Each flipped bit is reported and loses no content. Returns the share that loses no name.
  double flip_each_bit() {
    const size_t bit_count = storage_.get_content(kJournalName).size() * 8;
    size_t named_count = 0;
    for (size_t bit = 0; bit < bit_count; ++bit) {
      const std::unique_ptr<SimulatedStorage> storage = storage_.copy_after_kill();
      char& byte = storage->get_content(kJournalName)[bit / 8];
      byte = static_cast<char>(byte ^ 1 << bit % 8);
      FileContents files = start_mount(*storage).value_or(FileContents());
      bool has_all_names = true;
      for (const auto& [path, content] : edits_) {
        EXPECT_EQ(std::ranges::count(files | std::views::values, content), 1) << "bit " << bit;
        has_all_names &= files["files/" + path] == content;
      }
      named_count += has_all_names ? 1 : 0;
    }
    return static_cast<double>(named_count) / static_cast<double>(bit_count);
  }

  const spdlog::level::level_enum log_level_ = spdlog::get_level();
  const FileContents edits_ = {{"src/edited", "first edit"}, {"new/notes", "second edit"}};
  SimulatedStorage storage_;
  SimulatedSource source_;
};

TEST_F(MountState, EachFlippedBitIsReported) {
  EXPECT_GT(flip_each_bit(), 0.8);
}

TEST_F(MountState, DamageToTheLastSyncedRecordIsReportedAfterAPowerLoss) {
  for (uint64_t seed = 0; seed < 32; ++seed) {
    std::mt19937_64 random(seed);
    const std::unique_ptr<SimulatedStorage> storage = storage_.copy_after_power_loss(random);
    storage->get_content(kJournalName).back() ^= 1;
    EXPECT_TRUE(start_mount(*storage)) << "seed " << seed;
  }
}

TEST_F(MountState, EachFlippedBitIsReportedInFormat1) {
  convert_to_format_1();
  EXPECT_GT(flip_each_bit(), 0.8);
}

TEST_F(MountState, EachTruncationOfSyncedRecordsIsReported) {
  for (size_t size = 0; size < storage_.get_content(kJournalName).size(); ++size) {
    const std::unique_ptr<SimulatedStorage> storage = storage_.copy_after_kill();
    storage->get_content(kJournalName).resize(size);
    EXPECT_TRUE(start_mount(*storage)) << "size " << size;
  }
}

TEST_F(MountState, AbsentLocalFileIsReported) {
  storage_.remove_file("files/" + storage_.list_directory("files").back());
  EXPECT_TRUE(start_mount(storage_));
}

TEST_F(MountState, TornTailIsNoDamage) {
  storage_.get_content(kJournalName) += std::string("\0\0\1\0 the start of a record", 26);
  EXPECT_FALSE(start_mount(*storage_.copy_after_kill()));
  convert_to_format_1();
  EXPECT_FALSE(start_mount(storage_));
  EXPECT_TRUE(storage_.get_content(kJournalName).starts_with("weir journal 2\n"));
  EXPECT_FALSE(start_mount(storage_));
}

TEST_F(MountState, SalvagedFilesSurviveAPowerLoss) {
  storage_.get_content(kJournalName).back() ^= 1;
  storage_.try_open_file(kJournalName)->sync();
  const std::optional<FileContents> files = start_mount(storage_);
  ASSERT_TRUE(files);
  for (uint64_t seed = 0; seed < 16; ++seed) {
    std::mt19937_64 random(seed);
    EXPECT_EQ(start_mount(*storage_.copy_after_power_loss(random)), files);
  }
}

TEST_F(MountState, SyncedWriteSurvivesAKilledCompactionAndAPowerLoss) {
  std::vector<std::unique_ptr<SimulatedStorage>> killed_states;
  SimulatedMount first_mount(storage_, source_);
  storage_.on_io = [&](const std::string&) { killed_states.push_back(storage_.copy_after_kill()); };
  first_mount.nodes.compact_journal(0);
  ASSERT_FALSE(killed_states.empty());
  for (const std::unique_ptr<SimulatedStorage>& storage : killed_states) {
    SimulatedMount mount(*storage, source_);
    const NodeId id = mount.files.create_node(kRootNodeId, "late", S_IFREG).id;
    mount.files.write_file(id, 0, "synced");
    mount.files.sync_node(id);
    for (uint64_t seed = 0; seed < 16; ++seed) {
      std::mt19937_64 random(seed);
      const std::unique_ptr<SimulatedStorage> disk = storage->copy_after_power_loss(random);
      SimulatedMount last_mount(*disk, source_);
      EXPECT_EQ(SimulatedKernel(last_mount.files).read_file("late"), "synced");
    }
  }
}

// Among this many names, about ten pairs have equal hashes of 31 bits.
TEST(FileTree, InodeNumbersAndOffsetsAreDistinctAndHave32Bits) {
  constexpr size_t kFileCount = 200'000;
  FileContents files;
  for (size_t index = 0; index < kFileCount; ++index) {
    files[std::to_string(index)];
  }
  SimulatedStorage storage;
  SimulatedSource source;
  SimulatedMount mount(storage, source);
  mount.try_switch(mount.create_request(source.add_tree(files), false));

  std::map<uint64_t, std::string> names_by_offset;
  std::set<uint64_t> inode_numbers;
  mount.files.list_directory(kRootNodeId, 0, /*adds_references=*/false,
                             [&](const std::string& name, const NodeStatus& node, uint64_t offset) {
                               names_by_offset[offset] = name;
                               inode_numbers.insert(node.status.st_ino);
                               return true;
                             });
  EXPECT_EQ(names_by_offset.size(), kFileCount + 3);  // With ".", ".." and ".git".
  EXPECT_LE(names_by_offset.rbegin()->first, INT32_MAX);
  EXPECT_EQ(inode_numbers.size(), kFileCount + 2);
  EXPECT_LE(*inode_numbers.rbegin(), UINT32_MAX);
  EXPECT_TRUE(std::ranges::any_of(inode_numbers, [](uint64_t number) { return number % 2 == 0; }));
}

}  // namespace
}  // namespace weir::client
