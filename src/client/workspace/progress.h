#pragma once

#include <string_view>

#include "client/fetch/progress.h"

namespace weir::client {

// Receives the progress and the warnings of a command, from many threads. This base class ignores
// everything.
class Progress : public TransferProgress {
 public:
  virtual void add_expected_files(uint64_t /*file_count*/) {}
  virtual void add_finished_files(uint64_t /*file_count*/, uint64_t /*byte_count*/) {}
  // Ends the phase `name`, which began when the previous one ended. Called from one thread only.
  virtual void finish_phase(std::string_view /*name*/) {}
  // Reports something that the user should know and that does not fail the command.
  virtual void warn(std::string_view /*message*/) {}
};

}  // namespace weir::client
