#pragma once

#include <vector>

#include "platform/file.h"

namespace weir {

using ProcessId = int;

struct ProcessOptions {
  // A program name without a slash is searched for in PATH. No shell is involved.
  std::vector<std::string> arguments;
  // "NAME=VALUE" overrides an inherited value, and "NAME" removes it.
  std::vector<std::string> added_environment;
  bool is_environment_inherited = true;
  Path directory;  // Empty keeps the current directory.
  // From File::get_descriptor(). A negative one keeps the parent's stream.
  int input_descriptor = -1;
  int output_descriptor = -1;
  int error_descriptor = -1;
  bool is_group_leader = false;
  // Linux only. If not zero, the child gets this signal when the *thread* that started it ends.
  int parent_death_signal = 0;
};

inline constexpr int kSignalExitBase = 128;

struct ProcessExit {
  int code = 0;  // kSignalExitBase plus the signal number if a signal ended the process.
  // User and system time, with that of the descendants that the process waited for.
  double cpu_seconds = 0;
};

// A child process with no blocked or ignored signals and no inherited descriptors but the standard
// three. The destructor kills it unless it has been seen to exit. Not thread-safe.
class ChildProcess {
 public:
  // Throws io_failure if the program cannot be started.
  explicit ChildProcess(const ProcessOptions& options);
  ChildProcess(ChildProcess&&) = delete;
  ~ChildProcess();

  ProcessId get_pid() const { return pid_; }
  // Linux only. Does nothing once the process has been seen to exit.
  void send_signal(int signal_number) const;

  ProcessExit wait_for_exit();
  // Returns nullopt while the process runs.
  std::optional<ProcessExit> check_exit();

 private:
  void reap(int wait_flags);

  ProcessId pid_ = -1;
  FileDescriptor handle_;  // Windows only.
  std::optional<ProcessExit> exit_;
};

struct ProcessResult {
  ProcessExit exit;
  Bytes output;
};

// Runs a program to its end, with `input` as its standard input, and collects its standard output
// unless `options` redirects that.
ProcessResult run_process(ProcessOptions options, ByteView input = {});

}  // namespace weir
