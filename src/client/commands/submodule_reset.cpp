#include "client/commands/submodule_reset.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/store/paths.h"
#include "client/workspace/checkout/dirty_records.h"
#include "client/workspace/checkout/exact_stamp.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/files/local_changes.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr char kAttributesPathspec[] = ":(glob)**/.gitattributes";

// Runs `action` on the repository and the index of a submodule. Returns false if they have a format
// that only Git reads.
bool try_with_index(const Path& work_tree,
                    absl::FunctionRef<void(LocalRepository&, EncodedIndex&)> action) {
  try {
    LocalRepository repository(GitDirectory::open(work_tree));
    auto index = EncodedIndex::read(repository.get_directory().git_dir / "index",
                                    repository.get_algorithm());
    action(repository, index);
    return true;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::invalid_input) {
      throw;
    }
    return false;
  }
}

// `git checkout --force` fails on a damaged index, and skips entries with the skip-worktree bit.
bool is_index_usable(const SubmoduleGit& git, const Path& path) {
  const GitResult listing = git.try_run(path, {"ls-files", "-t", "-z"});
  const std::vector<absl::string_view> lines = absl::StrSplit(listing.output, '\0');
  const auto is_skipped = [](absl::string_view line) { return line.substr(0, 1) == "S"; };
  return listing.exit_code == 0 &&
         (std::ranges::none_of(lines, is_skipped) ||
          git.try_run(path, {"config", "--bool", "core.sparseCheckout"}).output == "true\n");
}

// Removes the files that differ from what a checkout writes, and returns whether there were any.
bool remove_inexact_files(const Path& work_tree) {
  bool has_removed_file = false;
  try_with_index(work_tree, [&](LocalRepository& submodule, EncodedIndex& index) {
    const WorkingDirectory tree(submodule, /*is_forced_checkout=*/true);
    mark_dirty_records(submodule.get_directory(), tree, {}, index);
    for (const IndexRecord& record : index.records) {
      if (record.is_dirty() && S_ISREG(record.get_mode())) {
        if (const auto directory = tree.root.open_below(get_parent_prefix(record.get_path()))) {
          directory->remove_file(get_base_name(record.get_path()).data());
        }
        has_removed_file = true;
      }
    }
    if (!has_removed_file) {
      write_exact_stamp(submodule.get_directory(), tree, index);
    }
  });
  return has_removed_file;
}

}  // namespace

void prepare_submodule_reset(const SubmoduleGit& git, const Path& path, CleanMode clean_mode,
                             bool trusts_index) {
  discard_operations_in_progress({.git_dir = git.find_git_directory(path)});
  // Without stat data, the checkout writes every file. It also reports what makes this fail.
  if (!trusts_index || !is_index_usable(git, path)) {
    git.try_run(path, {"read-tree", "HEAD"});
  }
  try_with_index(git.get_work_tree(path), [](LocalRepository& submodule, EncodedIndex& index) {
    reset_tracked_permissions(WorkingDirectory(submodule, /*is_forced_checkout=*/true), index);
  });
  if (clean_mode != CleanMode::none) {
    const char* flags = clean_mode == CleanMode::ignored_too ? "-fqx" : "-fq";
    git.run(path, {"clean", flags, "--", kAttributesPathspec});
  }
}

void finish_submodule_reset(const SubmoduleGit& git, const Path& path) {
  // The second pass checks the result of the first.
  constexpr int kPassCount = 2;
  for (int pass = 0; pass < kPassCount; ++pass) {
    if (!remove_inexact_files(git.get_work_tree(path))) {
      return;
    }
    git.run(path, {"checkout", "--quiet", "--force", "--no-recurse-submodules"});
  }
  const Bytes output = git.run(path, {"ls-files", "-z", "--others", "--", kAttributesPathspec});
  if (!output.empty()) {
    const std::vector<std::string> paths = absl::StrSplit(output, '\0', absl::SkipEmpty());
    throw Error(ErrorCode::conflict,
                "HEAD has moved, but Git converts the files of submodule {} by these untracked "
                "files; remove them, or pass --clean:{}",
                quote_text(path.native()), format_list(paths));
  }
}

std::vector<std::string> list_changed_submodule_files(const SubmoduleGit& git, const Path& path,
                                                      Progress& progress) {
  std::vector<std::string> paths;
  const auto hash_files = [&](LocalRepository& submodule, EncodedIndex& index) {
    ObjectFetcher fetcher(submodule, progress);
    const LocalChanges changes =
        find_local_changes(submodule, fetcher, index, FileCheck::by_content);
    paths = changes.list_paths();
    std::ranges::copy(changes.damaged, std::back_inserter(paths));
  };
  if (try_with_index(git.get_work_tree(path), hash_files)) {
    return paths;
  }
  return absl::StrSplit(git.run(path, {"diff", "--name-only", "-z", "--ignore-submodules", "HEAD"}),
                        '\0', absl::SkipEmpty());
}

void clean_submodule(const SubmoduleGit& git, const Path& path, CleanMode clean_mode) {
  const auto remove_files = [&](LocalRepository& submodule, EncodedIndex& index) {
    remove_untracked_files(submodule.get_directory(), clean_mode, {}, index);
  };
  if (clean_mode != CleanMode::none && !try_with_index(git.get_work_tree(path), remove_files)) {
    git.run(path, {"clean", clean_mode == CleanMode::ignored_too ? "-ffdqx" : "-ffdq"});
  }
}

}  // namespace weir::client
