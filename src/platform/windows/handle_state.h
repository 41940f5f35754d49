// What Linux keeps with an open file, and Windows does not.

#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "platform/file.h"

namespace weir {

struct DirectoryLock {
  std::string pipe_name;  // Empty if there is no lock.
  FileDescriptor pipe;
};

struct HandleState {
  // It guards the next two members, and the position, which I/O at an offset moves and restores.
  std::mutex mutex;
  std::set<uint64_t> locked_keys;
  std::map<std::string, FileDescriptor> value_sections;  // By name.
  // Only the functions below use these two.
  DirectoryLock directory_lock;
  bool is_socket = false;
};

// Creates the state at the first call. It is valid until the descriptor is closed. Thread-safe.
HandleState& get_handle_state(const File& file);
void mark_as_socket(int descriptor);
// Returns whether the descriptor is a socket.
bool erase_handle_state(int descriptor);

// Releases the previous lock of `directory`.
void set_directory_lock(const File& directory, DirectoryLock lock);
// The pipe names of all that this process holds.
std::vector<std::string> list_directory_locks();

}  // namespace weir
