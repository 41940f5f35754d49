#include "client/commands/push.h"

#include <fmt/ranges.h>

#include "cli/weir/commands.h"
#include "cli/weir/reports.h"
#include "client/commands/maintenance.h"
#include "client/commands/workspace_lock.h"
#include "client/store/paths.h"
#include "util/text.h"

namespace weir::cli {
namespace {

std::string_view describe_outcome(const client::PushedRef& ref) {
  constexpr std::array kNames = {"created", "updated", "deleted", "unchanged", "rejected"};
  return kNames.at(static_cast<size_t>(ref.outcome));
}

void run_push(Console& console, client::PushCommand command) {
  command.shows_progress = !console.is_quiet;
  client::LocalRepository repository = client::LocalRepository::discover();
  const client::PushSummary result = client::push(repository, command);

  nlohmann::json refs = nlohmann::json::array();
  std::vector<std::string> lines;
  bool has_rejection = false;
  for (const client::PushedRef& ref : result.refs) {
    const bool is_rejected = ref.outcome == client::RefOutcome::rejected;
    has_rejection |= is_rejected;
    refs.push_back({{"name", ref.name},
                    {"old", to_json(ref.old_id)},
                    {"new", to_json(ref.new_id)},
                    {"outcome", describe_outcome(ref)}});
    lines.push_back(fmt::format("{:<10}{}{}", describe_outcome(ref), escape_text(ref.name),
                                is_rejected ? ": " + ref.reason : ""));
  }
  if (has_rejection) {
    throw Error(ErrorCode::conflict, "the push was rejected:\n  {}", fmt::join(lines, "\n  "));
  }
  if (const std::optional<File> lock = client::try_lock_workspace(repository.get_directory())) {
    client::Progress progress;
    client::ObjectFetcher fetcher(repository, progress);
    client::run_due_maintenance(repository, fetcher);
  }
  const client::RemoteStatistics& statistics = result.report.statistics;
  console.print_result(
      {{"refs", refs},
       {"pushed_objects", result.report.sent.object_count},
       {"pushed_large_files", result.report.sent.large_blob_count},
       {"transfer", to_json(statistics)}},
      fmt::format("Pushed {} in {}:{}", format_count(result.report.sent.object_count, "object"),
                  format_byte_count(statistics.sent_bytes), format_list(lines)));
}

}  // namespace

void add_push_command(CLI::App& app, Console& console) {
  const auto options = std::make_shared<client::PushCommand>();
  CLI::App* command =
      app.add_subcommand("push", "Push branches or tags; of large files, send only the new chunks");
  command->add_option("refspec", options->arguments,
                      "[REMOTE] [+]SOURCE[:DESTINATION]...; the default is the current branch");
  command->add_flag("-d,--delete", options->deletes, "Delete the named refs on the remote");
  CLI::Option* force = command->add_flag("-f,--force", options->is_forced,
                                         "Allow updates that are not fast-forwards");
  command
      ->add_flag("--force-with-lease", options->has_lease,
                 "Force, unless the ref has changed since the last fetch")
      ->excludes(force);
  command->add_flag("--atomic", options->options.is_atomic, "Update all of the refs or none");
  command->add_flag("--no-verify", options->skips_hook, "Skip the pre-push hook");
  command->add_flag("-u,--set-upstream", options->sets_upstream,
                    "Make each branch follow the remote branch of the same name");
  command
      ->add_option("-o,--push-option", options->options.server_options,
                   "Send an option to the server")
      ->allow_extra_args(false);
  command->footer(
      "Examples:\n  weir push\n  weir push --force-with-lease topic\n  weir push --delete topic\n"
      "If a push is interrupted, run it again: the chunks that arrived are not sent twice.");
  command->callback([&console, options] { run_push(console, *options); });
}

}  // namespace weir::cli
