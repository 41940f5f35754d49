#include "cli/weir/admin/backup_directory.h"

#include <ranges>

#include "cli/weir/admin/backup_file.h"
#include "platform/file_system.h"
#include "platform/permissions.h"
#include "platform/threads.h"
#include "util/error.h"
#include "util/json_parser.h"
#include "util/text.h"
#include "wire/backup_stream.h"

namespace weir::cli {
namespace {

namespace fs = std::filesystem;

constexpr Permissions kOwnerOnlyPermissions = 0700;

// No valid file name starts with a dot.
constexpr std::string_view kPartialFileName = ".partial";
constexpr size_t kMaxParallelChecks = 4;

std::string compute_manifest_checksum(nlohmann::json manifest) {
  manifest.erase("sha256");
  return encode_hex(compute_sha256(manifest.dump()));
}

nlohmann::json parse_manifest(std::string_view text, std::string_view subject) {
  nlohmann::json manifest = parse_json(text);
  if (!manifest.is_object() || manifest["version"] != wire::kBackupFormatVersion) {
    throw Error(ErrorCode::corruption, "{} is not a backup manifest of version {}", subject,
                wire::kBackupFormatVersion);
  }
  // A node's answer has no checksum, and neither has a manifest of release 0.2.0.
  if (manifest.contains("sha256") && manifest["sha256"] != compute_manifest_checksum(manifest)) {
    throw Error(ErrorCode::corruption, "{} does not match its checksum", subject);
  }
  return manifest;
}

// A cluster below format level 3 has the id zero, which release 0.2.0 does not write. It does not
// tell one such cluster from another.
bool have_same_history(const nlohmann::json& left, const nlohmann::json& right) {
  const std::string zero_id(16, '0');
  const std::string id = left.value("history", zero_id);
  return id != zero_id && id == right.value("history", zero_id);
}

// A copy of a backup may lack the lock file.
bool has_intact_manifest(const Path& path) {
  if (!fs::is_directory(path / "snapshots")) {
    return false;
  }
  const BackupDirectory directory(path);
  std::vector<uint64_t> snapshots = directory.list_snapshots();
  directory.exclude_damaged_manifests(snapshots);
  return !snapshots.empty();
}

// A backup holds every repository. A directory that exists keeps its mode.
void create_private_directory(const Path& path) {
  if (!fs::exists(path)) {
    create_directories_durably(path);
    set_permissions(path, kOwnerOnlyPermissions);
  }
}

// Ascending. `--allow-damage` restores a repository that lacks only entries.
enum class Completeness : uint8_t { lacks_files, lacks_entries, complete };

// Finds what a restore would get from the files as they are now. It reads each file at most once.
class CompletenessCheck {
 public:
  // Each file of `new_manifest` that has no problem has been checked (prune_snapshots()).
  CompletenessCheck(Path files_directory, const nlohmann::json& new_manifest)
      : files_directory_(std::move(files_directory)) {
    for (const nlohmann::json& repository : new_manifest.at("repositories")) {
      for (const nlohmann::json& file : list_repository_files(repository)) {
        if (!file.contains("problem")) {
          results_by_name_.emplace(file.at("file"), Completeness::complete);
        }
      }
    }
  }

  // It ignores the problems that the manifest names, since a later run may have repaired the file.
  Completeness check_repository(const nlohmann::json& repository) {
    Completeness result = Completeness::complete;
    for (const nlohmann::json& file : list_repository_files(repository)) {
      result = std::min(result, check_file(file.at("file")));
    }
    return result;
  }

 private:
  Completeness check_file(const std::string& name) {
    wire::check_backup_file_name(name);
    const Path path = files_directory_ / name;
    const auto [entry, is_new] = results_by_name_.try_emplace(name, Completeness::complete);
    if (is_new && find_file_problem(path)) {
      entry->second =
          has_readable_table(path) ? Completeness::lacks_entries : Completeness::lacks_files;
    }
    return entry->second;
  }

