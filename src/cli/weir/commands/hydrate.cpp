#include "client/commands/hydrate.h"

#include "cli/weir/commands.h"
#include "cli/weir/reports.h"
#include "client/store/paths.h"
#include "client/workspace/history/revision.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] =
    R"(An argument is a revision if it can be one, and otherwise a path; ./NAME is always a path.
With no path, the current profile limits what is fetched.

Examples:
  weir hydrate                      all that offline work on the local branches needs
  weir hydrate art/levels           a directory outside the profile, at HEAD
  weir hydrate v1.0..v2.0 src       every version in a range, for git log -p or git bisect
  weir hydrate --history src/a.cpp  every version of a file, for git blame
  weir hydrate --history --dry-run  only print the size)";

struct Arguments {
  client::HydrateOptions hydrate;
  std::vector<std::string> targets;
};

bool is_revision(client::LocalRepository& repository, client::ObjectFetcher& fetcher,
                 std::string_view target) {
  if (client::is_from_current_directory(target)) {
    return false;
  }
  const std::string_view name = client::get_revision_base(target.substr(0, target.find("..")));
  return name.empty() || client::try_resolve_revision(repository, fetcher, name);
}

void run_hydrate(Arguments& arguments, Console& console) {
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  client::HydrateOptions& options = arguments.hydrate;
  for (const std::string& target : arguments.targets) {
    if (is_revision(repository, fetcher, target)) {
      options.revisions.push_back(target);
    } else {
      options.paths.push_back(repository.get_relative_path(get_current_directory() / target));
    }
  }
  const client::HydrateResult result = client::hydrate(repository, fetcher, options);
  std::string text =
      fmt::format("{} {} ({}).", options.is_dry_run ? "Would fetch" : "Fetched",
                  format_count(result.blob_count, "blob"), format_byte_count(result.content_bytes));
  if (result.skipped_count > 0) {
    text += fmt::format(" Skipped {} above --max-size.", result.skipped_count);
  }
  console.print_result({{"blobs", result.blob_count},
                        {"bytes", result.content_bytes},
                        {"skipped_blobs", result.skipped_count},
                        {"dry_run", options.is_dry_run},
                        {"transfer", to_json(fetcher.get_remote_statistics())}},
                       text);
}

}  // namespace

void add_hydrate_command(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("hydrate", "Fetch file contents ahead of time, for offline work");
  command->add_option("targets", arguments->targets, "Revisions, ranges A..B, and paths");
  command->add_flag("--history", arguments->hydrate.includes_history,
                    "Also fetch every earlier version");
  command
      ->add_option_function<std::string>(
          "--max-size",
          [arguments](const std::string& text) {
            arguments->hydrate.max_blob_bytes = parse_byte_count(text);
          },
          "Skip larger blobs")
      ->type_name("SIZE");
  command->add_flag("-n,--dry-run", arguments->hydrate.is_dry_run,
                    "Only print how much would be fetched");
  command->footer(kExamples);
  command->callback([arguments, &console] { run_hydrate(*arguments, console); });
}

}  // namespace weir::cli
