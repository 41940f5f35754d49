// Whole packs as streams, in constant memory.

#pragma once

#include "git/hasher.h"
#include "git/pack_format.h"
#include "git/read_buffer.h"

namespace weir::git {

// Reads a pack entry by entry:
//
//   PackStreamReader reader(source, algorithm);
//   while (const auto header = reader.read_entry_header()) {
//     reader.read_entry_data(&spool, nullptr);
//   }
//
// It reads ahead, so the pack must be the last thing in `source`. Every method throws invalid_input
// for a malformed or truncated pack.
class PackStreamReader {
 public:
  // Reads the pack header. `source` must outlive the reader.
  PackStreamReader(Source& source, HashAlgorithm algorithm);

  uint32_t get_entry_count() const { return entry_count_; }

  // Starts the next entry. After the last one it verifies the trailer and returns nullopt.
  std::optional<EntryHeader> read_entry_header();
  // The offset in the pack of the entry that read_entry_header() started.
  uint64_t get_entry_offset() const { return entry_offset_; }

  // Consumes the started entry. `raw_output` gets its bytes as they are in the pack, entry header
  // included, and `inflated_output` gets the content or the delta. Either may be null.
  void read_entry_data(Sink* raw_output, Sink* inflated_output);

  struct WholeEntry {
    ByteView zlib_stream;
    ByteView inflated;
  };

  // Consumes the started entry about three times as fast. The views are valid until the next call.
  // Returns nullopt, and leaves the entry to read_entry_data(), if it is large or seems invalid.
  // It accepts some zlib streams that Git refuses, which a caller that stores them must check.
  std::optional<WholeEntry> try_read_whole_entry();

 private:
  void require_input(size_t size);
  void consume(size_t size, Sink* raw_output);
  void verify_trailer();

  ReadBuffer input_;
  const HashAlgorithm algorithm_;
  Hasher hasher_;  // Has seen every consumed byte.
  Inflater inflater_;
  Bytes inflated_buffer_;
  uint64_t offset_ = 0;  // The number of consumed bytes.
  uint64_t entry_offset_ = 0;
  uint32_t entry_count_ = 0;
  uint32_t started_count_ = 0;
  EntryHeader header_;
  bool is_trailer_verified_ = false;
};

// Frames entries as a pack. The caller writes the bytes of exactly `entry_count` entries, in pieces
// of any size, then calls finish().
class PackStreamWriter final : public Sink {
 public:
  // Writes the pack header. `output` must outlive the writer.
  PackStreamWriter(Sink& output, HashAlgorithm algorithm, uint32_t entry_count);

  void write(ByteView data) override;
  void flush() override { output_.flush(); }
  // The offset in the pack of the next byte.
  uint64_t get_offset() const { return offset_; }
  // Writes the trailer and returns it. It does not flush.
  ObjectId finish();

 private:
  Sink& output_;
  Hasher hasher_;
  uint64_t offset_ = 0;
};

}  // namespace weir::git
