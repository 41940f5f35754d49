// What the two FUSE file systems of a workspace share. Only this directory includes libfuse.

#pragma once

#define FUSE_USE_VERSION 312

#include <absl/functional/function_ref.h>
#include <fuse.h>
#include <fuse_lowlevel.h>

#include <string>

#include "platform/file.h"

namespace weir::client {

// Runs `operation`, and returns 0 or the error number for its exception. It logs each failure that
// the number alone does not explain.
int run_operation(absl::FunctionRef<void()> operation);

// As run_operation(), for a request of the thread `caller_id`. It returns EINTR if that thread is
// killed while `operation` is in run_cancellably(), before which `operation` must change nothing.
// `is_interrupted` says whether the kernel has reported a signal for the request.
//
// A signal with a handler does not end the request, as on a local disk: the kernel would not
// restart the call, so stat(2) would fail at a timer's signal, and a page fault would raise SIGBUS.
int run_killable_operation(pid_t caller_id, absl::FunctionRef<bool()> is_interrupted,
                           absl::FunctionRef<void()> operation);

// The arguments with which libfuse mounts as `source` with the type fuse.`type`.
class FuseArguments {
 public:
  FuseArguments(std::string_view source, std::string_view type, std::string_view options);
  FuseArguments(FuseArguments&&) = delete;
  ~FuseArguments() { fuse_opt_free_args(&arguments_); }

  fuse_args* get() { return &arguments_; }

 private:
  fuse_args arguments_{};
};

// For a failed mount at `path`. libfuse has written the cause to standard error.
[[noreturn]] void throw_mount_error(const Path& path);

// Answers requests on new threads until the file system is unmounted, and then asks the process to
// stop. Nothing can end the threads earlier, so the process exits without destroying the session.
void serve_in_background(fuse_session* session);

}  // namespace weir::client
