#include "platform/process_channel.h"

#include <absl/strings/str_split.h>
#include <sys/socket.h>

#include "platform/environment.h"
#include "platform/permissions.h"
#include "util/error.h"

namespace weir {
namespace {

bool is_executable_file(const Path& path) {
  std::error_code absent;
  return is_regular_file(path, absent) && is_runnable(path);
}

bool lacks_interpreter(const Path& program, const Path& directory) {
  if (!is_readable(program)) {
    return false;
  }
  constexpr size_t kMaxInterpreterLineBytes = 256;
  const MappedFile file(program);
  const std::string start(file.get_data().substr(0, kMaxInterpreterLineBytes));
  if (!start.starts_with("#!")) {
    return false;
  }
  const std::vector<std::string> words = absl::StrSplit(start.substr(2, start.find('\n') - 2),
                                                        absl::ByAnyChar(" \t"), absl::SkipEmpty());
  return !words.empty() && !is_executable_file(directory / words.front());
}

}  // namespace

ProcessChannel::ProcessChannel(ProcessOptions options) {
  int descriptors[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors) != 0) {
    throw_system_error("create", "a socket pair");
  }
  file_.emplace(FileDescriptor(descriptors[0]), options.arguments.front());
  const FileDescriptor child_socket(descriptors[1]);
  options.input_descriptor = child_socket.get();
  options.output_descriptor = child_socket.get();
  process_.emplace(options);
}

bool ProcessChannel::try_write(ByteView data) const {
  return ::send(file_->get_descriptor(), data.data(), data.size(), MSG_NOSIGNAL) >= 0;
}

bool is_start_failure_expected(const std::string& program, const Path& directory) {
  std::vector<std::string> search_directories = {""};
  if (program.find('/') == std::string::npos) {
    search_directories = absl::StrSplit(find_environment_variable("PATH").value_or(""), ':');
  }
  for (const std::string& search_directory : search_directories) {
    if (const Path path = directory / search_directory / program; is_executable_file(path)) {
      return lacks_interpreter(path, directory);
    }
  }
  return true;
}

}  // namespace weir
