#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "storage/pack/entry_selection.h"
#include "storage/pack/history_run.h"

namespace weir::storage {

// Maps an object to a similar one of the same type that the receiver has, and that is not sent.
using DeltaBases = absl::flat_hash_map<Ordinal, Ordinal>;

struct PackOptions {
  // If false, deltas name their bases by id (REF_DELTA). A base still precedes its deltas.
  bool allow_offset_deltas = true;
  // An object that would be sent whole is sent as a REF_DELTA against its base if that is smaller,
  // which makes the pack thin. Empty for a self-contained pack.
  DeltaBases thin_bases;
  // If set, it gets the entries of about 16 MiB just before they are read. It does not change the
  // pack's bytes.
  std::function<void(std::span<const EntryLocation>)> prefetch_entries;
};

// Returns the entries of `run`, which is of `segment`. Throws invalid_input unless its ranges are
// ascending, disjoint and of objects.
EntrySelection select_run(const Segment& segment, const HistoryRun& run);

// Encodes a set of objects as Git pack entries, each object once, by copying stored entries in
// storage order. A delta whose base is not sent is expanded, and a chunked blob becomes one zlib
// stream. Nothing else is compressed, except the deltas of a thin pack. Memory does not grow with
// the size of the objects. Not thread-safe.
class PackAssembler {
 public:
  // Does no I/O. Throws expired.
  PackAssembler(ObjectReader reader, const ObjectSet& objects, PackOptions options = {});
  // The segments must outlive the assembler, and no object may be in two selections.
  PackAssembler(ObjectReader reader, std::vector<EntrySelection> selections);

  uint32_t get_object_count() const;

  // Writes a whole pack: header, entries and trailer.
  void write_pack(Sink& output) const;
  // Writes the entries alone. Every OFS_DELTA refers to one of them.
  void write_entries(Sink& output) const;

 private:
  ObjectReader reader_;
  PackOptions options_;
  std::vector<EntrySelection> selections_;
};

// Writes the content of one object as a zlib stream, with no entry header. Only an object that is
// stored as a delta is compressed for this.
void write_zlib_stream(const ObjectReader& reader, Ordinal ordinal, Sink& output);

// Returns the object as a Git pack entry that is not a delta.
Bytes encode_whole_entry(const ObjectReader& reader, Ordinal ordinal);

}  // namespace weir::storage
