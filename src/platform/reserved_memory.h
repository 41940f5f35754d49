#pragma once

#include "util/bytes.h"

namespace weir {

// A range of addresses whose pages use memory only once they are written.
class ReservedMemory {
 public:
  // The range is empty if the system refuses `size_bytes`.
  explicit ReservedMemory(uint64_t size_bytes);
  ReservedMemory(ReservedMemory&&) = delete;
  ~ReservedMemory();

  MutableByteView get_data() const { return data_; }

  // Speeds up the first writes to a range that starts at a multiple of 64 KiB. Any page can be
  // written without it. Thread-safe.
  void prefault_pages(uint64_t offset, uint64_t size_bytes) const;

 private:
  MutableByteView data_;
};

}  // namespace weir
