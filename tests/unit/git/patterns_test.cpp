#include "git/patterns.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "git/sparse_profile.h"
#include "support/error_matchers.h"
#include "support/stock_git.h"
#include "util/cancellation_check.h"
#include "util/text.h"

namespace weir::git {
namespace {

using testing::ElementsAre;

// Each pattern sets its own attribute, so one `git check-attr` answers for every pair.
TEST(PathPatternTest, AgreesWithStockGitOnRandomPatterns) {
  const std::vector<std::string> globs = {
      "a",      "b",     "ab",           "*",    "**",  "a*",   "*b",
      "*a*b",   "?",     "?*",           "*a**", "\\a", "[ab]", "[!a]*",
      "[a-b]b", "[]a]*", "[[:alpha:]]?", "[a/]", "[a",  "\\*",  "[[:no:]]"};
  const std::vector<std::string> names = {"a", "b", "ab", "bab", "*", "]"};
  std::mt19937 random(1);
  const auto join_random = [&](const std::vector<std::string>& parts) {
    std::string text = parts[random() % parts.size()];
    for (size_t count = random() % 4; count > 0; --count) {
      text += '/' + parts[random() % parts.size()];
    }
    return text;
  };
  std::vector<std::string> patterns;
  Bytes attributes;
  for (size_t index = 0; index < 1500; ++index) {
    patterns.push_back((index % 5 == 0 ? "/" : index % 5 == 1 ? "**/" : "") + join_random(globs));
    attributes += fmt::format("{} p{}\n", patterns.back(), index);
  }
  Bytes paths;
  for (size_t index = 0; index < 200; ++index) {
    paths += join_random(names) + '\n';
  }

  const TemporaryDirectory directory;
  const StockGit git(directory.get_path());
  git.init(HashAlgorithm::sha1);
  write_file(directory.get_path() / ".gitattributes", attributes);
  const Bytes output = git.run({"check-attr", "--all", "--stdin"}, paths);
  const std::vector<std::string_view> lines = split_trimmed_lines(output);
  const std::set<std::string_view> matches(lines.begin(), lines.end());
  ASSERT_GT(matches.size(), 1000);
  for (const std::string_view path : split_trimmed_lines(paths)) {
    for (size_t index = 0; index < patterns.size() && !path.empty(); ++index) {
      ASSERT_EQ(PathPattern(patterns[index]).matches(path, false),
                matches.contains(fmt::format("{}: p{}: set", path, index)))
          << patterns[index] << " on " << path;
    }
  }
}

TEST(PathPatternTest, DoesNotBacktrackExponentially) {
  std::string glob;
  std::string text;
  for (int index = 0; index < 100; ++index) {
    glob += "**/*a*a*a*/";
    text += "aaaaaaaaaa/aaaaaaaaaa/";
  }
  EXPECT_FALSE(match_glob(glob + "b", text + "c"));
}

TEST(PatternListTest, TheLastMatchOfTheNearestPathDecides) {
  const PatternList list =
      PatternList::parse("\xef\xbb\xbf/src/  \r\n# note\r\n\r\n!/src/test/\r\n*.md\r\nspace\\ \n");
  EXPECT_TRUE(list.selects_file("src/a/b.c"));
  EXPECT_FALSE(list.selects_file("src/test/b.c"));
  EXPECT_TRUE(list.selects_file("src/test/b.md"));
  EXPECT_TRUE(list.selects_file("space "));
  EXPECT_FALSE(list.selects_file("src"));
  EXPECT_EQ(list.match("# note", false), std::nullopt);
}

TEST(SparseProfileTest, AFileSavedOnWindowsEqualsACleanOne) {
  const SparseProfile profile = SparseProfile::parse("art/maps\nsrc\n");
  EXPECT_THAT(profile.get_directories(), ElementsAre("art/maps", "src"));
  EXPECT_EQ(SparseProfile::parse("\xef\xbb\xbf# team\r\n./src/ \r\n\r\n art\\maps\\\r\n/src/sub"),
            profile);
  EXPECT_TRUE(SparseProfile::parse("src\n.\n").is_full());
  for (const char* line : {"*.c", "!src", "../src", "a//b", "a\1"}) {
    EXPECT_THAT([&] { SparseProfile::parse(std::string("src\n") + line); },
                ThrowsError(ErrorCode::invalid_input, "line 2"));
  }
}

TEST(SparseProfileTest, AgreesWithItsOwnPatterns) {
  const SparseProfile profile = SparseProfile::from_directories({"a/b/c", "a-b", "[x]"});
  EXPECT_EQ(profile.get_coverage("a/b"), Coverage::partial);
  EXPECT_EQ(profile.get_coverage("a/b/c/d"), Coverage::full);
  EXPECT_EQ(profile.get_coverage("a/b/cd"), Coverage::none);
  for (const SparseProfile& tested :
       {profile, SparseProfile(), SparseProfile::from_directories({})}) {
    const PatternList patterns = PatternList::parse(tested.to_sparse_checkout());
    for (const char* path : {"f", "a/f", "a/z/f", "a/b/f", "a/b/c/d/f", "a-b/f", "[x]/f", "x/f"}) {
      EXPECT_EQ(tested.includes_file(path), patterns.selects_file(path)) << path;
    }
    EXPECT_EQ(SparseProfile::parse_sparse_checkout(tested.to_sparse_checkout()), tested);
  }
  EXPECT_EQ(SparseProfile::parse_sparse_checkout("/*\n!/*/\n*.c\n"), std::nullopt);
}

TEST(SparseProfileTest, WritesTheSameFileAsStockGit) {
  const TemporaryDirectory directory;
  const StockGit git(directory.get_path());
  git.init(HashAlgorithm::sha1);
  git.run({"sparse-checkout", "set", "--cone", "a/b/c", "a/d", "e f"});
  EXPECT_EQ(SparseProfile::from_directories({"e f", "a/d", "a/b/c"}).to_sparse_checkout(),
            read_file(directory.get_path() / ".git/info/sparse-checkout"));
}

TEST(PatternListTest, MatchingEndsWhenTheWorkIsCancelled) {
  const PatternList patterns = PatternList::parse("*.txt\n");
  const CancellationCheck cancellation([] { throw Error(ErrorCode::unavailable, "cancelled"); });
  EXPECT_THAT([&] { patterns.match("file", false); }, ThrowsError(ErrorCode::unavailable));
  EXPECT_THAT([] { match_glob(std::string(5000, '?'), "file"); },
              ThrowsError(ErrorCode::unavailable));
}

}  // namespace
}  // namespace weir::git
