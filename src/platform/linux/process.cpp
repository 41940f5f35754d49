#include "platform/process.h"

#include <poll.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <thread>

#include "platform/links.h"
#include "platform/linux/process_info.h"
#include "platform/linux/system_call.h"

namespace weir {

void initialize_process() {
  // Otherwise a file of the repository gets the number of a closed stream, and then its output.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) {
      ::open("/dev/null", O_RDWR);
    }
  }
  std::signal(SIGXFSZ, SIG_IGN);
}

ProcessId get_process_id() {
  return ::getpid();
}

std::optional<Path> find_sibling_program(std::string_view name) {
  const std::optional<std::string> path = try_read_symbolic_link("/proc/self/exe");
  return path ? std::optional(Path(*path).replace_filename(name)) : std::nullopt;
}

File open_standard_input() {
  return {FileDescriptor(::dup(STDIN_FILENO)), "standard input"};
}

File open_standard_output() {
  return {FileDescriptor(::dup(STDOUT_FILENO)), "standard output"};
}

bool is_standard_error_terminal() {
  return ::isatty(STDERR_FILENO) == 1;
}

bool is_standard_output_closed() {
  pollfd output{.fd = STDOUT_FILENO};
  return ::poll(&output, 1, 0) > 0;
}

void replace_process(const std::vector<std::string>& arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  std::signal(SIGXFSZ, SIG_DFL);
  ::execvp(pointers.front(), pointers.data());
  throw_system_error("run", quote_text(arguments.front()));
}

void continue_in_background() {
  constexpr int kNiceness = 10;
  if (::daemon(/*nochdir=*/1, /*noclose=*/1) != 0) {
    throw_system_error("detach", "the background process");
  }
  ::setpriority(PRIO_PROCESS, 0, kNiceness);
}

void exit_with_process(ProcessId pid) {
  const auto process = static_cast<int>(::syscall(SYS_pidfd_open, pid, 0));
  if (process >= 0) {
    std::thread([process] {
      pollfd request{.fd = process, .events = POLLIN};
      TEMP_FAILURE_RETRY(::poll(&request, 1, -1));
      std::_Exit(EXIT_FAILURE);
    }).detach();
  }
}

// getpid(2) gives another number than /proc/self if /proc is that of an outer PID namespace.
Path get_path_for_descendants(const File& file) {
  return fmt::format("/proc/{}/fd/{}", try_read_symbolic_link("/proc/self").value_or("self"),
                     file.get_descriptor());
}

bool is_locked_by_ancestor(const File& file) {
  return is_locked_by_ancestor(file, "self");
}

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

std::string read_boot_id() {
  const Bytes content = read_file_if_exists("/proc/sys/kernel/random/boot_id").value_or("");
  return content.substr(0, content.find('\n'));
}

}  // namespace weir
