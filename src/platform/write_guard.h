#pragma once

#include "platform/directory.h"
#include "platform/writer_snapshot.h"
#include "util/clock.h"

namespace weir {

// Keeps writers from a file, and reports those that it could not keep away. On Linux it is a read
// lease, which the kernel grants only if the file has no writable descriptor or shared mapping.
// While it is held, a process that opens the file for writing, or truncates it, waits. On Windows
// it is a handle that does not share write access, so such a process fails.
class WriteGuard {
 public:
  // `directory` must outlive the guard. `support` is that of its file system. Where a lease is
  // unavailable or misses mappings, the guard also reports the writers in `writers`, which do not
  // wait. `known_status` is that of `name`, and saves a system call.
  WriteGuard(const Directory& directory, std::string name, LeaseSupport support,
             const WriterSnapshot& writers,
             const std::optional<FileStatus>& known_status = std::nullopt);

  // Of the entry when the guard was created, or nullopt if there was none.
  const std::optional<FileStatus>& get_status() const { return status_; }

  // Whether a process had the file open for writing, or has tried to open it since. On Windows,
  // also whether a reader or a running program prevents its removal.
  bool is_in_use() const;
  // What is_in_use() proves, for a message: "open for writing" or "open".
  static std::string_view describe_use();
  // On Windows it waits briefly while is_in_use(), and then throws conflict: the user of the file
  // may only be reading it, so it is no local work. On Linux it does nothing.
  void wait_until_removable();

  // As the methods of Directory, for the entry under its latest name. On Windows they use the
  // guard's handle.
  RenameResult rename_entry(const std::string& destination);
  std::optional<FileStatus> read_status() const;
  void remove_file();

 private:
  // Windows only. Repeats the open for `timeout` while the file is in use.
  void open_entry(Milliseconds timeout);

  const Directory& directory_;
  std::string name_;
  std::optional<FileStatus> status_;
  std::optional<File> file_;
  bool was_in_use_ = false;
};

}  // namespace weir
