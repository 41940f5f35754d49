// Local refs in Git's "files" format: loose files, packed-refs and reflogs.

#pragma once

#include <string>
#include <vector>

#include "client/store/git_directory.h"

namespace weir::client {

struct LocalRef {
  std::string name;
  git::ObjectId id;

  bool operator==(const LocalRef&) const = default;
};

struct RefUpdate {
  std::string name;      // "HEAD" or a full name. A symbolic ref is replaced, not followed.
  git::ObjectId new_id;  // Zero deletes the ref.
  // If set, the ref must resolve to this value; zero means that it must not exist.
  std::optional<git::ObjectId> expected_id;
};

// It caches nothing, so every call sees the changes of other processes. Thread-safe.
class RefStore {
 public:
  explicit RefStore(GitDirectory directory) : directory_(std::move(directory)) {}

  // Follows symbolic refs. Returns nullopt for an absent ref, an unborn branch or an invalid name.
  std::optional<git::ObjectId> resolve(std::string_view name) const;
  // Returns the ref that `name` points to, or nullopt unless it is symbolic (a detached HEAD).
  std::optional<std::string> read_symbolic(std::string_view name) const;
  // The refs that start with `prefix`, sorted by name, without symbolic and per-worktree ones.
  std::vector<LocalRef> list(std::string_view prefix = "refs/") const;

  // Applies `updates` durably. Each ref changes atomically, but a crash may leave only some
  // changed. Throws conflict, with nothing changed, if an expected value does not hold, a lock is
  // held, or a name would be both a ref and a directory of refs; invalid_input for a bad name.
  //
  // HEAD, branches and remote-tracking refs get a reflog entry with `reflog_message`. In a large
  // batch, the refs with no expected value and no loose file go to packed-refs, with no reflog.
  void update(const std::vector<RefUpdate>& updates, std::string_view reflog_message) const;

  // Points `name` at the ref `target`, which need not exist.
  void set_symbolic(std::string_view name, std::string_view target,
                    std::string_view reflog_message) const;

 private:
  GitDirectory directory_;
};

}  // namespace weir::client
