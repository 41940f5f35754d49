#include "cli/weir/admin/backup_checks.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "platform/file_status.h"
#include "platform/file_system.h"
#include "util/error.h"

namespace weir::cli {

BackupChecks::BackupChecks(const Path& backup_directory)
    : path_(backup_directory / "checked-files.json"), files_directory_(backup_directory / "files") {
  try {
    nlohmann::json::parse(read_file_if_exists(path_).value_or("{}")).get_to(checks_by_name_);
  } catch (const std::exception&) {
    checks_by_name_.clear();
  }
}

std::vector<std::string> BackupChecks::select_files(std::span<const std::string> names,
                                                    uint64_t run, uint64_t min_run) {
  struct Candidate {
    Check check;
    std::string name;
    uint64_t size_bytes = 0;
  };
  std::vector<std::string> selected_names;
  std::vector<Candidate> candidates;
  uint64_t total_bytes = 0;
  uint64_t selected_bytes = 0;
  for (const std::string& name : names) {
    const uint64_t size_bytes =
        try_get_file_status(files_directory_ / name).value_or(FileStatus{}).size;
    total_bytes += size_bytes;
    // A later run is one whose snapshot has been deleted by hand.
    if (const auto check = checks_by_name_.find(name);
        check != checks_by_name_.end() && check->second.first >= min_run &&
        check->second.first <= run && check->second.second == describe_version(name)) {
      candidates.push_back({check->second, name, size_bytes});
    } else {
      selected_names.push_back(name);
      selected_bytes += size_bytes;
    }
  }
  std::ranges::sort(candidates, {}, &Candidate::check);
  checks_by_name_.clear();
  uint64_t rotated_bytes = 0;
  for (Candidate& candidate : candidates) {
    if (rotated_bytes * kRotationRunCount < total_bytes - selected_bytes) {
      rotated_bytes += candidate.size_bytes;
      selected_names.push_back(std::move(candidate.name));
    } else {
      checks_by_name_.emplace(std::move(candidate.name), std::move(candidate.check));
    }
  }
  return selected_names;
}

void BackupChecks::record_intact_file(const std::string& name, uint64_t run) {
  checks_by_name_[name] = {run, describe_version(name)};
}

void BackupChecks::save() const {
  write_file_atomically(path_, nlohmann::json(checks_by_name_).dump());
}

std::string BackupChecks::describe_version(const std::string& name) const {
  const FileStatus status = try_get_file_status(files_directory_ / name).value_or(FileStatus{});
  return fmt::format("{} {}.{} {}.{}", status.size, status.modification_time.seconds,
                     status.modification_time.nanoseconds, status.change_time.seconds,
                     status.change_time.nanoseconds);
}

}  // namespace weir::cli
