#include <fmt/ranges.h>

#include "cli/weir/admin/object_store.h"
#include "cli/weir/admin/repo.h"
#include "cli/weir/admin/site.h"
#include "cli/weir/admin/subcommands.h"
#include "cli/weir/admin/table.h"
#include "util/text.h"

namespace weir::cli {
namespace {

std::string describe_role(const nlohmann::json& node) {
  std::string role = node.at("role");
  if (node.at("phase") != "active") {
    role += fmt::format(" ({})", node.at("phase").get<std::string>());
  }
  return node.value("is_leader", false) ? role + " (leader)" : role;
}

TableRow make_node_row(const nlohmann::json& node) {
  TableRow row = {node.at("name"), describe_role(node), node.at("url"), node.at("state")};
  if (node.contains("lag_entries")) {
    row.push_back(node.at("lag_entries").dump());
    row.push_back(node.at("role") == "voter" ? format_byte_count(node.at("missing_bytes")) : "-");
    row.push_back(format_byte_count(node.value("unreferenced_bytes", uint64_t{0})));
    row.push_back(fmt::format("{} of {}", format_byte_count(node.at("disk_available_bytes")),
                              format_byte_count(node.at("disk_capacity_bytes"))));
    row.push_back(node.at("version"));
  }
  return row;
}

std::string describe_last_backup(const nlohmann::json& status) {
  const nlohmann::json time = status.value("last_backup_unix_time", nlohmann::json());
  if (time.is_null()) {
    return "none recorded";
  }
  const std::chrono::seconds age(get_unix_time() - std::min<uint64_t>(get_unix_time(), time));
  return fmt::format("{:.1f} hours ago",
                     std::chrono::duration<double, std::ratio<3600>>(age).count());
}

std::string describe_format_level(const nlohmann::json& status) {
  const std::string level = std::to_string(status.value("format_level", 1));
  const auto names = status.value("format_level_held_back_by", std::vector<std::string>());
  return names.empty() ? level
                       : fmt::format("{}, held back by {} (upgrade, start or remove each)", level,
                                     escape_text(fmt::to_string(fmt::join(names, ", "))));
}

// Returns a line, or nothing if no token is about to expire.
std::string describe_expiring_tokens(const nlohmann::json& tokens) {
  constexpr size_t kMaxListedTokenCount = 5;
  constexpr double kSecondsPerDay = 24 * 60 * 60;
  std::vector<std::string> items;
  for (size_t index = 0; index < std::min(tokens.size(), kMaxListedTokenCount); ++index) {
    const nlohmann::json& token = tokens[index];
    items.push_back(fmt::format("{} of {}{} in {:.1f} days", token.at("id").get<std::string>(),
                                quote_text(token.at("identity").get<std::string>()),
                                token.at("is_admin") ? " (admin)" : "",
                                token.at("remaining_seconds").get<double>() / kSecondsPerDay));
  }
  return items.empty() ? ""
                       : fmt::format("Tokens about to expire: {}, such as {}\n", tokens.size(),
                                     fmt::join(items, ", "));
}

std::string format_status(const nlohmann::json& status) {
  std::vector<TableRow> rows = {
      {"NODE", "ROLE", "URL", "STATE", "LAG", "MISSING", "UNREFERENCED", "DISK FREE", "VERSION"}};
  std::string problems;
  for (const nlohmann::json& node : status.at("nodes")) {
    rows.push_back(make_node_row(node));
    for (const char* field :
         {"problem", "object_store_problem", "collection_problem", "saturation_problem"}) {
      if (const std::string problem = node.value(field, ""); !problem.empty()) {
        problems += escape_text(fmt::format("{}: {}", rows.back().front(), problem)) + "\n";
      }
    }
  }
  problems += describe_expiring_tokens(status.value("expiring_tokens", nlohmann::json::array()));
  const nlohmann::json sites = status.value("sites", nlohmann::json::array());
  return fmt::format(
      "{}\n\n{}Under-replicated on reachable voters: {}\nRetention: {}\nFormat level: {}\n"
      "Last backup: {}\nObject store: {}\n\n{}{}",
      format_table(rows), problems, format_byte_count(status.at("under_replicated_bytes")),
      format_duration(Milliseconds(status.at("retention_ms").get<int64_t>())),
      describe_format_level(status), describe_last_backup(status),
      format_object_store(status.value("object_store", nlohmann::json::object())),
      sites.empty() ? "" : format_sites(sites) + "\n\n",
      format_repositories(status.at("repositories")));
}

}  // namespace

void add_status_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console) {
  admin.add_subcommand("status", "Show the members, their lag and disks, and the repositories")
      ->callback([client, &console] {
        const nlohmann::json status = client->call("GET", "status");
        console.print_result(status, format_status(status));
      });
}

}  // namespace weir::cli
