#include "cli/weir/admin/site.h"

#include <fmt/ranges.h>

#include "cli/weir/admin/subcommands.h"
#include "cli/weir/admin/table.h"
#include "cli/weir/reports.h"
#include "util/text.h"

namespace weir::cli {
namespace {

struct SiteOptions {
  std::string name;
  std::vector<std::string> networks;
  std::optional<bool> allows_peers;
  std::optional<std::string> offline_reads;

  std::string make_path() const { return "sites/" + net::encode_url_component(name); }
};

void change_site(const char* method, AdminClient& client, Console& console,
                 const SiteOptions& options) {
  nlohmann::json change = {{"networks", options.networks}};
  if (options.allows_peers) {
    change["peers"] = *options.allows_peers;
  }
  if (options.offline_reads) {
    change["offline_reads"] = *options.offline_reads;
  }
  const nlohmann::json result = client.call(method, options.make_path(), change);
  console.print_result(result, format_sites(nlohmann::json::array({result})));
}

void list_sites(AdminClient& client, Console& console, const SiteOptions& /*options*/) {
  const nlohmann::json result = client.call("GET", "sites");
  console.print_result(result, format_sites(result.at("sites")));
}

void remove_site(AdminClient& client, Console& console, const SiteOptions& options) {
  console.print_result(client.call("DELETE", options.make_path()),
                       "Removed site " + escape_text(options.name));
}

}  // namespace

std::string format_sites(const nlohmann::json& sites) {
  std::vector<TableRow> rows = {{"SITE", "NETWORKS", "PEERS", "OFFLINE READS"}};
  if (!sites.empty() && sites.front().contains("node_bytes")) {
    rows.front().emplace_back("RECEIVED");
  }
  for (const nlohmann::json& site : sites) {
    const std::vector<std::string> networks = site.at("networks");
    rows.push_back({site.at("name"), fmt::to_string(fmt::join(networks, " ")),
                    site.at("peers") ? "yes" : "no", site.value("offline_reads", "no")});
    if (site.contains("node_bytes")) {
      rows.back().push_back(describe_host_share(site.at("node_bytes"), site.at("host_bytes")));
    }
  }
  return format_table(std::move(rows));
}

void add_site_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console) {
  CLI::App* site = admin.add_subcommand("site", "Name the networks of build farms and offices");
  site->require_subcommand(1);
  const auto options = std::make_shared<SiteOptions>();
  const auto add_action = make_action_adder(*site, client, console, options);
  const auto add_name = [&](CLI::App* command) {
    command->add_option("NAME", options->name, "The site")->required();
    return command;
  };
  // Returns the option --network.
  const auto add_settings = [&](CLI::App* command) {
    add_name(command)->add_flag_function(
        "--peers,!--no-peers", [options](int64_t count) { options->allows_peers = count > 0; },
        "Let the site's hosts serve each other");
    command
        ->add_option("--offline-reads", options->offline_reads,
                     "How long the site's nodes serve cached content without a quorum, which "
                     "delays revocation there; 0s turns it off")
        ->type_name("DURATION");
    return command->add_option("--network", options->networks, "All of the site's networks")
        ->type_name("CIDR")
        ->delimiter(',');
  };

  add_settings(add_action("add", "Add a site", std::bind_front(change_site, "POST")))->required();
  add_action("list", "List the sites", list_sites);
  add_settings(add_action("set", "Change a site", std::bind_front(change_site, "PUT")));
  add_name(add_action("remove", "Remove a site", remove_site));
}

}  // namespace weir::cli
