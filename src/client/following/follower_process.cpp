#include "client/following/follower_process.h"

#include <malloc.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "client/auth/git_authenticator.h"
#include "client/following/follow_schedule.h"
#include "client/following/follower.h"
#include "client/location/virtual_workspace.h"
#include "client/location/workspace_id.h"
#include "client/virtual/state/layout.h"
#include "platform/pinned_directory.h"

namespace weir::client {
namespace {

// It leaves a tenth of a contended core, so an agent that builds all day still keeps up.
constexpr int kNiceValue = 10;
// The arguments of ioprio_set(2). Debian 12's current <linux/ioprio.h> is not valid C++: it names a
// parameter `class`.
constexpr int kIoPriorityOfProcess = 1;           // IOPRIO_WHO_PROCESS
constexpr int kLowestIoPriority = (2 << 13) | 7;  // IOPRIO_PRIO_VALUE(IOPRIO_CLASS_BE, 7)

// Later threads and processes inherit both priorities.
void lower_priority() {
  ::setpriority(PRIO_PROCESS, 0, kNiceValue);
  // With autogroups, a nice value counts only within a session, and each session has its own.
  if (::setsid() > 0) {
    std::ofstream("/proc/self/autogroup") << kNiceValue;
  }
  ::syscall(SYS_ioprio_set, kIoPriorityOfProcess, 0, kLowestIoPriority);
}

enum class WakeCause : uint8_t { timer, request, ref_change, end_of_input };

// `change_event` is an eventfd, or -1.
WakeCause wait_for_round(Deadline deadline, int change_event) {
  const Milliseconds timeout = ceil<Milliseconds>(deadline - Clock::now());
  std::array<pollfd, 2> inputs = {
      {{.fd = STDIN_FILENO, .events = POLLIN}, {.fd = change_event, .events = POLLIN}}};
  if (::poll(inputs.data(), inputs.size(),
             static_cast<int>(std::max<int64_t>(timeout.count(), 0))) <= 0) {
    return WakeCause::timer;
  }
  if (inputs[0].revents == 0) {
    eventfd_t count = 0;
    ::eventfd_read(change_event, &count);
    return WakeCause::ref_change;
  }
  std::array<char, PIPE_BUF> buffer{};
  return ::read(STDIN_FILENO, buffer.data(), buffer.size()) > 0 ? WakeCause::request
                                                                : WakeCause::end_of_input;
}

// Returns false if the workspace follows nothing.
bool run_round(const Path& work_tree, std::optional<Follower>& follower, bool is_urgent) {
  // A virtual workspace may be mounted or unmounted meanwhile, so no process enters its mount.
  std::optional<PinnedDirectory> git_directory;
  if (const auto workspace = VirtualWorkspace::find_at(work_tree)) {
    git_directory.emplace(workspace->find_git_directory());
  }
  LocalRepository repository(git_directory ? open_pinned_git_directory(git_directory->get_path())
                                           : GitDirectory::open(work_tree));
  if (read_follow_patterns(repository.get_config()).empty()) {
    return false;
  }
  if (!follower || !follower->has_settings_of(repository)) {
    follower.emplace(repository);
  }
  follower->run_round(repository, is_urgent);
  return true;
}

}  // namespace

void run_follower_process(Path work_tree, const std::string& workspace_id) {
  lower_priority();
  enable_credential_renewal();
  const FileDescriptor change_event(::eventfd(0, EFD_CLOEXEC));
  std::optional<Follower> follower;
  WakeCause cause = WakeCause::timer;
  while (const std::optional<Path> location = search_for_workspace(workspace_id, work_tree)) {
    if (std::exchange(work_tree, *location) != *location) {
      follower.reset();  // Its credential helpers run in the Git directory.
    }
    const Clock::time_point start_time = Clock::now();
    if (!run_round(work_tree, follower, cause == WakeCause::request)) {
      return;
    }
    ::malloc_trim(0);
    cause = wait_for_round(Clock::now(), -1);
    if (cause == WakeCause::timer) {
      follower->watch_refs([&] { ::eventfd_write(change_event.get(), 1); });
      cause = wait_for_round(start_time + kMinRoundInterval, -1);
    }
    if (cause == WakeCause::timer) {
      cause = wait_for_round(start_time + choose_poll_delay(), change_event.get());
    }
    if (cause == WakeCause::end_of_input) {
      return;
    }
  }
}

}  // namespace weir::client
