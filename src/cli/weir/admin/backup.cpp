#include <fmt/chrono.h>

#include <ranges>

#include "cli/weir/admin/backup_directory.h"
#include "cli/weir/admin/subcommands.h"
#include "cli/weir/admin/table.h"
#include "platform/threads.h"
#include "util/text.h"
#include "wire/backup_stream.h"

namespace weir::cli {
namespace {

constexpr size_t kMaxParallelUploads = 4;
constexpr std::chrono::minutes kBackupStallTimeout{10};

struct BackupOptions {
  std::string directory;
  std::optional<size_t> kept_count;
  std::optional<uint64_t> snapshot;
  std::string repository;
  std::string new_name;
  bool allows_damage = false;
};

// Returns a line "NAME SIZE" for each file that has just been read and is intact.
std::string list_intact_files(const BackupDirectory& directory, Console& console) {
  const std::vector<std::string> names = directory.list_file_names();
  const FileProblems problems = directory.check_files(names);
  std::string lines;
  for (const std::string& name : names) {
    if (const auto problem = problems.find(name); problem != problems.end()) {
      console.get_progress().warn(escape_text(
          fmt::format("backup file {} is damaged, and is copied again if the cluster has it: {}",
                      name, problem->second)));
    } else {
      lines += fmt::format("{} {}\n", name, directory.get_file_size(name));
    }
  }
  return lines;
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
  net::ClientRequest request =
      client.make_request("POST", fmt::format("backup?{}=1", wire::kAllowDamageParameter));
  const BackupDirectory directory = BackupDirectory::open_for_writing(options.directory);
  const std::string file_list = list_intact_files(directory, console);
  request.body = file_list;
  request.stall_timeout = kBackupStallTimeout;
  const std::unique_ptr<net::ResponseStream> response = client.get_http_client().open(request);

  wire::BackupStreamReader stream(*response);
  uint64_t copied_bytes = 0;
  for (auto name = stream.read_file_name(); name != wire::kBackupManifestName;
       name = stream.read_file_name()) {
    copied_bytes += directory.add_file(name, [&](Sink& file) { stream.read_file_content(file); });
  }
  Bytes manifest_text;
  MemorySink manifest_sink(manifest_text);
  stream.read_file_content(manifest_sink);
  const uint64_t snapshot = directory.add_snapshot(manifest_text);
  const nlohmann::json manifest = directory.read_manifest(snapshot);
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
      {{"snapshot", snapshot}, {"copied_bytes", copied_bytes}},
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
  }
  for (const auto& [name, problem] : problems) {
    console.get_progress().warn(escape_text(fmt::format("backup file {}: {}", name, problem)));
  }
  if (!problems.empty()) {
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

// Whether the repository has a rule or a protection that a new one lacks.
bool has_own_restrictions(AdminClient& client, const std::string& name) {
  const std::string path = make_repository_path(name);
  const nlohmann::json rules = client.call("GET", path + "/rules").at("rules");
  const nlohmann::json patterns = client.call("GET", path + "/protections").at("patterns");
  return std::ranges::any_of(
             rules, [](const auto& rule) { return rule.at("kind") != "portable-paths"; }) ||
         std::ranges::any_of(patterns, [](const auto& pattern) { return pattern != "HEAD"; });
}

// A repository that exists is used if it is empty, which lets an interrupted restore run again.
void prepare_repository(AdminClient& client, const std::string& name,
                        const nlohmann::json& object_format) {
  try {
    client.call("POST", "repositories", {{"name", name}, {"object_format", object_format}});
    return;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::conflict) {
      throw;
    }
  }
  const nlohmann::json existing = client.call("GET", make_repository_path(name));
  if (existing.at("segment_count") != 0) {
    throw Error(ErrorCode::conflict,
                "repository {} exists and is not empty; choose others with --repo, or use --as",
                quote_text(name));
  }
  if (existing.at("object_format") != object_format) {
    throw Error(ErrorCode::conflict,
                "repository {} has object format {}, and the backup {}; delete it, or use --as",
                quote_text(name), existing.at("object_format").dump(), object_format.dump());
  }
  if (has_own_restrictions(client, name)) {
    throw Error(ErrorCode::conflict,
                "repository {} has rules or protected refs that the snapshot's would replace; "
                "remove them and set them after the restore, or use --as",
                quote_text(name));
  }
}

void upload_file(AdminClient& client, const Path& path, const std::string& target) {
  File file = File::open(path, OpenMode::read);
  net::ClientRequest request = client.make_request("PUT", target);
  request.body_source = &file;
  try {
    client.send(request);
  } catch (const Error& error) {
    throw Error(error.get_code(), "cannot restore {}: {}", quote_text(path.string()), error.what());
  }
}

void restore_repository(AdminClient& client, const BackupDirectory& directory,
                        const nlohmann::json& repository, const std::string& name,
                        bool allows_damage) {
  // An absent file is found before the repository is created.
  for (const nlohmann::json& file : list_repository_files(repository)) {
    directory.get_file_path(file);
  }
  prepare_repository(client, name, repository.at("object_format"));
  const std::string prefix = "restores/" + net::encode_url_component(name);
  const std::string option = allows_damage ? fmt::format("&{}=1", wire::kAllowDamageParameter) : "";
  const nlohmann::json& segments = repository.at("segments");
  run_on_threads(segments.size(), kMaxParallelUploads, [&](size_t index) {
    const Path path = directory.get_file_path(segments[index]);
    upload_file(client, path,
                fmt::format("{}/segments/{}?size={}{}", prefix, path.stem().string(),
                            std::filesystem::file_size(path), option));
  });
  upload_file(client, directory.get_file_path(repository.at("state")), prefix + "/state");
}

std::vector<nlohmann::json> select_repositories(const BackupDirectory& directory, uint64_t snapshot,
                                                const BackupOptions& options) {
  std::vector<nlohmann::json> repositories = directory.read_manifest(snapshot).at("repositories");
  if (!options.repository.empty()) {
    std::erase_if(repositories,
                  [&](const auto& item) { return item["name"] != options.repository; });
    if (repositories.empty()) {
      throw Error(ErrorCode::not_found, "snapshot {} has no repository {}", snapshot,
                  quote_text(options.repository));
    }
  }
  if (repositories.empty()) {
    throw Error(ErrorCode::not_found,
                "snapshot {} has no repository; choose another with --snapshot", snapshot);
  }
  return repositories;
}

// Returns the newest snapshot with an intact manifest in which repository `name` has segments.
std::optional<uint64_t> find_snapshot_with_segments(const BackupDirectory& directory,
                                                    const std::string& name) {
  std::vector<uint64_t> snapshots = directory.list_snapshots();
  directory.exclude_damaged_manifests(snapshots);
  for (const uint64_t snapshot : std::views::reverse(snapshots)) {
    const nlohmann::json manifest = directory.read_manifest(snapshot);
    for (const nlohmann::json& repository : manifest.at("repositories")) {
      if (repository.at("name") == name && has_segments(repository)) {
        return snapshot;
      }
    }
  }
  return std::nullopt;
}

// A backup that runs during a restore saves the empty target. Warns of each of `repositories` that
// is empty and has segments in another snapshot, or throws not_found if all of them are empty.
void check_empty_repositories(const BackupDirectory& directory, Console& console, uint64_t snapshot,
                              const std::vector<nlohmann::json>& repositories) {
  for (const nlohmann::json& repository : repositories) {
    const std::string name = repository.at("name");
    const std::optional<uint64_t> other_snapshot =
        has_segments(repository) ? std::nullopt : find_snapshot_with_segments(directory, name);
    if (!other_snapshot) {
      continue;
    }
    const std::string problem =
        fmt::format("repository {} is empty in snapshot {}, and has data in snapshot {}",
                    quote_text(name), snapshot, *other_snapshot);
    if (std::ranges::none_of(repositories, has_segments)) {
      throw Error(ErrorCode::not_found, "{}; choose one with --snapshot", problem);
    }
    console.get_progress().warn(problem + "; restore that with --snapshot and --repo");
  }
}

void restore_backup(AdminClient& client, Console& console, const BackupOptions& options) {
  const BackupDirectory directory = BackupDirectory::open_for_reading(options.directory);
  const std::vector<uint64_t> snapshots = directory.list_snapshots();
  const uint64_t snapshot = options.snapshot.value_or(snapshots.empty() ? 1 : snapshots.back());
  const std::vector<nlohmann::json> repositories =
      select_repositories(directory, snapshot, options);
  if (!options.snapshot) {
    check_empty_repositories(directory, console, snapshot, repositories);
  }
  std::vector<std::string> names;
  std::vector<std::string> failures;
  for (const nlohmann::json& repository : repositories) {
    const std::string name =
        options.new_name.empty() ? repository.at("name").get<std::string>() : options.new_name;
    try {
      restore_repository(client, directory, repository, name, options.allows_damage);
      names.push_back(name);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::corruption) {
        throw;
      }
      failures.push_back(fmt::format("repository {}: {}", quote_text(name), error.what()));
    }
  }
  if (!failures.empty()) {
    throw Error(ErrorCode::corruption,
                "restored {} repositories, but snapshot {} is damaged: {}; choose another "
                "--snapshot, or use --allow-damage",
                names.size(), snapshot, fmt::join(failures, "; "));
  }
  console.print_result(
      {{"snapshot", snapshot}, {"repositories", names}},
      escape_text(fmt::format("Restored from snapshot {}: {}", snapshot, fmt::join(names, ", "))));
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
  restore->add_flag("--allow-damage", options->allows_damage,
                    "Restore the intact objects of damaged files, into a cluster of one voter");
}

}  // namespace weir::cli
