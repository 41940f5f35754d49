#include "cli/weir/admin/ref_patterns.h"
#include "cli/weir/admin/subcommands.h"
#include "cli/weir/admin/table.h"
#include "cli/weir/reports.h"
#include "util/text.h"

namespace weir::cli {
namespace {

struct RefOptions {
  std::string repository;
  std::string name;
  uint64_t limit = 50;
  std::optional<uint64_t> change_id;

  std::string make_path(std::string_view suffix) const {
    return fmt::format("{}/{}", make_repository_path(repository), suffix);
  }

  // A short name is a branch.
  std::string get_full_name() const {
    return name == "HEAD" || name.starts_with("refs/") ? name : "refs/heads/" + name;
  }
};

void call_protections(const std::string& method, AdminClient& client, Console& console,
                      const RefOptions& options) {
  const std::string path = options.make_path("protections");
  const auto send = [&](const std::string& pattern) {
    return client.call(method, path, {{"pattern", pattern}});
  };
  const nlohmann::json result =
      method == "GET" ? client.call(method, path)
                      : send_ref_patterns(console, options.name, /*includes_tags=*/true, send);
  std::vector<TableRow> rows = {{"PROTECTED REFS"}};
  for (const nlohmann::json& pattern : result.at("patterns")) {
    rows.push_back({pattern});
  }
  console.print_result(result, format_table(rows));
}

// Returns the newest `options.limit` changes of the refs that `options.name` matches, oldest first.
std::vector<nlohmann::json> fetch_changes(AdminClient& client, Console& console,
                                          const RefOptions& options) {
  std::vector<nlohmann::json> changes;
  const auto fetch = [&](const std::string& pattern) {
    nlohmann::json result = client.call(
        "GET", options.make_path(fmt::format("ref-changes?limit={}&ref={}", options.limit,
                                             net::encode_url_component(pattern))));
    std::ranges::copy(result.at("changes"), std::back_inserter(changes));
    return result;
  };
  if (options.name.empty()) {
    fetch("");
  } else {
    send_ref_patterns(console, options.name, /*includes_tags=*/true, fetch);
  }
  std::ranges::sort(changes, {},
                    [](const nlohmann::json& change) { return change.at("id").get<uint64_t>(); });
  changes.erase(changes.begin(), changes.end() - static_cast<ptrdiff_t>(std::min<uint64_t>(
                                                     changes.size(), options.limit)));
  return changes;
}

void list_changes(AdminClient& client, Console& console, const RefOptions& options) {
  const nlohmann::json result = {{"changes", fetch_changes(client, console, options)}};
  std::vector<TableRow> rows = {{"CHANGE", "TIME", "IDENTITY", "REF", "OLD", "NEW"}};
  constexpr size_t kShortIdLength = 12;
  for (const nlohmann::json& change : result.at("changes")) {
    rows.push_back({change.at("id").dump(), format_time(change.at("unix_time")),
                    change.at("identity"), change.at("ref"),
                    change.at("old_value").get<std::string>().substr(0, kShortIdLength),
                    change.at("new_value").get<std::string>().substr(0, kShortIdLength)});
  }
  console.print_result(result, format_table(rows));
}

void restore_ref(AdminClient& client, Console& console, const RefOptions& options) {
  std::string target = "restore-ref?ref=" + net::encode_url_component(options.get_full_name());
  if (options.change_id) {
    target += fmt::format("&change={}", *options.change_id);
  }
  const nlohmann::json result = client.call("POST", options.make_path(target));
  console.print_result(result, escape_text(fmt::format("Restored {} to {}", options.get_full_name(),
                                                       result.at("new_value").get<std::string>())));
}

}  // namespace

void add_ref_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console) {
  CLI::App* ref = admin.add_subcommand("ref", "Protect refs, audit their updates and restore them");
  ref->require_subcommand(1);
  const auto options = std::make_shared<RefOptions>();
  const auto add_action = [&](const char* name, const char* description, auto action) {
    CLI::App* command =
        make_action_adder(*ref, client, console, options)(name, description, action);
    command->add_option("REPOSITORY", options->repository, "The repository")->required();
    return command;
  };
  constexpr const char* kPatternHelp =
      "Branches and tags such as 'release/*', full names such as 'refs/tags/*', or HEAD";

  add_action("protect", "Refuse force-pushes, deletions and moves of tags",
             std::bind_front(call_protections, "PUT"))
      ->add_option("PATTERN", options->name, kPatternHelp)
      ->required();
  add_action("unprotect", "Remove a protection pattern",
             std::bind_front(call_protections, "DELETE"))
      ->add_option("PATTERN", options->name, kPatternHelp)
      ->required();
  add_action("protections", "List the protection patterns",
             std::bind_front(call_protections, "GET"));

  CLI::App* log = add_action("log", "List ref updates of the retention period", list_changes);
  log->add_option("REF", options->name, kPatternHelp);
  log->add_option("-n,--limit", options->limit, "The number of newest updates [50]");

  CLI::App* restore = add_action("restore", "Undo a force-push or a deletion", restore_ref);
  restore->add_option("REF", options->name, "A branch, or a full name such as refs/tags/v1")
      ->required();
  restore->add_option("--change", options->change_id,
                      "Go back to the value before this change of 'ref log' [the newest]");
}

}  // namespace weir::cli