  const Path files_directory_;
  std::map<std::string, Completeness> results_by_name_;
};

// What one repository lacks in the new snapshot. An older snapshot may have the last copy of that,
// in a segment that compaction has since replaced.
class MissingContent {
 public:
  MissingContent(Path files_directory, const nlohmann::json& repository)
      : files_directory_(std::move(files_directory)) {
    for (const nlohmann::json& segment : repository.at("segments")) {
      if (!segment.contains("problem")) {
        continue;
      }
      if (const Path path = get_path(segment); has_readable_table(path)) {
        add_unreadable_ids(path, ids_);
      } else {
        has_unknown_ids_ = true;
      }
    }
  }

  // Whether a segment of `repository` that is not among `kept_names` may hold some of it.
  bool is_in_other_file(const nlohmann::json& repository,
                        const std::set<std::string>& kept_names) const {
    return std::ranges::any_of(repository.at("segments"), [&](const nlohmann::json& segment) {
      const Path path = get_path(segment);
      return !kept_names.contains(path.filename()) && has_readable_table(path) &&
             (has_unknown_ids_ || has_any_entry(path, ids_));
    });
  }

 private:
  Path get_path(const nlohmann::json& segment) const {
    const std::string name = segment.at("file");
    wire::check_backup_file_name(name);
    return files_directory_ / name;
  }

  const Path files_directory_;
  absl::flat_hash_set<git::ObjectId> ids_;
  bool has_unknown_ids_ = false;  // A segment has no readable table.
};

}  // namespace

BackupDirectory::BackupDirectory(const Path& path)
    : files_directory_(path / "files"), snapshots_directory_(path / "snapshots") {
  if (!fs::is_directory(snapshots_directory_)) {
    throw Error(ErrorCode::not_found, "{} holds no backup", quote_text(path.string()));
  }
}

BackupDirectory BackupDirectory::open_for_writing(const Path& path) {
  // Pruning deletes unknown files, so a directory with other content is not adopted.
  if (fs::exists(path) && !fs::is_empty(path) && !fs::exists(path / "backup.lock") &&
      !has_intact_manifest(path)) {
    throw Error(ErrorCode::invalid_input, "{} is neither empty nor a backup",
                quote_text(path.string()));
  }
  create_private_directory(path);
  File lock = File::open(path / "backup.lock", OpenMode::read_write_or_create);
  if (!lock.try_lock()) {
    throw Error(ErrorCode::conflict, "another backup is writing to {}", quote_text(path.string()));
  }
  create_private_directory(path / "files");
  create_private_directory(path / "snapshots");
  BackupDirectory directory(path);
  directory.lock_ = std::move(lock);
  return directory;
}

// Unlike backup.lock, the directory can be locked on a read-only copy, and beside a running backup.
BackupDirectory BackupDirectory::open_for_reading(const Path& path) {
  BackupDirectory directory(path);
  directory.lock_ = File::open(directory.snapshots_directory_, OpenMode::directory_lock);
  directory.lock_->lock(LockMode::shared);
  return directory;
}

std::optional<File> BackupDirectory::try_exclude_readers() const {
  File lock = File::open(snapshots_directory_, OpenMode::directory_lock);
  return lock.try_lock() ? std::optional(std::move(lock)) : std::nullopt;
}

std::vector<uint64_t> BackupDirectory::list_snapshots() const {
  std::vector<uint64_t> snapshots;
  for (const fs::directory_entry& file : fs::directory_iterator(snapshots_directory_)) {
    const std::optional<uint64_t> number = parse_unsigned(file.path().stem().string());
    if (number && Path(file.path()) == get_manifest_path(*number)) {
      snapshots.push_back(*number);
    }
  }
  std::ranges::sort(snapshots);
  return snapshots;
}

uint64_t BackupDirectory::get_next_snapshot() const {
  const std::vector<uint64_t> snapshots = list_snapshots();
  return snapshots.empty() ? 1 : snapshots.back() + 1;
}

nlohmann::json BackupDirectory::read_manifest(uint64_t snapshot) const {
  const Path path = get_manifest_path(snapshot);
  const std::optional<Bytes> text = read_file_if_exists(path);
  if (!text) {
    throw Error(ErrorCode::not_found, "the backup has no snapshot {}", snapshot);
  }
  return parse_manifest(*text, quote_text(path.string()));
}

std::vector<std::string> BackupDirectory::exclude_damaged_manifests(
    std::vector<uint64_t>& snapshots) const {
  std::vector<std::string> problems;
  std::erase_if(snapshots, [&](uint64_t snapshot) {
    try {
      read_manifest(snapshot);
      return false;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::corruption) {
        throw;
      }
      problems.emplace_back(error.what());
      return true;
    }
  });
  return problems;
}

