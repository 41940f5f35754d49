#include "platform/path.h"

#include <gtest/gtest.h>

#include <vector>

namespace weir {
namespace {

using StandardPath = std::filesystem::path;

// Every string of the characters that matter, up to `max_size`.
std::vector<std::string> list_path_texts(size_t max_size) {
  std::vector<std::string> texts = {""};
  for (size_t index = 0; texts[index].size() < max_size; ++index) {
    for (const char character : std::string_view("/.a\xe9")) {
      texts.push_back(texts[index] + character);
    }
  }
  return texts;
}

TEST(PathTest, DecomposesAsTheStandardLibrary) {
  for (const std::string& text : list_path_texts(6)) {
    SCOPED_TRACE(text);
    const Path path(text);
    const StandardPath expected(text);
    ASSERT_EQ(path.is_absolute(), expected.is_absolute());
    ASSERT_EQ(path.has_relative_path(), expected.has_relative_path());
    ASSERT_EQ(path.has_parent_path(), expected.has_parent_path());
    ASSERT_EQ(path.has_filename(), expected.has_filename());
    ASSERT_EQ(path.relative_path().string(), expected.relative_path().string());
    ASSERT_EQ(path.parent_path(), Path(expected.parent_path()));
    ASSERT_EQ(path.filename().string(), expected.filename().string());
    ASSERT_EQ(path.stem().string(), expected.stem().string());
    ASSERT_EQ(path.extension().string(), expected.extension().string());
    ASSERT_EQ(path.get_first_name(), text.empty() ? Path() : Path(*expected.begin()));
    for (const char* extension : {"", "pack", ".idx"}) {
      ASSERT_EQ(Path(path).replace_extension(extension).string(),
                StandardPath(expected).replace_extension(extension).string());
    }
  }
}

TEST(PathTest, CombinesAndComparesAsTheStandardLibrary) {
  const std::vector<std::string> texts = list_path_texts(4);
  for (const std::string& left : texts) {
    for (const std::string& right : texts) {
      SCOPED_TRACE(testing::Message() << left << " with " << right);
      ASSERT_EQ((Path(left) / right).string(), (StandardPath(left) / right).string());
      ASSERT_EQ(Path(left).replace_filename(right).string(),
                StandardPath(left).replace_filename(right).string());
      ASSERT_EQ(Path(left) == right, StandardPath(left) == right);
      ASSERT_EQ(Path(left) < right, StandardPath(left) < right);
    }
  }
}

TEST(PathTest, KeepsBytesThatAreNotUtf8) {
  const Path path("caf\xe9/./\xff");
  EXPECT_EQ(path.lexically_normal().string(), "caf\xe9/\xff");
}

}  // namespace
}  // namespace weir
