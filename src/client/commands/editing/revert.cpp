#include "client/commands/editing/revert.h"

#include <ranges>

#include "client/commands/editing/path_selection.h"
#include "client/commands/editing/pending_commits.h"
#include "client/commands/editing/profile_check.h"
#include "client/commands/editing/revert_marker.h"
#include "client/commands/editing/scratch_index.h"
#include "client/commands/locks.h"
#include "client/commands/workspace_lock.h"
#include "client/store/path_resolver.h"
#include "client/store/paths.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/files/changed_paths.h"
#include "client/workspace/files/file_comparison.h"
#include "client/workspace/files/lockable.h"
#include "client/workspace/history/special_refs.h"
#include "client/workspace/history/unsubmitted_commits.h"
#include "platform/write_guard.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Such a program would go on writing to the copy, or to a removed file.
void check_no_writer(const WorkingDirectory& tree, const std::vector<std::string>& paths) {
  const WriterSnapshot writers;
  for (const std::string& path : paths) {
    if (tree.is_in_use(path, writers)) {
      throw Error(ErrorCode::conflict, "nothing was changed, because another program has {} {}",
                  quote_text(path), WriteGuard::describe_use());
    }
  }
}

bool has_content(const FileComparator& comparator, const RevertedCopy& copy,
                 const git::ObjectId& id) {
  const Directory parent = Directory::open_root(copy.location.parent_path());
  const std::string name = copy.location.filename().string();
  return comparator.has_content({parent, copy.path, name.c_str(),
                                 parent.get_status(name.c_str()).value(), copy.location.string()},
                                id);
}

// Removes each file that a restoration has replaced and that was HEAD's version, so that it does
// not hide an earlier copy. No program writes to a copy, so this comparison cannot miss a save.
void drop_unedited_copies(LocalRepository& repository, ObjectFetcher& fetcher,
                          const RevertMarker& marker) {
  const FetchingReader reader(repository, fetcher);
  const std::optional<git::ObjectId> head = repository.read_head().commit;
  PathResolver head_tree(reader, head ? git::peel_to_tree(reader, *head) : git::ObjectId());
  const WorkingDirectory tree(repository);
  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  const Attributes attributes = tree.get_checkin_attributes(index);
  for (const RevertedCopy& copy : list_reverted_copies(repository.get_directory())) {
    const auto entry = marker.find(copy.path);
    const auto version = entry != marker.end() && copy.number > entry->second
                             ? head_tree.find_entry(copy.path)
                             : std::nullopt;
    if (version && has_content(FileComparator(tree, attributes), copy, version->id)) {
      remove_file(copy.location);
    }
  }
}

