#include "client/store/flush_marker.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "client/store/lock_file.h"
#include "platform/child_process.h"
#include "platform/linux/system_call.h"
#include "util/error.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr char kMarkerName[] = "weir-unflushed";
constexpr std::string_view kHeader = "weir unflushed 1";
constexpr std::string_view kCheckoutByte = "+";
constexpr std::string_view kErrorByte = "!";
// STATX_MNT_ID_UNIQUE, of Linux 6.8. An ordinary mount id is used again after an unmount.
constexpr unsigned kUniqueMountIdMask = 0x4000;
// The other holders are earlier flushers, whose files this process has just flushed too.
constexpr std::chrono::seconds kRemovalTimeout{60};
constexpr Milliseconds kRemovalPollInterval{10};

// Returns nullopt if the kernel cannot tell this mount of `work_tree` from a later one.
std::optional<std::string> describe_mount(const Path& work_tree) {
  struct statx status{};
  const Bytes boot_id = read_file_if_exists("/proc/sys/kernel/random/boot_id").value_or("");
  if (boot_id.empty() ||
      ::statx(AT_FDCWD, work_tree.c_str(), 0, kUniqueMountIdMask, &status) != 0 ||
      (status.stx_mask & kUniqueMountIdMask) == 0) {
    return std::nullopt;
  }
  return fmt::format("{} {} {}", kHeader, status.stx_mnt_id, boot_id);
}

// Locks of open file descriptions pass to a child process, and can be tested without taking them.
bool try_lock_marker(const File& marker, int command, int16_t type) {
  struct flock range{.l_type = type, .l_whence = SEEK_SET};
  return TEMP_FAILURE_RETRY(::fcntl(marker.get_descriptor(), command, &range)) == 0;
}

std::optional<File> open_marker_if_exists(const Path& path) {
  std::optional<File> marker = File::open_if_exists(path, OpenMode::read_write);
  if (marker) {
    call_checked("open", path,
                 [&] { return ::fcntl(marker->get_descriptor(), F_SETFL, O_APPEND); });
  }
  return marker;
}

