#include "wire/backup_stream.h"

#include "support/error_matchers.h"

namespace weir::wire {
namespace {

using Files = std::vector<std::pair<std::string, Bytes>>;

Bytes encode_files(const Files& files) {
  Bytes stream;
  MemorySink sink(stream);
  BackupStreamWriter writer(sink);
  for (const auto& file : files) {
    writer.write_file(file.first, [&](Sink& output) { output.write(file.second); });
  }
  return stream;
}

Files decode_files(ByteView stream) {
  MemorySource source(stream);
  BackupStreamReader reader(source);
  Files files;
  while (files.empty() || files.back().first != kBackupManifestName) {
    MemorySink content(files.emplace_back(reader.read_file_name(), "").second);
    reader.read_file_content(content);
  }
  return files;
}

TEST(BackupStreamTest, CarriesEmptyAndLargeFiles) {
  const Files files = {
      {"a.state", ""}, {"b.segment", Bytes(3 * kMebibyte, 'x')}, {"manifest", "{}"}};
  EXPECT_EQ(decode_files(encode_files(files)), files);
}

TEST(BackupStreamTest, DetectsEveryCutAndFlippedBit) {
  const Bytes stream = encode_files({{"a.segment", "content"}, {"manifest", "{}"}});
  for (size_t offset = 0; offset < stream.size(); ++offset) {
    Bytes damaged = stream;
    damaged[offset] ^= 1;
    EXPECT_THAT([&] { decode_files(damaged); }, ThrowsError(ErrorCode::corruption));
    EXPECT_THAT([&] { decode_files(stream.substr(0, offset)); },
                ThrowsError(ErrorCode::corruption));
  }
}

TEST(BackupStreamTest, RejectsANameThatLeavesTheDirectory) {
  for (const char* name : {"../a", "/a", "..", ""}) {
    EXPECT_THAT([&] { decode_files(encode_files({{name, ""}})); },
                ThrowsError(ErrorCode::corruption, "not a valid file name"));
  }
}

}  // namespace
}  // namespace weir::wire
