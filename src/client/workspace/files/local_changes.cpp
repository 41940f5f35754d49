#include "client/workspace/files/local_changes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>
#include <tbb/concurrent_vector.h>

#include "client/store/git_command.h"
#include "client/workspace/files/batches.h"
#include "client/workspace/files/file_comparison.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/index/directory_listing.h"
#include "client/workspace/sparse/selection.h"
#include "util/algorithm.h"

namespace weir::client {
namespace {

using PathList = tbb::concurrent_vector<std::string>;

std::vector<std::string> sort_paths(const PathList& paths) {
  std::vector<std::string> sorted(paths.begin(), paths.end());
  sort_and_deduplicate(sorted);
  return sorted;
}

bool is_staged(const MergedEntry& file) {
  return file.records.empty() ||
         (!file.records.front().is_unmerged() && file.head != file.records.front().get_version());
}

// Returns the paths at which `index` differs from `head`. `cache_tree` may be null.
std::vector<std::string> list_staged_paths(const git::ObjectSource& objects,
                                           const EncodedIndex& index,
                                           const std::optional<git::PathEntry>& head,
                                           const CacheTree* cache_tree) {
  struct Pending {
    std::string prefix;
    std::span<const IndexRecord> records;
    std::optional<git::PathEntry> head;
    const CacheTree* cache_tree;
  };
  PathList paths;
  std::vector<Pending> pending = {{"", index.records, head, cache_tree}};
  while (!pending.empty()) {
    const auto [prefix, records, tree, cached] = std::move(pending.back());
    pending.pop_back();
    if (tree && cached != nullptr && cached->id == tree->id) {
      continue;
    }
    if (records.size() == 1 && records.front().get_path() == prefix) {
      if (tree != records.front().get_version()) {
        paths.push_back(prefix);
      }
      continue;
    }
    const Bytes content = tree ? objects.read(tree->id, git::ObjectType::tree) : "";
    for (const MergedEntry& child : merge_listings(index.algorithm, prefix, records, content, "")) {
      if (child.is_directory) {
        pending.push_back({fmt::format("{}{}/", prefix, child.name), child.records, child.head,
                           cached == nullptr ? nullptr : cached->find_child(child.name)});
      } else if (is_staged(child)) {
        paths.push_back(prefix + std::string(child.name));
      }
    }
  }
  return sort_paths(paths);
}

enum class MonitorKind : uint8_t { none, builtin, hook };

MonitorKind get_monitor_kind(const Config& config) {
  const std::string monitor = config.get_string("core.fsmonitor").value_or("");
  const std::optional<bool> is_enabled = monitor.empty() ? false : try_parse_config_bool(monitor);
  if (!is_enabled) {
    return MonitorKind::hook;
  }
  return *is_enabled ? MonitorKind::builtin : MonitorKind::none;
}

// Returns the records of `paths`, and those of the sparse directories above them.
std::vector<IndexRecord> select_records(const EncodedIndex& index,
                                        const std::set<std::string>& paths) {
  std::vector<const IndexRecord*> selected;
  for (const std::string& path : paths) {
    const IndexRecord* record = index.find(path);
    for (auto prefix = get_parent_prefix(path); record == nullptr && !prefix.empty();
         prefix = get_parent_prefix(prefix)) {
      record = index.find(prefix);
    }
    if (record != nullptr) {
      selected.push_back(record);
    }
  }
  sort_and_deduplicate(selected);
  std::vector<IndexRecord> records;
  std::ranges::transform(selected, std::back_inserter(records),
                         [](const IndexRecord* record) { return *record; });
  return records;
}

// Lists the paths that differ from the index. `git diff-files` would expand a sparse index, which
// reads every tree outside the profile. The options override the settings of `git diff`.
std::vector<std::string> list_differing_files(const GitDirectory& directory,
                                              const std::vector<std::string>& arguments) {
  GitCommand command{{"--literal-pathspecs", "-c", "diff.autoRefreshIndex=false", "-c",
                      "diff.ignoreSubmodules=untracked", "diff", "--name-only", "-z",
                      "--no-renames", "--no-relative", "-O/dev/null"}};
  std::ranges::copy(arguments, std::back_inserter(command.arguments));
  return absl::StrSplit(run_git(directory, command), '\0', absl::SkipEmpty());
}

// Returns the records that Git's file monitor does not prove unchanged. A mount has one.
std::vector<IndexRecord> list_unproved_records(const GitDirectory& directory,
                                               const EncodedIndex& index) {
  const std::vector<std::string> changed =
      list_differing_files(directory, {"--ignore-submodules=dirty"});
  const absl::flat_hash_set<std::string> paths(changed.begin(), changed.end());
  std::vector<IndexRecord> records;
  std::ranges::copy_if(index.records, std::back_inserter(records), [&](const IndexRecord& record) {
    const std::string_view path = record.get_path();
    return record.skips_worktree() || record.is_assumed_unchanged() ||
           paths.contains(absl::string_view(path.data(), path.size()));
  });
  return records;
}

class FileScanner {
 public:
  FileScanner(LocalRepository& repository, const EncodedIndex& index, FileCheck check)
      : tree_(repository, TreePurpose::exact_comparison),
        attributes_(tree_.get_checkin_attributes(index)),
        comparator_(tree_, attributes_),
        checkout_attributes_(tree_.get_checkout_attributes(index, index)),
        exact_comparator_(tree_, checkout_attributes_, ContentMatch::exact),
        is_thorough_(check == FileCheck::by_content),
        ignores_flags_(check != FileCheck::by_stat),
        looks_at_skipped_(ignores_flags_ ||
                          (is_sparse_checkout_enabled(repository.get_config()) &&
                           !expects_files_outside_cone(repository.get_config()))) {
    if (is_thorough_) {
      cone_ = read_sparse_state(repository).value_or(SparseState()).cone;
    }
  }

