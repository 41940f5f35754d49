// What src/platform/windows must do beyond the contracts of every system. It needs no cluster.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "platform/directory.h"
#include "platform/file_names.h"
#include "platform/process.h"
#include "platform/threads.h"
#include "platform/windows/system_call.h"

namespace weir {
namespace {

class WindowsPlatformTest : public testing::Test {
 protected:
  void SetUp() override {
    create_directories(root_ / "tree/.git");
    write_file(root_ / "outside", "kept");
    write_file(root_ / "tree/.git/config", "kept");
  }

  TemporaryDirectory directory_;
  const Path root_ = canonical(directory_.get_path());
};

TEST(WindowsNameTest, RefusesOnlyWhatWindowsInterprets) {
  for (const char* name : {"a\\b", "a:b", "a\tb", "a.", "a ", "aux", "Nul .txt", "COM\u00b9",
                           "lpt0", "conin$", "GIT~1", "a~12.txt", "\xff"}) {
    EXPECT_TRUE(find_name_restriction(name)) << name;
  }
  for (const char* name : {"auxiliary", "com10", " a", ".a", "a.c~", "a~1.html", "longer-name~1",
                           "file.~1~", "\u00e9"}) {
    EXPECT_FALSE(find_name_restriction(name)) << name;
  }
}

TEST(WindowsPathTest, KnowsDrivesAndBothSeparators) {
  EXPECT_EQ(Path("C:/a").parent_path().string(), "C:/");
  EXPECT_EQ((Path("a") / "D:\\b").lexically_normal().string(), "D:/b");
  EXPECT_TRUE(Path("C:a").is_relative());
  EXPECT_EQ(to_extended_path("//server/share/a/../b"), LR"(\\?\UNC\server\share\b)");
}

TEST_F(WindowsPlatformTest, NoNameLeadsOutOfADirectoryOrIntoAnotherEntry) {
  const Directory tree = Directory::open_root(root_ / "tree");
  // The short name of .git depends on the file system.
  std::array<wchar_t, MAX_PATH> short_path{};
  ::GetShortPathNameW(std::filesystem::path(root_ / "tree/.git").c_str(), short_path.data(),
                      MAX_PATH);
  const std::string short_name = Path(std::filesystem::path(short_path.data())).filename();
  for (const std::string& path :
       {std::string("../outside"), std::string("..\\outside"), std::string(".git\\config"),
        std::string(".git./config"), std::string(".git::$INDEX_ALLOCATION/config"),
        (short_name == ".git" ? "GIT~1" : short_name) + "/config"}) {
    EXPECT_FALSE(tree.get_status(path.c_str())) << path;
    tree.remove_file(path.c_str());
  }
  for (const char* name : {"..\\new", "a:stream", "nul", "GIT~1", ".git."}) {
    EXPECT_THROW(tree.try_create_file(name, kDefaultPermissions), Error) << name;
    EXPECT_THROW(tree.create_below(std::string(name) + '/'), Error) << name;
  }
  EXPECT_EQ(read_file(root_ / "outside"), "kept");
  EXPECT_EQ(read_file(root_ / "tree/.git/config"), "kept");
}

TEST_F(WindowsPlatformTest, JunctionIsALink) {
  create_directories(root_ / "target");
  write_file(root_ / "target/kept", "");
  run_process({.arguments = {"powershell", "-NoProfile", "-Command",
                             "New-Item -ItemType Junction -Path tree/link -Target target"},
               .directory = root_});
  if (!exists(root_ / "tree/link/kept")) {
    GTEST_SKIP() << "cannot create a junction";
  }
  EXPECT_EQ(get_entry_type(root_ / "tree/link"), FileType::link);
  EXPECT_FALSE(Directory::open_root(root_ / "tree").create_below("link/new/"));
  remove_tree(root_ / "tree");
  EXPECT_EQ(list_directory(root_ / "target").size(), 1);
}

TEST_F(WindowsPlatformTest, StatusOfANewFileHoldsAfterItIsClosed) {
  const Directory tree = Directory::open_root(root_ / "tree");
  std::optional<File> file = tree.try_create_file("new", kDefaultPermissions);
  file->write("content");
  const FileStatus status = get_file_status(*file);
  file.reset();
  // Git for Windows reads these fields with this call.
  WIN32_FILE_ATTRIBUTE_DATA data{};
  ASSERT_TRUE(::GetFileAttributesExW(to_extended_path(root_ / "tree/new").c_str(),
                                     GetFileExInfoStandard, &data));
  EXPECT_EQ(status.git_ctime, to_file_time(std::bit_cast<int64_t>(data.ftCreationTime)));
  EXPECT_EQ(status.modification_time, to_file_time(std::bit_cast<int64_t>(data.ftLastWriteTime)));
  EXPECT_EQ(get_git_file_id(status), FileId());
}

TEST_F(WindowsPlatformTest, ArgumentsReachAChildUnchanged) {
  for (const std::string value : {"a b", R"(\"a\\" \)", "%PATH% ^&|", "*", "\u65e5\u672c"}) {
    EXPECT_EQ(run_process({.arguments = {"git", "config", "--file=absent", "--default", value,
                                         "--get", "a.b"},
                           .directory = root_})
                  .output,
              value + '\n');
  }
}

TEST_F(WindowsPlatformTest, ProgramIsNotTakenFromTheCurrentDirectory) {
  write_file(root_ / "git.exe", "not a program");
  const Path previous_directory = get_current_directory();
  ASSERT_FALSE(change_directory(root_));
  EXPECT_NO_THROW(run_process({.arguments = {"git", "version"}}));
  ASSERT_FALSE(change_directory(previous_directory));
}

TEST(WindowsThreadTest, CallOnceAndThreadLocalObjectsWork) {
  std::once_flag flag;
  std::atomic<int> call_count = 0;
  run_on_threads(16, 4, [&](size_t index) {
    thread_local std::string text;
    text.append(100 + index, 'x');
    std::call_once(flag, [&] { ++call_count; });
  });
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace weir
