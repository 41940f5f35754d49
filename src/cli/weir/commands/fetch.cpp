#include "client/commands/fetch.h"

#include "cli/weir/commands.h"
#include "cli/weir/reports.h"
#include "client/commands/deepen.h"
#include "client/commands/fetch_settings.h"
#include "client/commands/maintenance.h"
#include "client/commands/workspace_lock.h"
#include "client/following/follow_client.h"
#include "client/promises/pins.h"
#include "client/store/paths.h"
#include "util/text.h"

namespace weir::cli {
namespace {

struct Arguments {
  std::optional<uint32_t> added_depth;
  bool unshallows = false;
};

void run_fetch(const Arguments& arguments, Console& console) {
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const client::WorkspaceLock lock(repository, fetcher, client::LockPurpose::fetch);
  client::FetchResult result = client::fetch(repository, fetcher);
  if (arguments.added_depth || arguments.unshallows) {
    result.object_count += client::deepen(repository, fetcher, arguments.added_depth);
  }
  client::renew_pins_if_due(repository, fetcher, result.retention);
  client::run_due_maintenance(repository, fetcher);
  client::fetch_other_repositories(repository);
  client::request_following(repository, console.get_progress());
  if (!result.rejected_names.empty()) {
    throw Error(ErrorCode::conflict,
                "these refs keep their value, because the update is no fast-forward and their "
                "refspec has no '+', or because another ref is in the way:{}",
                format_list(result.rejected_names));
  }

  nlohmann::json refs = nlohmann::json::array();
  std::vector<std::string> lines;
  for (const client::RefChange& change : result.changes) {
    refs.push_back(
        {{"name", change.name}, {"old", to_json(change.old_id)}, {"new", to_json(change.new_id)}});
    const std::string_view action = !change.new_id ? "deleted" : change.old_id ? "updated" : "new";
    lines.push_back(fmt::format("{:<8}{}", action, escape_text(change.name)));
  }
  console.print_result(
      {{"refs", refs},
       {"fetched_objects", result.object_count},
       {"transfer", to_json(fetcher.get_remote_statistics())}},
      lines.empty() && result.object_count == 0
          ? "Every branch and tag is up to date."
          : fmt::format("Fetched {}{}{}", format_count(result.object_count, "object"),
                        lines.empty() ? "." : ":", format_list(lines)));
}

}  // namespace

void add_fetch_command(CLI::App& app, Console& console) {
  CLI::App* command =
      app.add_subcommand("fetch", "Fetch the history of every branch and tag; change no file");
  const auto arguments = std::make_shared<Arguments>();
  CLI::Option* deepen = command
                            ->add_option("--deepen", arguments->added_depth,
                                         "In a shallow workspace, fetch N older commits")
                            ->type_name("N")
                            ->check(CLI::Range(1, INT32_MAX).description(""));
  command
      ->add_flag("--unshallow", arguments->unshallows,
                 "In a shallow workspace, fetch all older commits")
      ->excludes(deepen);
  command->footer("Example:\n  weir fetch && git log ..origin/main");
  command->callback([arguments, &console] { run_fetch(*arguments, console); });
}

}  // namespace weir::cli
