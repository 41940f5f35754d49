#pragma once

#include "util/stream.h"

namespace weir::git {

// Read-ahead over a Source, for parsers that need a few contiguous bytes at a time.
class ReadBuffer {
 public:
  // `source` must outlive the buffer.
  ReadBuffer(Source& source, size_t capacity_bytes)
      : source_(source), buffer_(capacity_bytes, '\0') {}
  ReadBuffer(ReadBuffer&&) = delete;

  // The bytes read and not yet consumed. They stay valid until the next fill_to().
  ByteView get_available() const { return available_; }
  void consume(size_t size) { available_.remove_prefix(size); }

  // Reads until `size` bytes are available, and raises the capacity to that if needed.
  // Returns false if the source ends first.
  bool fill_to(size_t size);

  // As Source::read(): the available bytes first, then the rest of the source.
  size_t read(MutableByteView output);

 private:
  Source& source_;
  Bytes buffer_;
  ByteView available_;
};

}  // namespace weir::git
