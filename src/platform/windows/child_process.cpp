#include "platform/child_process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <map>

#include "platform/environment.h"
#include "platform/file_names.h"
#include "platform/process_channel.h"
#include "platform/windows/detached_process.h"
#include "platform/windows/file_locks.h"
#include "platform/windows/system_call.h"

namespace weir {
namespace {

constexpr UINT kKilledExitCode = kSignalExitBase + 9;
constexpr double kTicksPerSecond = 1e7;

// CreateProcessW would also search the current directory, which a repository controls. Only a
// program counts: the interpreter of a batch file would parse the arguments again.
std::optional<Path> find_program(const std::string& name, const Path& directory) {
  std::vector<std::string> search_directories = {directory.string()};
  if (name.find_first_of("/\\") == std::string::npos) {
    search_directories = absl::StrSplit(find_environment_variable("PATH").value_or(""), ';');
    for (std::string& text : search_directories) {
      std::erase(text, '"');
    }
    std::erase_if(search_directories, [](const Path& path) { return path.is_relative(); });
  }
  const std::string file_name = fold_path_case(name).ends_with(".EXE") ? name : name + ".exe";
  for (const Path search_directory : search_directories) {
    const Path path = search_directory / file_name;
    if (try_get_file_status(path).value_or(FileStatus()).is_regular_file()) {
      return absolute(path);
    }
  }
  return std::nullopt;
}

// The inverse of the C runtime's parser: backslashes are doubled only before a quotation mark.
std::wstring format_command_line(const std::vector<std::string>& arguments) {
  std::string line;
  for (const std::string& argument : arguments) {
    line += line.empty() ? "\"" : " \"";
    size_t backslash_count = 0;
    for (const char character : argument) {
      line.append(character == '"' ? backslash_count + 1 : 0, '\\');
      line += character;
      backslash_count = character == '\\' ? backslash_count + 1 : 0;
    }
    line.append(backslash_count, '\\');
    line += '"';
  }
  return to_utf16(line);
}

// Names ignore case, and the block is sorted by them.
std::wstring format_environment(const ProcessOptions& options) {
  std::map<std::string, std::string> assignments;
  const auto apply = [&](const std::string& text) {
    const size_t name_size = text.find('=', 1);  // The current directory of a drive is "=C:=...".
    const std::string name = fold_path_case(text.substr(0, name_size));
    if (name_size == std::string::npos) {
      assignments.erase(name);
    } else {
      assignments[name] = text;
    }
  };
  if (options.is_environment_inherited) {
    wchar_t* const block = ::GetEnvironmentStringsW();
    for (const wchar_t* text = block; *text != L'\0'; text += std::wcslen(text) + 1) {
      apply(to_utf8(text));
    }
    ::FreeEnvironmentStringsW(block);
  }
  // As on Linux, a removal does not undo an assignment.
  std::vector<std::string> added = options.added_environment;
  std::ranges::stable_partition(
      added, [](const std::string& text) { return text.find('=') == std::string::npos; });
  std::ranges::for_each(added, apply);
  apply(fmt::format("{}={}", kAncestorLocksVariable, format_ancestor_locks()));
  std::wstring block;
  for (const auto& [name, text] : assignments) {
    block += to_utf16(text) + L'\0';
  }
  return block;
}

FileDescriptor make_inheritable(int descriptor, DWORD standard_stream) {
  FileDescriptor handle = duplicate_handle(
      descriptor < 0 ? ::GetStdHandle(standard_stream) : to_handle(descriptor), true);
  return handle.is_open() ? std::move(handle)
                          : duplicate_handle(get_handle(File::open_null_device()), true);
}

double to_seconds(FILETIME time) {
  return static_cast<double>(uint64_t{time.dwHighDateTime} << 32 | time.dwLowDateTime) /
         kTicksPerSecond;
}

FileDescriptor create_process(const ProcessOptions& options, bool is_detached) {
  const std::string& name = options.arguments.front();
  const std::optional<Path> program = find_program(name, options.directory);
  ::SetLastError(ERROR_FILE_NOT_FOUND);
  check_call(program.has_value(), "run", name);

  const std::array streams = {make_inheritable(options.input_descriptor, STD_INPUT_HANDLE),
                              make_inheritable(options.output_descriptor, STD_OUTPUT_HANDLE),
                              make_inheritable(options.error_descriptor, STD_ERROR_HANDLE)};
  std::array handles = {to_handle(streams[0].get()), to_handle(streams[1].get()),
                        to_handle(streams[2].get())};
  // The list keeps the streams of other threads' children from this one.
  SIZE_T list_bytes = 0;
  ::InitializeProcThreadAttributeList(nullptr, 1, 0, &list_bytes);
  std::vector<char> list(list_bytes);
  STARTUPINFOEXW startup{
      .StartupInfo = {.cb = sizeof(startup),
                      .dwFlags = STARTF_USESTDHANDLES,
                      .hStdInput = handles[0],
                      .hStdOutput = handles[1],
                      .hStdError = handles[2]},
      .lpAttributeList = reinterpret_cast<LPPROC_THREAD_ATTRIBUTE_LIST>(list.data())};
  check_call(::InitializeProcThreadAttributeList(startup.lpAttributeList, 1, 0, &list_bytes), "run",
             name);
  const absl::Cleanup delete_list = [&] {
    ::DeleteProcThreadAttributeList(startup.lpAttributeList);
  };
  check_call(::UpdateProcThreadAttribute(
                 startup.lpAttributeList, 0, PROC_THREAD_ATTRIBUTE_HANDLE_LIST,
                 static_cast<void*>(handles.data()), sizeof(handles), nullptr, nullptr),
             "run", name);

  std::wstring command_line = format_command_line(options.arguments);
  std::wstring environment = format_environment(options);
  const std::filesystem::path directory =
      std::filesystem::absolute(options.directory.empty() ? "." : options.directory);
  const std::filesystem::path application = std::filesystem::path(*program).make_preferred();
  const DWORD flags = CREATE_UNICODE_ENVIRONMENT | EXTENDED_STARTUPINFO_PRESENT |
                      (options.is_group_leader ? CREATE_NEW_PROCESS_GROUP : 0);
  PROCESS_INFORMATION process{};
  const auto try_create = [&](DWORD added_flags) {
    return ::CreateProcessW(application.c_str(), command_line.data(), nullptr, nullptr, TRUE,
                            flags | added_flags, environment.data(), directory.c_str(),
                            &startup.StartupInfo, &process);
  };
  // If this process has no console, Windows would open a window for the child. The process of that
  // console would also outlive the child, in its current directory.
  const DWORD console_flags = ::GetConsoleOutputCP() == 0 ? DETACHED_PROCESS : 0;
  check_call(is_detached ? try_create(DETACHED_PROCESS | CREATE_BREAKAWAY_FROM_JOB) ||
                               try_create(DETACHED_PROCESS)
                         : try_create(console_flags),
             "run", name);
  ::CloseHandle(process.hThread);
  return adopt_handle(process.hProcess);
}

}  // namespace

FileDescriptor start_detached_process(const ProcessOptions& options) {
  return create_process(options, /*is_detached=*/true);
}

ChildProcess::ChildProcess(const ProcessOptions& options)
    : handle_(create_process(options, /*is_detached=*/false)) {
  pid_ = static_cast<ProcessId>(::GetProcessId(to_handle(handle_.get())));
}

ChildProcess::~ChildProcess() {
  if (!exit_) {
    ::TerminateProcess(to_handle(handle_.get()), kKilledExitCode);
    wait_for_exit();
  }
}

ProcessExit ChildProcess::wait_for_exit() {
  reap(static_cast<int>(INFINITE));
  return exit_.value_or(ProcessExit{.code = kKilledExitCode});
}

std::optional<ProcessExit> ChildProcess::check_exit() {
  reap(0);
  return exit_;
}

void ChildProcess::reap(int wait_flags) {
  const HANDLE handle = to_handle(handle_.get());
  DWORD code = 0;
  if (!exit_ && ::WaitForSingleObject(handle, static_cast<DWORD>(wait_flags)) == WAIT_OBJECT_0 &&
      ::GetExitCodeProcess(handle, &code)) {
    FILETIME ignored{};
    FILETIME kernel_time{};
    FILETIME user_time{};
    ::GetProcessTimes(handle, &ignored, &ignored, &kernel_time, &user_time);
    exit_ = {.code = static_cast<int>(code),
             .cpu_seconds = to_seconds(kernel_time) + to_seconds(user_time)};
  }
}

bool is_start_failure_expected(const std::string& program, const Path& directory) {
  // Git also runs a script, which has no such extension.
  const bool is_script = try_get_file_status(directory / program).has_value();
  return !is_script && !find_program(program, directory);
}

}  // namespace weir
