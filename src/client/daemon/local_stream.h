// Byte streams between the processes of one machine, named by a path. Linux has a Unix socket at
// the path, and Windows a named pipe whose name derives from it.

#pragma once

#include "platform/file.h"
#include "util/clock.h"

namespace weir::client {

class LocalStream {
 public:
  // `timeout` bounds each later transfer, unless it is zero.
  LocalStream(FileDescriptor descriptor, std::chrono::seconds timeout);

  // Returns nullopt if nothing listens on `path`. Throws io_failure.
  static std::optional<LocalStream> connect(const Path& path, std::chrono::seconds timeout);
  // Neither it nor a small send() waits for a server that is stuck. Returns nullopt if it cannot
  // connect.
  static std::optional<LocalStream> try_connect_at_once(const Path& path);

  bool is_peer_same_user() const;

  // These return the number of bytes, or zero after a failure, the timeout, or the peer's end.
  size_t send(ByteView data) const;
  size_t receive(MutableByteView buffer) const;
  // Returns whether receive() would not wait.
  bool wait_for_input(Milliseconds timeout) const;

 private:
  FileDescriptor descriptor_;
  [[maybe_unused]] std::chrono::seconds timeout_{0};  // On Windows.
};

class LocalListener {
 public:
  // Replaces `path`, which may be of any length. Throws io_failure.
  explicit LocalListener(Path path);

  // Waits for a connection. Returns nullopt after a failure or shut_down().
  std::optional<LocalStream> accept(std::chrono::seconds timeout);
  // Refuses further connections. Thread-safe.
  void shut_down() const;

 private:
  const Path path_;
  FileDescriptor descriptor_;
  FileDescriptor stop_event_;  // On Windows.
};

}  // namespace weir::client
