// The part of a checkout's plan that concerns one path which is not a directory.

#pragma once

#include "client/workspace/checkout/plan.h"
#include "client/workspace/index/directory_listing.h"

namespace weir::client {

// The fields of a FileChange that a plan sets, in a third of its memory.
struct PlannedChange {
  std::optional<IndexRecord> old_record;
  std::optional<IndexRecord> new_record;
  uint32_t skipped_mode = 0;
};

struct FilePlan {
  std::optional<IndexRecord> record;  // In the new index.
  std::optional<PlannedChange> change;
  bool equals_target = true;
  bool loses_staged_change = false;
  bool adopts_staged_change = false;  // The index already differs from HEAD as the target does.  //
                                      // `record` then keeps that change.
};

struct FileLocation {
  std::string_view prefix;
  bool is_included = true;     // The profile has the files of the directory.
  bool may_be_present = true;  // False if the directory is known to be absent.
};

// A new record is created in `memory`.
FilePlan plan_file(const PlanOptions& options, const FileLocation& location,
                   const MergedEntry& file, std::pmr::memory_resource& memory);

}  // namespace weir::client
