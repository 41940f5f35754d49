#include "client/daemon/daemon_client.h"

#include "client/daemon/daemon_process.h"
#include "client/daemon/local_socket.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr uint64_t kMaxLogBytes = 4 * kMebibyte;
constexpr std::string_view kSocketName = "socket";

}  // namespace

Path get_daemon_socket_path() {
  return get_daemon_directory() / kSocketName;
}

Path get_daemon_log_path() {
  return get_daemon_directory() / "log";
}

Bytes call_daemon(std::string_view method, ByteView request, std::chrono::seconds timeout) {
  RetrySchedule schedule({.timeout = timeout.count() > 0 ? timeout : kDaemonStartTimeout,
                          .first_delay = Milliseconds(2),
                          .max_delay = Milliseconds(200)});
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    try {
      if (std::optional<Bytes> response =
              try_call(get_daemon_socket_path(), method, request, timeout)) {
        return std::move(*response);
      }
    } catch (const Disconnection&) {  // NOLINT(bugprone-empty-catch): the next daemon answers.
    }
    if (!is_first_attempt && !schedule.wait_for_next_attempt()) {
      throw Error(ErrorCode::unavailable, "the Weir daemon does not answer; see {}",
                  quote_text(get_daemon_log_path().string()));
    }
    start_daemon();
  }
}

std::optional<Bytes> call_daemon_if_running(std::string_view method, ByteView request) {
  try {
    return try_call(get_daemon_socket_path(), method, request);
  } catch (const Disconnection&) {
    return std::nullopt;
  }
}

bool stop_daemon_in(const Path& directory_path) {
  try {
    if (!try_call(directory_path / kSocketName, kDaemonStopMethod)) {
      return false;
    }
  } catch (const Disconnection&) {  // NOLINT(bugprone-empty-catch): it was ending anyway.
  }
  // A daemon that another command starts right after must not be waited for without end.
  const File directory = File::open(directory_path, OpenMode::directory_lock);
  poll_until([&] { return directory.try_lock(); }, kDaemonStartTimeout, Milliseconds(5));
  return true;
}

File open_daemon_log() {
  File log = File::open(get_daemon_log_path(), OpenMode::append);
  if (log.get_size() > kMaxLogBytes) {
    log.truncate(0);
  }
  return log;
}

}  // namespace weir::client