Path BackupDirectory::get_file_path(const nlohmann::json& description) const {
  const std::string name = description.at("file");
  wire::check_backup_file_name(name);
  Path path = files_directory_ / name;
  const uint64_t size_bytes = description.at("size_bytes");
  std::error_code error;
  if (fs::file_size(path, error) != size_bytes || error) {
    throw Error(ErrorCode::corruption, "backup file {} is absent or does not have {} bytes",
                quote_text(path.string()), size_bytes);
  }
  return path;
}

std::vector<std::string> BackupDirectory::list_file_names() const {
  std::vector<std::string> names;
  for (const fs::directory_entry& file : fs::directory_iterator(files_directory_)) {
    if (file.path().filename() != kPartialFileName) {
      names.push_back(file.path().filename().string());
    }
  }
  return names;
}

FileProblems BackupDirectory::check_files(std::span<const std::string> names) const {
  FileProblems problems;
  std::mutex mutex;
  run_on_threads(names.size(), kMaxParallelChecks, [&](size_t index) {
    if (std::optional<std::string> problem = find_file_problem(files_directory_ / names[index])) {
      const std::scoped_lock lock(mutex);
      problems.emplace(names[index], std::move(*problem));
    }
  });
  return problems;
}

uint64_t BackupDirectory::get_file_size(const std::string& name) const {
  return fs::file_size(files_directory_ / name);
}

uint64_t BackupDirectory::add_file(const std::string& name,
                                   absl::FunctionRef<void(Sink&)> write_content) const {
  const Path path = files_directory_ / name;
  File file = File::open(files_directory_ / kPartialFileName, OpenMode::overwrite);
  write_content(file);
  file.sync();
  if (path.extension() != ".segment" || !fs::exists(path) ||
      try_merge_segment_files(file.get_path(), path)) {
    publish_file(file.get_path(), path);
  }
  return file.get_size();
}

uint64_t BackupDirectory::add_snapshot(std::string_view manifest_text) const {
  nlohmann::json manifest = parse_manifest(manifest_text, "the node's answer");
  for (nlohmann::json& repository : manifest.at("repositories")) {
    get_file_path(repository.at("state"));
    for (nlohmann::json& segment : repository.at("segments")) {
      const std::string name = segment.at("file");
      wire::check_backup_file_name(name);
      if (!segment.contains("problem") || !find_file_problem(files_directory_ / name)) {
        segment.erase("problem");
        get_file_path(segment);
      }
    }
  }
  if (manifest.contains("cluster")) {
    get_file_path(manifest["cluster"]);
  }
  sync_directory(files_directory_);
  const uint64_t snapshot = get_next_snapshot();
  manifest["sha256"] = compute_manifest_checksum(manifest);
  write_file_atomically(get_manifest_path(snapshot), manifest.dump(1) + "\n");
  return snapshot;
}

