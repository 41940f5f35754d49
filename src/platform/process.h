// This process, its standard streams, and its machine.

#pragma once

#include "platform/child_process.h"

namespace weir {

// Call it first in main(). Afterwards the three standard streams are open and binary, and a write
// past a file size limit fails like one to a full disk.
void initialize_process();

ProcessId get_process_id();
// The path of the program `name`, such as "weir", that is installed beside the running one. Returns
// nullopt if the system does not tell where that is.
std::optional<Path> find_sibling_program(std::string_view name);
// That of "weir", or else the bare name, for a search in PATH.
inline Path get_weir_program_path() {
  return find_sibling_program("weir").value_or("weir");
}

// Each result has its own descriptor.
File open_standard_input();
File open_standard_output();
bool is_standard_error_terminal();
// Whether the reader of the standard output has closed its end.
bool is_standard_output_closed();

// Runs a program in place of this process, which ends with that program's exit code. Throws
// io_failure if it cannot be started.
[[noreturn]] void replace_process(const std::vector<std::string>& arguments);

// Lets the parent's wait for this process end, and continues at a low priority, unaffected by the
// terminal. It keeps the current directory and the streams. Call it before any thread starts.
void continue_in_background();

// Makes this process exit with a failure as soon as the process `pid` has ended.
void exit_with_process(ProcessId pid);

// A path at which descendants of this process can open the result of File::create_in_memory().
Path get_path_for_descendants(const File& file);

// Whether an ancestor of this process holds the lock of `file`. False if that is unknown.
bool is_locked_by_ancestor(const File& file);

std::string get_host_name();
// A line of text that differs after each start of the system. Empty if it is unknown.
std::string read_boot_id();

}  // namespace weir
