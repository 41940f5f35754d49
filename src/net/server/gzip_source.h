#pragma once

#include <zlib.h>

#include "util/stream.h"

namespace weir::net {

// Decompresses one gzip member from `input`, which must outlive it. Throws invalid_input.
class GzipSource final : public Source {
 public:
  explicit GzipSource(Source& input);
  GzipSource(GzipSource&&) = delete;
  ~GzipSource() override;

  size_t read(MutableByteView buffer) override;

 private:
  Source& input_;
  Bytes input_buffer_;
  z_stream stream_{};
  bool is_finished_ = false;
};

}  // namespace weir::net
