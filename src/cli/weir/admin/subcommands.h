// The subcommands of `weir admin`. Each has a file here, a declaration below and a call in
// commands/admin.cpp. `client` has its URL by the time a callback runs.

#pragma once

#include "cli/weir/admin/admin_client.h"
#include "cli/weir/commands.h"

namespace weir::cli {

using AdminClientPointer = std::shared_ptr<AdminClient>;

void add_backup_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_gc_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_repo_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_status_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);

}  // namespace weir::cli