  void scan(const git::ObjectSource& objects, std::span<const IndexRecord> records) {
    compare_files(records);
    std::pmr::monotonic_buffer_resource memory;
    std::vector<IndexRecord> sparse_directories;
    const auto add_sparse_directories = [&](std::span<const IndexRecord> candidates) {
      std::ranges::copy_if(candidates, std::back_inserter(sparse_directories),
                           &IndexRecord::is_sparse_directory);
    };
    add_sparse_directories(records);
    while (looks_at_skipped_ && !sparse_directories.empty()) {
      const IndexRecord directory = sparse_directories.back();
      sparse_directories.pop_back();
      const std::string_view prefix = directory.get_path();
      if (tree_.root.open_below(prefix)) {
        const std::vector<IndexRecord> expanded = expand_sparse_directory(
            objects.get_algorithm(), prefix,
            objects.read(directory.get_id(), git::ObjectType::tree), memory);
        compare_files(expanded);
        add_sparse_directories(expanded);
      } else if (cone_ &&
                 cone_->get_coverage(strip_trailing_slash(prefix)) != git::Coverage::none) {
        deleted_.emplace_back(prefix);
      }
    }
  }

  // A conversion may be irreversible, as for mixed line endings. Only the blob then shows that the
  // file is intact, so this fetches the absent blobs of such files and compares those again.
  void compare_with_absent_blobs(ObjectFetcher& fetcher, const EncodedIndex& index) {
    std::vector<IndexRecord> records;
    std::vector<RequestedObject> blobs;
    for (PathList* paths : {&damaged_, &modified_}) {
      for (const std::string& path : std::exchange(*paths, {})) {
        const IndexRecord* record = index.find(path);
        if (record != nullptr && record->is_regular_file() &&
            checkout_attributes_.get_conversion(path).may_change_blob() &&
            !tree_.objects.contains(record->get_id())) {
          records.push_back(*record);
          blobs.push_back({record->get_id()});
        } else {
          paths->push_back(path);
        }
      }
    }
    if (!blobs.empty()) {
      fetcher.fetch_objects(blobs);
      std::ranges::sort(records, {}, &IndexRecord::get_path);
      compare_files(records);
    }
  }

  LocalChanges get_changes() const {
    return {.modified = sort_paths(modified_),
            .deleted = sort_paths(deleted_),
            .damaged = sort_paths(damaged_),
            .converted = sort_paths(converted_)};
  }

 private:
  void compare_files(std::span<const IndexRecord> records) {
    const auto is_compared = [this](const IndexRecord& record) {
      return !record.is_unmerged() && !record.is_sparse_directory() &&
             (looks_at_skipped_ || !record.skips_worktree()) &&
             (ignores_flags_ || !record.is_assumed_unchanged());
    };
    for_each_batch(records, is_compared, [this](const DirectoryBatch<const IndexRecord>& batch) {
      const std::optional<Directory> directory = tree_.root.open_below(batch.prefix);
      for (const IndexRecord* record : batch.items) {
        const char* name = batch.get_name(*record);
        const std::string_view path = record->get_path();
        if (const auto status = directory ? directory->get_status(name) : std::nullopt) {
          compare_file({*directory, path, name, *status}, *record);
        } else if (!record->skips_worktree() || (cone_ && cone_->includes_file(path))) {
          deleted_.emplace_back(path);
        }
      }
    });
  }

