#pragma once

#include <string>

namespace weir {

// A child process gets this variable. It lists the locks of directories that its ancestors held
// when they started their children.
inline constexpr char kAncestorLocksVariable[] = "WEIR_ANCESTOR_LOCKS";

// The value of that variable for a child of this process.
std::string format_ancestor_locks();

}  // namespace weir
