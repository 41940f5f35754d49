// Clones and syncs: their files, files that are open, and kills.

#include <thread>

#include "platform/file_system.h"
#include "platform/process_channel.h"
#include "platform/random.h"
#include "suite/client_fixture.h"

namespace weir {
namespace {

using testing::HasSubstr;

TEST_F(ClientTest, CloneAndSyncWriteTheFilesOfTheCommit) {
  Files files = make_files(1100, "1");  // So many are written during the download.
  files["caf\u00e9/\u65e5\u672c \U0001F600.txt"] = "one\r\ntwo\n\x1a";
  files["large.bin"] = generate_random_bytes(9 * kMebibyte);
  files["empty"] = "";
  files["changes type"] = "file";
  publish(files);
  clone();
  expect_clean_workspace(files);

  files.erase("changes type");
  files.erase("empty");
  files["changes type/inner"] = "file";
  files["large.bin"].replace(kMebibyte, 4, "edit");
  std::ranges::for_each(make_files(150, "2"),
                        [&](const auto& file) { files[file.first] = file.second; });
  publish(files);
  run({"weir", "sync"});
  expect_clean_workspace(files);
  run({"weir", "verify"});
  run({"git", "fsck", "--no-progress"});
}

TEST_F(ClientTest, LineEndingsAndLinksEqualThoseOfGit) {
  set_config("core.autocrlf", "true");
  publish({{".gitattributes", "*.sh eol=lf\n*.rc text working-tree-encoding=UTF-16LE eol=crlf\n"},
           {"text.txt", "a\nb\n"},
           {"run.sh", "a\n"},
           {"menu.rc", "\u00e9\n"},
           {"binary", Bytes("a\n\0", 3)}},
          {{"link", "../outside"}});
  clone();
  run({"git", "clone", "--quiet", "--branch=main", "author.git", "stock"}, root_);
  Files expected = read_files(root_ / "stock");
  expected["menu.rc"] = Bytes("\xe9\0\r\0\n\0", 6);  // Not every Git can convert encodings.
  EXPECT_EQ(read_files(workspace_), expected);
  EXPECT_EQ(expected["text.txt"], "a\r\nb\r\n");
  EXPECT_EQ(expected["link"], "../outside");
}

TEST_F(ClientTest, SyncChangesNothingWhileAFileIsOpen) {
  const Files old_files = make_files(3, "1");
  publish(old_files);
  clone();
  publish(make_files(3, "2"));
  const std::pair<DWORD, DWORD> kUses[] = {
      {GENERIC_READ, FILE_SHARE_READ}, {GENERIC_READ, 0}, {GENERIC_WRITE, kShareAll}};
  for (const auto& [access, sharing] : kUses) {
    for (const char* option : {"--quiet", "--force"}) {
      {
        const FileDescriptor editor = hold_file(workspace_ / "d00/f0001.txt", access, sharing);
        const CommandResult result = try_run({"weir", "sync", option});
        EXPECT_NE(result.code, 0);
        EXPECT_THAT(result.errors,
                    HasSubstr("d00/f0001.txt (open in another program)\nClose them"));
      }
      EXPECT_EQ(read_files(workspace_), old_files) << access << ' ' << sharing << ' ' << option;
    }
  }
  run({"weir", "sync"});
  expect_clean_workspace(make_files(3, "2"));
}

TEST_F(ClientTest, InterruptedSyncDoesNotKeepTheOldVersionOfAFileThatIsBeingRead) {
  publish({{"file", "old"}});
  clone();
  publish({{"file", "new"}});
  {
    const FileDescriptor reader =
        hold_file(workspace_ / ".git/index", GENERIC_READ, FILE_SHARE_READ);
    ASSERT_THAT(try_run({"weir", "sync"}).errors, HasSubstr("The checkout is incomplete"));
  }
  write_file(workspace_ / "file", "old");  // As if the sync had stopped before this file.
  {
    const FileDescriptor reader = hold_file(workspace_ / "file", GENERIC_READ, FILE_SHARE_READ);
    const CommandResult result = try_run({"weir", "sync"});
    EXPECT_NE(result.code, 0);
    EXPECT_THAT(result.errors, HasSubstr("'file' is open in another program"));
  }
  EXPECT_EQ(try_run({"weir", "sync"}).code, 0);
  expect_clean_workspace({{"file", "new"}});
}

TEST_F(ClientTest, ForcedSyncAppliesDeltasToTheOldFiles) {
  Files files = make_files(4, "1");
  for (auto& [path, content] : files) {
    content = generate_random_bytes(100 * kKibibyte);
  }
  publish(files);
  clone({"--agent"});
  for (auto& [path, content] : files) {
    content += "appended";
  }
  publish(files);
  run({"weir", "sync", "--force"});
  expect_clean_workspace(files);
}

// NTFS gives the file that Git writes the creation time of its predecessor.
TEST_F(ClientTest, LockableFileThatGitHasWrittenBecomesReadOnly) {
  publish({{".gitattributes", "*.psd lockable\n"}, {"hero.psd", "old"}});
  clone();
  run({"weir", "sync"});
  remove_file(workspace_ / "hero.psd");
  run({"git", "restore", "hero.psd"});
  ASSERT_FALSE(try_get_file_status(workspace_ / "hero.psd")->is_read_only());
  run({"weir", "sync"});
  EXPECT_TRUE(try_get_file_status(workspace_ / "hero.psd")->is_read_only());
}

TEST_F(ClientTest, SyncKeepsALocalEdit) {
  publish({{"edited", "old"}, {"other", "old"}});
  clone();
  write_file(workspace_ / "edited", "own");
  publish({{"edited", "new"}, {"other", "new"}});
  EXPECT_THAT(try_run({"weir", "sync"}).errors, HasSubstr("edited (local edit)"));
  EXPECT_EQ(read_files(workspace_), (Files{{"edited", "own"}, {"other", "old"}}));
}

TEST_F(ClientTest, AgentIsCleanedThoughGitIgnoresCase) {
  Files files = make_files(120, "1");
  files[".gitignore"] = "*.obj\n";
  files["Art/one"] = "1";
  files["art/two"] = "2";
  allow_any_path();
  publish(files);
  clone({"--agent"});
  ASSERT_EQ(run({"git", "config", "core.ignoreCase"}), "true\n");
  write_file(workspace_ / "d00/f0000.txt", "damaged");
  write_file(workspace_ / "d00/kept.obj", "output");
  write_file(workspace_ / "art/read-only", "", 0444);
  create_directories(workspace_ / "stray/deep");
  write_file(workspace_ / "stray/deep/file", "");
  std::ranges::for_each(make_files(120, "2"),
                        [&](const auto& file) { files[file.first] = file.second; });
  publish(files);
  run({"weir", "sync", "--force", "--clean"});

  // The two directories are one, with the spelling of whichever was created first.
  const std::string art = canonical(workspace_ / "art").filename();
  files.erase("Art/one");
  files.erase("art/two");
  files.insert({{art + "/one", "1"}, {art + "/two", "2"}, {"d00/kept.obj", "output"}});
  expect_clean_workspace(files);
}

TEST_F(ClientTest, ConcurrentSyncsTakeTurns) {
  publish(make_files(100, "1"));
  clone();
  publish(make_files(100, "2"));
  ChildProcess first(make_options({"weir", "sync", "--quiet"}));
  ChildProcess second(make_options({"weir", "sync", "--quiet"}));
  EXPECT_EQ(first.wait_for_exit().code, 0);
  EXPECT_EQ(second.wait_for_exit().code, 0);
  expect_clean_workspace(make_files(100, "2"));
}

TEST_F(ClientTest, KilledCloneIsResumed) {
  const Files files = make_files(300, "1");
  publish(files);
  {
    ChildProcess process(make_options({"weir", "clone", "--quiet", url_, workspace_}, root_));
    while (!exists(workspace_ / "d00/f0000.txt") && !process.check_exit()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
  // If the first clone had finished, this one is refused.
  const CommandResult result = try_run({"weir", "clone", url_, workspace_}, root_);
  EXPECT_TRUE(result.code == 0 || result.errors.find("already exists") != Bytes::npos)
      << result.errors;
  expect_clean_workspace(files);
}

// The parameter holds the options of the clone and of the sync.
class KilledSyncTest : public ClientTest,
                       public testing::WithParamInterface<std::pair<const char*, const char*>> {};

TEST_P(KilledSyncTest, NextSyncCompletesIt) {
  const auto [clone_option, sync_option] = GetParam();
  constexpr size_t kFileCount = 200;
  Files files = make_files(kFileCount, "0");
  publish(files);
  clone({clone_option});
  const auto has_new_size = [&](const std::string& path) {
    const std::optional<FileStatus> status = try_get_file_status(workspace_ / path);
    return status && status->size == files[path].size();
  };
  const auto read_remote_ref = [&] {
    return try_get_file_status(workspace_ / ".git/refs/remotes/origin/main")
        .value_or(FileStatus())
        .modification_time;
  };
  // It waits for input. No lock of the killed sync may be taken for its lock.
  const ProcessChannel unrelated_git(make_options({"git", "hash-object", "--stdin"}, root_));
  FileTime fetch_time;
  const std::function<bool()> phases[] = {
      [&] { return read_remote_ref() != fetch_time; },
      [&] { return exists(workspace_ / ".git/index.lock"); },
      [&] { return has_new_size("d00/f0000.txt"); },
      [&] { return has_new_size("d03/f0199.txt"); },
  };
  std::string version = "0";
  for (const std::function<bool()>& has_phase_begun : phases) {
    files = make_files(kFileCount, version += '+');
    publish(files);
    fetch_time = read_remote_ref();
    {
      ChildProcess sync(make_options({"weir", "sync", "--json", sync_option}));
      while (!has_phase_begun() && !sync.check_exit()) {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
    }
    const CommandResult result = try_run({"weir", "sync", sync_option});
    ASSERT_EQ(result.code, 0) << result.errors;
    expect_clean_workspace(files);
  }
}

INSTANTIATE_TEST_SUITE_P(Workspaces, KilledSyncTest,
                         testing::Values(std::pair("--quiet", "--quiet"),
                                         std::pair("--agent", "--force")));

}  // namespace
}  // namespace weir