  void compare_file(const DiskEntry& entry, const IndexRecord& record) {
    if (is_thorough_ ? exact_comparator_.has_version(entry, record)
                     : comparator_.is_unmodified(entry, record)) {
      return;
    }
    if (is_thorough_ && comparator_.has_version(entry, record)) {
      converted_.emplace_back(entry.path);
    } else {
      (is_damaged(entry, record) ? damaged_ : modified_).emplace_back(entry.path);
    }
  }

  // A file with another size than its blob was written under other attributes.
  bool is_damaged(const DiskEntry& entry, const IndexRecord& record) const {
    if (!record.matches(entry.status) || !tree_.matches_mode(record.get_mode(), entry.status)) {
      return false;
    }
    const std::optional<git::ObjectHeader> header = tree_.objects.try_read_header(record.get_id());
    return !header || header->size == entry.status.size ||
           attributes_.get_conversion(entry.path).may_change_blob();
  }

  const WorkingDirectory tree_;
  const Attributes attributes_;
  const FileComparator comparator_;
  const Attributes checkout_attributes_;
  const FileComparator exact_comparator_;
  const bool is_thorough_;
  const bool ignores_flags_;
  const bool looks_at_skipped_;
  std::optional<git::SparseProfile> cone_;  // If set, its files must exist whatever the index says.
  PathList modified_;
  PathList deleted_;
  PathList damaged_;
  PathList converted_;
};

}  // namespace

LocalChanges find_local_changes(LocalRepository& repository, ObjectFetcher& fetcher,
                                const EncodedIndex& index, FileCheck check,
                                const std::set<std::string>* paths) {
  const FetchingReader objects(repository, fetcher);
  FileScanner scanner(repository, index, check);
  const MonitorKind monitor = get_monitor_kind(repository.get_config());
  // The hook of a mount spares the download of a file whose stat data proves nothing.
  if (paths != nullptr && monitor != MonitorKind::hook) {
    scanner.scan(objects, select_records(index, *paths));
  } else if (check != FileCheck::by_content && monitor != MonitorKind::none) {
    scanner.scan(objects, list_unproved_records(repository.get_directory(), index));
  } else {
    scanner.scan(objects, index.records);
  }
  if (check == FileCheck::by_content) {
    scanner.compare_with_absent_blobs(fetcher, index);
  }
  LocalChanges changes = scanner.get_changes();
  changes.file_count = std::ranges::count_if(index.records, [](const IndexRecord& record) {
    return !record.skips_worktree() && !record.is_unmerged();
  });
  for (const IndexRecord& record : index.records) {
    if (record.get_mode() == git::kModeGitlink) {
      changes.submodules.emplace_back(record.get_path());
    }
  }
  changes.unmerged = index.list_unmerged_paths();
  std::optional<git::PathEntry> head;
  if (const std::optional<git::ObjectId> commit = repository.read_head().commit) {
    head = {git::kModeTree, read_commit_tree(repository, fetcher, *commit)};
  }
  changes.staged = list_staged_paths(objects, index, head,
                                     check != FileCheck::by_content ? &index.cache_tree : nullptr);
  return changes;
}

std::vector<std::string> LocalChanges::list_paths() const {
  std::vector<std::string> paths;
  for (const auto* list : {&unmerged, &staged, &modified, &deleted}) {
    paths.insert(paths.end(), list->begin(), list->end());
  }
  sort_and_deduplicate(paths);
  return paths;
}

std::vector<std::string> list_uncommitted_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                                                const std::set<std::string>* paths) {
  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  return find_local_changes(repository, fetcher, index, FileCheck::by_stat_despite_flags, paths)
      .list_paths();
}

void add_changed_submodules(const LocalRepository& repository, LocalChanges& changes) {
  if (changes.submodules.empty()) {
    return;
  }
  std::vector<std::string> arguments = {"--diff-filter=M", "--"};
  std::ranges::copy(changes.submodules, std::back_inserter(arguments));
  std::ranges::copy(list_differing_files(repository.get_directory(), arguments),
                    std::back_inserter(changes.modified));
  sort_and_deduplicate(changes.modified);
}

}  // namespace weir::client
