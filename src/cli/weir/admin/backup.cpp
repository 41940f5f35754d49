#include <fmt/chrono.h>

#include <algorithm>

#include "cli/weir/admin/backup_checks.h"
#include "cli/weir/admin/backup_directory.h"
#include "cli/weir/admin/backup_restore.h"
#include "cli/weir/admin/subcommands.h"
#include "cli/weir/admin/table.h"
#include "util/text.h"
#include "wire/backup_stream.h"

namespace weir::cli {
namespace {

constexpr std::chrono::minutes kBackupStallTimeout{10};

// --keep removes a snapshot only if each file that stays has been checked by a later run. Returns
// the first such run for every snapshot that this one may remove.
uint64_t get_min_check_run(const BackupDirectory& directory, std::optional<size_t> kept_count) {
  const std::vector<uint64_t> snapshots = directory.list_snapshots();
  return kept_count && snapshots.size() >= *kept_count
             ? snapshots[snapshots.size() - *kept_count] + 1
             : 0;
}

struct IntactFiles {
  std::string lines;  // "NAME SIZE" for each.
  uint64_t checked_bytes = 0;
};

// Reads the files that `checks` selects, and takes the others for intact.
IntactFiles list_intact_files(const BackupDirectory& directory, BackupChecks& checks,
                              std::optional<size_t> kept_count, Console& console) {
  const uint64_t run = directory.get_next_snapshot();
  const std::vector<std::string> names = directory.list_file_names();
  const std::vector<std::string> selected_names =
      checks.select_files(names, run, get_min_check_run(directory, kept_count));
  const FileProblems problems = directory.check_files(selected_names);
  IntactFiles files;
  for (const std::string& name : selected_names) {
    if (const auto problem = problems.find(name); problem != problems.end()) {
      console.get_progress().warn(escape_text(
          fmt::format("backup file {} is damaged, and is copied again if the cluster has it: {}",
                      name, problem->second)));
    } else {
      checks.record_intact_file(name, run);
      files.checked_bytes += directory.get_file_size(name);
    }
  }
  checks.save();
  for (const std::string& name : names) {
    if (!problems.contains(name)) {
      files.lines += fmt::format("{} {}\n", name, directory.get_file_size(name));
    }
  }
  return files;
}

// A copied file counts as checked, unless the cluster could not supply all of it. The cluster does
// not say that of a file which is not in the manifest.
void record_copied_files(BackupChecks& checks, std::span<const std::string> names,
                         const nlohmann::json& manifest, uint64_t run) {
  std::set<std::string> whole_names = list_snapshot_file_names(manifest);
  for (const nlohmann::json& repository : manifest.at("repositories")) {
    for (const nlohmann::json& segment : repository.at("segments")) {
      if (segment.contains("problem")) {
        whole_names.erase(segment.at("file").get<std::string>());
      }
    }
  }
  for (const std::string& name : names) {
    if (whole_names.contains(name)) {
      checks.record_intact_file(name, run);
    }
  }
  checks.save();
}

// Makes the next run read these files, and so repair them. The backup may be read-only.
void forget_checks(const Path& backup_directory, const FileProblems& problems, Console& console) {
  try {
    BackupChecks checks(backup_directory);
    for (const auto& [name, problem] : problems) {
      checks.forget_file(name);
    }
    checks.save();
  } catch (const Error& error) {
    console.get_progress().warn(escape_text(fmt::format(
        "delete checked-files.json, so that the next backup finds the damage: {}", error.what())));
  }
}

// Warns of what the snapshot lacks, and returns the names of its incomplete repositories.
std::vector<std::string> report_omissions(const nlohmann::json& manifest, Console& console) {
  std::vector<std::string> incomplete_names;
  for (const nlohmann::json& repository : manifest.at("repositories")) {
    const std::string name = quote_text(repository.at("name").get<std::string>());
    if (const auto count = repository.value("omitted_ref_changes", uint64_t{0}); count > 0) {
      console.get_progress().warn(
          fmt::format("the snapshot omits the {} oldest entries of the audit log of {}, since a "
                      "restore could not take more",
                      count, name));
    }
    for (const nlohmann::json& segment : repository.at("segments")) {
      if (segment.contains("problem")) {
        console.get_progress().warn(escape_text(fmt::format(
            "repository {}: {} is incomplete: {}", name, segment.at("file").get<std::string>(),
            segment.at("problem").get<std::string>())));
      }
    }
    if (!is_repository_complete(repository)) {
      incomplete_names.push_back(name);
    }
  }
  return incomplete_names;
}

void record_backup(AdminClient& client, Console& console, uint64_t unix_time) {
  try {
    client.call("PUT", fmt::format("last-backup?unix_time={}", unix_time));
  } catch (const Error& error) {
    console.get_progress().warn(escape_text(
        fmt::format("the cluster's status will not show this backup: {}", error.what())));
  }
}

// Removes those of `snapshots` whose manifest is damaged, with a warning. Returns their number.
size_t skip_damaged_manifests(const BackupDirectory& directory, Console& console,
                              std::vector<uint64_t>& snapshots) {
  const std::vector<std::string> problems = directory.exclude_damaged_manifests(snapshots);
  for (const std::string& problem : problems) {
    console.get_progress().warn(escape_text(problem));
  }
  return problems.size();
}

void prune_snapshots(const BackupDirectory& directory, Console& console, size_t kept_count) {
  const std::optional<File> lock = directory.try_exclude_readers();
  if (!lock) {
    console.get_progress().warn(
        "--keep removes nothing in this run, since a restore or another command reads the backup");
    return;
  }
  if (std::vector<uint64_t> snapshots = directory.list_snapshots();
      skip_damaged_manifests(directory, console, snapshots) > 0) {
    console.get_progress().warn("--keep removes nothing until you delete each damaged manifest");
    return;
  }
  const std::vector<uint64_t> foreign_snapshots = directory.prune_snapshots(kept_count);
  if (!foreign_snapshots.empty()) {
    console.get_progress().warn(
        fmt::format("--keep does not remove snapshots of another cluster, or from before a "
                    "recovery or format level 3: {}. "
                    "Delete snapshots/N.json for each that you no longer need",
                    fmt::join(foreign_snapshots, ", ")));
  }
}

void create_backup(AdminClient& client, Console& console, const BackupOptions& options) {
  net::ClientRequest request = client.make_request(
      "POST",
      fmt::format("backup?{}=1&{}=1", wire::kAllowDamageParameter, wire::kClusterRecordsParameter));
  const BackupDirectory directory = BackupDirectory::open_for_writing(options.directory);
  BackupChecks checks(options.directory);
  const IntactFiles intact_files =
      list_intact_files(directory, checks, options.kept_count, console);
  request.body = intact_files.lines;
  request.stall_timeout = kBackupStallTimeout;
  const std::unique_ptr<net::ResponseStream> response = client.get_http_client().open(request);

  wire::BackupStreamReader stream(*response);
  uint64_t copied_bytes = 0;
  std::vector<std::string> copied_names;
  for (auto name = stream.read_file_name(); name != wire::kBackupManifestName;
       name = stream.read_file_name()) {
    copied_bytes += directory.add_file(name, [&](Sink& file) { stream.read_file_content(file); });
    copied_names.push_back(name);
  }
  Bytes manifest_text;
  MemorySink manifest_sink(manifest_text);
  stream.read_file_content(manifest_sink);
  const uint64_t snapshot = directory.add_snapshot(manifest_text);
  const nlohmann::json manifest = directory.read_manifest(snapshot);
  record_copied_files(checks, copied_names, manifest, snapshot);
  const std::vector<std::string> incomplete_names = report_omissions(manifest, console);
  if (options.kept_count) {
    prune_snapshots(directory, console, *options.kept_count);
  }
  if (!incomplete_names.empty()) {
    throw Error(ErrorCode::corruption,
                "snapshot {} is incomplete: it has everything but the unreadable parts of {}",
                snapshot, fmt::join(incomplete_names, ", "));
  }
  record_backup(client, console, manifest.at("unix_time"));
  console.print_result(
      {{"snapshot", snapshot},
       {"copied_bytes", copied_bytes},
       {"checked_bytes", intact_files.checked_bytes}},
      fmt::format("Created snapshot {}; copied {}", snapshot, format_byte_count(copied_bytes)));
}

void verify_backup(AdminClient& /*client*/, Console& console, const BackupOptions& options) {
  const BackupDirectory directory = BackupDirectory::open_for_reading(options.directory);
  std::vector<uint64_t> snapshots =
      options.snapshot ? std::vector{*options.snapshot} : directory.list_snapshots();
  if (snapshots.empty()) {
    throw Error(ErrorCode::not_found, "{} has no snapshot", quote_text(options.directory));
  }
  const size_t damaged_manifest_count = skip_damaged_manifests(directory, console, snapshots);
  std::set<std::string> names;
  for (const uint64_t snapshot : snapshots) {
    names.merge(list_snapshot_file_names(directory.read_manifest(snapshot)));
  }
  FileProblems problems = directory.check_files(std::vector(names.begin(), names.end()));
  std::vector<std::string> damaged_repositories;
  for (const uint64_t snapshot : snapshots) {
    const nlohmann::json manifest = directory.read_manifest(snapshot);
    for (const nlohmann::json& repository : manifest.at("repositories")) {
      const auto is_damaged = [&](const nlohmann::json& file) {
        const std::string name = file.at("file");
        if (!problems.contains(name) && file.at("size_bytes") != directory.get_file_size(name)) {
          problems[name] = fmt::format("snapshot {} gives it another size", snapshot);
        }
        return problems.contains(name);
      };
      if (std::ranges::any_of(list_repository_files(repository), is_damaged)) {
        damaged_repositories.push_back(fmt::format(
            "{} in snapshot {}", quote_text(repository.at("name").get<std::string>()), snapshot));
      }
    }
    if (manifest.contains("cluster") && problems.contains(manifest["cluster"].at("file"))) {
      damaged_repositories.push_back(fmt::format("the groups and tokens in snapshot {}", snapshot));
    }
  }
  for (const auto& [name, problem] : problems) {
    console.get_progress().warn(escape_text(fmt::format("backup file {}: {}", name, problem)));
  }
  if (!problems.empty()) {
    forget_checks(options.directory, problems, console);
    throw Error(ErrorCode::corruption, "{} of {} files are damaged or absent, which affects {}",
                problems.size(), names.size(), fmt::join(damaged_repositories, ", "));
  }
  if (damaged_manifest_count > 0) {
    throw Error(ErrorCode::corruption,
                "{} manifests are damaged; the other {} snapshots are intact",
                damaged_manifest_count, snapshots.size());
  }
  console.print_result(
      {{"snapshots", snapshots}, {"file_count", names.size()}},
      fmt::format("Intact: {} snapshots, {} files", snapshots.size(), names.size()));
}

void list_snapshots(AdminClient& /*client*/, Console& console, const BackupOptions& options) {
  const BackupDirectory directory = BackupDirectory::open_for_reading(options.directory);
  nlohmann::json snapshots = nlohmann::json::array();
  std::vector<TableRow> rows = {{"SNAPSHOT", "TIME (UTC)", "REPOSITORIES", "SIZE", "INCOMPLETE"}};
  std::vector<uint64_t> numbers = directory.list_snapshots();
  skip_damaged_manifests(directory, console, numbers);
  // A later run may have repaired a file that a manifest names as incomplete. Each is read once.
  std::map<std::string, bool> is_damaged_by_name;
  const auto is_still_incomplete = [&](const nlohmann::json& segment) {
    if (!segment.contains("problem")) {
      return false;
    }
    const auto [entry, is_new] = is_damaged_by_name.try_emplace(segment.at("file"));
    if (is_new) {
      wire::check_backup_file_name(entry->first);
      entry->second = !directory.check_files({&entry->first, 1}).empty();
    }
    return entry->second;
  };
  for (const uint64_t snapshot : numbers) {
    const nlohmann::json manifest = directory.read_manifest(snapshot);
    std::vector<std::string> names;
    std::vector<std::string> incomplete_names;
    uint64_t size_bytes = 0;
    for (const nlohmann::json& repository : manifest.at("repositories")) {
      names.push_back(repository.at("name"));
      if (std::ranges::any_of(repository.at("segments"), is_still_incomplete)) {
        incomplete_names.push_back(names.back());
      }
      for (const nlohmann::json& file : list_repository_files(repository)) {
        size_bytes += file.at("size_bytes").get<uint64_t>();
      }
    }
    const std::time_t time = manifest.at("unix_time");
    snapshots.push_back({{"snapshot", snapshot},
                         {"unix_time", time},
                         {"repositories", names},
                         {"incomplete_repositories", incomplete_names},
                         {"size_bytes", size_bytes}});
    rows.push_back({std::to_string(snapshot), fmt::format("{:%F %T}", fmt::gmtime(time)),
                    std::to_string(names.size()), format_byte_count(size_bytes),
                    escape_text(fmt::to_string(fmt::join(incomplete_names, ", ")))});
  }
  console.print_result({{"snapshots", snapshots}}, format_table(rows));
}

}  // namespace

void add_backup_subcommand(CLI::App& admin, const AdminClientPointer& client, Console& console) {
  CLI::App* backup = admin.add_subcommand("backup", "Back up a running cluster, or restore one");
  backup->require_subcommand(1);
  const auto options = std::make_shared<BackupOptions>();
  const auto add_action = [&](const char* name, const char* description, auto* action) {
    CLI::App* command = backup->add_subcommand(name, description);
    command->add_option("DIRECTORY", options->directory, "The backup")->required();
    return command->callback(
        [client, &console, options, action] { action(*client, console, *options); });
  };

  add_action("create", "Add a consistent snapshot, copying only new files", create_backup)
      ->add_option("--keep", options->kept_count, "Then remove all but this many snapshots [all]")
      ->check(CLI::Range(1, 1'000'000));
  add_action("list", "List the snapshots", list_snapshots);
  add_action("verify", "Read and check every file, with no cluster", verify_backup)
      ->add_option("--snapshot", options->snapshot, "Only the files of this snapshot [all]");

  CLI::App* restore = add_action("restore", "Create repositories from a snapshot", restore_backup);
  restore->add_option("--snapshot", options->snapshot, "The snapshot's number [the newest]");
  CLI::Option* repository =
      restore->add_option("--repo", options->repository, "Restore only this repository");
  restore->add_option("--as", options->new_name, "Give it another name")->needs(repository);
  restore
      ->add_flag("--tokens", options->restores_tokens,
                 "Also restore the tokens, which revives those that were revoked since")
      ->excludes(repository);
  restore
      ->add_flag("--records-only", options->skips_repositories,
                 "Restore the groups, sites and users, and no repository")
      ->excludes(repository);
  restore->add_flag("--allow-damage", options->allows_damage,
                    "Restore the intact objects of damaged files, into a cluster of one voter");
}

}  // namespace weir::cli
