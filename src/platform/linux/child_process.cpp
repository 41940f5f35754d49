#include "platform/child_process.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "util/error.h"
#include "util/text.h"

namespace weir {
namespace {

std::vector<char*> make_pointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) {
    pointers.push_back(const_cast<char*>(text.c_str()));
  }
  return pointers;
}

std::string_view get_variable_name(std::string_view assignment) {
  return assignment.substr(0, assignment.find('='));
}

std::vector<char*> make_environment(const std::vector<std::string>& added) {
  std::vector<char*> environment = make_pointers(added);
  std::erase_if(environment, [](std::string_view text) { return text == get_variable_name(text); });
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (std::ranges::count(added, get_variable_name(*variable), get_variable_name) == 0) {
      environment.push_back(*variable);
    }
  }
  return environment;
}

bool redirect(int descriptor, int target) {
  return descriptor < 0 || ::dup2(descriptor, target) >= 0;
}

// Runs in the child, which shares the parent's memory: it must not allocate. Returns on failure.
void execute(const ProcessOptions& options, char** arguments, char** environment) {
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    std::signal(signal_number, SIG_DFL);
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  if ((!options.is_group_leader || ::setpgid(0, 0) == 0) &&
      ::prctl(PR_SET_PDEATHSIG, options.parent_death_signal) == 0 &&
      redirect(options.input_descriptor, STDIN_FILENO) &&
      redirect(options.output_descriptor, STDOUT_FILENO) &&
      redirect(options.error_descriptor, STDERR_FILENO) &&
      (options.directory.empty() || ::chdir(options.directory.c_str()) == 0) &&
      ::sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0) {
    ::closefrom(STDERR_FILENO + 1);
    ::execvpe(arguments[0], arguments, environment);
  }
}

// posix_spawn cannot set a parent death signal, and fork copies the page tables of a large server.
pid_t spawn(const ProcessOptions& options, char** arguments, char** environment) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  volatile int failure = 0;
  const pid_t pid = ::vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) {
    execute(options, arguments, environment);
    failure = errno;
    ::_exit(EXIT_FAILURE);
  }
  const int error_number = pid < 0 ? errno : failure;
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (error_number != 0) {
    if (pid > 0) {
      ::waitpid(pid, nullptr, 0);
    }
    errno = error_number;
    throw_system_error("run", quote_text(options.arguments.front()));
  }
  return pid;
}

double to_seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

}  // namespace

ChildProcess::ChildProcess(const ProcessOptions& options) {
  std::vector<char*> arguments = make_pointers(options.arguments);
  std::vector<char*> environment = options.is_environment_inherited
                                       ? make_environment(options.added_environment)
                                       : make_pointers(options.added_environment);
  arguments.push_back(nullptr);
  environment.push_back(nullptr);
  pid_ = spawn(options, arguments.data(), environment.data());
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  reap(0);
}

void ChildProcess::send_signal(int signal_number) const {
  if (!exit_) {
    ::kill(pid_, signal_number);
  }
}

ProcessExit ChildProcess::wait_for_exit() {
  reap(0);
  if (!exit_) {
    throw_system_error("wait for process", std::to_string(pid_));
  }
  return *exit_;
}

std::optional<ProcessExit> ChildProcess::check_exit() {
  reap(WNOHANG);
  return exit_;
}

void ChildProcess::reap(int wait_flags) {
  int status = 0;
  rusage usage{};
  if (!exit_ && TEMP_FAILURE_RETRY(::wait4(pid_, &status, wait_flags, &usage)) == pid_) {
    exit_ = {.code = WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitBase + WTERMSIG(status),
             .cpu_seconds = to_seconds(usage.ru_utime) + to_seconds(usage.ru_stime)};
  }
}

}  // namespace weir
