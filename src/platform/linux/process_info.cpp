#include "platform/linux/process_info.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <csignal>
#include <cstdlib>

#include "util/error.h"
#include "util/text.h"

namespace weir {
namespace {

std::vector<std::string> split_words(const std::string& text) {
  return absl::StrSplit(text, ' ', absl::SkipEmpty());
}

// Returns those that it could read.
std::vector<Path> list_entries(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

}  // namespace

std::vector<pid_t> list_process_ids() {
  std::vector<pid_t> pids;
  for (const Path& path : list_entries("/proc")) {
    if (const std::optional<uint64_t> pid = parse_unsigned(path.filename().string())) {
      pids.push_back(static_cast<pid_t>(*pid));
    }
  }
  return pids;
}

// The permissions of the link show the access mode of the descriptor.
std::vector<WritableDescriptor> list_writable_descriptors(pid_t pid) {
  std::vector<WritableDescriptor> descriptors;
  for (const Path& path : list_entries(fmt::format("/proc/{}/fd", pid))) {
    if (struct stat status{};
        ::lstat(path.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0) {
      std::error_code error;
      if (const Path target = std::filesystem::read_symlink(path, error); target.is_absolute()) {
        descriptors.push_back({path, target.filename()});
      }
    }
  }
  return descriptors;
}

Bytes read_process_file(std::string_view pid, std::string_view name) {
  try {
    File file = File::open(Path("/proc") / pid / name, OpenMode::read);
    return read_all(file, kGibibyte, name);
  } catch (const Error&) {
    return {};
  }
}

std::vector<std::string> read_process_arguments(std::string_view pid) {
  std::vector<std::string> words = absl::StrSplit(read_process_file(pid, "cmdline"), '\0');
  words.pop_back();  // Each word ends with a NUL.
  return words;
}

std::string read_process_status_field(std::string_view pid, size_t index) {
  const Bytes status = read_process_file(pid, "stat");
  const std::vector<std::string> fields = split_words(status.substr(status.rfind(')') + 1));
  return index < fields.size() ? fields[index] : "";
}

pid_t read_parent_pid(std::string_view pid) {
  return static_cast<pid_t>(parse_unsigned(read_process_status_field(pid, 1)).value_or(0));
}

// For any fatal signal, the kernel makes SIGKILL pending in each thread of the process, until that
// thread begins to exit. A SIGKILL that was sent to the process stays in its shared set.
bool has_fatal_signal(pid_t thread_id) {
  const Bytes status = read_process_file(std::to_string(thread_id), "status");
  const auto has_kill_signal = [&](std::string_view label) {
    const size_t start = status.find(label);
    return start != Bytes::npos &&
           (std::strtoull(&status[start + label.size()], nullptr, 16) >> (SIGKILL - 1) & 1) != 0;
  };
  return has_kill_signal("\nSigPnd:") || has_kill_signal("\nShdPnd:");
}

// A line of /proc/locks is such as "1: FLOCK ADVISORY WRITE PID MAJOR:MINOR:INODE 0 EOF".
bool is_locked_by_ancestor(const File& file, const std::string& descendant_pid) {
  struct stat status{};
  ::fstat(file.get_descriptor(), &status);
  const Bytes locks = read_file_if_exists("/proc/locks").value_or("");
  for (const std::string_view line : split_trimmed_lines(locks)) {
    const std::vector<std::string> fields = split_words(std::string(line));
    if (fields.size() > 5 && fields[1] == "FLOCK" &&
        fields[5].ends_with(fmt::format(":{}", status.st_ino))) {
      for (pid_t pid = read_parent_pid(descendant_pid); pid != 0;
           pid = read_parent_pid(std::to_string(pid))) {
        if (std::to_string(pid) == fields[4]) {
          return true;
        }
      }
    }
  }
  return false;
}

}  // namespace weir
