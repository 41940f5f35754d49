// What Linux tells about other processes.

#pragma once

#include <vector>

#include "platform/file.h"

namespace weir {

// The processes that /proc lists.
std::vector<pid_t> list_process_ids();

struct WritableDescriptor {
  Path link_path;  // In /proc. Resolving it accesses the file system of the file.
  std::string file_name;
};

// Empty if the process has ended or belongs to another user.
std::vector<WritableDescriptor> list_writable_descriptors(pid_t pid);

// The content of /proc/`pid`/`name`. Empty if the process has ended or belongs to another user.
Bytes read_process_file(std::string_view pid, std::string_view name);

// With the program's name first. Empty in the same cases.
std::vector<std::string> read_process_arguments(std::string_view pid);

// The field of /proc/`pid`/stat at `index`, counted from the one after the program's name. Empty in
// the same cases.
std::string read_process_status_field(std::string_view pid, size_t index);

// Returns 0 for the first process, and for one that has ended.
pid_t read_parent_pid(std::string_view pid);

// Whether a signal is ending the thread's process, although the thread may still wait in the
// kernel. False if the thread is unknown.
bool has_fatal_signal(pid_t thread_id);

// Whether an ancestor of the process holds a flock(2) on `file`. The process may be "self".
bool is_locked_by_ancestor(const File& file, const std::string& descendant_pid);

}  // namespace weir
