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
#include "platform/file.h"

namespace weir::cli {

void add_login_commands(CLI::App& app, Console& console);
void add_clone_command(CLI::App& app, Console& console);
void add_adopt_command(CLI::App& app, Console& console);
void add_sync_command(CLI::App& app, Console& console);
void add_fetch_command(CLI::App& app, Console& console);
void add_add_command(CLI::App& app, Console& console);
void add_push_command(CLI::App& app, Console& console);
void add_submit_command(CLI::App& app, Console& console);
void add_editing_commands(CLI::App& app, Console& console);
void add_watch_command(CLI::App& app, Console& console);
void add_cat_command(CLI::App& app, Console& console);
void add_history_commands(CLI::App& app, Console& console);
void add_status_command(CLI::App& app, Console& console);
void add_verify_command(CLI::App& app, Console& console);
void add_profile_command(CLI::App& app, Console& console);
void add_hydrate_command(CLI::App& app, Console& console);
void add_evict_command(CLI::App& app, Console& console);
void add_pin_command(CLI::App& app, Console& console);
void add_lock_commands(CLI::App& app, Console& console);
void add_mount_commands(CLI::App& app, Console& console);
void add_read_list_command(CLI::App& app, Console& console);
void add_daemon_command(CLI::App& app, Console& console);
void add_admin_command(CLI::App& app, Console& console);
void add_completion_command(CLI::App& app, Console& console);

// Changes to `directory`. With `mounts_workspace`, a virtual workspace there is first mounted if
// its process has ended or was never started.
void enter_directory(const Path& directory, bool mounts_workspace);

}  // namespace weir::cli
