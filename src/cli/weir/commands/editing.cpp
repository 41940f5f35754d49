// `weir edit`, `weir revert` and `weir undo`.

#include "cli/weir/admin/table.h"
#include "cli/weir/commands.h"
#include "cli/weir/path_arguments.h"
#include "cli/weir/reports.h"
#include "client/commands/editing/edit.h"
#include "client/commands/editing/path_selection.h"
#include "client/commands/editing/revert.h"
#include "client/commands/editing/undo.h"
#include "util/suggestion.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kEditExamples[] =
    R"(If a file is out of date, the workspace is synced first. 'weir submit -m' or 'weir revert' ends
the edit.

Examples:
  weir edit art/hero.psd
  weir edit 'levels/docks/*.umap'
  weir edit --new art/villain.psd)";

constexpr char kRevertExamples[] =
    R"(The files return to the versions that you last got from the server, also in unsubmitted commits,
and new files are removed. Your versions are kept in .git/weir/reverted until you delete them.

Examples:
  weir revert art/hero.psd
  weir revert --list
  weir revert --restore art/hero.psd)";

constexpr char kUndoExamples[] =
    R"(The history keeps both commits. Your own edits and commits are not submitted.

Example:
  weir undo 4f1c2a9be07d)";

struct Arguments {
  std::vector<std::string> paths;
  bool allows_new_files = false;
  bool keeps_locks = false;
  bool lists_copies = false;
  bool restores_copies = false;
  std::optional<uint64_t> copy_number;
  std::string revision;
  std::optional<std::string> message;
};

// The workspace of the current directory, and the paths of the command line in it.
struct CommandContext {
  CommandContext(const Arguments& arguments, Console& console)
      : fetcher(repository, console.get_progress()),
        patterns(resolve_paths(repository, arguments.paths)) {}

  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher;
  const std::vector<std::string> patterns;
};

nlohmann::json to_json(const client::RevertedCopy& copy) {
  return {{"number", copy.number}, {"path", copy.path}, {"location", copy.location.string()}};
}

void run_edit(const Arguments& arguments, Console& console) {
  CommandContext context(arguments, console);
  const client::EditResult result = client::edit_files(
      context.repository, context.fetcher, context.patterns, arguments.allows_new_files);
  const std::string update = result.sync ? fmt::format("Got the latest work: now on {}.\n",
                                                       describe_head(result.sync->new_head))
                                         : "";
  console.print_result(
      {{"locked", result.paths}, {"has_synced", result.sync.has_value()}},
      fmt::format("{}Locked {} for editing:{}", update, format_count(result.paths.size(), "file"),
                  format_list(result.paths)));
}

void list_copies(CommandContext& context, Console& console) {
  const client::PathSelection selection(context.repository, context.fetcher, context.patterns);
  nlohmann::json copies = nlohmann::json::array();
  std::vector<TableRow> rows = {{"COPY", "PATH", "SIZE", "SAVED", "LOCATION"}};
  for (const client::RevertedCopy& copy :
       client::list_reverted_copies(context.repository.get_directory())) {
    if (context.patterns.empty() || selection.contains(copy.path)) {
      const FileStatus status = try_get_entry_status(copy.location).value_or(FileStatus());
      copies.push_back(to_json(copy));
      rows.push_back({std::to_string(copy.number), copy.path, format_byte_count(status.size),
                      format_time(status.modification_time.seconds), copy.location.string()});
    }
  }
  console.print_result({{"copies", copies}},
                       copies.empty() ? "No copies" : format_table(std::move(rows)));
}

void restore_copies(CommandContext& context, std::optional<uint64_t> number, Console& console) {
  nlohmann::json files = nlohmann::json::array();
  std::vector<std::string> lines;
  for (const auto& [source, replaced] :
       client::restore_files(context.repository, context.fetcher, context.patterns, number)) {
    files.push_back(
        {{"copy", to_json(source)}, {"replaced", replaced ? to_json(*replaced) : nullptr}});
    lines.push_back(fmt::format(
        "{} from copy {}{}", source.path, source.number,
        replaced ? fmt::format("; the edit that it replaces is copy {}", replaced->number) : ""));
  }
  console.print_result(
      {{"restored", files}},
      fmt::format("Restored {}:{}", format_count(lines.size(), "file"), format_list(lines)));
}

