#include <algorithm>
#include <map>

#include "cli/weir/admin/subcommands.h"
#include "cli/weir/admin/table.h"
#include "net/address.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kFooter[] =
    R"(Start a new node first. Each command returns when the new set of voters holds all data.
A voter that has lost its disk needs no command: start it again with the same configuration.)";

struct MemberOptions {
  std::string name;
  std::string node_url;
  bool is_forced = false;
  bool may_shorten_retention = false;
};

void print_members(Console& console, const nlohmann::json& result) {
  std::vector<TableRow> rows = {{"MEMBER", "ROLE", "PHASE", "URL"}};
  for (const nlohmann::json& member : result.at("members")) {
    rows.push_back({member.at("name"), member.at("role"), member.at("phase"), member.at("url")});
  }
  console.print_result(result, format_table(std::move(rows)));
}

nlohmann::json list_members(AdminClient& client, const MemberOptions& /*options*/) {
  return client.call("GET", "members");
}

nlohmann::json add_member(AdminClient& client, const MemberOptions& options) {
  return client.call("POST", "members", {{"url", options.node_url}});
}

nlohmann::json remove_member(AdminClient& client, const MemberOptions& options) {
  std::string path = fmt::format("members/{}{}", net::encode_url_component(options.name),
                                 options.is_forced ? "?force=1" : "");
  if (options.may_shorten_retention) {
    path += options.is_forced ? "&shorten_retention=1" : "?shorten_retention=1";
  }
  return client.call("DELETE", path);
}

// Maps the name of each voter in `result` to its URL.
std::map<std::string, std::string> get_voter_urls(const nlohmann::json& result) {
  std::map<std::string, std::string> urls;
  for (const nlohmann::json& member : result.at("members")) {
    if (member.at("role") == "voter") {
      urls.emplace(member.at("name"), member.at("url"));
    }
  }
  return urls;
}

nlohmann::json replace_member(AdminClient& client, const MemberOptions& options) {
  const nlohmann::json listing = list_members(client, options);
  if (std::ranges::none_of(listing.at("members"),
                           [&](const auto& member) { return member.at("name") == options.name; })) {
    throw Error(ErrorCode::not_found, "the cluster has no member {}", quote_text(options.name));
  }
  const auto old_urls = get_voter_urls(listing);
  const auto new_urls = get_voter_urls(add_member(client, options));
  // An interrupted replacement has added its voter already, and left an even number of them.
  const bool may_be_resumed = old_urls.size() % 2 == 0;
  const std::string origin = net::Url::parse(options.node_url).get_origin();
  const auto is_successor = [&](const auto& voter) {
    const auto& [name, url] = voter;
    return name != options.name && (!old_urls.contains(name) || (may_be_resumed && url == origin));
  };
  if (old_urls.contains(options.name) && std::ranges::none_of(new_urls, is_successor)) {
    throw Error(ErrorCode::conflict,
                "voter {} stays, since {} is not a new voter. A new machine with the same name and "
                "URL needs no command; 'member remove' reduces the number of voters",
                quote_text(options.name), quote_text(origin));
  }
  return remove_member(client, options);
}

}  // namespace

void add_member_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console) {
  CLI::App* member = admin.add_subcommand("member", "List, add, remove and replace nodes, online");
  member->require_subcommand(1);
  member->footer(kFooter);
  const auto options = std::make_shared<MemberOptions>();
  const auto add_action = [&](const char* name, const char* description, auto* action) {
    return member->add_subcommand(name, description)->callback([client, &console, options, action] {
      print_members(console, action(*client, *options));
    });
  };
  const auto add_name = [&](CLI::App* command) {
    command->add_option("NAME", options->name, "The member to remove")->required();
    command->add_flag("--force", options->is_forced,
                      "Do not wait until a majority of the other voters holds all data");
    command->add_flag("--shorten-retention", options->may_shorten_retention,
                      "Remove it even if the other voters have a shorter retention period");
  };
  const auto add_node_url = [&](CLI::App* command) {
    command->add_option("NODE_URL", options->node_url, "The new node, which is running")
        ->required();
  };

  add_action("list", "List the members", list_members);
  add_node_url(add_action("add", "Add a voter or an edge", add_member));
  add_name(add_action("remove", "Remove a voter or an edge; stop it afterwards", remove_member));
  CLI::App* replace = add_action("replace", "Add a node, then remove another", replace_member);
  add_name(replace);
  add_node_url(replace);
}

}  // namespace weir::cli
