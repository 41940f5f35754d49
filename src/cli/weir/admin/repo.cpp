#include "cli/weir/admin/repo.h"

#include "cli/weir/admin/subcommands.h"
#include "cli/weir/admin/table.h"
#include "cli/weir/reports.h"
#include "net/address.h"
#include "util/text.h"

namespace weir::cli {
namespace {

struct RepoOptions {
  std::string name;
  std::string object_format = "sha1";
  std::string default_branch;
  std::optional<uint64_t> id;
  bool is_confirmed = false;

  std::string make_deleted_path(std::string_view suffix) const {
    return fmt::format("deleted-repositories/{}{}{}", net::encode_url_component(name), suffix,
                       id ? fmt::format("?id={}", *id) : "");
  }
};

void create_repository(AdminClient& client, Console& console, const RepoOptions& options) {
  nlohmann::json body = {{"name", options.name}, {"object_format", options.object_format}};
  if (!options.default_branch.empty()) {
    body["default_branch"] = options.default_branch;
  }
  const nlohmann::json result = client.call("POST", "repositories", body);
  console.print_result(result, fmt::format("Created {}/{}.git",
                                           net::Url::parse(client.url).get_origin(), options.name));
}

void list_repositories(AdminClient& client, Console& console, const RepoOptions& /*options*/) {
  const nlohmann::json result = client.call("GET", "repositories");
  std::vector<TableRow> rows = {{"DELETED REPOSITORY", "ID", "SIZE", "DELETED AT", "BY"}};
  for (const nlohmann::json& deleted : result.at("deleted_repositories")) {
    rows.push_back({deleted.at("name"), deleted.at("id").dump(),
                    format_byte_count(deleted.at("size_bytes")),
                    format_time(deleted.at("deletion_unix_time")), deleted.at("deleted_by")});
  }
  console.print_result(result, format_repositories(result.at("repositories")) +
                                   (rows.size() > 1 ? "\n\n" + format_table(rows) : ""));
}

void set_default_branch(AdminClient& client, Console& console, const RepoOptions& options) {
  const nlohmann::json result =
      client.call("PUT", make_repository_path(options.name) + "/default-branch",
                  {{"default_branch", options.default_branch}});
  console.print_result(result, format_repositories(nlohmann::json::array({result})));
}

void delete_repository(AdminClient& client, Console& console, const RepoOptions& options) {
  if (!options.is_confirmed) {
    throw Error(ErrorCode::invalid_input,
                "this makes repository {} unavailable to all its users; add --yes",
                quote_text(options.name));
  }
  const nlohmann::json result = client.call("DELETE", make_repository_path(options.name));
  console.print_result(
      result,
      fmt::format("Deleted repository {0}. 'weir admin repo restore {0}' undoes that within {1}",
                  options.name,
                  format_duration(Milliseconds(result.at("retention_ms").get<int64_t>()))));
}

void restore_repository(AdminClient& client, Console& console, const RepoOptions& options) {
  const nlohmann::json result = client.call("POST", options.make_deleted_path("/restore"));
  console.print_result(result, fmt::format("Restored repository {}", options.name));
}

void erase_repository(AdminClient& client, Console& console, const RepoOptions& options) {
  if (!options.is_confirmed) {
    throw Error(ErrorCode::invalid_input,
                "this erases repository {} from every node, and cannot be undone; add --yes",
                quote_text(options.name));
  }
  const nlohmann::json result = client.call("DELETE", options.make_deleted_path(""));
  console.print_result(result, fmt::format("Erased repository {}", options.name));
}

}  // namespace

std::string format_repositories(const nlohmann::json& repositories) {
  std::vector<TableRow> rows = {{"REPOSITORY", "FORMAT", "DEFAULT BRANCH", "REFS", "SEGMENTS",
                                 "SIZE", "DELETED", "GC EPOCH"}};
  for (const nlohmann::json& repository : repositories) {
    const bool has_default_branch = repository.value("is_default_branch_set", true);
    rows.push_back(
        {repository.at("name"), repository.at("object_format"),
         has_default_branch ? repository.at("default_branch") : "(not set)",
         repository.at("ref_count").dump(), repository.at("segment_count").dump(),
         format_byte_count(repository.at("size_bytes")),
         format_byte_count(repository.value("deleted_bytes", uint64_t{0})),
         repository.at("epoch").dump() + (repository.at("is_sweeping") ? " (sweeping)" : "")});
  }
  return format_table(std::move(rows));
}

void add_repo_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console) {
  CLI::App* repo = admin.add_subcommand("repo", "Create, list, change and delete repositories");
  repo->require_subcommand(1);
  const auto options = std::make_shared<RepoOptions>();
  const auto add_action = make_action_adder(*repo, client, console, options);
  const auto add_name = [&](CLI::App* command) {
    command->add_option("NAME", options->name, "The repository, without .git")->required();
  };

  CLI::App* create = add_action("create", "Create an empty repository", create_repository);
  add_name(create);
  create->add_option("--object-format", options->object_format, "The hash algorithm [sha1]")
      ->check(CLI::IsMember({"sha1", "sha256"}));
  create->add_option("--default-branch", options->default_branch,
                     "The branch that HEAD names [the first of main and master to be pushed]");

  add_action("list", "List the repositories", list_repositories);

  CLI::App* set_branch =
      add_action("set-default-branch", "Change the branch that HEAD names", set_default_branch);
  add_name(set_branch);
  set_branch->add_option("BRANCH", options->default_branch, "The branch")->required();

  CLI::App* remove = add_action(
      "delete", "Delete a repository; it can be restored until retention ends", delete_repository);
  add_name(remove);
  remove->add_flag("--yes", options->is_confirmed, "Confirm the deletion");

  CLI::App* restore =
      add_action("restore", "Bring back a deleted repository, with its grants", restore_repository);
  CLI::App* erase =
      add_action("erase", "Remove a deleted repository's files now, for good", erase_repository);
  for (CLI::App* command : {restore, erase}) {
    add_name(command);
    command->add_option("--id", options->id, "Which one, if several were deleted under that name");
  }
  erase->add_flag("--yes", options->is_confirmed, "Confirm the erasure");
}

}  // namespace weir::cli