void revert_and_unlock(CommandContext& context, bool keeps_locks, Console& console) {
  constexpr std::array kChangeNames = {"edit", "new file", "deletion"};
  nlohmann::json files = nlohmann::json::array();
  std::string text;
  bool has_copy = false;
  for (const client::RevertedFile& file :
       client::revert_files(context.repository, context.fetcher, context.patterns)) {
    const char* change = kChangeNames.at(static_cast<size_t>(file.change));
    files.push_back({{"path", file.path}, {"change", change}, {"copies", nlohmann::json::array()}});
    text += fmt::format("Discarded your {}: {}\n", change, escape_text(file.path));
    for (const client::RevertedCopy& copy : file.copies) {
      files.back()["copies"].push_back(to_json(copy));
      text += fmt::format("  kept as {}\n", escape_text(copy.location.string()));
      has_copy = true;
    }
  }
  text += files.empty() ? "The files have no changes.\n" : "";
  text += has_copy ? "'weir revert --restore PATH' puts your version back.\n" : "";
  std::vector<std::string> unlocked_paths;
  try {
    if (!keeps_locks) {
      unlocked_paths =
          client::unlock_selected_files(context.repository, context.fetcher, context.patterns);
    }
  } catch (const Error& error) {
    throw Error(error.get_code(),
                "the files are reverted, but their locks were not released: {}\n{}", error.what(),
                text);
  }
  console.print_result(
      {{"reverted", files}, {"unlocked", unlocked_paths}},
      fmt::format("{}Unlocked {}", text, format_count(unlocked_paths.size(), "file")));
}

void run_revert(const Arguments& arguments, Console& console) {
  CommandContext context(arguments, console);
  if (arguments.lists_copies) {
    list_copies(context, console);
  } else if (arguments.paths.empty()) {
    throw Error(ErrorCode::invalid_input,
                "no path was given; '.' stands for the current directory");
  } else if (arguments.restores_copies) {
    restore_copies(context, arguments.copy_number, console);
  } else {
    revert_and_unlock(context, arguments.keeps_locks, console);
  }
}

void run_undo(const Arguments& arguments, Console& console) {
  CommandContext context(arguments, console);
  const client::UndoResult result =
      client::undo_commit(context.repository, context.fetcher, arguments.revision,
                          arguments.message, {.shows_progress = !console.is_quiet});
  const std::optional<client::SubmitSummary>& summary = result.summary;
  console.print_result(
      {{"undone", result.undone_id.to_hex()},
       {"landed", summary ? nlohmann::json(summary->landed_id.to_hex()) : nullptr},
       {"files", result.paths}},
      summary ? fmt::format("Commit {:.12} undoes commit {:.12} in {}:{}", summary->landed_id,
                            result.undone_id, format_count(result.paths.size(), "file"),
                            format_list(result.paths))
              : fmt::format("Nothing to undo: the branch has none of the changes of commit {:.12}",
                            result.undone_id));
}

}  // namespace

void add_editing_commands(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, const char* description, const char* examples,
                               auto* run) {
    return app.add_subcommand(name, description)
        ->footer(examples)
        ->callback([arguments, &console, run] { run(*arguments, console); });
  };
  constexpr char kPathsHelp[] = "Files, directories, or patterns with *, ?, [...] and **";

  CLI::App* edit = add_command("edit", "Get the latest version of files, and lock them",
                               kEditExamples, run_edit);
  edit->add_option("paths", arguments->paths, kPathsHelp)->required();
  edit->add_flag("--new", arguments->allows_new_files, "Allow files that do not exist yet");

  CLI::App* revert =
      add_command("revert", "Give up your changes to files, keep a copy, and unlock them",
                  kRevertExamples, run_revert);
  revert->add_option("paths", arguments->paths, kPathsHelp);
  CLI::Option* list = revert->add_flag("--list", arguments->lists_copies, "List the kept copies");
  CLI::Option* restore = revert
                             ->add_flag("--restore", arguments->restores_copies,
                                        "Put back the latest copy of each file")
                             ->excludes(list);
  revert->add_option("--copy", arguments->copy_number, "Restore this copy, as --list numbers them")
      ->type_name("NUMBER")
      ->needs(restore);
  revert->add_flag("--keep-locks", arguments->keeps_locks, "Release no lock")
      ->excludes(list, restore);

  CLI::App* undo =
      add_command("undo", "Land a commit that reverses a submitted one", kUndoExamples, run_undo);
  undo->add_option("commit", arguments->revision, "Its id, as 'weir submit' or 'weir log' shows it")
      ->required();
  undo->add_option("-m,--message", arguments->message, "The message of the reversal")
      ->type_name("TEXT");
}

}  // namespace weir::cli
