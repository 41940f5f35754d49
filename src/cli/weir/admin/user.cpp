#include <fmt/ranges.h>

#include "cli/weir/admin/subcommands.h"
#include "cli/weir/admin/table.h"
#include "cli/weir/reports.h"
#include "util/text.h"

namespace weir::cli {
namespace {

struct UserOptions {
  std::string identity;
  bool releases_locks = false;
};

void list_users(AdminClient& client, Console& console, const UserOptions& /*options*/) {
  const nlohmann::json result = client.call("GET", "users");
  std::vector<TableRow> rows = {{"IDENTITY", "STATE", "SUBJECT", "LAST SIGN-IN", "GROUPS"}};
  for (const nlohmann::json& user : result.at("users")) {
    const int64_t sign_in_time = user.at("last_sign_in_unix_time");
    const std::string subject = user.at("is_workload") ? "(workload)" : user.at("subject");
    const std::vector<std::string> groups = user.at("groups");
    rows.push_back({user.at("identity"), user.at("is_disabled") ? "disabled" : "enabled",
                    subject.empty() ? "-" : subject,
                    sign_in_time == 0 ? "-" : format_time(sign_in_time),
                    fmt::to_string(fmt::join(groups, " "))});
  }
  console.print_result(result, format_table(rows));
}

void disable_user(AdminClient& client, Console& console, const UserOptions& options) {
  const nlohmann::json result =
      client.call("POST", "users/disable",
                  {{"identity", options.identity}, {"releases_locks", options.releases_locks}});
  std::string text = fmt::format("Disabled {}, and revoked {}", escape_text(options.identity),
                                 format_count(result.at("revoked_token_count"), "token"));
  if (options.releases_locks) {
    text += "\nReleased " + format_count(result.at("released_lock_count"), "lock");
  } else if (result.at("kept_lock_count") != 0) {
    text += fmt::format("\nIt still holds {}; add --release-locks to release them",
                        format_count(result.at("kept_lock_count"), "lock"));
  }
  console.print_result(result, text);
}

void enable_user(AdminClient& client, Console& console, const UserOptions& options) {
  console.print_result(client.call("POST", "users/enable", {{"identity", options.identity}}),
                       "Enabled " + escape_text(options.identity));
}

void unlink_user(AdminClient& client, Console& console, const UserOptions& options) {
  console.print_result(client.call("POST", "users/unlink", {{"identity", options.identity}}),
                       fmt::format("Unlinked {}; the next account of that name takes the identity",
                                   escape_text(options.identity)));
}

}  // namespace

void add_user_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console) {
  CLI::App* user = admin.add_subcommand("user", "List, disable and enable identities");
  user->require_subcommand(1);
  const auto options = std::make_shared<UserOptions>();
  const auto add_action = make_action_adder(*user, client, console, options);
  const auto add_identity = [&](CLI::App* command) {
    command->add_option("IDENTITY", options->identity, "The user or the workload")->required();
    return command;
  };

  add_action("list", "List the identities that have signed in or are disabled", list_users);
  add_identity(add_action("disable", "Revoke all its tokens, and refuse new ones", disable_user))
      ->add_flag("--release-locks", options->releases_locks, "Also release all its locks");
  add_identity(add_action("enable", "Let a disabled identity get tokens again", enable_user));
  add_identity(
      add_action("unlink", "Let another account of the provider take the identity", unlink_user));
}

}  // namespace weir::cli
