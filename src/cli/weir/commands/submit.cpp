#include "cli/weir/commands.h"
#include "cli/weir/path_arguments.h"
#include "cli/weir/reports.h"
#include "client/commands/editing/submit_changes.h"
#include "platform/file_system.h"
#include "util/suggestion.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] =
    R"(The server replays the commits on the branch's tip, so no pull is needed. If the branch has
changed one of their paths, nothing happens and the exit code is 3. It is safe to run it again.

Examples:
  weir submit -m 'Repaint the hero'               commit every change, land it and unlock
  weir submit -m 'Repaint the hero' art/hero.psd  the same for one file
  weir submit                                     land the commits that you have made
  weir submit --unlock release/2.0)";

struct Arguments {
  client::SubmitOptions options;
  std::optional<std::string> message;
  std::vector<std::string> operands;  // Paths with a message, and otherwise at most a branch.
  bool keeps_locks = false;
};

client::SubmittedChanges submit_as_requested(Arguments& arguments,
                                             client::LocalRepository& repository,
                                             client::ObjectFetcher& fetcher) {
  if (arguments.message) {
    return client::submit_changes(
        repository, fetcher,
        {*arguments.message, resolve_paths(repository, arguments.operands), arguments.keeps_locks},
        arguments.options);
  }
  if (arguments.operands.size() > (arguments.options.branch ? 0 : 1)) {
    throw Error(ErrorCode::invalid_input, "a submit has one branch; to submit files, give -m TEXT");
  }
  if (!arguments.operands.empty()) {
    arguments.options.branch = arguments.operands.front();
  }
  try {
    return {client::submit(repository, fetcher, arguments.options)};
  } catch (const Error& error) {
    if (arguments.operands.empty() || !is_regular_file(Path(arguments.operands.front()))) {
      throw;
    }
    throw Error(error.get_code(),
                "{}\n{} was taken for a branch. To submit that file, give -m TEXT", error.what(),
                quote_text(arguments.operands.front()));
  }
}

std::string describe_submit(const client::SubmittedChanges& result) {
  const client::SubmitSummary& summary = result.summary;
  const std::string branch = escape_text(summary.branch.substr(client::kBranchPrefix.size()));
  if (!summary.has_new_commits) {
    return fmt::format("Nothing to submit: commit {:.12} is on {} already", summary.submitted_id,
                       branch);
  }
  if (result.paths.empty()) {
    return fmt::format("Commit {:.12} is on {} as {:.12}", summary.submitted_id, branch,
                       summary.landed_id);
  }
  return fmt::format("Submitted {} to {} as commit {:.12}:{}",
                     format_count(result.paths.size(), "file"), branch, summary.landed_id,
                     format_list(result.paths));
}

void run_submit(Arguments& arguments, Console& console) {
  arguments.options.shows_progress = !console.is_quiet;
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const client::SubmittedChanges result = submit_as_requested(arguments, repository, fetcher);
  const client::SubmitSummary& summary = result.summary;
  console.print_result({{"branch", summary.branch},
                        {"submitted", summary.submitted_id.to_hex()},
                        {"landed", summary.landed_id.to_hex()},
                        {"has_new_commits", summary.has_new_commits},
                        {"files", result.paths},
                        {"is_workspace_at_result", summary.is_workspace_at_result},
                        {"pushed_objects", summary.pushed_object_count},
                        {"transfer", to_json(summary.statistics)}},
                       describe_submit(result));
}

}  // namespace

void add_submit_command(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  client::SubmitOptions& options = arguments->options;
  CLI::App* command = app.add_subcommand(
      "submit", "Land your changes or your new commits on a busy branch, and move to the result");
  command->add_option("paths", arguments->operands,
                      "With -m: files, directories or patterns; default: every change. Without "
                      "-m: the server's branch");
  CLI::Option* message =
      command
          ->add_option("-m,--message", arguments->message,
                       "First commit the edited, new and deleted files; release their locks")
          ->type_name("TEXT");
  command->add_option("--branch", options.branch, "The server's branch; default: the upstream")
      ->type_name("NAME");
  CLI::Option* unlock = command->add_flag("--unlock", options.unlocks_edited_files,
                                          "Release your locks on the files that the commits edit");
  command->add_flag("--keep-locks", arguments->keeps_locks, "With -m: release no lock")
      ->needs(message)
      ->excludes(unlock);
  command->add_flag(
      "--reapply", options.reapplies_commits,
      "Also land commits of another protected branch, or that were removed from this one");
  command->add_flag("--no-verify", options.skips_hook,
                    "Skip the pre-commit, commit-msg and pre-push hooks");
  command->footer(kExamples);
  command->callback([arguments, &console] { run_submit(*arguments, console); });
}

}  // namespace weir::cli
