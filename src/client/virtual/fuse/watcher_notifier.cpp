#include "client/virtual/fuse/watcher_notifier.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/vfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "client/store/paths.h"
#include "client/virtual/state/record_file.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

// The longest name according to the answer to the sender's statfs(2). No file system has it.
constexpr int kSenderMaxNameBytes = 1;
constexpr double kPlaceholderStatusSeconds = 3600;
// More senders contend for the kernel's request queue (journal/file-watchers.md).
constexpr size_t kMaxSenderCount = 4;
constexpr size_t kChangesPerSender = 250;

const char* get_name(const ChangedName& change) {
  return change.path.c_str() + get_parent_prefix(change.path).size();
}

// The event of a directory that was removed or replaced covers everything below it.
bool has_changed_ancestor(const absl::btree_map<std::string, ChangedName>& changes,
                          const std::string& path) {
  for (size_t end = path.find('/'); end != std::string::npos; end = path.find('/', end + 1)) {
    if (changes.contains(absl::string_view(path.data(), end))) {
      return true;
    }
  }
  return false;
}

// A call fails only if a user has changed the name since the sync, which raised an event too.
void raise_event(int directory, const ChangedName& change) {
  if (change.is_removed) {
    ::unlinkat(directory, get_name(change), change.is_directory ? AT_REMOVEDIR : 0);
  } else if (change.is_directory) {
    ::mkdirat(directory, get_name(change), S_IRWXU);
  } else {
    ::close(::openat(directory, get_name(change), O_WRONLY | O_CREAT | O_EXCL, S_IRWXU));
  }
}

// Runs in the child of a process with threads, so it must not allocate.
[[noreturn]] void run_sender(std::span<const DirectoryChanges> directories) {
  sigset_t signals;
  sigfillset(&signals);
  ::sigprocmask(SIG_SETMASK, &signals, nullptr);
  ::closefrom(0);  // With /dev/fuse open here, a request would outlive the mount's process.
  for (const auto& [path, changes] : directories) {
    const int directory = ::open(path.c_str(), O_PATH | O_DIRECTORY);
    struct statfs status{};
    if (::fstatfs(directory, &status) == 0 && status.f_namelen == kSenderMaxNameBytes) {
      for (const ChangedName* change : changes) {
        raise_event(directory, *change);
      }
    }
    ::close(directory);
  }
  ::_exit(EXIT_SUCCESS);
}

}  // namespace

void WatcherNotifier::add_changes(std::span<const ChangedName> changes) {
  const std::scoped_lock send_lock(send_mutex_);
  for (const ChangedName& change : changes) {
    pending_[change.path] = change;
  }
}

void WatcherNotifier::send_events(fuse_session* session, const Path& mount_point) {
  const std::scoped_lock send_lock(send_mutex_);
  if (pending_.empty()) {
    return;
  }
  std::vector<DirectoryChanges> directories;
  std::unique_lock lock(mutex_);
  for (const auto& [path, change] : pending_) {
    if (has_changed_ancestor(pending_, path)) {
      continue;
    }
    if (directories.empty() || directories.back().changes.front()->directory != change.directory) {
      directories.push_back({mount_point / get_parent_prefix(path)});
    }
    directories.back().changes.push_back(&change);
    sent_entries_[{change.directory, get_name(change)}] = &change;
  }
  lock.unlock();

  is_sending_ = true;
  const absl::Cleanup finish = [&] {
    is_sending_ = false;
    lock.lock();
    sent_entries_ = {};
  };
  const size_t count = std::min({choose_thread_count(pending_.size(), kChangesPerSender),
                                 directories.size(), kMaxSenderCount});
  run_on_threads(count, count, [&](size_t index) {
    const size_t start = index * directories.size() / count;
    const size_t end = (index + 1) * directories.size() / count;
    send_directories(session, std::span(directories).subspan(start, end - start));
  });
  pending_.clear();
}

void WatcherNotifier::send_directories(fuse_session* session,
                                       std::span<const DirectoryChanges> directories) {
  for (const DirectoryChanges& directory : directories) {
    for (const ChangedName* change : directory.changes) {
      const std::string_view name = get_name(*change);
      fuse_lowlevel_notify_inval_entry(session, change->directory, name.data(), name.size());
    }
  }
  // The sender's first request waits for the mutex, and so finds its process id.
  std::unique_lock lock(mutex_);
  const pid_t pid = check_system_call(::fork());
  if (pid == 0) {
    run_sender(directories);
  }
  senders_[pid] = {};
  lock.unlock();
  siginfo_t exit_info{};
  TEMP_FAILURE_RETRY(::waitid(P_PID, pid, &exit_info, WEXITED | WNOWAIT));
  lock.lock();
  senders_.erase(pid);
  ::waitpid(pid, nullptr, 0);
}

bool WatcherNotifier::is_from_sender(fuse_req_t request) {
  if (!is_sending_) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  return senders_.contains(fuse_req_ctx(request)->pid);
}

bool WatcherNotifier::try_answer_lookup(fuse_req_t request, NodeId directory,
                                        std::string_view name) {
  std::unique_lock lock(mutex_);
  const auto entry = sent_entries_.find(EntryKey(directory, name));
  if (entry == sent_entries_.end()) {
    return false;
  }
  const ChangedName& change = *entry->second;
  senders_[fuse_req_ctx(request)->pid] = entry->first;
  lock.unlock();
  if (change.is_removed) {
    reply_with_placeholder(request, change.is_directory ? S_IFDIR : S_IFREG);
  } else {
    fuse_reply_err(request, ENOENT);
  }
  return true;
}

void WatcherNotifier::answer_creation(fuse_req_t request, mode_t mode) {
  reply_with_placeholder(request, mode & S_IFMT);
}

// Without a lookup, the kernel has a node that a user has created under the name since the sync.
void WatcherNotifier::answer_removal(fuse_req_t request, NodeId directory, std::string_view name) {
  const std::scoped_lock lock(mutex_);
  const bool is_placeholder_entry =
      std::exchange(senders_[fuse_req_ctx(request)->pid], {}) == EntryKey(directory, name);
  fuse_reply_err(request, is_placeholder_entry ? 0 : EPERM);
}

void WatcherNotifier::answer_statfs(fuse_req_t request) {
  const struct statvfs space = {.f_namemax = kSenderMaxNameBytes};
  fuse_reply_statfs(request, &space);
}

void WatcherNotifier::reply_with_placeholder(fuse_req_t request, mode_t type) {
  fuse_entry_param entry{.ino = next_placeholder_id_++, .attr_timeout = kPlaceholderStatusSeconds};
  entry.attr = {.st_ino = entry.ino, .st_nlink = 1};
  entry.attr.st_mode = type | S_IRWXU;
  entry.attr.st_uid = ::geteuid();
  entry.attr.st_gid = ::getegid();
  fuse_reply_entry(request, &entry);
}

}  // namespace weir::client
