#pragma once

#include "platform/child_process.h"

namespace weir {

// A child process that answers requests: its standard input and output lead to this object. The
// destructor kills it. Not thread-safe.
class ProcessChannel {
 public:
  // Throws io_failure if the program cannot be started.
  explicit ProcessChannel(ProcessOptions options);

  // Returns false if the process has closed its input. This process then gets no signal.
  bool try_write(ByteView data) const;
  Source& get_output() { return *file_; }

 private:
  std::optional<File> file_;
  std::optional<ChildProcess> process_;
};

// Whether the system would refuse to start `program` from `directory`, because it is not in PATH,
// or is a script whose interpreter is absent.
bool is_start_failure_expected(const std::string& program, const Path& directory);

}  // namespace weir
