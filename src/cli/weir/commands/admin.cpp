#include "cli/weir/admin/examples.h"
#include "cli/weir/admin/subcommands.h"

namespace weir::cli {

void add_admin_command(CLI::App& app, Console& console) {
  CLI::App* admin = app.add_subcommand("admin", "Operate a cluster");
  const auto client = std::make_shared<AdminClient>();
  admin->add_option("--url", client->url, "Any node of the cluster, as SCHEME://HOST:PORT")
      ->type_name("URL")
      ->envname("WEIR_URL");
  admin->require_subcommand(1);
  add_repo_subcommand(*admin, client, console);
  add_import_subcommand(*admin, client, console);
  add_ref_subcommand(*admin, client, console);
  add_rule_subcommand(*admin, client, console);
  add_group_subcommand(*admin, client, console);
  add_site_subcommand(*admin, client, console);
  add_token_subcommand(*admin, client, console);
  add_user_subcommand(*admin, client, console);
  add_status_subcommand(*admin, client, console);
  add_member_subcommand(*admin, client, console);
  add_gc_subcommand(*admin, client, console);
  add_pin_subcommand(*admin, client, console);
  add_object_store_subcommand(*admin, client, console);
  add_backup_subcommand(*admin, client, console);
  add_admin_examples(*admin);
}

}  // namespace weir::cli
