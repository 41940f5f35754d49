// A backup on disk. files/ holds immutable segment and state files, which snapshots share.
// snapshots/N.json is the manifest of snapshot N. A manifest is written only after every file that
// it names is durable, so an interrupted backup leaves the earlier snapshots whole.

#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "platform/file.h"

namespace weir::cli {

using FileProblems = std::map<std::string, std::string>;

class BackupDirectory {
 public:
  // Throws not_found unless `path` holds a backup.
  explicit BackupDirectory(const Path& path);

  // Creates the directory if needed, and locks it for as long as the result lives.
  // Throws conflict if another process has the lock.
  static BackupDirectory open_for_writing(const Path& path);

  // While the result lives, try_exclude_readers() fails. It waits while that lock is held.
  static BackupDirectory open_for_reading(const Path& path);
  // Returns the lock that prune_snapshots() needs, or nullopt if another process is reading.
  std::optional<File> try_exclude_readers() const;

  // In ascending order, which is the order of creation.
  std::vector<uint64_t> list_snapshots() const;
  uint64_t get_next_snapshot() const;
  // Throws not_found, or corruption for a damaged manifest.
  nlohmann::json read_manifest(uint64_t snapshot) const;
  // Removes from `snapshots` those whose manifest is damaged, and returns what is wrong with each.
  std::vector<std::string> exclude_damaged_manifests(std::vector<uint64_t>& snapshots) const;

  // Returns the path of a file that a manifest describes. Throws corruption if the file is absent
  // or has another size.
  Path get_file_path(const nlohmann::json& description) const;
  std::vector<std::string> list_file_names() const;
  // Reads the files in full. Returns what is wrong with each that is damaged or absent, by name.
  FileProblems check_files(std::span<const std::string> names) const;
  uint64_t get_file_size(const std::string& name) const;

  // Returns the number of bytes that `write_content` wrote. A segment file that exists is replaced,
  // but keeps the entries that the new content lacks.
  uint64_t add_file(const std::string& name, absl::FunctionRef<void(Sink&)> write_content) const;
  // Returns the number of the new snapshot. It drops the "problem" of a file that is intact here.
  // Throws corruption if any other file of the manifest is absent.
  uint64_t add_snapshot(std::string_view manifest_text) const;
  // Removes all but the newest `kept_count` snapshots, and the files that no remaining one names.
  // For each repository it also keeps the newest complete snapshot, the newest restorable one, and
  // those after the former that may hold what the newest snapshot lacks. Only the newest snapshot's
  // repositories count, and that snapshot must have just been added. Each of its files must have
  // been checked or copied since the newest of the removed snapshots was added. An older one counts
  // as complete or restorable only once its files have been read. Throws corruption, and removes
  // nothing, if a manifest is damaged. A repository that is empty in the newest snapshot, as during
  // its restore, also keeps the newest snapshot in which it has segments.
  //
  // A snapshot replaces only those of its own history, since a rebuilt or recovered cluster may
  // lack what earlier ones hold. Returns the snapshots of other histories, which all stay.
  std::vector<uint64_t> prune_snapshots(size_t kept_count) const;

 private:
  Path get_manifest_path(uint64_t snapshot) const;

  Path files_directory_;
  Path snapshots_directory_;
  std::optional<File> lock_;
};

// Returns the descriptions of the files of one repository in a manifest.
std::vector<nlohmann::json> list_repository_files(const nlohmann::json& repository);
std::set<std::string> list_snapshot_file_names(const nlohmann::json& manifest);
bool has_segments(const nlohmann::json& repository);
// Whether the cluster supplied every byte of a repository in a manifest.
bool is_repository_complete(const nlohmann::json& repository);

}  // namespace weir::cli
