#include "platform/process_channel.h"

#include "platform/random.h"
#include "platform/windows/system_call.h"

namespace weir {
namespace {

constexpr DWORD kBufferBytes = 64 * kKibibyte;

}  // namespace

// One duplex pipe serves both streams, since the two sides take turns.
ProcessChannel::ProcessChannel(ProcessOptions options) {
  const std::string name = generate_unique_name(R"(\\.\pipe\weir-channel-)");
  FileDescriptor parent_end = adopt_handle(
      ::CreateNamedPipeA(name.c_str(), PIPE_ACCESS_DUPLEX | FILE_FLAG_FIRST_PIPE_INSTANCE,
                         PIPE_REJECT_REMOTE_CLIENTS, 1, kBufferBytes, kBufferBytes, 0, nullptr));
  check_call(parent_end.is_open(), "create", name);
  file_.emplace(std::move(parent_end), options.arguments.front());
  const File child_end = File::open(name, OpenMode::read_write);
  options.input_descriptor = child_end.get_descriptor();
  options.output_descriptor = child_end.get_descriptor();
  process_.emplace(options);
}

bool ProcessChannel::try_write(ByteView data) const {
  DWORD size = 0;
  return ::WriteFile(get_handle(*file_), data.data(), static_cast<DWORD>(data.size()), &size,
                     nullptr);
}

}  // namespace weir
