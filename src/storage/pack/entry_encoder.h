#pragma once

#include "storage/pack/pack_assembler.h"

namespace weir::storage {

// Writes selections of stored entries as pack entries. Blocks of history that are selected whole
// are copied as they are. The rest goes in windows of a few MiB: it decides what to do with each
// entry of a window, expands deltas on all cores, then writes in order.
class EntryEncoder {
 public:
  // The arguments must outlive the encoder.
  EntryEncoder(const ObjectReader& reader, const PackOptions& options, Sink& output);

  // Every OFS_DELTA that this writes refers to an entry of `selection`.
  void encode(const EntrySelection& selection);

 private:
  enum class Action : uint8_t {
    copy,          // A full entry, or a delta whose base is selected.
    copy_as_thin,  // A delta whose base the receiver has.
    expand,        // Any other delta.
    join_chunks,
  };

  struct Step {
    EntryIndex index = 0;
    Action action = Action::copy;

    bool reads_stored_entry() const {
      return action == Action::copy || action == Action::copy_as_thin;
    }
  };

  struct WrittenEntry {
    EntryIndex index = 0;
    uint64_t output_offset = 0;
  };

  Action choose_action(const EntrySelection& selection, EntryIndex index,
                       EntryIndex first_consecutive_index) const;
  void write_window(const Segment& segment);
  std::vector<ContentPointer> expand_deltas(const Segment& segment) const;
  static size_t count_block_steps(const Segment& segment, std::span<const Step> steps);
  void copy_block(const Segment& segment, std::span<const Step> steps);
  uint64_t get_base_distance(const Entry& entry) const;
  void start_entry(const Segment& segment, EntryIndex index);
  void write_header(const git::EntryHeader& header);
  void write(ByteView bytes);

  const ObjectReader& reader_;
  const PackOptions& options_;
  Sink& output_;
  uint64_t output_offset_ = 0;
  std::vector<Step> window_;
  std::vector<WrittenEntry> family_;  // Ascending. It holds the bases that later entries can need.
  Bytes block_buffer_;
};

// Returns the object of a delta entry as a full pack entry, through the expanded entry cache.
ContentPointer expand_entry(const Segment& segment, EntryIndex index);

// Writes the chunks of a manifest entry as one zlib stream.
void write_joined_chunks(const ObjectReader& reader, const EntryLocation& manifest_location,
                         Sink& output);

}  // namespace weir::storage
