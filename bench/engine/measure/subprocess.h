#pragma once

#include <string>
#include <vector>

#include "platform/file.h"

namespace weir::bench {

using Arguments = std::vector<std::string>;

// Runs a program in `directory` and returns its standard output. Throws unavailable, with the end
// of its standard error, unless the exit status is 0.
Bytes run_program(const Arguments& arguments, const Path& directory = {});

}  // namespace weir::bench
