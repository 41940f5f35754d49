#pragma once

#include "cli/weir/commands.h"
#include "client/workspace/sparse/selection.h"

namespace weir::cli {

// The options --profile, --sparse-file and --full. The object must outlive the parse.
class SelectionOptions {
 public:
  void add_to(CLI::App& command);

  // Reads the sparse file. Returns nullopt if none of the options was given.
  std::optional<client::Selection> read_selection() const;

 private:
  std::vector<std::string> profile_names_;
  std::optional<std::string> sparse_file_;
  bool is_full_ = false;
};

}  // namespace weir::cli
