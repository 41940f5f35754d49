// The files in a mount's state directory, behind an interface, so that a simulation can drop
// unsynced writes and damage synced ones. Names are relative to that directory. Failures throw
// std::system_error, so that a file system can pass the error number on. Thread-safe.

#pragma once

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <memory>
#include <system_error>
#include <vector>

#include "platform/file.h"
#include "platform/file_system.h"

namespace weir::client {

// An open file. It stays usable after its name is removed.
class StateFile {
 public:
  virtual ~StateFile() = default;

  // The result is short only at the end of the file.
  virtual Bytes read_at(uint64_t offset, size_t size) const = 0;
  // After an exception, any prefix of `data` may have been written.
  virtual void write_at(uint64_t offset, ByteView data) = 0;
  virtual void truncate(uint64_t size) = 0;
  // `mode` is that of fallocate(2).
  virtual void allocate_range(int mode, uint64_t offset, uint64_t size) = 0;
  // The times are those of futimens(2).
  virtual void set_times(const timespec& access_time, const timespec& modification_time) = 0;
  // Makes the content durable, and the name of a new file.
  virtual void sync() = 0;
};

class StateStorage {
 public:
  virtual ~StateStorage() = default;

  // Truncates a file that exists.
  virtual std::unique_ptr<StateFile> create_file(const std::string& name) = 0;
  // Returns null if the file is absent.
  virtual std::unique_ptr<StateFile> try_open_file(const std::string& name) = 0;
  virtual std::optional<struct stat> find_status(const std::string& name) const = 0;
  virtual void rename_file(const std::string& old_name, const std::string& new_name) = 0;
  // Adds the hard link `new_name`, and creates its missing directories durably.
  virtual void link_file(const std::string& old_name, const std::string& new_name) = 0;
  // Ignores every failure.
  virtual void remove_file(const std::string& name) = 0;

  // Creates the directory durably, unless it exists.
  virtual void create_directory(const std::string& name) = 0;
  virtual std::vector<std::string> list_directory(const std::string& name) const = 0;
  // Makes the changes of the directory's entries durable. "." is the state directory.
  virtual void sync_directory(const std::string& name) = 0;
  virtual struct statvfs get_space() const = 0;
};

// The StateStorage in `directory`, which it creates if that is absent.
std::unique_ptr<StateStorage> open_disk_storage(const Path& directory);

// Returns `result`, unless it is negative: then it throws std::system_error for errno.
template <typename Integer>
Integer check_system_call(Integer result) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category());
  }
  return result;
}

[[noreturn]] inline void throw_error_number(int error_number) {
  throw std::system_error(error_number, std::generic_category());
}

}  // namespace weir::client
