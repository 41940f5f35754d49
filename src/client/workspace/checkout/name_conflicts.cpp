#include "client/workspace/checkout/name_conflicts.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <set>

#include "platform/capabilities.h"
#include "platform/file_names.h"
#include "util/text.h"

namespace weir::client {
namespace {

// The paths that are written, and their directories, by folded path.
struct WrittenPaths {
  absl::flat_hash_map<std::string, std::string_view> files;
  absl::flat_hash_map<std::string, std::string_view> directories;
};

std::string_view get_parent_path(std::string_view path) {
  return strip_trailing_slash(get_parent_prefix(path));
}

WrittenPaths list_written_paths(std::span<const FileChange> changes,
                                std::set<std::string>& problems) {
  WrittenPaths written;
  const auto check_name = [&](std::string_view path) {
    if (const auto restriction = find_name_restriction(get_base_name(path))) {
      problems.insert(fmt::format("{} ({})", path, *restriction));
    }
  };
  for (const FileChange& change : changes) {
    if (change.is_removal()) {
      continue;
    }
    std::string_view path = change.get_path();
    check_name(path);
    written.files.try_emplace(fold_path_case(path), path);
    while (!(path = get_parent_path(path)).empty() &&
           written.directories.try_emplace(fold_path_case(path), path).second) {
      check_name(path);
    }
  }
  return written;
}

// `path` is that of a checked-out file or of its directory.
void find_collision(const absl::flat_hash_map<std::string, std::string_view>& written_paths,
                    const std::string& folded_path, std::string_view path,
                    std::set<std::string>& problems) {
  if (const auto match = written_paths.find(folded_path);
      match != written_paths.end() && match->second != path) {
    const auto [first, second] = std::minmax(match->second, path);
    problems.insert(fmt::format("{} (it differs from {} only in case)", second, first));
  }
}

}  // namespace

void resolve_name_conflicts(WorkingTreePlan& plan) {
  if (get_system_capabilities().accepts_all_names || plan.changes.empty()) {
    return;
  }
  std::set<std::string> problems;
  const WrittenPaths written = list_written_paths(plan.changes, problems);
  const RemovedPaths removed(plan.changes);
  absl::flat_hash_set<std::string> kept_paths;
  std::string_view previous_prefix;
  for (const IndexRecord& record : plan.index.records) {
    const std::string_view path = record.get_path();
    if (record.skips_worktree()) {
      continue;
    }
    const std::string folded_path = fold_path_case(path);
    find_collision(written.files, folded_path, path, problems);
    find_collision(written.directories, folded_path, path, problems);
    if (!written.files.contains(folded_path) && removed.contains(path)) {
      kept_paths.insert(folded_path);
    }
    for (std::string_view prefix = get_parent_prefix(path); !previous_prefix.starts_with(prefix);
         prefix = get_parent_prefix(prefix)) {
      const std::string_view directory = strip_trailing_slash(prefix);
      find_collision(written.files, fold_path_case(directory), directory, problems);
    }
    previous_prefix = get_parent_prefix(path);
  }
  if (!problems.empty()) {
    throw Error(ErrorCode::invalid_input,
                "Windows cannot hold these paths; rename them on another system, or select a "
                "profile without their directories:{}",
                format_list(std::vector(problems.begin(), problems.end())));
  }
  std::erase_if(plan.changes, [&](const FileChange& change) {
    return change.is_removal() && kept_paths.contains(fold_path_case(change.get_path()));
  });
}

RemovedPaths::RemovedPaths(std::span<const FileChange> changes) : changes_(changes) {
  if (get_system_capabilities().accepts_all_names) {
    return;
  }
  for (const FileChange& change : changes) {
    if (change.is_removal()) {
      folded_paths_.insert(fold_path_case(change.get_path()));
    }
  }
}

bool RemovedPaths::contains(std::string_view path) const {
  if (!folded_paths_.empty()) {
    return folded_paths_.contains(fold_path_case(path));
  }
  const auto change = std::ranges::lower_bound(changes_, path, {}, &FileChange::get_path);
  return change != changes_.end() && change->get_path() == path && change->is_removal();
}

}  // namespace weir::client
