// The differences between systems for which portable code needs a second way.

#pragma once

namespace weir {

struct SystemCapabilities {
  // Whether a process can do the work of a command later: continue_in_background() works, a child
  // inherits the lock of a file, and the daemon renews pins.
  bool has_background_processes = false;
  // Whether Directory::sync_file_system() covers more than the directory itself.
  bool can_sync_file_system = false;
  // Whether is_file_uncached() and start_reading_file() have an effect.
  bool can_prefetch_files = false;
  // Whether a file can be removed, and a directory above it renamed, whoever has it open.
  bool can_remove_open_files = false;
  // Whether the file system takes every name of a Git tree, and tells all of them apart. Otherwise
  // see file_names.h.
  bool accepts_all_names = false;
};

SystemCapabilities get_system_capabilities();

}  // namespace weir
