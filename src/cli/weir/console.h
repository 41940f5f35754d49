#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "cli/weir/progress_bars.h"
#include "util/error.h"

namespace weir::cli {

// The output of one command. Results go to standard output; progress, warnings and errors go to
// standard error.
class Console {
 public:
  bool prints_json = false;  // --json
  bool is_quiet = false;     // --quiet

  // Draws bars only if standard error is a terminal and the command is not quiet.
  ProgressBars& get_progress();

  // Prints `value` with --json. Otherwise prints `text` and a newline, unless the command is quiet.
  void print_result(const nlohmann::json& value, std::string_view text);
  // Prints the error, also as JSON with --json, and returns the exit code.
  int report_error(const Error& error);

 private:
  void finish_progress();

  std::optional<ProgressBars> progress_;
};

// The table of exit codes, for the help text.
std::string describe_exit_codes();

}  // namespace weir::cli
