// Any user can create a pipe of any name, so both ends check the user of the other.

#include "client/daemon/local_stream.h"

#include "platform/file_names.h"
#include "platform/permissions.h"
#include "platform/windows/system_call.h"
#include "util/retry.h"

namespace weir::client {
namespace {

// A small call fits, so its sender does not wait for the server.
constexpr DWORD kBufferBytes = 64 * kKibibyte;
// The server has no waiting instance for a moment after each connection.
constexpr Milliseconds kMaxBusyTime{200};
constexpr std::chrono::seconds kDefaultConnectTimeout{30};

std::string get_pipe_name(const Path& path) {
  return R"(\\.\pipe\weir-)" +
         encode_hex(compute_sha256(get_user_id() + fold_path_case(path.string())));
}

FileDescriptor create_event() {
  return adopt_handle(::CreateEventW(nullptr, /*bManualReset=*/TRUE, FALSE, nullptr));
}

// By default only the user and administrators may write to a pipe.
FileDescriptor create_instance(const Path& path) {
  return adopt_handle(::CreateNamedPipeA(get_pipe_name(path).c_str(),
                                         PIPE_ACCESS_DUPLEX | FILE_FLAG_OVERLAPPED,
                                         PIPE_REJECT_REMOTE_CLIENTS, PIPE_UNLIMITED_INSTANCES,
                                         kBufferBytes, kBufferBytes, 0, nullptr));
}

// The server may learn who the client is, and cannot act as that user.
FileDescriptor try_open_pipe(const Path& path, Milliseconds timeout) {
  const std::string name = get_pipe_name(path);
  const Deadline deadline = get_deadline_after(timeout);
  while (true) {
    FileDescriptor pipe = adopt_handle(::CreateFileA(
        name.c_str(), GENERIC_READ | GENERIC_WRITE, 0, nullptr, OPEN_EXISTING,
        FILE_FLAG_OVERLAPPED | SECURITY_SQOS_PRESENT | SECURITY_IDENTIFICATION, nullptr));
    if (pipe.is_open() || ::GetLastError() != ERROR_PIPE_BUSY || Clock::now() >= deadline) {
      return pipe;
    }
    ::WaitNamedPipeA(name.c_str(), kMaxBusyTime.count());
  }
}

// Returns the transferred bytes, or nullopt after a failure, `timeout`, or `stop_event`.
std::optional<DWORD> run_operation(HANDLE pipe, absl::FunctionRef<BOOL(OVERLAPPED*)> start,
                                   std::chrono::seconds timeout, HANDLE stop_event = nullptr) {
  const FileDescriptor event = create_event();
  OVERLAPPED operation{.hEvent = to_handle(event.get())};
  if (!start(&operation) && ::GetLastError() != ERROR_IO_PENDING) {
    return std::nullopt;
  }
  const HANDLE events[] = {operation.hEvent, stop_event};
  if (::WaitForMultipleObjects(stop_event == nullptr ? 1 : 2, events, FALSE,
                               timeout.count() == 0 ? INFINITE : Milliseconds(timeout).count()) !=
      WAIT_OBJECT_0) {
    ::CancelIoEx(pipe, &operation);
  }
  DWORD size = 0;
  return ::GetOverlappedResult(pipe, &operation, &size, TRUE) ? std::optional(size) : std::nullopt;
}

}  // namespace

LocalStream::LocalStream(FileDescriptor descriptor, std::chrono::seconds timeout)
    : descriptor_(std::move(descriptor)), timeout_(timeout) {}

std::optional<LocalStream> LocalStream::connect(const Path& path, std::chrono::seconds timeout) {
  FileDescriptor pipe =
      try_open_pipe(path, timeout.count() == 0 ? kDefaultConnectTimeout : timeout);
  check_call(pipe.is_open() || is_last_error_absence(), "connect to", path);
  return pipe.is_open() ? std::optional(LocalStream(std::move(pipe), timeout)) : std::nullopt;
}

std::optional<LocalStream> LocalStream::try_connect_at_once(const Path& path) {
  FileDescriptor pipe = try_open_pipe(path, kMaxBusyTime);
  return pipe.is_open() ? std::optional(LocalStream(std::move(pipe), std::chrono::seconds(1)))
                        : std::nullopt;
}

bool LocalStream::is_peer_same_user() const {
  const HANDLE pipe = to_handle(descriptor_.get());
  DWORD flags = 0;
  ULONG process_id = 0;
  return ::GetNamedPipeInfo(pipe, &flags, nullptr, nullptr, nullptr) &&
         ((flags & PIPE_SERVER_END) != 0 ? ::GetNamedPipeClientProcessId(pipe, &process_id)
                                         : ::GetNamedPipeServerProcessId(pipe, &process_id)) &&
         find_process_user(process_id) == get_user_id();
}

size_t LocalStream::send(ByteView data) const {
  const HANDLE pipe = to_handle(descriptor_.get());
  const auto start = [&](OVERLAPPED* operation) {
    return ::WriteFile(pipe, data.data(), std::min<size_t>(data.size(), kBufferBytes), nullptr,
                       operation);
  };
  return run_operation(pipe, start, timeout_).value_or(0);
}

size_t LocalStream::receive(MutableByteView buffer) const {
  const HANDLE pipe = to_handle(descriptor_.get());
  const auto start = [&](OVERLAPPED* operation) {
    return ::ReadFile(pipe, buffer.data(), std::min<size_t>(buffer.size(), kBufferBytes), nullptr,
                      operation);
  };
  return run_operation(pipe, start, timeout_).value_or(0);
}

bool LocalStream::wait_for_input(Milliseconds timeout) const {
  const auto has_input = [&] {
    DWORD size = 0;
    return !::PeekNamedPipe(to_handle(descriptor_.get()), nullptr, 0, nullptr, &size, nullptr) ||
           size > 0;
  };
  return poll_until(has_input, timeout, Milliseconds(2));
}

// The caller's lock excludes another server. A client of the last one may still hold an instance.
LocalListener::LocalListener(Path path)
    : path_(std::move(path)), descriptor_(create_instance(path_)), stop_event_(create_event()) {
  check_call(descriptor_.is_open(), "listen on", path_);
}

std::optional<LocalStream> LocalListener::accept(std::chrono::seconds timeout) {
  const HANDLE pipe = to_handle(descriptor_.get());
  const auto start = [&](OVERLAPPED* operation) { return ::ConnectNamedPipe(pipe, operation); };
  // The two codes mean that a client has connected before the call, and may have left its data.
  const bool is_connected = run_operation(pipe, start, {}, to_handle(stop_event_.get())) ||
                            ::GetLastError() == ERROR_PIPE_CONNECTED ||
                            ::GetLastError() == ERROR_NO_DATA;
  FileDescriptor connection = std::exchange(descriptor_, create_instance(path_));
  return is_connected ? std::optional(LocalStream(std::move(connection), timeout)) : std::nullopt;
}

void LocalListener::shut_down() const {
  ::SetEvent(to_handle(stop_event_.get()));
}

}  // namespace weir::client
