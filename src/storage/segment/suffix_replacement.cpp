#include "storage/segment/suffix_replacement.h"

#include <spdlog/spdlog.h>

#include "storage/segment/segment_store.h"
#include "util/error.h"

namespace weir::storage {
namespace {

constexpr uint64_t kDiskBlockBytes = 4 * kKibibyte;

void copy_readable_blocks(const File& file, uint64_t byte_count, Sink& output) {
  Bytes block;
  for (uint64_t offset = 0; offset < byte_count; offset += block.size()) {
    block.resize(std::min(byte_count - offset, kDiskBlockBytes));
    try {
      file.read_at(offset, block);
    } catch (const Error&) {
      block.assign(block.size(), '\0');
    }
    output.write(block);
  }
}

}  // namespace

void replace_file_suffix(const Path& path, uint64_t offset,
                         absl::FunctionRef<void(Sink&)> write_suffix) {
  const File file = File::open(path, OpenMode::read_write);
  try {
    uint64_t end = offset;
    CallbackSink output([&](ByteView bytes) {
      file.write_at(end, bytes);
      end += bytes.size();
    });
    write_suffix(output);
    file.truncate(end);
    file.sync();
    return;
  } catch (const Error& error) {
    // A write to a part of a block reads the block first.
    spdlog::warn("a copy will replace {}: {}", path.string(), error.what());
  }
  StagedSegmentFile staged(path.parent_path());
  BufferedSink output(staged);
  copy_readable_blocks(file, offset, output);
  write_suffix(output);
  output.flush();
  staged.get_file().sync();
  publish_file(staged.get_file().get_path(), path);
  sync_directory(path.parent_path());
}

}  // namespace weir::storage
