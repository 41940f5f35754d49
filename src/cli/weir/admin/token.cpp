#include "cli/weir/admin/subcommands.h"
#include "cli/weir/admin/table.h"
#include "cli/weir/reports.h"
#include "util/text.h"

namespace weir::cli {
namespace {

struct TokenOptions {
  std::string identity;
  std::string lifetime = "90d";
  std::map<std::string, std::vector<std::string>> repositories_by_scope;
  std::string id;
};

std::string format_grants(const nlohmann::json& token) {
  std::vector<std::string> grants;
  for (const nlohmann::json& grant : token.at("grants")) {
    grants.push_back(fmt::format("{}:{}", grant.at("repository").get<std::string>(),
                                 grant.at("scope").get<std::string>()));
  }
  return fmt::to_string(fmt::join(grants, " "));
}

// Prints the token alone, so that a script can capture it.
void create_token(AdminClient& client, Console& console, const TokenOptions& options) {
  nlohmann::json grants = nlohmann::json::array();
  for (const auto& [scope, repositories] : options.repositories_by_scope) {
    for (const std::string& repository : repositories) {
      grants.push_back({{"repository", repository}, {"scope", scope}});
    }
  }
  const nlohmann::json result = client.call(
      "POST", "tokens",
      {{"identity", options.identity}, {"lifetime", options.lifetime}, {"grants", grants}});
  console.is_quiet = false;  // The token cannot be shown again.
  console.print_result(result, result.at("token").get<std::string>());
}

void list_tokens(AdminClient& client, Console& console, const TokenOptions& /*options*/) {
  const nlohmann::json result = client.call("GET", "tokens");
  std::vector<TableRow> rows = {{"ID", "IDENTITY", "EXPIRES", "GRANTS"}};
  for (const nlohmann::json& token : result.at("tokens")) {
    rows.push_back({token.at("id"), token.at("identity"), format_time(token.at("expiry_unix_time")),
                    format_grants(token)});
  }
  console.print_result(result, format_table(rows));
}

void revoke_token(AdminClient& client, Console& console, const TokenOptions& options) {
  const nlohmann::json result = client.call("POST", "tokens/revoke", {{"id", options.id}});
  console.print_result(result, "Revoked token " + escape_text(result.at("id").get<std::string>()));
}

}  // namespace

void add_token_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console) {
  CLI::App* token = admin.add_subcommand("token", "Create, list and revoke access tokens");
  token->require_subcommand(1);
  const auto options = std::make_shared<TokenOptions>();
  const auto add_action = make_action_adder(*token, client, console, options);

  CLI::App* create = add_action("create", "Create a token and print it, once", create_token);
  create->add_option("IDENTITY", options->identity, "Who uses it")->required();
  for (const std::string scope : {"read", "write", "admin"}) {
    create
        ->add_option("--" + scope, options->repositories_by_scope[scope],
                     "Grant " + scope + " scope on a repository, or on all with '*'")
        ->type_name("REPOSITORY")
        ->allow_extra_args(false);
  }
  create->add_option("--lifetime", options->lifetime, "The time until it expires [90d]");
  create->footer(
      "A token with no grant can only read /metrics.\n\n"
      "Example:\n  weir admin token create ada --write game --read tools");

  add_action("list", "List the tokens, without their secrets", list_tokens);
  add_action("revoke", "Revoke a token on every node", revoke_token)
      ->add_option("ID", options->id, "The token's id, or the token itself")
      ->required();
}

}  // namespace weir::cli
