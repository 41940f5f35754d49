#include "client/promises/former_names.h"

#include <absl/container/flat_hash_set.h>
#include <tbb/concurrent_vector.h>
#include <tbb/parallel_for_each.h>

#include <map>

#include "git/object_walk.h"
#include "git/tree_diff.h"
#include "util/algorithm.h"

namespace weir::client {
namespace {

using IdSet = absl::flat_hash_set<git::ObjectId>;

// A larger file is followed only if its content stays the same.
constexpr uint64_t kMaxComparedBytes = 64 * kMebibyte;
constexpr size_t kMaxFragmentBytes = 64;

// The difference between a commit and one of its parents.
struct PossibleRename {
  IdSet added_blobs;  // Of the files in the scope.
  std::map<std::string, git::ObjectId> deleted_files;
};

// A file that a merge takes from another parent is followed there.
IdSet list_added_blobs(const ObjectStore& objects, const CommitTrees& commit,
                       const git::ObjectId& parent_tree, const PathScope& scope) {
  IdSet blobs;
  git::diff_trees(objects, parent_tree, commit.tree, [&](const git::TreeChange& change) {
    if (change.is_tree()) {
      return change.new_entry != nullptr && scope.may_include_below(change.path);
    }
    const auto has_same_blob = [&](const git::ObjectId& tree) {
      const auto entry =
          tree == parent_tree ? std::nullopt : git::find_path(objects, tree, change.path);
      return entry && entry->id == change.new_entry->id;
    };
    if (change.old_entry == nullptr && change.new_entry->is_blob() &&
        scope.includes_file(change.path) &&
        std::ranges::none_of(commit.parent_trees, has_same_blob)) {
      blobs.insert(change.new_entry->id);
    }
    return false;
  });
  return blobs;
}

tbb::concurrent_vector<PossibleRename> list_possible_renames(const ObjectStore& objects,
                                                             std::span<const CommitTrees> commits,
                                                             const PathScope& scope) {
  tbb::concurrent_vector<PossibleRename> renames;
  tbb::parallel_for_each(commits.begin(), commits.end(), [&](const CommitTrees& commit) {
    for (const git::ObjectId& parent_tree : commit.parent_trees) {
      PossibleRename rename{list_added_blobs(objects, commit, parent_tree, scope)};
      if (rename.added_blobs.empty()) {
        continue;
      }
      git::diff_trees(objects, parent_tree, commit.tree, [&](const git::TreeChange& change) {
        if (change.new_entry == nullptr && change.old_entry->is_blob()) {
          rename.deleted_files.emplace(change.path, change.old_entry->id);
        }
        return change.old_entry != nullptr;
      });
      if (!rename.deleted_files.empty()) {
        renames.push_back(std::move(rename));
      }
    }
  });
  return renames;
}

// Visits the lines of `blob` without their carriage returns, a long line in several fragments.
void visit_fragments(const ObjectStore& objects, const git::ObjectId& blob,
                     absl::FunctionRef<void(ByteView fragment)> visit) {
  const std::optional<git::ObjectHeader> header = objects.try_read_header(blob);
  if (!header || header->size > kMaxComparedBytes) {
    return;
  }
  Bytes content = objects.read(blob, git::ObjectType::blob);
  std::erase(content, '\r');
  for (ByteView rest = content; !rest.empty();) {
    const ByteView start = rest.substr(0, kMaxFragmentBytes);
    const ByteView fragment = start.substr(0, std::min(start.find('\n'), start.size()) + 1);
    visit(fragment);
    rest.remove_prefix(fragment.size());
  }
}

// Adds the sources of unchanged files to `names`, and removes those from `rename.added_blobs`.
void take_exact_renames(PossibleRename& rename, std::vector<std::string>& names) {
  const IdSet added_blobs = rename.added_blobs;
  for (const auto& [path, blob] : rename.deleted_files) {
    if (added_blobs.contains(blob)) {
      names.push_back(path);
      rename.added_blobs.erase(blob);
    }
  }
}

void add_similar_files(const ObjectStore& objects, const PossibleRename& rename,
                       std::vector<std::string>& names) {
  absl::flat_hash_set<uint64_t> added_fragments;
  for (const git::ObjectId& blob : rename.added_blobs) {
    visit_fragments(objects, blob,
                    [&](ByteView fragment) { added_fragments.insert(compute_checksum(fragment)); });
  }
  for (const auto& [path, blob] : rename.deleted_files) {
    uint64_t total_bytes = 0;
    uint64_t shared_bytes = 0;
    visit_fragments(objects, blob, [&](ByteView fragment) {
      total_bytes += fragment.size();
      shared_bytes += added_fragments.contains(compute_checksum(fragment)) ? fragment.size() : 0;
    });
    if (3 * shared_bytes > total_bytes) {
      names.push_back(path);
    }
  }
}

}  // namespace

std::vector<std::string> find_former_names(const ObjectStore& objects,
                                           std::span<const CommitTrees> commits,
                                           const PathScope& scope, BlobLoader load_blobs) {
  std::vector<std::string> names;
  std::vector<PossibleRename> inexact_renames;
  AbsentBlobs compared;
  for (PossibleRename& rename : list_possible_renames(objects, commits, scope)) {
    take_exact_renames(rename, names);
    if (rename.added_blobs.empty()) {
      continue;
    }
    std::ranges::copy_if(rename.deleted_files, std::back_inserter(compared.blobs),
                         [&](const auto& file) { return !objects.contains(file.second); });
    inexact_renames.push_back(std::move(rename));
  }
  if (!compared.blobs.empty()) {
    sort_and_deduplicate(compared.blobs);
    load_blobs(std::move(compared));
  }
  for (const PossibleRename& rename : inexact_renames) {
    add_similar_files(objects, rename, names);
  }
  std::erase_if(names, [&](const std::string& name) { return scope.includes_file(name); });
  sort_and_deduplicate(names);
  return names;
}

}  // namespace weir::client
