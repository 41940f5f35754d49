#include "client/commands/editing/revert.h"

#include <absl/strings/str_split.h>

#include <ranges>

#include "client/commands/editing/path_selection.h"
#include "client/commands/editing/scratch_index.h"
#include "client/commands/locks.h"
#include "client/commands/workspace_lock.h"
#include "client/store/paths.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/files/changed_paths.h"
#include "client/workspace/files/file_comparison.h"
#include "client/workspace/files/lockable.h"
#include "client/workspace/history/special_refs.h"
#include "client/workspace/history/unsubmitted_commits.h"
#include "platform/deferred_signals.h"
#include "platform/write_guard.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {
namespace {

Path get_marker_path(const GitDirectory& directory) {
  return directory.git_dir / "weir-revert";
}

std::vector<std::string> read_marker(const GitDirectory& directory) {
  return absl::StrSplit(read_file_if_exists(get_marker_path(directory)).value_or(""), '\0',
                        absl::SkipEmpty());
}

void write_marker(const GitDirectory& directory, const std::vector<std::string>& paths) {
  if (paths.empty()) {
    remove_file(get_marker_path(directory));
    return;
  }
  Bytes content;
  for (const std::string& path : paths) {
    content.append(path).push_back('\0');
  }
  write_file_atomically(get_marker_path(directory), content);
}

// Runs `change_files` under the marker. The paths of an earlier marker stay unless `selection`
// covers them.
void run_under_marker(const GitDirectory& directory, const PathSelection& selection,
                      std::vector<std::string> paths, absl::FunctionRef<void()> change_files) {
  std::vector<std::string> earlier_paths = read_marker(directory);
  std::ranges::copy(earlier_paths, std::back_inserter(paths));
  sort_and_deduplicate(paths);
  const DeferredSignals deferred_signals;
  write_marker(directory, paths);
  change_files();
  std::erase_if(earlier_paths, [&](const std::string& path) { return selection.contains(path); });
  write_marker(directory, earlier_paths);
}

// Such a program would go on writing to the copy, or to a removed file.
void check_no_writer(const WorkingDirectory& tree, const std::vector<std::string>& paths) {
  const WriterSnapshot writers;
  for (const std::string& path : paths) {
    const std::optional<Directory> parent = tree.root.open_below(get_parent_prefix(path));
    const std::string name(get_base_name(path));
    const auto status = parent ? parent->get_status(name.c_str()) : std::nullopt;
    if (status && status->is_regular_file() &&
        WriteGuard(*parent, name.c_str(), *status, tree.lease_support, writers).has_writer()) {
      throw Error(ErrorCode::conflict,
                  "nothing was changed, because another program has {} open for writing",
                  quote_text(path));
    }
  }
}

// Removes each replaced file that was HEAD's version, so that it does not hide an earlier copy. No
// program writes to a copy, so this comparison cannot miss a save.
void drop_unedited_copies(LocalRepository& repository, ObjectFetcher& fetcher,
                          std::vector<RestoredFile>& files) {
  const FetchingReader reader(repository, fetcher);
  const std::optional<git::ObjectId> head = repository.read_head().commit;
  const WorkingDirectory tree(repository);
  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  const Attributes attributes = tree.get_checkin_attributes(index);
  for (RestoredFile& file : files) {
    const auto version =
        head && file.replaced
            ? git::find_path(reader, git::peel_to_tree(reader, *head), file.source.path)
            : std::nullopt;
    if (!version) {
      continue;
    }
    const Path& location = file.replaced->location;
    const Directory parent = Directory::open_root(location.parent_path());
    const std::string name = location.filename().string();
    if (FileComparator(tree, attributes)
            .has_content({parent, file.source.path, name.c_str(),
                          parent.get_status(name.c_str()).value(), location.string()},
                         version->id)) {
      parent.remove_file(name.c_str());
      file.replaced.reset();
    }
  }
}

// One run of the steps in revert.h.
class Reverter {
 public:
  Reverter(LocalRepository& repository, ObjectFetcher& fetcher, const PathSelection& selection)
      : repository_(repository),
        fetcher_(fetcher),
        selection_(selection),
        head_(repository.read_head()),
        commits_(list_unsubmitted_commits(repository)),
        index_(EncodedIndex::read(repository.get_index_path(), repository.get_algorithm())) {}

  std::vector<RevertedFile> revert() {
    check_merged(index_);
    select_files();
    const git::ObjectId new_tip = rewrite_own_commits();
    fetch_base_versions();
    check_no_writer(tree_, paths_);
    std::vector<RevertedFile> files;
    run_under_marker(repository_.get_directory(), selection_, paths_, [&] {
      if (paths_.empty()) {
        return;
      }
      files = keep_copies();
      reset_index();
      if (new_tip != head_.commit) {
        write_orig_head(repository_, *head_.commit);
        reset_head(repository_, head_, new_tip, "weir revert");
      }
      write_base_versions();
    });
    return files;
  }

