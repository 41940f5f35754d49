// Blocking byte streams. A slow Sink slows its producer, which is the project's back-pressure.
// No stream is thread-safe.

#pragma once

#include <functional>

#include "util/bytes.h"

namespace weir {

class Source {
 public:
  virtual ~Source() = default;
  // Blocks until it can store at least one byte in the non-empty `buffer`. Returns 0 at the end.
  virtual size_t read(MutableByteView buffer) = 0;
};

class Sink {
 public:
  virtual ~Sink() = default;
  // Consumes all of `data`, or throws.
  virtual void write(ByteView data) = 0;
  // Passes buffered data on. It implies no durability.
  virtual void flush() {}
};

// Reads from a buffer that must outlive it.
class MemorySource final : public Source {
 public:
  explicit MemorySource(ByteView data) : data_(data) {}
  size_t read(MutableByteView buffer) override;

 private:
  ByteView data_;
};

// Appends to a buffer that must outlive it.
class MemorySink final : public Sink {
 public:
  explicit MemorySink(Bytes& output) : output_(output) {}
  void write(ByteView data) override { output_.append(data); }

 private:
  Bytes& output_;
};

class CallbackSink final : public Sink {
 public:
  explicit CallbackSink(std::function<void(ByteView)> callback) : callback_(std::move(callback)) {}
  void write(ByteView data) override { callback_(data); }

 private:
  std::function<void(ByteView)> callback_;
};

// Joins small writes and passes large ones on without a copy. The destructor does not flush.
class BufferedSink final : public Sink {
 public:
  explicit BufferedSink(Sink& output, size_t capacity_bytes = 256 * kKibibyte)
      : output_(output), capacity_bytes_(capacity_bytes) {}
  void write(ByteView data) override;
  void flush() override;

 private:
  void write_buffer();

  Sink& output_;
  size_t capacity_bytes_;
  Bytes buffer_;
};

// Fills `buffer` unless the source ends first. Returns the number of bytes stored.
size_t read_fully(Source& source, MutableByteView buffer);

// Reads to the end. Throws limit_exceeded, naming `subject`, past `limit_bytes`.
Bytes read_all(Source& source, uint64_t limit_bytes, std::string_view subject);

// Copies to the end of `source` and returns the number of bytes.
uint64_t copy_stream(Source& source, Sink& sink);

}  // namespace weir