// Calls `visit` for each entry below the directory `path`, if that is one. Children come first.
void visit_entries_below(const Directory& root, const std::string& path,
                         absl::FunctionRef<void(const std::string&, bool is_directory)> visit) {
  const std::optional<Directory> directory = root.open_below(path + '/');
  for (const std::string& name : directory ? directory->list_names() : std::vector<std::string>()) {
    const std::optional<FileStatus> status = directory->get_status(name.c_str());
    visit_entries_below(root, join_path(path, name), visit);
    visit(join_path(path, name), status && status->is_directory());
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
        marker_(recover_revert_marker(repository.get_directory())),
        changes_(list_changed_paths(repository, selection.list_roots())),
        index_(EncodedIndex::read(repository.get_index_path(), repository.get_algorithm())) {}

  std::vector<RevertedFile> revert() {
    check_merged(index_);
    select_commits();
    select_files();
    select_written_files();
    const git::ObjectId new_tip = rewrite_own_commits();
    fetch_versions(written_versions_);
    check_no_writer(tree_, paths_);
    std::vector<RevertedFile> files;
    RevertMarker entries;
    for (const std::string& path : paths_) {
      entries[path] = 0;
    }
    run_under_marker(repository_.get_directory(), selection_, entries, [&] {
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
    if (!resolvers_.contains(commit)) {
      resolvers_.try_emplace(commit, reader_, git::peel_to_tree(reader_, commit));
    }
    return resolvers_.at(commit).find_leaf(path);
  }

  git::TreeEdits list_selected_base_versions() const {
    git::TreeEdits versions = list_base_versions(repository_, fetcher_, commits_);
    std::erase_if(versions, [&](const auto& edit) {
      const auto is_gitlink = [](const auto& entry) {
        return entry && entry->mode == git::kModeGitlink;
      };
      return !selection_.contains(edit.first) || is_gitlink(edit.second) ||
             is_gitlink(find_file(*head_.commit, edit.first));
    });
    return versions;
  }

  // Only a revert that would rewrite a commit needs the server.
  void select_commits() {
    commits_ = list_unsubmitted_commits(repository_);
    if (list_selected_base_versions().empty()) {
      return;
    }
    const git::ObjectId assumed_base = commits_.base;
    commits_ = query_unsubmitted_commits(repository_, fetcher_.get_progress());
    if (commits_.base != assumed_base) {
      fetcher_.get_progress().warn(fmt::format(
          "commit {0:.12} has landed on the server, so its changes stay; 'weir undo {0:.12}' "
          "reverses them",
          commits_.base));
    }
    committed_versions_ = list_selected_base_versions();
  }

  void select_files() {
    base_versions_ = committed_versions_;
    for (const auto* paths : {&changes_.tracked, &changes_.untracked}) {
      for (const std::string& path : *paths) {
        if (selection_.contains(path)) {
          base_versions_.try_emplace(path, find_file(commits_.base, path));
        }
      }
    }
    std::ranges::copy(std::views::keys(base_versions_), std::back_inserter(paths_));
    std::vector<std::string> known_paths = paths_;
    std::ranges::copy(std::views::keys(marker_), std::back_inserter(known_paths));
    std::ranges::copy(read_held_paths(repository_.get_directory()),
                      std::back_inserter(known_paths));
    selection_.check_patterns_exist(known_paths, "nothing was reverted");
  }

  void select_written_files() {
    for (const auto& [path, version] : base_versions_) {
      if (!profile_.is_outside(path)) {
        if (version) {
          check_path_free(path);
          written_versions_[path] = version;
        }
      } else if (committed_versions_.contains(path) ||
                 std::ranges::binary_search(changes_.staged, path)) {
        // Git may at any time merge the entry of an absent file into that of its directory.
        if (!profile_.has_file(path) && !marker_.contains(path)) {
          ProfileCheck::refuse_path(path, "nothing was reverted");
        }
        check_outside_sparse_directories(index_, path);
      }
    }
  }

  // Throws conflict if the file `path` has no room once the selected files are gone.
  void check_path_free(const std::string& path) const {
    const auto check_selected = [&](const std::string& obstacle) {
      if (!base_versions_.contains(obstacle)) {
        throw Error(ErrorCode::conflict,
                    "nothing was reverted: {} is in the way of {}; revert it too, or move it",
                    quote_text(obstacle), quote_text(path));
      }
    };
    if (const auto obstacle = tree_.root.find_non_directory(get_parent_prefix(path))) {
      check_selected(*obstacle);
    }
    visit_entries_below(tree_.root, path, [&](const std::string& child, bool is_directory) {
      if (!is_directory) {
        check_selected(child);
      }
    });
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

  void fetch_versions(const git::TreeEdits& versions) const {
    std::vector<RequestedObject> blobs;
    for (const auto& version : std::views::values(versions)) {
      blobs.push_back({version->id});
    }
    throw_if_missing(fetcher_.fetch_objects(std::move(blobs)));
  }

  bool is_working_version(const FileComparator& comparator, const std::string& path,
                          const git::ObjectId& id) const {
    const std::optional<Directory> parent = tree_.root.open_below(get_parent_prefix(path));
    const std::string name(get_base_name(path));
    const auto status = parent ? parent->get_status(name.c_str()) : std::nullopt;
    return status && (status->is_regular_file() || status->is_link()) &&
           comparator.has_content({*parent, path, name.c_str(), *status}, id);
  }

  // Keeps the stored version of each file under one new number, unless it is the base's or that of
  // the working file. If an interrupted revert has kept it, a second copy would hide a later one.
  void keep_stored_versions(
      std::vector<RevertedFile>& files,
      absl::FunctionRef<std::optional<git::PathEntry>(const std::string&)> find_version) const {
    const Attributes attributes = tree_.get_checkin_attributes(index_);
    const FileComparator comparator(tree_, attributes);
    git::TreeEdits versions;
    for (const auto& [path, base] : base_versions_) {
      const std::optional<git::PathEntry> version = find_version(path);
      if (version && !(base && base->id == version->id) &&
          !is_working_version(comparator, path, version->id)) {
        versions[path] = version;
      }
    }
    if (!marker_.empty()) {
      for (const RevertedCopy& copy : list_reverted_copies(repository_.get_directory())) {
        if (marker_.contains(copy.path) && versions.contains(copy.path) &&
            has_content(comparator, copy, versions.at(copy.path)->id)) {
          versions.erase(copy.path);
        }
      }
    }
    fetch_versions(versions);
    const ExportedFiles exported(repository_, versions);
    const CopiesByPath copies = CopyWriter(repository_.get_directory())
                                    .adopt_files(exported.get_root(), exported.get_paths());
    for (RevertedFile& file : files) {
      if (copies.contains(file.path)) {
        file.copies.push_back(copies.at(file.path));
      }
    }
  }

  std::vector<RevertedFile> keep_copies() const {
    std::vector<RevertedFile> files;
    files.reserve(paths_.size());
    for (const std::string& path : paths_) {
      files.push_back({path});
    }
    // Each pass has a number of its own, so the latest version of a file has the greatest.
    keep_stored_versions(files,
                         [&](const std::string& path) { return find_file(*head_.commit, path); });
    keep_stored_versions(files, [&](const std::string& path) {
      const IndexRecord* record = index_.find(path);
      return record != nullptr && !record->is_intent_to_add() &&
                     record->get_version() != find_file(*head_.commit, path)
                 ? std::optional(record->get_version())
                 : std::nullopt;
    });
    const CopiesByPath copies =
        CopyWriter(repository_.get_directory()).move_files(tree_.root, paths_);
    for (RevertedFile& file : files) {
      if (copies.contains(file.path)) {
        file.copies.push_back(copies.at(file.path));
      }
      if (!base_versions_.at(file.path)) {
        file.change = RevertedChange::addition;
      } else if (!copies.contains(file.path)) {
        file.change = RevertedChange::deletion;
      }
    }
    return files;
  }

  void reset_index() const {
    edit_index(repository_, [&](const EncodedIndex& index) {
      IndexEdits edits;
      for (const auto& [path, version] : base_versions_) {
        const bool is_outside = !written_versions_.contains(path);
        if (!version) {
          edits[path] = std::nullopt;
        } else if (!is_outside || index.find(path) != nullptr ||
                   std::ranges::binary_search(changes_.staged, path)) {
          edits[path] = IndexEntry{
              .path = path, .id = version->id, .mode = version->mode, .skips_worktree = is_outside};
        }
      }
      return edits;
    });
  }

  void write_base_versions() const {
    const ExportedFiles exported(repository_, written_versions_);
    const std::vector<std::string>& paths = exported.get_paths();
    // New files may have made a directory of a name that was a file.
    const Path& root = repository_.get_directory().work_tree;
    for (const std::string& path : paths) {
      visit_entries_below(tree_.root, path, [&](const std::string& child, bool /*is_directory*/) {
        try_remove_empty_directory(root / child);
      });
      try_remove_empty_directory(root / path);
    }
    const std::vector<std::string> occupied_paths = install_files(
        repository_.get_directory(), tree_.root, paths,
        [&](const std::string& path) { return exported.get_location(path); }, SourceUse::consume);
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
  const RevertMarker marker_;  // Of an interrupted command.
  const StatusPaths changes_;  // Git may rewrite the index for it, so it precedes `index_`.
  const EncodedIndex index_;
  const ProfileCheck profile_{repository_, index_};
  const FetchingReader reader_{repository_, fetcher_};
  const WorkingDirectory tree_{repository_};
  mutable std::map<git::ObjectId, PathResolver> resolvers_;  // By commit.
  UnsubmittedCommits commits_;
  git::TreeEdits base_versions_;       // Of every file to revert.
  git::TreeEdits committed_versions_;  // Those of them whose file `commits_` change.
  git::TreeEdits written_versions_;    // Those of them that exist and are in the profile.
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

std::vector<RestoredFile> restore_files(LocalRepository& repository, ObjectFetcher& fetcher,
                                        const std::vector<std::string>& patterns,
                                        std::optional<uint64_t> number) {
  const WorkspaceLock lock(repository, fetcher);
  const GitDirectory& directory = repository.get_directory();
  const PathSelection selection(repository, fetcher, patterns);
  RevertMarker earlier_marker = recover_revert_marker(directory);
  const std::vector<RevertedCopy> copies = list_reverted_copies(directory);
  RevertMarker marker;
  CopiesByPath sources;
  for (const RevertedCopy& copy : copies) {
    const uint64_t earlier_limit = earlier_marker[copy.path];
    const uint64_t limit = earlier_limit != 0 ? earlier_limit : copies.back().number;
    if (selection.contains(copy.path) && (number ? copy.number == *number : copy.number <= limit)) {
      sources[copy.path] = copy;
      marker[copy.path] = std::max(limit, copy.number);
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
  run_under_marker(directory, selection, marker, [&] {
    const CopiesByPath replaced = CopyWriter(directory).move_files(tree.root, paths);
    const std::vector<std::string> occupied_paths = install_files(
        directory, tree.root, paths,
        [&](const std::string& path) { return sources.at(path).location; }, SourceUse::keep);
    if (!occupied_paths.empty()) {
      throw Error(ErrorCode::conflict, "another entry is in the way of {}",
                  quote_text(occupied_paths.front()));
    }
    for (const auto& [path, source] : sources) {
      files.push_back(
          {source, replaced.contains(path) ? std::optional(replaced.at(path)) : std::nullopt});
    }
    drop_unedited_copies(repository, fetcher, marker);
  });
  for (RestoredFile& file : files) {
    if (file.replaced && get_entry_type(file.replaced->location) == FileType::absent) {
      file.replaced.reset();
    }
  }
  return files;
}

}  // namespace weir::client
