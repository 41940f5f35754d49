// Plans a checkout: the two-way merge of `git read-tree -m HEAD TARGET`, limited to a sparse
// profile. It reads trees only, and never those that are equal on both sides or outside the
// profile.

#pragma once

#include "client/workspace/index/index.h"
#include "git/object_walk.h"
#include "git/sparse_profile.h"

namespace weir::client {

// A larger file is never overwritten in place. Replacing it costs little next to writing it.
inline constexpr uint64_t kMaxRewrittenBytes = 8 * kMebibyte;

// What inspect_working_tree() found at the path of a change.
enum class DiskState : uint8_t {
  absent,       // Nothing has to be removed.
  replaceable,  // A file or link whose content the repository has.
  rewritable,   // A replaceable plain file with one name, whose inode suits the new version.
  directory,    // A directory that holds no file once the removals are done.
  foreign,      // The user's data, which must not be touched.
};

// A path whose file is written, replaced or removed. At least one of the versions is set.
struct FileChange {
  std::string path;
  std::optional<git::PathEntry> old_version;  // Unset if the path is not checked out.
  std::optional<git::PathEntry> new_version;  // Unset if it is not to be checked out.
  StatData old_stat;
  DiskState disk_state = DiskState::absent;
  std::optional<uint64_t> new_size;      // Of the blob. Set by check_writable().
  std::optional<ByteView> new_content;   // The verified blob, if it is still in memory.
  std::shared_ptr<const File> new_file;  // An unnamed file with the verified blob, if it is large.

  // For open(2), which applies the umask.
  mode_t get_new_permissions() const {
    return new_version->mode == git::kModeExecutable ? 0777 : 0666;
  }
  bool writes_blob() const { return new_version && new_version->mode != git::kModeGitlink; }
};

enum class ConflictKind : uint8_t { modified, staged, untracked };

struct Conflict {
  std::string path;
  ConflictKind kind = ConflictKind::modified;

  auto operator<=>(const Conflict&) const = default;
};

struct PlanOptions {
  std::optional<git::ObjectId> head_tree;  // Unset on an unborn branch.
  git::ObjectId target_tree;
  git::SparseProfile profile;
  // Visits unchanged directories too, because the index may not follow `profile` yet.
  bool reapplies_profile = false;
  // Stores each directory outside the profile as one index entry.
  bool uses_sparse_index = true;
};

struct CheckoutPlan {
  Index index;                      // After the checkout. Entries to be written have no stat data.
  std::vector<FileChange> changes;  // Sorted by path.
  // Staged changes that the checkout would lose. `index` keeps them.
  std::vector<Conflict> conflicts;
  // Trees that are needed and absent. If there are any, the other fields are meaningless.
  std::vector<git::ObjectId> missing_trees;
};

// `index` has no unmerged entry. Throws invalid_input, naming the path, for a tree entry that is
// unsafe to write or that the file system cannot hold.
CheckoutPlan plan_checkout(const git::ObjectReader& objects, const Index& index,
                           const PlanOptions& options);

}  // namespace weir::client
