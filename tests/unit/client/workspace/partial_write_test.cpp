#include "client/workspace/checkout/partial_write.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace weir::client {
namespace {

constexpr size_t kSectorBytes = 512;

// Writes in pieces that do not end at sector boundaries.
bool is_partial(ByteView content, ByteView old_content, ByteView new_content) {
  File file = File::create_anonymous(std::filesystem::temp_directory_path());
  file.write(content);
  return is_partial_write(file, old_content, [&](Sink& output) {
    for (size_t offset = 0; offset < new_content.size(); offset += 300) {
      output.write(new_content.substr(offset, 300));
    }
  });
}

Bytes generate_content(char byte) {
  Bytes content(*rc::gen::resize(100, rc::gen::inRange<size_t>(0, 4 * kSectorBytes)), byte);
  return content;
}

RC_GTEST_PROP(PartialWriteTest, AcceptsEveryMixOfSectors, (bool has_new_size, bool is_truncated)) {
  const Bytes old_content = generate_content('o');
  const Bytes new_content = generate_content('n');
  const size_t capacity = std::max(old_content.size(), new_content.size());
  Bytes before = old_content;
  before.resize(capacity);
  Bytes after = is_truncated ? Bytes(capacity, '\0') : before;
  after.replace(0, new_content.size(), new_content);

  Bytes file;
  for (size_t offset = 0; offset < capacity; offset += kSectorBytes) {
    const Bytes source = *rc::gen::element(before, after, Bytes(capacity, '\0'));
    file += source.substr(offset, kSectorBytes);
  }
  file.resize(has_new_size ? new_content.size() : old_content.size());
  RC_ASSERT(is_partial(file, old_content, new_content));
}

RC_GTEST_PROP(PartialWriteTest, AcceptsAPrefixOfANewFileOnlyIfItHasWholeSectors, ()) {
  const Bytes content = generate_content('n');
  for (size_t size = 0; size < content.size(); size += kSectorBytes) {
    RC_ASSERT(is_partial(content.substr(0, size), "", content));
  }
  const size_t size = *rc::gen::inRange<size_t>(0, content.size() + 1);
  RC_ASSERT(is_partial(content.substr(0, size), "", content) ==
            (size % kSectorBytes == 0 || size == content.size()));
}

TEST(PartialWriteTest, RejectsEdits) {
  const Bytes old_content = "version 1.0.0\nsecond line\n";
  const Bytes new_content = "version 2.1.0\nsecond line\n";
  for (const Bytes& edit :
       {Bytes("version 2.0.0\nsecond line\n"), Bytes("version 1.0.0\n"), Bytes("version 2.1.0\n"),
        old_content + "third line\n", new_content + "third line\n"}) {
    EXPECT_FALSE(is_partial(edit, old_content, new_content)) << edit;
  }
}

}  // namespace
}  // namespace weir::client
