#include "client/commands/submit.h"

#include "cli/weir/commands.h"
#include "cli/weir/reports.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] =
    R"(The server replays the commits on the branch's tip, so no pull is needed. If the branch has
changed one of their paths, nothing happens and the exit code is 3. It is safe to run it again.

Examples:
  weir submit
  weir submit --unlock release/2.0)";

void run_submit(client::SubmitOptions options, Console& console) {
  options.shows_progress = !console.is_quiet;
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const client::SubmitSummary summary = client::submit(repository, fetcher, options);
  console.print_result({{"branch", summary.branch},
                        {"submitted", summary.submitted_id.to_hex()},
                        {"landed", summary.landed_id.to_hex()},
                        {"is_workspace_at_result", summary.is_workspace_at_result},
                        {"pushed_objects", summary.pushed_object_count},
                        {"transfer", to_json(summary.statistics)}},
                       fmt::format("Commit {:.12} is on {} as {:.12}", summary.submitted_id,
                                   escape_text(summary.branch.substr(client::kBranchPrefix.size())),
                                   summary.landed_id));
}

}  // namespace

void add_submit_command(CLI::App& app, Console& console) {
  const auto options = std::make_shared<client::SubmitOptions>();
  CLI::App* command = app.add_subcommand(
      "submit", "Land the current branch's new commits on a busy branch, and move to the result");
  command->add_option("branch", options->branch, "The server's branch; default: the upstream");
  command->add_flag("--unlock", options->unlocks_edited_files,
                    "Release your locks on the files that the commits edit");
  command->add_flag(
      "--reapply", options->reapplies_commits,
      "Also land commits of another protected branch, or that were removed from this one");
  command->add_flag("--no-verify", options->skips_hook, "Skip the pre-push hook");
  command->footer(kExamples);
  command->callback([options, &console] { run_submit(*options, console); });
}

}  // namespace weir::cli
