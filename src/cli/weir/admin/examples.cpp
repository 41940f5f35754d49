#include "cli/weir/admin/examples.h"

#include <array>

namespace weir::cli {
namespace {

// Each follows "weir admin ". A page shows those that start with its own words.
constexpr std::array kExamples = std::to_array<std::string_view>({
    "backup create /mnt/backup --keep 7",
    "backup list /mnt/backup",
    "backup restore /mnt/backup",
    "backup verify /mnt/backup",
    "gc game",
    "group create artists ada bob --write game",
    "group list",
    "group add artists carol",
    "group remove artists bob",
    "group grant artists --read tools",
    "group revoke artists tools",
    "group delete artists",
    "site add farm --network 10.1.0.0/16 --peers",
    "site add office --network 10.5.0.0/16 --offline-reads 8h",
    "site list",
    "site set farm --network 10.1.0.0/16 10.2.0.0/16",
    "site remove farm",
    "import game.git game",
    "member list",
    "member add https://voter4.example.com:7443",
    "member remove edge2",
    "member replace voter1 https://voter5.example.com:7443",
    "object-store enable --redundant",
    "object-store disable",
    "object-store adopt",
    "pin list game",
    "pin remove game --identity ada",
    "ref protect game 'release/*'",
    "ref unprotect game HEAD",
    "ref protections game",
    "ref log game main",
    "ref restore game topic --change 41",
    "repo create game",
    "repo list",
    "repo set-default-branch game trunk",
    "repo delete game --yes",
    "repo restore game",
    "repo erase game --yes",
    "rule list game",
    "rule set game push main @leads",
    "rule set game submit main @developers @artists",
    "rule set game max-file-size 4GiB",
    "rule set game lock-scope 'release/*'",
    "rule remove game portable-paths",
    "status",
    "token create ada --write game --read tools",
    "token list",
    "token revoke --identity ada",
    "user list",
    "user disable ada@example.com --release-locks",
    "user enable ada@example.com",
    "user unlink ada@example.com",
});

void add_examples(CLI::App& command, const std::string& words) {
  std::string examples;
  for (const std::string_view example : kExamples) {
    if (fmt::format("{} ", example).starts_with(words)) {
      examples += fmt::format("\n  weir admin {}", example);
    }
  }
  const std::string text = command.get_footer();
  command.footer(text + (text.empty() || examples.empty() ? "" : "\n\n") +
                 (examples.empty() ? "" : "Examples:" + examples));
  for (CLI::App* subcommand : command.get_subcommands({})) {
    add_examples(*subcommand, words + subcommand->get_name() + ' ');
  }
}

}  // namespace

void add_admin_examples(CLI::App& admin) {
  for (CLI::App* subcommand : admin.get_subcommands({})) {
    add_examples(*subcommand, subcommand->get_name() + ' ');
  }
  admin.footer("Example:\n  weir admin --url https://weir.example.com:7443 status");
}

}  // namespace weir::cli
