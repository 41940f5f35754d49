// Trees with names that Windows interprets, or cannot tell apart.

#include "platform/file_system.h"
#include "platform/random.h"
#include "suite/client_fixture.h"

namespace weir {
namespace {

using testing::HasSubstr;

TEST_F(ClientTest, ImpossibleNamesAreListedAndNothingIsWritten) {
  const Files old_files = {{"kept", "old"}};
  allow_any_path();
  publish(old_files);
  clone();
  const std::vector<std::string> paths = {R"(..\outside.txt)", "C:outside", "kept:stream", "aux.c",
                                          "src/NUL",           "dot.",      "space ",      "what?",
                                          "PROGRA~1.TXT"};
  Files files = {{"kept", "new"}, {"com1/inner", ""}, {R"(..\nested/inner)", ""}};
  // With a submodule, a sync looks for repositories in the new directories.
  set_config("submodule.lib.url", url_);
  create_directories(root_ / "nested/.git");
  for (const std::string& path : paths) {
    files[path] = "hostile";
  }
  publish(files);
  for (const char* option : {"--quiet", "--force"}) {
    const CommandResult result = try_run({"weir", "sync", option});
    EXPECT_NE(result.code, 0);
    for (const char* name : {"outside.txt (it contains", "C:outside", "kept:stream", "aux.c",
                             "src/NUL", "dot. (", "space  (", "what?", "PROGRA~1.TXT", "com1 ("}) {
      EXPECT_THAT(result.errors, HasSubstr(name));
    }
    expect_clean_workspace(old_files);
  }
  EXPECT_THAT(try_run({"weir", "clone", url_, "second"}, root_).errors, HasSubstr("aux.c"));
  EXPECT_FALSE(exists(root_ / "second"));
  EXPECT_FALSE(exists(root_ / "outside.txt"));
}

TEST_F(ClientTest, CollisionsAreListedAndAProfileAvoidsThem) {
  allow_any_path();
  Files files = {{"bad/readme", "1"}, {"bad/\u00e9", "1"}, {"bad/x/y", "1"}, {"good/file", "1"}};
  publish(files);
  clone();
  const Files old_files = files;
  files.insert({{"bad/README", "2"}, {"bad/\u00c9", "2"}, {"bad/X", "2"}, {"Good/file", "2"}});
  publish(files);
  const std::string errors = try_run({"weir", "sync"}).errors;
  EXPECT_THAT(errors, HasSubstr("bad/readme (it differs from bad/README only in case)"));
  EXPECT_THAT(errors, HasSubstr("bad/\u00e9 (it differs from bad/\u00c9"));
  EXPECT_THAT(errors, HasSubstr("bad/x (it differs from bad/X"));
  expect_clean_workspace(old_files);

  remove_tree(workspace_);
  write_file(root_ / "directories", "good\r\n");
  clone({"--sparse-file", root_ / "directories"});
  run({"weir", "sync", "--force"});
  EXPECT_EQ(read_files(workspace_), (Files{{"good/file", "1"}}));
}

TEST_F(ClientTest, RenamesThatChangeOnlyTheCaseTakeEffect) {
  const Files lower = {{"same", "1"}, {"edited", "1"}, {"dir/a", "1"}, {"f", "1"}, {"t/a", "1"}};
  const Files upper = {{"SAME", "1"}, {"Edited", "2"}, {"DIR/a", "2"}, {"F/a", "2"}, {"T", "2"}};
  publish(lower);
  clone();
  publish(upper);
  write_file(workspace_ / "edited", "own");
  EXPECT_THAT(try_run({"weir", "sync"}).errors, HasSubstr("edited (local edit)"));
  write_file(workspace_ / "edited", "1");
  run({"weir", "sync"});
  expect_clean_workspace(upper);
  publish(lower);
  run({"weir", "sync", "--force"});
  expect_clean_workspace(lower);
}

TEST_F(ClientTest, CommandsUseTheCaseOfTheCommit) {
  Files files = {{".gitattributes", "*.psd lockable\n"}, {"art/hero.psd", "old"}};
  publish(files);
  clone();
  // An untracked file keeps the directory, and so its old case.
  write_file(workspace_ / "art/new.txt", "new");
  publish({{".gitattributes", "*.psd lockable\n"}, {"Art/hero.psd", "old"}});
  run({"weir", "sync"});
  run({"weir", "edit", "HERO.PSD"}, workspace_ / "art");
  write_file(workspace_ / "art/hero.psd", "draft");
  run({"weir", "revert", "ART/Hero.psd"});
  EXPECT_EQ(read_file(workspace_ / "art/hero.psd"), "old");

  write_file(workspace_ / "art/named.txt", "new");
  run({"weir", "submit", "-m", "Add a named file", "ART/NAMED.txt"});
  write_file(workspace_ / "art/large.bin", generate_random_bytes(9 * kMebibyte));
  run({"weir", "add", "art/large.bin"});
  run({"weir", "submit", "-m", "Add the other files"});
  EXPECT_EQ(run({"git", "ls-tree", "-r", "--name-only", "origin/main"}),
            ".gitattributes\nArt/hero.psd\nArt/large.bin\nArt/named.txt\nArt/new.txt\n");
}

class RefNameTest : public ClientTest {
 protected:
  // The branch main gets two commits.
  void SetUp() override {
    ClientTest::SetUp();
    publish({{"file", "old"}});
    publish({{"file", "new"}});
    clone();
  }

