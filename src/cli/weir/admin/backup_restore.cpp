#include "cli/weir/admin/backup_restore.h"

#include <fmt/ranges.h>

#include <ranges>

#include "cli/weir/admin/backup_directory.h"
#include "net/address.h"
#include "platform/threads.h"
#include "util/json_parser.h"
#include "util/text.h"
#include "wire/backup_stream.h"

namespace weir::cli {
namespace {

constexpr size_t kMaxParallelUploads = 4;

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

// Returns the names of the restored repositories.
std::vector<std::string> restore_repositories(AdminClient& client, Console& console,
                                              const BackupDirectory& directory, uint64_t snapshot,
                                              const BackupOptions& options) {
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
  return names;
}

// Returns the node's counts of the restored records.
nlohmann::json restore_cluster_records(AdminClient& client, const Path& path, bool has_tokens) {
  const std::string query = has_tokens ? fmt::format("?{}=1", wire::kTokensParameter) : "";
  // It may be the first request, which is sent again with the credentials.
  const Bytes body = read_file(path);
  net::ClientRequest request = client.make_request("PUT", "restored-records" + query);
  request.body = body;
  return parse_json(client.send(request).body);
}

}  // namespace

void restore_backup(AdminClient& client, Console& console, const BackupOptions& options) {
  const BackupDirectory directory = BackupDirectory::open_for_reading(options.directory);
  const std::vector<uint64_t> snapshots = directory.list_snapshots();
  const uint64_t snapshot = options.snapshot.value_or(snapshots.empty() ? 1 : snapshots.back());
  const nlohmann::json manifest = directory.read_manifest(snapshot);
  const nlohmann::json records_file = manifest.value("cluster", nlohmann::json());
  if (records_file.is_null() && (options.restores_tokens || options.skips_repositories)) {
    throw Error(ErrorCode::not_found,
                "snapshot {} has no groups, sites, users or tokens, since a release before 0.6.0 "
                "has made it",
                snapshot);
  }
  const std::vector<std::string> names =
      options.skips_repositories
          ? std::vector<std::string>()
          : restore_repositories(client, console, directory, snapshot, options);
  nlohmann::json result = {{"snapshot", snapshot}, {"repositories", names}};
  std::string text = escape_text(fmt::format("Restored from snapshot {}{}{}", snapshot,
                                             names.empty() ? "" : ": ", fmt::join(names, ", ")));
  if (!records_file.is_null() && options.repository.empty()) {
    const nlohmann::json& counts = result["records"] = restore_cluster_records(
        client, directory.get_file_path(records_file), options.restores_tokens);
    const auto get_count = [&](const char* kind) { return counts.at(kind).get<uint64_t>(); };
    text += fmt::format(
        "\nAdded {} groups, {} sites, {} users and {} tokens; skipped {} that exist or conflict{}",
        get_count("groups"), get_count("sites"), get_count("users"), get_count("tokens"),
        get_count("skipped"),
        options.restores_tokens ? "" : "\nFor the tokens, repeat it with --records-only --tokens");
    for (const std::string name : counts.at("absent_repositories")) {
      console.get_progress().warn(
          fmt::format("the grants on repository {} were dropped, since it does not exist; restore "
                      "it with --repo, and grant them again",
                      quote_text(name)));
    }
    if (manifest.contains("sign_in")) {
      result["sign_in"] = manifest["sign_in"];
      text += "\nUsers can sign in once each voter's configuration has these settings:\n";
      for (const std::string_view line :
           split_trimmed_lines(manifest["sign_in"].get_ref<const std::string&>())) {
        text += "\n" + escape_text(line);
      }
    }
  }
  console.print_result(result, text);
}

}  // namespace weir::cli