 private:
  std::optional<git::PathEntry> find_file(const git::ObjectId& commit,
                                          const std::string& path) const {
    const auto entry = git::find_path(reader_, git::peel_to_tree(reader_, commit), path);
    return entry && entry->mode != git::kModeTree ? entry : std::nullopt;
  }

  void select_files() {
    committed_versions_ = list_base_versions(repository_, fetcher_, commits_);
    std::erase_if(committed_versions_, [&](const auto& edit) {
      const auto is_gitlink = [](const auto& entry) {
        return entry && entry->mode == git::kModeGitlink;
      };
      return !selection_.contains(edit.first) || is_gitlink(edit.second) ||
             is_gitlink(find_file(*head_.commit, edit.first));
    });
    base_versions_ = committed_versions_;
    for (const auto& [path, version] : base_versions_) {
      check_outside_sparse_directories(index_, path);
    }
    const StatusPaths changes = list_changed_paths(repository_, selection_.list_roots());
    for (const auto* paths : {&changes.tracked, &changes.untracked}) {
      for (const std::string& path : *paths) {
        if (selection_.contains(path)) {
          base_versions_.try_emplace(path, find_file(commits_.base, path));
        }
      }
    }
    std::ranges::copy(std::views::keys(base_versions_), std::back_inserter(paths_));
    std::vector<std::string> known_paths = read_marker(repository_.get_directory());
    std::ranges::copy(paths_, std::back_inserter(known_paths));
    std::ranges::copy(read_held_paths(repository_.get_directory()),
                      std::back_inserter(known_paths));
    selection_.check_patterns_exist(known_paths, "nothing was reverted");
  }

  git::ObjectId rewrite_own_commits() const {
    git::ObjectOverlay objects(reader_);
    const git::ObjectId tip = rewrite_commits(
        objects, commits_.ids, commits_.base,
        [&](const auto& /*old_parent_tree*/, const auto& tree, const auto& /*onto*/) {
          return git::edit_tree(objects, tree, committed_versions_);
        });
    store_local_objects(repository_, objects);
    return tip;
  }

  void fetch_base_versions() const {
    std::vector<RequestedBlob> blobs;
    for (const auto& [path, version] : base_versions_) {
      if (version) {
        blobs.push_back({version->id});
      }
    }
    throw_if_missing(fetcher_.fetch_objects(std::move(blobs)));
  }

  bool has_content(const FileComparator& comparator, const std::string& path,
                   const git::ObjectId& id) const {
    const std::optional<Directory> parent = tree_.root.open_below(get_parent_prefix(path));
    const std::string name(get_base_name(path));
    const auto status = parent ? parent->get_status(name.c_str()) : std::nullopt;
    return status && (status->is_regular_file() || status->is_link()) &&
           comparator.has_content({*parent, path, name.c_str(), *status}, id);
  }

  // Keeps the stored `version` of `file`, unless it is the base's or that of the working file.
  void keep_stored_version(CopyWriter& writer, const Attributes& attributes, RevertedFile& file,
                           const std::optional<git::PathEntry>& version) const {
    const std::optional<git::PathEntry>& base = base_versions_.at(file.path);
    if (!version || (base && base->id == version->id) ||
        has_content(FileComparator(tree_, attributes), file.path, version->id)) {
      return;
    }
    fetcher_.fetch_object(version->id);
    file.copies.push_back(writer.write_file(file.path, [&](Sink& output) {
      write_converted_blob(tree_.objects, version->id, attributes.get_conversion(file.path),
                           output);
    }));
  }

  std::vector<RevertedFile> keep_copies() const {
    const GitDirectory& directory = repository_.get_directory();
    const Attributes attributes = tree_.get_checkin_attributes(index_);
    std::vector<RevertedFile> files(paths_.size());
    // Each pass has a number of its own, so the latest version of a file has the greatest.
    CopyWriter committed_writer(directory);
    for (size_t index = 0; index < files.size(); ++index) {
      files[index].path = paths_[index];
      keep_stored_version(committed_writer, attributes, files[index],
                          find_file(*head_.commit, paths_[index]));
    }
    CopyWriter staged_writer(directory);
    for (RevertedFile& file : files) {
      const IndexRecord* record = index_.find(file.path);
      if (record != nullptr && !record->is_intent_to_add() &&
          record->get_version() != find_file(*head_.commit, file.path)) {
        keep_stored_version(staged_writer, attributes, file, record->get_version());
      }
    }
    CopyWriter working_writer(directory);
    for (RevertedFile& file : files) {
      const std::optional<RevertedCopy> copy = working_writer.move_file(tree_.root, file.path);
      if (copy) {
        file.copies.push_back(*copy);
      }
      if (!base_versions_.at(file.path)) {
        file.change = RevertedChange::addition;
      } else if (!copy) {
        file.change = RevertedChange::deletion;
      }
    }
    return files;
  }

