#pragma once

#include <string>

namespace weir::cli {

struct RecoverOptions {
  std::string config_path;
  bool is_confirmed = false;
  bool drops_absent_segments = false;
  bool may_shorten_retention = false;
  bool may_drop_entries_after_gap = false;
  // `is_confirmed` requires one of these.
  bool is_declared_clone = false;
  bool is_declared_replacement = false;
};

// Prints what a recovery from this voter keeps and may lose, and carries it out if it is confirmed.
// Throws invalid_input if it is not.
void recover_cluster(const RecoverOptions& options);

}  // namespace weir::cli
