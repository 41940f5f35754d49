#include "client/commands/locks.h"

#include <iostream>

#include "cli/weir/admin/table.h"
#include "cli/weir/commands.h"
#include "cli/weir/path_arguments.h"
#include "cli/weir/reports.h"
#include "client/commands/lock_patterns.h"
#include "git/attributes/conversion.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kLockExamples[] =
    R"(Others cannot push an edit, rename or deletion of a locked file. The lock covers every branch,
except those that the repository gives locks of their own.

Examples:
  weir lock art/hero.psd
  weir lock 'levels/docks/**/*.umap'
  weir lock --new art/villain.psd
  git ls-files levels/docks | weir lock --stdin
  git push -o unlock           push, and release the locks on the files that the push edits)";

struct Arguments {
  std::vector<std::string> paths;
  bool reads_standard_input = false;
  client::LockOptions options;
  bool allows_new_files = false;
  bool is_own_only = false;
};

std::vector<std::string> collect_paths(const client::LocalRepository& repository,
                                       const Arguments& arguments) {
  std::vector<std::string> paths = arguments.paths;
  if (arguments.reads_standard_input) {
    const Bytes text = git::decode_user_text(Bytes(std::istreambuf_iterator<char>(std::cin), {}));
    for (const std::string_view line : split_trimmed_lines(text)) {
      if (!line.empty()) {
        paths.push_back(unquote_c_string(line));
      }
    }
  }
  if (paths.empty()) {
    throw Error(ErrorCode::invalid_input, "no path was given");
  }
  paths = resolve_paths(repository, std::move(paths));
  sort_and_deduplicate(paths);
  return paths;
}

void run_lock(const Arguments& arguments, Console& console) {
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const std::vector<std::string> paths = client::expand_lock_patterns(
      repository, fetcher, collect_paths(repository, arguments), arguments.allows_new_files);
  client::lock_paths(repository, fetcher, paths, arguments.options);
  console.print_result({{"locked", paths}, {"remote", to_json(fetcher.get_remote_statistics())}},
                       "Locked " + format_count(paths.size(), "file"));
}

void run_unlock(const Arguments& arguments, Console& console) {
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const std::vector<std::string> paths =
      arguments.is_own_only
          ? client::unlock_all_paths(repository, fetcher, arguments.options)
          : client::unlock_paths(repository, fetcher, collect_paths(repository, arguments),
                                 arguments.options);
  console.print_result({{"unlocked", paths}}, "Unlocked " + format_count(paths.size(), "file"));
}

void run_locks(const Arguments& arguments, Console& console) {
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const std::string path =
      arguments.paths.empty() ? "" : resolve_paths(repository, arguments.paths).front();
  nlohmann::json locks = nlohmann::json::array();
  std::vector<TableRow> rows = {{"PATH", "OWNER", "SINCE"}};
  for (const client::HeldLock& lock : client::list_locks(fetcher, path, arguments.is_own_only)) {
    locks.push_back(
        {{"path", lock.path},
         {"owner", lock.owner},
         {"is_own", lock.is_own},
         {"lock_time", lock.unix_time},
         {"branch", lock.scope.empty() ? nlohmann::json() : nlohmann::json(lock.scope)}});
    rows.push_back({lock.path, lock.owner, format_time(lock.unix_time)});
    if (!lock.scope.empty()) {
      rows.front() = {"PATH", "OWNER", "SINCE", "BRANCH"};
      rows.back().push_back(lock.scope.substr(client::kBranchPrefix.size()));
    }
  }
  console.print_result({{"locks", locks}},
                       locks.empty() ? "No locks" : format_table(std::move(rows)));
}

}  // namespace

void add_lock_commands(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, const char* description, auto* run) {
    return app.add_subcommand(name, description)->callback([arguments, &console, run] {
      run(*arguments, console);
    });
  };
  const auto add_paths = [&](CLI::App* command) {
    command->add_option("paths", arguments->paths, "Files, or patterns with *, ?, [...] and **");
    command->add_flag("--stdin", arguments->reads_standard_input,
                      "Also read paths from standard input, one a line");
    command->add_option("--branch", arguments->options.branch,
                        "The server's branch that the edit is for [the upstream]");
  };

  CLI::App* lock = add_command("lock", "Lock files that cannot be merged, all or none", run_lock);
  add_paths(lock);
  lock->add_flag("--force", arguments->options.is_forced,
                 "Lock although this branch lacks a latest edit (maintainers only)");
  lock->add_flag("--new", arguments->allows_new_files, "Allow files that do not exist yet");
  lock->footer(kLockExamples);

  CLI::App* unlock = add_command("unlock", "Release locks", run_unlock);
  add_paths(unlock);
  unlock->add_flag("--all", arguments->is_own_only, "Release all of your locks")
      ->excludes("paths", "--stdin", "--branch");
  unlock->add_flag(
      "--force", arguments->options.is_forced,
      "Release your locks despite unsubmitted edits, or others' locks (maintainers only)");
  unlock->footer("Example:\n  weir unlock art/hero.psd");

  CLI::App* locks = add_command("locks", "List locks", run_locks);
  locks->add_option("path", arguments->paths, "Only this file, or this directory")->expected(0, 1);
  locks->add_flag("--mine", arguments->is_own_only, "Only your own");
  locks->footer("Example:\n  weir locks --mine art");
}

}  // namespace weir::cli
