#pragma once

#include "storage/pack/pack_assembler.h"
#include "storage/pack/reencoded_entry.h"

namespace weir::storage {

// Writes selections of stored entries as pack entries. Blocks of history that are selected whole
// are copied as they are. The rest goes in windows of a few MiB: it decides what to do with each
// entry of a window, encodes new entries on all cores, then writes in order.
class EntryEncoder {
 public:
  // The arguments must outlive the encoder.
  EntryEncoder(const ObjectReader& reader, const PackOptions& options, Sink& output);

  // Every OFS_DELTA that this writes refers to an entry of `selection`.
  void encode(const EntrySelection& selection);

 private:
  enum class Action : uint8_t {
    copy,      // A delta whose base is selected, or a full entry with no thin base.
    reencode,  // Any other full entry or delta.
    join_chunks,
  };

  struct Step {
    EntryIndex index = 0;
    Action action = Action::copy;
    std::optional<EntryLocation> new_base;  // For `reencode`.
    bool is_new_base_selected = false;
  };

  struct WrittenEntry {
    EntryIndex index = 0;
    uint64_t output_offset = 0;
  };

  Step choose_step(const EntrySelection& selection, EntryIndex index,
                   EntryIndex first_consecutive_index) const;
  std::optional<EntryLocation> find_thin_base(const EntryLocation& object) const;
  void write_window(const Segment& segment);
  // Writes the stored bytes of `families`, and returns the first entry that it has not written. It
  // stops before an unreadable block if the rest has an entry with another copy.
  EntryIndex copy_families(const Segment& segment, EntryRange families);
  // Whether another segment has a copy of the full or delta entry `index`.
  bool has_other_copy(const Segment& segment, EntryIndex index) const;
  // Like reencode_entry(), but if that fails it returns the whole object from read_any_copy().
  ContentPointer reencode_any_copy(const Reencoding& reencoding) const;
  std::vector<ContentPointer> reencode_entries(const Segment& segment) const;
  void write_reencoded_entry(const Step& step, ByteView bytes);
  static size_t count_block_steps(const Segment& segment, std::span<const Step> steps);
  // Returns false if an entry is unreadable and has another copy. It has then written nothing.
  bool try_read_block(const Segment& segment, std::span<const Step> steps);
  // Writes each object whole, from another segment if its entry is unreadable.
  void write_other_copies(const Segment& segment, std::span<const Step> steps);
  // Writes `steps` from `block_buffer_`, which try_read_block() has filled.
  void copy_block(const Segment& segment, std::span<const Step> steps);
  uint64_t get_base_distance(EntryIndex base_index) const;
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

// Writes the chunks of a manifest entry as one zlib stream.
void write_joined_chunks(const ObjectReader& reader, const EntryLocation& manifest_location,
                         Sink& output);

}  // namespace weir::storage
