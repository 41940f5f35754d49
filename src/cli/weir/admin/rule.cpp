#include <fmt/ranges.h>

#include "cli/weir/admin/ref_patterns.h"
#include "cli/weir/admin/subcommands.h"
#include "cli/weir/admin/table.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kKinds[] = R"(Kinds and their values:
  push PATTERN [WHO...]     Only WHO may push to these refs: identities, @GROUP or '*'
  submit PATTERN [WHO...]   Only WHO may submit to these branches
  max-file-size SIZE        No new file is larger
  portable-paths            Windows and macOS can check out every new path
  lock-scope PATTERN        Each of these branches has locks of its own)";

struct RuleOptions {
  std::string repository;
  std::string kind;
  std::vector<std::string> values;

  std::string make_path() const { return make_repository_path(repository) + "/rules"; }
};

void print_rules(Console& console, const nlohmann::json& result) {
  std::vector<TableRow> rows = {{"RULE", "REFS", "VALUE"}};
  for (const nlohmann::json& rule : result.at("rules")) {
    std::string value;
    if (rule.contains("members")) {
      const std::vector<std::string> members = rule.at("members");
      value = members.empty() ? "(nobody)" : fmt::to_string(fmt::join(members, " "));
    } else if (rule.contains("size_bytes")) {
      value = format_byte_count(rule.at("size_bytes"));
    }
    rows.push_back({rule.at("kind"), rule.value("pattern", ""), value});
  }
  console.print_result(result, format_table(std::move(rows)));
}

void list_rules(AdminClient& client, Console& console, const RuleOptions& options) {
  print_rules(console, client.call("GET", options.make_path()));
}

void change_rule(bool is_removal, AdminClient& client, Console& console,
                 const RuleOptions& options) {
  const bool has_members = options.kind == "push" || options.kind == "submit";
  const bool has_pattern = has_members || options.kind == "lock-scope";
  const size_t min_count = has_pattern || (options.kind == "max-file-size" && !is_removal) ? 1 : 0;
  if (options.values.size() < min_count ||
      (options.values.size() > min_count && (is_removal || !has_members))) {
    throw Error(ErrorCode::invalid_input, "rule {} cannot take {} values; see --help", options.kind,
                options.values.size());
  }
  const char* method = is_removal ? "DELETE" : "PUT";
  nlohmann::json body = {{"kind", options.kind}};
  if (!has_pattern) {
    body["size"] = min_count > 0 ? options.values.front() : "";
    print_rules(console, client.call(method, options.make_path(), body));
    return;
  }
  body["members"] = std::vector(options.values.begin() + 1, options.values.end());
  print_rules(console, send_ref_patterns(console, options.values.front(), options.kind == "push",
                                         [&](const std::string& pattern) {
                                           body["pattern"] = pattern;
                                           return client.call(method, options.make_path(), body);
                                         }));
}

}  // namespace

void add_rule_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console) {
  CLI::App* rule = admin.add_subcommand("rule", "Decide who may push what, and where");
  rule->require_subcommand(1);
  const auto options = std::make_shared<RuleOptions>();
  const auto add_action = [&](const char* name, const char* description, auto action) {
    CLI::App* command =
        make_action_adder(*rule, client, console, options)(name, description, action);
    command->add_option("REPOSITORY", options->repository, "The repository")->required();
    return command;
  };
  add_action("list", "List the rules", list_rules);
  for (CLI::App* command :
       {add_action("set", "Add or replace a rule", std::bind_front(change_rule, false)),
        add_action("remove", "Remove a rule", std::bind_front(change_rule, true))}) {
    command->add_option("KIND", options->kind, "See below")
        ->required()
        ->check(CLI::IsMember({"push", "submit", "max-file-size", "portable-paths", "lock-scope"}));
    command->add_option("VALUE", options->values, "See below; remove takes only the pattern");
    command->footer(kKinds);
  }
}

}  // namespace weir::cli
