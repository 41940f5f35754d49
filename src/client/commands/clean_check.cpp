#include "client/commands/clean_check.h"

#include "client/store/paths.h"
#include "client/virtual/state/layout.h"
#include "client/workspace/checkout/dirty_records.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/files/untracked_files.h"
#include "client/workspace/history/replacements.h"
#include "client/workspace/index/directory_listing.h"
#include "platform/file_status.h"
#include "util/path_text.h"
#include "util/text.h"

namespace weir::client {
namespace {

class DifferenceList {
 public:
  // `prefix` is the path of the repository in the outermost one.
  void add_repository(LocalRepository& repository, Progress& progress, const std::string& prefix,
                      const LocalChanges& changes) {
    check_case_not_ignored(repository.get_directory(), repository.get_config());
    add_paths("unmerged:", prefix, changes.unmerged);
    add_paths("staged:", prefix, changes.staged);
    add_paths("modified:", prefix, changes.modified);
    add_paths("modified:", prefix, changes.damaged);
    add_paths("converted:", prefix, changes.converted);
    add_paths("deleted:", prefix, changes.deleted);
    const EncodedIndex index = read_index(repository);
    add_paths("untracked:", prefix, list_untracked_paths(repository.get_directory(), index));
    // A mount runs no filter driver.
    if (!is_virtual_workspace(repository.get_directory())) {
      if (const auto path = find_unfiltered_file(
              WorkingDirectory(repository, TreePurpose::exact_comparison), index)) {
        add_paths("no smudge:", prefix, {*path});
      }
    }
    add_paths("no access:", prefix, list_unreadable_directories(repository.get_directory(), index));
    add_submodules(repository, progress, prefix, index.records);
  }

  const std::vector<std::string>& get_lines() const { return lines_; }

 private:
  static EncodedIndex read_index(const LocalRepository& repository) {
    return EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  }

  // A submodule stays when its directory leaves the profile.
  void add_submodules(LocalRepository& repository, Progress& progress, const std::string& prefix,
                      std::span<const IndexRecord> records) {
    const Path& work_tree = repository.get_directory().work_tree;
    for (const IndexRecord& record : records) {
      if (record.get_mode() == git::kModeGitlink) {
        add_submodule(work_tree / record.get_path(), record.get_id(), progress,
                      fmt::format("{}{}/", prefix, record.get_path()));
      } else if (record.is_sparse_directory() &&
                 get_entry_type(work_tree / strip_trailing_slash(record.get_path())) ==
                     FileType::directory) {
        // find_local_changes() has fetched the tree.
        const Bytes tree = repository.get_objects().read(record.get_id(), git::ObjectType::tree);
        std::pmr::monotonic_buffer_resource memory;
        add_submodules(
            repository, progress, prefix,
            expand_sparse_directory(repository.get_algorithm(), record.get_path(), tree, memory));
      }
    }
  }

  void add_submodule(const Path& path, const git::ObjectId& commit, Progress& progress,
                     const std::string& prefix) {
    if (get_entry_type(path) != FileType::directory || std::filesystem::is_empty(path)) {
      return;
    }
    if (!exists(path / ".git")) {
      add_paths("untracked:", "", {prefix});
      return;
    }
    LocalRepository submodule(GitDirectory::open(path));
    if (submodule.read_head().commit != commit) {
      add_paths("submodule:", "", {fmt::format("{} is not at {}", prefix, commit)});
      return;
    }
    ObjectFetcher fetcher(submodule, progress);
    add_repository(
        submodule, progress, prefix,
        find_local_changes(submodule, fetcher, read_index(submodule), FileCheck::by_content));
  }

  void add_paths(std::string_view label, std::string_view prefix,
                 const std::vector<std::string>& paths) {
    for (const std::string& path : paths) {
      lines_.push_back(fmt::format("{:<11}{}{}", label, escape_text(prefix), escape_text(path)));
    }
  }

  std::vector<std::string> lines_;
};

}  // namespace

void check_clean(LocalRepository& repository, ObjectFetcher& fetcher, const LocalChanges& changes) {
  if (const std::optional<git::ObjectId> head = repository.read_head().commit) {
    check_tree_not_replaced(repository, *head);
  }
  DifferenceList differences;
  differences.add_repository(repository, fetcher.get_progress(), "", changes);
  if (!differences.get_lines().empty()) {
    throw Error(ErrorCode::conflict, "the working tree differs from HEAD:{}",
                format_list(differences.get_lines()));
  }
}

}  // namespace weir::client
