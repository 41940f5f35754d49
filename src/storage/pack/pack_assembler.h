#pragma once

#include "storage/pack/entry_selection.h"
#include "storage/pack/history_run.h"

namespace weir::storage {

struct PackOptions {
  // If false, deltas name their bases by id (REF_DELTA). A base still precedes its deltas.
  bool allow_offset_deltas = true;
  // Objects that the receiver is known to have. A stored delta against one of them is sent as a
  // REF_DELTA, which makes the pack thin. Null for a self-contained pack. Must outlive the
  // assembler.
  const ObjectSet* thin_bases = nullptr;
};

// Encodes a set of objects as Git pack entries, each object once, by copying stored entries in
// storage order. A delta whose base is not sent is expanded, and a chunked blob becomes one zlib
// stream. Nothing else is compressed and no delta is searched for. Memory does not grow with the
// size of the objects. Not thread-safe.
class PackAssembler {
 public:
  // Does no I/O. Throws expired.
  PackAssembler(ObjectReader reader, const ObjectSet& objects, const PackOptions& options = {});
  // Does no I/O. Throws not_found if a segment is not in the database, and invalid_input if the
  // ranges of a run are not ascending, disjoint and of objects.
  PackAssembler(ObjectReader reader, std::span<const HistoryRun> runs,
                const PackOptions& options = {});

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

}  // namespace weir::storage
