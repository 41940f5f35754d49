// The subcommands of `weir`. Each has a file in commands/, a declaration here and a call in
// main.cpp.
//
// A function adds its subcommand to `app` with a callback that does the work. The callback prints
// through `console`, which outlives it, and reports failure by throwing weir::Error.

#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "cli/weir/console.h"

namespace weir::cli {

void add_completion_command(CLI::App& app, Console& console);

}  // namespace weir::cli