  void reset_index() const {
    IndexEdits edits;
    for (const auto& [path, version] : base_versions_) {
      edits[path] =
          version
              ? std::optional(IndexEntry{.path = path, .id = version->id, .mode = version->mode})
              : std::nullopt;
    }
    edit_index(repository_, [&](const EncodedIndex& /*index*/) { return edits; });
  }

  // New files may have made a directory of a name that was a file.
  void remove_directories_in_the_way() const {
    const Path& root = repository_.get_directory().work_tree;
    for (const std::string& path : paths_) {
      std::vector<std::string> directories;
      for (auto prefix = get_parent_prefix(path); !prefix.empty();
           prefix = get_parent_prefix(prefix)) {
        directories.emplace_back(strip_trailing_slash(prefix));
        if (base_versions_.contains(directories.back())) {
          for (const std::string& directory : directories) {
            try_remove_empty_directory(root / directory);
          }
        }
      }
    }
  }

  void write_base_versions() const {
    remove_directories_in_the_way();
    const std::vector<std::string> occupied_paths = write_absent_files(repository_, base_versions_);
    if (!occupied_paths.empty()) {
      fetcher_.get_progress().warn("these were saved during the revert, and were kept:" +
                                   format_list(occupied_paths));
    }
    apply_lockable_modes(repository_, paths_);
  }

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  const PathSelection& selection_;
  const Head head_;
  const UnsubmittedCommits commits_;
  const EncodedIndex index_;
  const FetchingReader reader_{repository_, fetcher_};
  const WorkingDirectory tree_{repository_};
  git::TreeEdits base_versions_;       // Of every file to revert.
  git::TreeEdits committed_versions_;  // Those of them whose file `commits_` change.
  std::vector<std::string> paths_;     // The keys of `base_versions_`.
};

}  // namespace

std::vector<RevertedFile> revert_files(LocalRepository& repository, ObjectFetcher& fetcher,
                                       const std::vector<std::string>& patterns) {
  const WorkspaceLock lock(repository, fetcher);
  check_no_operation_in_progress(repository.get_directory());
  const PathSelection selection(repository, fetcher, patterns);
  return Reverter(repository, fetcher, selection).revert();
}

std::vector<std::string> unlock_selected_files(LocalRepository& repository, ObjectFetcher& fetcher,
                                               const std::vector<std::string>& patterns) {
  const PathSelection selection(repository, fetcher, patterns);
  const uint64_t workspace_id = get_workspace_id(repository);
  std::vector<std::string> paths;
  for (const HeldLock& lock : find_locks(repository, fetcher, selection.list_roots())) {
    // The lock of another workspace protects the edit there.
    if (lock.is_own && selection.contains(lock.path) &&
        (lock.workspace_id == 0 || lock.workspace_id == workspace_id)) {
      paths.push_back(lock.path);
    }
  }
  return paths.empty() ? paths : unlock_paths(repository, fetcher, paths, {});
}

void check_no_interrupted_revert(const GitDirectory& directory) {
  if (const std::vector<std::string> paths = read_marker(directory); !paths.empty()) {
    throw Error(
        ErrorCode::conflict,
        "nothing was submitted, because a 'weir revert' of these files was interrupted; run "
        "it again first:{}",
        format_list(paths));
  }
}

std::vector<RestoredFile> restore_files(LocalRepository& repository, ObjectFetcher& fetcher,
                                        const std::vector<std::string>& patterns,
                                        std::optional<uint64_t> number) {
  const WorkspaceLock lock(repository, fetcher);
  const GitDirectory& directory = repository.get_directory();
  const PathSelection selection(repository, fetcher, patterns);
  std::map<std::string, RevertedCopy> sources;
  for (const RevertedCopy& copy : list_reverted_copies(directory)) {
    if (selection.contains(copy.path) && number.value_or(copy.number) == copy.number) {
      sources[copy.path] = copy;
    }
  }
  const auto keys = std::views::keys(sources);
  const std::vector<std::string> paths(keys.begin(), keys.end());
  if (const auto unmatched = selection.list_unmatched_patterns(paths); !unmatched.empty()) {
    throw Error(ErrorCode::not_found,
                "nothing was restored: 'weir revert --list' shows no such copy of:{}",
                format_list(unmatched));
  }
  const WorkingDirectory tree(repository);
  check_no_writer(tree, paths);
  std::vector<RestoredFile> files;
  run_under_marker(directory, selection, paths, [&] {
    CopyWriter writer(directory);
    for (const auto& [path, source] : sources) {
      files.push_back({source, writer.move_file(tree.root, path)});
      restore_copy(tree.root, source);
    }
  });
  drop_unedited_copies(repository, fetcher, files);
  return files;
}

}  // namespace weir::client
