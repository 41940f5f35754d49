// The subcommands of `weir admin`. Each has a file here, a declaration below and a call in
// commands/admin.cpp. `client` has its URL by the time a callback runs.

#pragma once

#include "cli/weir/admin/admin_client.h"
#include "cli/weir/commands.h"

namespace weir::cli {

using AdminClientPointer = std::shared_ptr<AdminClient>;

// Returns a function (name, description, action) that adds a subcommand to `parent` and returns it.
// The subcommand calls `action(client, console, options)`.
template <typename Options>
auto make_action_adder(CLI::App& parent, const AdminClientPointer& client, Console& console,
                       const std::shared_ptr<Options>& options) {
  return [&parent, client, &console, options](const char* name, const char* description,
                                              auto action) {
    return parent.add_subcommand(name, description)->callback([client, &console, options, action] {
      action(*client, console, *options);
    });
  };
}

void add_backup_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_gc_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_group_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_import_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_pin_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_rule_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_ref_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_member_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_object_store_subcommand(CLI::App& admin, const AdminClientPointer& client,
                                 Console& console);
void add_repo_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_site_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_status_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_token_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);
void add_user_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console);

}  // namespace weir::cli
