#pragma once

#include <memory>

#include "platform/file.h"

namespace weir {

// Writes an empty file from its start, past the page cache if the file system allows it. That saves
// the kernel's allocation, copy and writeback of each page, and displaces nothing that is cached.
class DirectWriter final : public Sink {
 public:
  // `file` must outlive the writer, and has no other use until flush().
  explicit DirectWriter(File& file);

  void write(ByteView data) override;
  // Writes the buffered bytes, and returns the file to ordinary I/O.
  void flush() override;

 private:
  // Direct I/O needs multiples of the device's sector size, in memory and in the file. Windows
  // allows no greater alignment.
  struct alignas(8 * kKibibyte) Buffer {
    std::array<char, 2 * kMebibyte> bytes;
  };

  File& file_;
  const std::unique_ptr<Buffer> buffer_ = std::make_unique_for_overwrite<Buffer>();
  size_t buffered_size_ = 0;
};

}  // namespace weir
