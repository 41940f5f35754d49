// The other commands, and what Git runs for them.

#include "platform/file_system.h"
#include "platform/random.h"
#include "suite/client_fixture.h"

namespace weir {
namespace {

using testing::HasSubstr;

TEST_F(ClientTest, ArtistLocksEditsAndSubmitsALargeFile) {
  Files files = {{".gitattributes", "*.psd lockable\n"}, {"art/hero.psd", "old"}};
  publish(files);
  clone();
  const Path path = workspace_ / "art/hero.psd";
  EXPECT_TRUE(try_get_file_status(path)->is_read_only());
  run({"weir", "lock", R"(art\hero.psd)"});
  EXPECT_FALSE(try_get_file_status(path)->is_read_only());
  EXPECT_THAT(run({"weir", "locks"}), HasSubstr("art/hero.psd"));

  files["other"] = "from a colleague";
  publish(files);
  write_file(path, files["art/hero.psd"] = generate_random_bytes(20 * kMebibyte));
  run({"weir", "add", "hero.psd"}, workspace_ / "art");
  run({"git", "commit", "--quiet", "-m", R"(Repaint "hero" \ again\)"});
  run({"weir", "submit", "--unlock"});
  EXPECT_TRUE(try_get_file_status(path)->is_read_only());
  EXPECT_THAT(run({"weir", "locks"}), testing::Not(HasSubstr("hero")));

  remove_tree(workspace_);
  remove_tree(root_ / "cache");
  clone();
  expect_clean_workspace(files);
}

TEST_F(ClientTest, GitFetchesLazilyAndPushesThroughTheHelper) {
  publish({{"file", "first\n"}});
  publish({{"file", "second\n"}});
  clone();
  EXPECT_EQ(run({"git", "show", "HEAD~:file"}), "first\n");
  run({"git", "switch", "--quiet", "-c", "topic"});
  write_file(workspace_ / "file", "third\n");
  run({"git", "commit", "--quiet", "-am", "Edit"});
  run({"git", "push", "--quiet", "-u", "origin", "topic"});
  write_file(workspace_ / "file", "fourth\n");
  run({"git", "commit", "--quiet", "-am", "Edit"});
  run({"weir", "push"});
  EXPECT_THAT(run({"git", "ls-remote", "origin", "topic"}),
              HasSubstr(run({"git", "rev-parse", "HEAD"}).substr(0, 40)));
}

TEST_F(ClientTest, ProfilesHydrateEvictAndPin) {
  Files files = {{"engine/a", "1"}, {"audio/b", "1"}, {".weir/profiles/engine", "engine\n"}};
  publish(files);
  files["engine/a"] = "2";
  publish(files);
  clone({"--profile", "engine"});
  EXPECT_FALSE(exists(workspace_ / "audio"));
  EXPECT_EQ(run({"weir", "cat", "main:audio/b"}), "1");
  run({"weir", "profile", "add", "-d", R"(audio\)"});
  EXPECT_EQ(read_file(workspace_ / "audio/b"), "1");
  run({"weir", "hydrate", "--history", "engine"});
  run({"weir", "pin"});
  run({"weir", "evict"});
  EXPECT_EQ(run({"git", "show", "HEAD~:engine/a"}), "1");
  run({"weir", "status"});
  EXPECT_THAT(run({"weir", "watch", "--from", "0", "--count", "1"}), HasSubstr("refs/heads/main"));
  run({"weir", "verify"});
}

TEST_F(ClientTest, PacksAreMergedThoughTheyAreMapped) {
  publish(make_files(3, "0"));
  clone();
  constexpr size_t kPackCount = 60;
  std::string stream;
  for (size_t index = 0; index < kPackCount; ++index) {
    stream += fmt::format("blob\ndata 2\n{:02}\ncheckpoint\n", index);
  }
  run({"git", "-c", "fastimport.unpackLimit=0", "fast-import", "--quiet"}, {}, stream);
  const Path pack_directory = workspace_ / ".git/objects/pack";
  for (Path path : list_directory(pack_directory)) {
    write_file(path.replace_extension(".promisor"), "");
  }
  publish(make_files(3, "1"));
  run({"weir", "sync"});
  EXPECT_LT(list_directory(pack_directory).size(), 2 * kPackCount);
  run({"weir", "verify"});
}

TEST_F(ClientTest, AdoptsACloneOfGit) {
  publish(make_files(3, "1"));
  run({"git", "-c", "http.extraHeader=Authorization: Bearer " + token_, "clone", "--quiet", url_,
       workspace_},
      root_);
  run({"weir", "adopt"});
  publish(make_files(3, "2"));
  run({"weir", "-C", std::filesystem::path(workspace_).make_preferred().string(), "sync"}, root_);
  expect_clean_workspace(make_files(3, "2"));
}

TEST_F(ClientTest, TokenComesFromACredentialHelper) {
  publish({{"file", "1"}});
  environment_.emplace_back("WEIR_TOKEN");
  set_config("credential.helper", "");
  EXPECT_NE(try_run({"weir", "clone", url_, workspace_}, root_).code, 0);
  set_config("credential.helper", fmt::format("store --file='{}/tokens'", root_.string()));
  run({"git", "credential", "approve"}, root_,
      fmt::format("url={}\nusername=me\npassword={}\n", url_, token_));
  clone();
  expect_clean_workspace({{"file", "1"}});
}

TEST_F(ClientTest, HooksAndFilterDriversRun) {
  set_config("filter.strip.smudge", "git stripspace");
  publish({{".gitattributes", "*.txt filter=strip\n"}, {"a.txt", "one  \n"}});
  clone();
  EXPECT_EQ(read_file(workspace_ / "a.txt"), "one\n");
  create_directories(workspace_ / ".git/hooks");
  write_file(workspace_ / ".git/hooks/post-merge", "#!/bin/sh\ngit config test.merged \"$@\"");
  write_file(workspace_ / ".git/hooks/post-index-change", "#!/bin/sh\nweir sync");
  publish({{".gitattributes", "*.txt filter=strip\n"}, {"a.txt", "two  \n"}});
  const CommandResult result = try_run({"weir", "sync"});
  EXPECT_EQ(result.code, 0);
  EXPECT_THAT(result.errors, HasSubstr("cannot run in a hook"));
  EXPECT_EQ(read_file(workspace_ / "a.txt"), "two\n");
  EXPECT_EQ(run({"git", "config", "test.merged"}), "0\n");
}

TEST_F(ClientTest, AbsentFeaturesAreRefusedByName) {
  publish({{"file", "1"}});
  const std::pair<std::string, std::string> kRefusals[] = {
      {"--virtual", "virtual workspaces"}, {"--follow=main", "following"}, {"--no-flush", "flush"}};
  for (const auto& [option, name] : kRefusals) {
    EXPECT_THAT(try_run({"weir", "clone", option, url_, workspace_}, root_).errors,
                testing::AllOf(HasSubstr(name), HasSubstr("not available on Windows")));
    EXPECT_FALSE(exists(workspace_));
  }
  clone();
  write_file(workspace_ / ".gitmodules", "[submodule \"lib\"]\npath = lib\nurl = ../lib.git\n");
  run({"git", "update-index", "--add", "--cacheinfo", "160000," + std::string(40, '1') + ",lib",
       ".gitmodules"});
  run({"git", "commit", "--quiet", "-m", "Add a submodule"});
  run({"git", "config", "submodule.lib.url", url_});
  EXPECT_THAT(try_run({"weir", "sync", "--recurse-submodules"}).errors,
              HasSubstr("submodules are not available on Windows"));
}

}  // namespace
}  // namespace weir