bool is_marker_locked(const File& marker) {
  struct flock range{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  return ::fcntl(marker.get_descriptor(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

bool is_marker_removed(const File& marker) {
  struct stat status{};
  return ::fstat(marker.get_descriptor(), &status) == 0 && status.st_nlink == 0;
}

Bytes read_marker(const File& marker) {
  Bytes content(marker.get_size(), '\0');
  marker.read_at(0, content);
  return content;
}

// A file system that an error has stopped could not take the flusher's error byte.
bool is_file_system_writable(const File& marker) {
  const FileDescriptor descriptor(::open(marker.get_path().c_str(), O_WRONLY | O_CLOEXEC));
  return descriptor.is_open() || errno == EACCES || errno == ENOENT;
}

bool is_marker_proven(const File& marker, const Path& work_tree) {
  // A flusher appends its error or removes the marker before it releases the lock.
  const bool is_locked = is_marker_locked(marker);
  const Bytes content = read_marker(marker);
  const std::optional<std::string> mount = describe_mount(work_tree);
  const bool is_cache_intact =
      is_locked || (mount && content.starts_with(*mount) && is_file_system_writable(marker));
  return is_marker_removed(marker) || (is_cache_intact && content.find(kErrorByte) == Bytes::npos);
}

[[noreturn]] void throw_unproven(const GitDirectory& directory) {
  throw Error(ErrorCode::conflict,
              "the files of {} were written with --no-flush, and a reboot, a remount or a write "
              "error may have damaged them; 'weir sync --force REVISION' checks and repairs every "
              "file, and discards local edits",
              quote_text(directory.work_tree.string()));
}

void flush_and_remove_marker(const File& work_tree, const File& git_directory, File& marker,
                             uint64_t marker_size) {
  if (::syncfs(work_tree.get_descriptor()) != 0) {
    const int error_number = errno;
    marker.write(kErrorByte);
    errno = error_number;
    throw_system_error("sync the file system of", quote_text(work_tree.get_path().string()));
  }
  const auto is_superseded = [&] {
    return marker.get_size() != marker_size || is_marker_removed(marker);
  };
  bool is_exclusive = false;
  const auto is_decided = [&] {
    is_exclusive = try_lock_marker(marker, F_OFD_SETLK, F_WRLCK);
    return is_exclusive || is_superseded();
  };
  poll_until(is_decided, kRemovalTimeout, kRemovalPollInterval);
  if (is_exclusive && !is_superseded()) {
    if (::unlinkat(git_directory.get_descriptor(), kMarkerName, 0) != 0) {
      throw_system_error("remove", kMarkerName);
    }
    git_directory.sync();
  }
}

}  // namespace

bool are_files_proven(const GitDirectory& directory) {
  const std::optional<File> marker =
      File::open_if_exists(directory.git_dir / kMarkerName, OpenMode::read);
  return !marker || is_marker_proven(*marker, directory.work_tree);
}

void check_files_proven(const GitDirectory& directory) {
  if (!are_files_proven(directory)) {
    throw_unproven(directory);
  }
}

FlushMarker::FlushMarker(const GitDirectory& directory, Options options)
    : weir_program_(std::move(options.weir_program)) {
  const Path path = directory.git_dir / kMarkerName;
  // Without a flusher, another program's syncfs(2) may have collected a writeback error.
  bool was_unwatched = false;
  // A flusher may remove the marker until this process has its lock.
  while (!marker_ || is_marker_removed(*marker_)) {
    marker_ = open_marker_if_exists(path);
    if (!marker_ && !options.skips_flush) {
      return;
    }
    work_tree_ = File::open(directory.work_tree, OpenMode::directory_lock);
    was_unwatched = marker_ && !is_marker_locked(*marker_);
    if (marker_) {
      marker_->write(is_marker_proven(*marker_, directory.work_tree) ? kCheckoutByte : kErrorByte);
    } else {
      LockSet(directory).replace_file(
          path, describe_mount(directory.work_tree).value_or(fmt::format("{}\n", kHeader)));
      marker_ = open_with_flags(path, O_RDWR | O_APPEND);
    }
    if (!try_lock_marker(*marker_, F_OFD_SETLKW, F_RDLCK)) {
      throw_system_error("lock", quote_text(path.string()));
    }
  }
  git_directory_ = File::open(directory.git_dir, OpenMode::directory_lock);
  const Bytes content = read_marker(*marker_);
  marker_size_ = content.size();
  if (content.find(kErrorByte) == Bytes::npos && !(was_unwatched && options.is_forced)) {
    mode_ = options.skips_flush ? FlushMode::defer : FlushMode::wait;
  } else if (options.is_forced) {
    mode_ = FlushMode::repair;
  } else {
    throw_unproven(directory);
  }
}

FlushMarker::~FlushMarker() {
  if (!marker_ || mode_ == FlushMode::repair) {
    return;
  }
  try {
    const File null_device = File::open("/dev/null", OpenMode::write);
    ChildProcess({.arguments = {weir_program_, std::string(kFileFlusherCommand),
                                std::to_string(marker_size_)},
                  .directory = fmt::format("/proc/self/fd/{}", git_directory_->get_descriptor()),
                  .input_descriptor = marker_->get_descriptor(),
                  .output_descriptor = work_tree_->get_descriptor(),
                  .error_descriptor = null_device.get_descriptor()})
        .wait_for_exit();
  } catch (const Error&) {
    return;  // The marker stays, and the flush of a later sync covers these files.
  }
}

void FlushMarker::finish() {
  if (marker_ && mode_ != FlushMode::defer) {
    File marker = *std::exchange(marker_, std::nullopt);
    flush_and_remove_marker(*work_tree_, *git_directory_, marker, marker_size_);
  }
}

void run_file_flusher(uint64_t marker_size) {
  File marker(FileDescriptor(::dup(STDIN_FILENO)), kMarkerName);
  const File work_tree(FileDescriptor(::dup(STDOUT_FILENO)), "the working tree");
  const File git_directory = File::open(".", OpenMode::directory_lock);
  if (::daemon(/*nochdir=*/0, /*noclose=*/0) != 0) {
    throw_system_error("detach", "the flusher");
  }
  flush_and_remove_marker(work_tree, git_directory, marker, marker_size);
}

}  // namespace weir::client
