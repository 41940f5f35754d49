#include "client/workspace/files/file_times.h"

#include <fcntl.h>

#include <ctime>

namespace weir::client {
namespace {

constexpr long kLastNanosecond = 999'999'999;

time_t get_seconds(clockid_t clock) {
  timespec now{};
  ::clock_gettime(clock, &now);
  return now.tv_sec;
}

bool set_mtime(int descriptor, const char* name, timespec mtime) {
  const timespec times[] = {{.tv_nsec = UTIME_OMIT}, mtime};
  return (name == nullptr ? ::futimens(descriptor, times)
                          : ::utimensat(descriptor, name, times, AT_SYMLINK_NOFOLLOW)) == 0;
}

}  // namespace

FileTimes FileTimes::after_now() {
  return FileTimes(get_seconds(CLOCK_REALTIME));
}

std::optional<struct stat> FileTimes::apply(int descriptor, const char* name) const {
  // The second attempt is for a change of second between reading the clock and setting the time.
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (start_seconds_) {
      // The kernel dates files by the coarse clock.
      const time_t now = get_seconds(CLOCK_REALTIME_COARSE);
      const timespec mtime = now > *start_seconds_ ? timespec{now - 1, kLastNanosecond}
                                                   : timespec{*start_seconds_ + 1, 0};
      if (!set_mtime(descriptor, name, mtime)) {
        return std::nullopt;
      }
    }
    struct stat status{};
    if (::fstatat(descriptor, name == nullptr ? "" : name, &status,
                  AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH) != 0) {
      return std::nullopt;
    }
    if (status.st_mtim.tv_sec != status.st_ctim.tv_sec) {
      return status;
    }
  }
  return std::nullopt;
}

}  // namespace weir::client
