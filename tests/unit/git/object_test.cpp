#include <gmock/gmock.h>

#include "git/commit.h"
#include "git/hasher.h"
#include "git/object_check.h"
#include "git/tree.h"
#include "support/error_matchers.h"
#include "support/stock_git.h"

namespace weir::git {
namespace {

constexpr auto kSha1 = HashAlgorithm::sha1;
constexpr std::string_view kIdentity = "A U Thor <author@example.com> 1700000000 +0100";

ObjectId make_id(std::string_view seed) {
  return hash_bytes(kSha1, seed);
}

// Keeps the given order and mode text.
Bytes make_raw_tree(const std::vector<std::string>& modes_and_names) {
  Bytes content;
  for (const std::string& entry : modes_and_names) {
    content.append(entry).append(1, '\0').append(make_id(entry).get_bytes());
  }
  return content;
}

auto bind_check(ObjectType type, const Bytes& content) {
  return [=] { check_object(make_id(content), type, content); };
}

class ObjectFormatTest : public testing::TestWithParam<HashAlgorithm> {};

TEST_P(ObjectFormatTest, HashesParsesAndRebuildsTheObjectsOfStockGit) {
  const TemporaryDirectory directory;
  const StockGit git(directory.get_path());
  git.init(GetParam());
  git.import_history(10);
  git.run({"tag", "-m", "release", "v1"});
  const auto objects = git.read_all_objects();
  ASSERT_GT(objects.size(), 30);
  for (const auto& [id, object] : objects) {
    EXPECT_EQ(hash_object(GetParam(), object.type, object.data), id);
    check_object(id, object.type, object.data);
    if (object.type == ObjectType::commit) {
      EXPECT_EQ(build_commit(parse_commit(GetParam(), object.data)), object.data);
    } else if (object.type == ObjectType::tag) {
      EXPECT_EQ(build_tag(parse_tag(GetParam(), object.data)), object.data);
    } else if (object.type == ObjectType::tree) {
      std::vector<TreeEntry> reversed;
      for (const TreeEntry& entry : TreeView(GetParam(), object.data)) {
        reversed.insert(reversed.begin(), entry);
      }
      EXPECT_EQ(build_tree(reversed), object.data);
    }
  }
  EXPECT_EQ(get_empty_tree_id(GetParam()), git.run_for_id({"mktree"}));
}

INSTANTIATE_TEST_SUITE_P(Algorithms, ObjectFormatTest,
                         testing::Values(HashAlgorithm::sha1, HashAlgorithm::sha256));

TEST(CommitTest, SkipsASignatureAndReadsTheTime) {
  const Bytes content = fmt::format(
      "tree {0}\nparent {0}\nparent {0}\nauthor {1}\ncommitter {1}\ngpgsig a\n \n b\n\ntext",
      make_id(""), kIdentity);
  const Commit commit = parse_commit(kSha1, content);
  EXPECT_EQ(commit.parents.size(), 2);
  EXPECT_EQ(commit.get_commit_time(), 1700000000);
  EXPECT_EQ(commit.message, "text");
  EXPECT_EQ(Commit{.committer = "A <a> never"}.get_commit_time(), 0);
}

TEST(ObjectCheckTest, AcceptsTheIrregularitiesOfOldHistories) {
  const Bytes tree = make_raw_tree({"100664 a", "100644 b.c", "040000 b", "100644 b0"});
  EXPECT_NO_THROW(bind_check(ObjectType::tree, tree)());
  EXPECT_EQ(TreeView(kSha1, tree).find("a")->mode, kModeFile);
  EXPECT_NO_THROW(
      bind_check(ObjectType::tag, build_tag({.target = make_id(""), .name = "v0.99"}))());
  EXPECT_NO_THROW(bind_check(ObjectType::commit,
                             build_commit({.author = "A<a> 01 +51800", .committer = kIdentity}))());
}

TEST(ObjectCheckTest, RejectsMalformedTrees) {
  const std::vector<std::pair<Bytes, std::string>> cases = {
      {make_raw_tree({"100644 b", "100644 a"}), "sorted order"},
      {make_raw_tree({"40000 a", "100644 a.c"}), "sorted order"},
      {make_raw_tree({"100644 a", "100755 a"}), "duplicate"},
      {make_raw_tree({"120000 a", "100644 a.b", "100644 a.b.c", "40000 a"}), "duplicate"},
      {make_raw_tree({"40000 .git"}), "unsafe"},
      {make_raw_tree({"100644 "}), "empty name"},
      {make_raw_tree({"100944 a"}), "octal mode"},
      {make_raw_tree({"100644 " + std::string(5000, 'n')}), "longer than 4096"},
      {make_raw_tree({"100644 a"}).substr(0, 28), "truncated"},
  };
  for (const auto& [content, message] : cases) {
    EXPECT_THAT(bind_check(ObjectType::tree, content),
                ThrowsError(ErrorCode::invalid_input, message));
  }
}

TEST(ObjectCheckTest, RejectsMalformedCommitsAndTags) {
  const Bytes tree_line = fmt::format("tree {}\n", make_id(""));
  const Bytes people = fmt::format("author {0}\ncommitter {0}\n", kIdentity);
  for (const Bytes& content :
       {people, "tree 123\n" + people, tree_line + "parent x\n" + people, tree_line + "\n",
        tree_line + "author nobody\ncommitter nobody\n\n", tree_line + people + "encoding x",
        tree_line + people + Bytes("x \0\n\n", 5)}) {
    EXPECT_THAT(bind_check(ObjectType::commit, content),
                ThrowsError(ErrorCode::invalid_input, "invalid commit"));
  }
  EXPECT_THAT(
      bind_check(ObjectType::tag, fmt::format("object {}\ntype file\ntag a\n", make_id(""))),
      ThrowsError(ErrorCode::invalid_input, "invalid tag"));
}

TEST(ObjectCheckTest, RecognisesEverySpellingOfTheGitDirectory) {
  for (const char* name : {"", ".", "..", "a/b", ".git", ".GiT", ".git. .", ".git::$DATA", "GIT~1",
                           "a\\.git", ".git\\a", ".g\u200cit", "\ufeff.git"}) {
    EXPECT_FALSE(is_safe_entry_name(name, kModeTree)) << name;
  }
  for (const char* name : {".gitignore", ".gitmodules", "git", "git~2", "...", "a\\b", "é.git"}) {
    EXPECT_TRUE(is_safe_entry_name(name, kModeFile)) << name;
  }
  for (const char* name : {".gitmodules", ".GITMODULES ", "gitmod~1", "GI7EB~10"}) {
    EXPECT_FALSE(is_safe_entry_name(name, kModeSymlink)) << name;
  }
}

}  // namespace
}  // namespace weir::git
