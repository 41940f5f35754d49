#include "cli/weir/admin/grant_options.h"

#include <fmt/ranges.h>

namespace weir::cli {

void GrantOptions::add_to_command(CLI::App& command) {
  for (const std::string scope : {"read", "write", "maintain", "admin"}) {
    command
        .add_option("--" + scope, repositories_by_scope_[scope],
                    "Grant " + scope + " scope on a repository, or on all with '*'")
        ->type_name("REPOSITORY");
  }
}

nlohmann::json GrantOptions::to_json() const {
  nlohmann::json grants = nlohmann::json::array();
  for (const auto& [scope, repositories] : repositories_by_scope_) {
    for (const std::string& repository : repositories) {
      grants.push_back({{"repository", repository}, {"scope", scope}});
    }
  }
  return grants;
}

std::string format_grants(const nlohmann::json& grants) {
  std::vector<std::string> words;
  for (const nlohmann::json& grant : grants) {
    words.push_back(fmt::format("{}:{}{}", grant.at("repository").get<std::string>(),
                                grant.at("scope").get<std::string>(),
                                grant.value("is_deleted", false) ? "(deleted)" : ""));
  }
  return fmt::to_string(fmt::join(words, " "));
}

}  // namespace weir::cli