  Bytes list_tracking_refs_at_head() const {
    return run({"git", "for-each-ref", "--format=%(refname:lstrip=3)", "--points-at=HEAD",
                "refs/remotes"});
  }
};

TEST_F(RefNameTest, BranchThatDiffersOnlyInCaseDoesNotReplaceAnother) {
  push_refs({"main~:refs/heads/MAIN"});
  const CommandResult result = try_run({"weir", "fetch"});
  EXPECT_EQ(result.code, 0);
  EXPECT_THAT(result.errors, HasSubstr("origin/MAIN (it collides with refs/remotes/origin/main"));
  EXPECT_EQ(run({"git", "show", "origin/main:file"}), "new");
  EXPECT_THAT(try_run({"weir", "sync", "MAIN"}).errors, HasSubstr("origin/MAIN (it collides"));
  EXPECT_EQ(read_files(workspace_), (Files{{"file", "new"}}));
}

TEST_F(RefNameTest, ImpossibleNamesDoNotHoldBackOtherBranches) {
  push_refs({"main:refs/heads/aux", "main:refs/heads/a|b/c", "main:refs/heads/dot./x",
             "main:refs/heads/Fix", "main:refs/heads/fix/one", "main:refs/tags/<v1>",
             "main:refs/heads/valid"});
  const CommandResult result = try_run({"weir", "fetch"});
  EXPECT_EQ(result.code, 0);
  for (const char* name : {"aux (", "a|b/c (", "dot./x (", "fix/one (", "<v1> ("}) {
    EXPECT_THAT(result.errors, HasSubstr(name));
  }
  EXPECT_EQ(list_tracking_refs_at_head(), "Fix\nHEAD\nmain\nvalid\n");
}

// Its fetches also receive a pack that the workspace has, and has mapped.
TEST_F(RefNameTest, DirectoriesMayDifferInCase) {
  push_refs({"main~:refs/heads/Feature/a", "main~:refs/heads/feature/b"});
  run({"weir", "fetch"});
  // A single update writes a loose file, so these two share a directory.
  for (const char* refspec : {"main:refs/heads/Feature/a", "main:refs/heads/feature/b"}) {
    push_refs({refspec});
    run({"weir", "fetch"});
  }
  push_refs({"+main~:refs/heads/feature/b", ":refs/heads/Feature/a", "main:refs/heads/FEATURE/A"});
  run({"weir", "fetch"});
  EXPECT_EQ(list_tracking_refs_at_head(), "FEATURE/A\nHEAD\nmain\n");
  EXPECT_EQ(run({"git", "show", "origin/feature/b:file"}), "old");
}

TEST_F(ClientTest, LongPathsAreWrittenAndRemoved) {
  const std::string path = fmt::format("{0}/{0}/{0}/file", std::string(100, 'd'));
  allow_any_path();
  publish({{path, "1"}});
  clone();
  publish({{path, "2"}});
  run({"weir", "sync"});
  EXPECT_EQ(read_files(workspace_), (Files{{path, "2"}}));
  publish({{"short", "3"}});
  run({"weir", "sync"});
  EXPECT_EQ(list_directory(workspace_).size(), 2);
}

}  // namespace
}  // namespace weir