std::vector<uint64_t> BackupDirectory::prune_snapshots(size_t kept_count) const {
  const std::vector<uint64_t> snapshots = list_snapshots();
  const nlohmann::json new_manifest = read_manifest(snapshots.back());
  CompletenessCheck check(files_directory_, new_manifest);
  // By repository. What is missing is taken from the newest snapshot in which it has segments,
  // since it is absent or empty while an operator replaces it by a restore.
  std::map<std::string, Completeness> best_so_far;
  std::map<std::string, MissingContent> missing_content;
  std::set<std::string> empty_repository_names;  // In the newest snapshot.
  std::set<std::string> needed_names;
  std::vector<uint64_t> foreign_snapshots;
  std::vector<uint64_t> removed_snapshots;
  size_t age = 0;  // Among the snapshots of the new one's history.
  for (const uint64_t snapshot : std::views::reverse(snapshots)) {
    const nlohmann::json manifest = read_manifest(snapshot);
    if (age > 0 && !have_same_history(manifest, new_manifest)) {
      foreign_snapshots.insert(foreign_snapshots.begin(), snapshot);
      needed_names.merge(list_snapshot_file_names(manifest));
      continue;
    }
    bool is_kept = age < kept_count;
    for (const nlohmann::json& repository : manifest.at("repositories")) {
      const std::string name = repository.at("name");
      if (!best_so_far.contains(name) && !has_segments(repository)) {
        if (age == 0) {
          empty_repository_names.insert(name);
        }
        continue;
      }
      const auto [best, is_newest] = best_so_far.try_emplace(name, Completeness::complete);
      const bool is_last_with_data = is_newest && empty_repository_names.contains(name);
      is_kept = is_kept || is_last_with_data;
      if (is_last_with_data || (is_newest && !is_repository_complete(repository))) {
        best->second = check.check_repository(repository);
        missing_content.try_emplace(name, files_directory_, repository);
      }
      if (best->second == Completeness::complete) {
        continue;
      }
      const Completeness completeness = check.check_repository(repository);
      is_kept = is_kept || is_newest || completeness > best->second;
      best->second = std::max(best->second, completeness);
      is_kept = is_kept || missing_content.at(name).is_in_other_file(repository, needed_names);
    }
    if (is_kept) {
      needed_names.merge(list_snapshot_file_names(manifest));
    } else {
      removed_snapshots.push_back(snapshot);
    }
    ++age;
  }
  for (const uint64_t snapshot : removed_snapshots) {
    remove_file(get_manifest_path(snapshot));
  }
  sync_directory(snapshots_directory_);
  for (const fs::directory_entry& file : fs::directory_iterator(files_directory_)) {
    if (!needed_names.contains(file.path().filename().string())) {
      remove_file(file.path());
    }
  }
  return foreign_snapshots;
}

Path BackupDirectory::get_manifest_path(uint64_t snapshot) const {
  return snapshots_directory_ / fmt::format("{}.json", snapshot);
}

std::vector<nlohmann::json> list_repository_files(const nlohmann::json& repository) {
  auto files = repository.at("segments").get<std::vector<nlohmann::json>>();
  files.push_back(repository.at("state"));
  return files;
}

std::set<std::string> list_snapshot_file_names(const nlohmann::json& manifest) {
  std::set<std::string> names;
  for (const nlohmann::json& repository : manifest.at("repositories")) {
    for (const nlohmann::json& file : list_repository_files(repository)) {
      wire::check_backup_file_name(*names.insert(file.at("file")).first);
    }
  }
  if (manifest.contains("cluster")) {
    wire::check_backup_file_name(*names.insert(manifest["cluster"].at("file")).first);
  }
  return names;
}

bool has_segments(const nlohmann::json& repository) {
  return !repository.at("segments").empty();
}

bool is_repository_complete(const nlohmann::json& repository) {
  return std::ranges::none_of(repository.at("segments"),
                              [](const nlohmann::json& file) { return file.contains("problem"); });
}

}  // namespace weir::cli
