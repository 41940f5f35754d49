// Streams a gzipped tar or a zip file with libarchive. No other file includes that library.

#pragma once

#include <exception>
#include <memory>

#include "util/stream.h"

struct archive;

namespace weir::server {

enum class ArchiveFormat : uint8_t { tar_gzip, zip };

// Without finish(), the output stays incomplete, so no reader takes it for a whole archive.
// Each method rethrows what the output has thrown.
class ArchiveWriter {
 public:
  // `output` must outlive it. Every entry gets `modification_unix_time`.
  ArchiveWriter(ArchiveFormat format, int64_t modification_unix_time, Sink& output);
  ArchiveWriter(ArchiveWriter&&) = delete;
  ~ArchiveWriter();

  void add_directory(const std::string& path);
  void add_link(const std::string& path, const std::string& target);
  // Calls of write_content() with `size` bytes in all must follow.
  void add_file(const std::string& path, bool is_executable, uint64_t size);
  void write_content(ByteView data);
  void finish();

 private:
  void write_header(const std::string& path, uint32_t mode, uint64_t size, const char* link_target);
  void check_result(int64_t result) const;

  const int64_t modification_unix_time_;
  Sink& output_;
  std::exception_ptr output_error_;
  const std::unique_ptr<archive, int (*)(archive*)> archive_;
};

}  // namespace weir::server
