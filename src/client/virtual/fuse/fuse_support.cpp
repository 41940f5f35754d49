#include "client/virtual/fuse/fuse_support.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <thread>

#include "client/location/mount_table.h"
#include "client/virtual/content/cancellation.h"
#include "platform/linux/process_info.h"
#include "platform/stop_signal.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

// A request that waits for the network holds a thread, and an interrupt needs a free one.
constexpr unsigned kMaxThreadCount = 4096;
constexpr unsigned kMaxIdleThreadCount = 16;

}  // namespace

int run_operation(absl::FunctionRef<void()> operation) {
  try {
    operation();
    return 0;
  } catch (const std::system_error& error) {
    return error.code().value();
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
    return EIO;
  }
}

int run_killable_operation(pid_t caller_id, absl::FunctionRef<bool()> is_interrupted,
                           absl::FunctionRef<void()> operation) {
  const auto is_killed = [&] { return is_interrupted() && has_fatal_signal(caller_id); };
  const CancellationScope scope(is_killed, caller_id);
  return run_operation([&] {
    while (true) {
      try {
        operation();
        return;
      } catch (const RequestCancelled&) {
        // The request may only have shared the download of a cancelled one.
        scope.check_not_cancelled();
      }
    }
  });
}

FuseArguments::FuseArguments(std::string_view source, std::string_view type,
                             std::string_view options) {
  fuse_opt_add_arg(&arguments_, "weir");
  fuse_opt_add_arg(&arguments_,
                   fmt::format("-ofsname={},subtype={},noatime,{}", source, type, options).c_str());
}

void throw_mount_error(const Path& path) {
  // fusermount3 runs as root, and FUSE admits only the user who has mounted.
  if (::geteuid() != 0 && is_mount_live(path.parent_path())) {
    throw Error(ErrorCode::invalid_input,
                "cannot mount {}: it is inside a FUSE mount, such as another virtual workspace, "
                "which fusermount3 cannot enter. Choose a directory outside that mount, or clone "
                "without --virtual.",
                quote_text(path.string()));
  }
  throw Error(ErrorCode::invalid_input,
              "cannot mount {} with FUSE. A user needs the program fusermount3 of the package "
              "fuse3, and a container the capability SYS_ADMIN. Or clone without --virtual.",
              quote_text(path.string()));
}

void serve_in_background(fuse_session* session) {
  std::thread([session] {
    fuse_loop_config* config = fuse_loop_cfg_create();
    fuse_loop_cfg_set_max_threads(config, kMaxThreadCount);
    fuse_loop_cfg_set_idle_threads(config, kMaxIdleThreadCount);
    fuse_session_loop_mt(session, config);
    fuse_loop_cfg_destroy(config);
    request_process_stop();
  }).detach();
}

}  // namespace weir::client
