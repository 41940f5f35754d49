#include "platform/process.h"

#include <fcntl.h>
#include <io.h>
#include <winternl.h>

#include <array>
#include <thread>

#include "platform/environment.h"
#include "platform/file_names.h"
#include "platform/windows/system_call.h"

namespace weir {
namespace {

constexpr size_t kMaxPathLength = 32768;

// The start of SYSTEM_TIMEOFDAY_INFORMATION, whose fields winternl.h does not all name.
struct TimeOfDay {
  int64_t boot_time;
  int64_t current_time;
  int64_t time_zone_bias;
  uint32_t time_zone_id;
  uint32_t reserved;
  int64_t boot_time_bias;  // The sum of the changes of the clock, which move `boot_time`.
  int64_t sleep_time_bias;
};

UINT original_code_page = 0;

// Git for Windows chooses its home directory by this rule, so both read the same files.
void set_home_directory() {
  const auto read_variable = [](const char* name) {
    return find_environment_variable(name).value_or("");
  };
  std::string home = read_variable("HOME");
  if (home.empty()) {
    home = read_variable("HOMEDRIVE") + read_variable("HOMEPATH");
    std::array<char, MAX_PATH> system_directory{};
    ::GetSystemDirectoryA(system_directory.data(), MAX_PATH);
    if (!try_get_file_status(home) ||
        fold_path_case(home) == fold_path_case(system_directory.data())) {
      home = read_variable("USERPROFILE");
    }
  }
  ::_putenv_s("HOME", normalize_separators(home).c_str());
}

// The console outlives this process, so its code page is restored at exit.
void prepare_console() {
  DWORD mode = 0;
  if (::GetConsoleMode(::GetStdHandle(STD_ERROR_HANDLE), &mode)) {
    ::SetConsoleMode(::GetStdHandle(STD_ERROR_HANDLE), mode | ENABLE_VIRTUAL_TERMINAL_PROCESSING);
  }
  original_code_page = ::GetConsoleOutputCP();
  if (original_code_page != 0 && original_code_page != CP_UTF8) {
    ::SetConsoleOutputCP(CP_UTF8);
    std::atexit([] { ::SetConsoleOutputCP(original_code_page); });
  }
}

File open_standard_stream(DWORD stream, const char* name) {
  FileDescriptor handle = duplicate_handle(::GetStdHandle(stream));
  return handle.is_open() ? File(std::move(handle), name) : File::open_null_device();
}

}  // namespace

void initialize_process() {
  for (FILE* stream : {stdin, stdout, stderr}) {
    ::_setmode(::_fileno(stream), _O_BINARY);
  }
  // The C runtime buffers it unless it is a console, and the terminal of Git Bash is a pipe.
  std::setvbuf(stderr, nullptr, _IONBF, 0);
  set_home_directory();
  prepare_console();
}

ProcessId get_process_id() {
  return static_cast<ProcessId>(::GetCurrentProcessId());
}

std::optional<Path> find_sibling_program(std::string_view name) {
  std::wstring path(kMaxPathLength, L'\0');
  path.resize(::GetModuleFileNameW(nullptr, path.data(), kMaxPathLength));
  if (path.empty()) {
    return std::nullopt;
  }
  return Path(std::filesystem::path(path)).replace_filename(std::string(name) + ".exe");
}

File open_standard_input() {
  return open_standard_stream(STD_INPUT_HANDLE, "standard input");
}

File open_standard_output() {
  return open_standard_stream(STD_OUTPUT_HANDLE, "standard output");
}

bool is_standard_error_terminal() {
  DWORD mode = 0;
  return ::GetConsoleMode(::GetStdHandle(STD_ERROR_HANDLE), &mode);
}

// A write of no bytes would also tell, but the reader could take it for the end of the stream.
bool is_standard_output_closed() {
  constexpr ULONG kPipeClosingState = 4;
  FILE_PIPE_LOCAL_INFORMATION pipe{};
  IO_STATUS_BLOCK io_status{};
  return NT_SUCCESS(::NtQueryInformationFile(::GetStdHandle(STD_OUTPUT_HANDLE), &io_status, &pipe,
                                             sizeof(pipe), FilePipeLocalInformation)) &&
         pipe.NamedPipeState == kPipeClosingState;
}

void replace_process(const std::vector<std::string>& arguments) {
  std::_Exit(ChildProcess({.arguments = arguments}).wait_for_exit().code);
}

void continue_in_background() {
  throw Error(ErrorCode::invalid_input, "background processes are not available on Windows");
}

void exit_with_process(ProcessId pid) {
  if (const HANDLE process = ::OpenProcess(SYNCHRONIZE, FALSE, static_cast<DWORD>(pid))) {
    std::thread([process] {
      ::WaitForSingleObject(process, INFINITE);
      std::_Exit(EXIT_FAILURE);
    }).detach();
  }
}

Path get_path_for_descendants(const File& file) {
  return read_final_path(get_handle(file));
}

std::string get_host_name() {
  std::array<wchar_t, MAX_PATH> name{};
  DWORD size = MAX_PATH;
  ::GetComputerNameExW(ComputerNameDnsHostname, name.data(), &size);
  return to_utf8(name.data());
}

std::string read_boot_id() {
  TimeOfDay time{};
  return NT_SUCCESS(
             ::NtQuerySystemInformation(SystemTimeOfDayInformation, &time, sizeof(time), nullptr))
             ? std::to_string(time.boot_time - time.boot_time_bias)
             : "";
}

}  // namespace weir
