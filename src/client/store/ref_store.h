// Local refs in Git's "files" format: loose files, packed-refs and reflogs.

#pragma once

#include <string>
#include <vector>

#include "client/store/hooks.h"
#include "client/store/reflog.h"

namespace weir::client {

struct LocalRef {
  std::string name;
  git::ObjectId id;

  bool operator==(const LocalRef&) const = default;
};

struct LocalRefUpdate {
  std::string name;      // "HEAD" or a full name. A symbolic ref is replaced, not followed.
  git::ObjectId new_id;  // Zero deletes the ref.
  // If set, the ref must resolve to this value; zero means that it must not exist.
  std::optional<git::ObjectId> expected_id;
};

// It caches nothing, so every call sees the changes of other processes. Thread-safe.
class RefStore {
 public:
  // Its updates write no reflog and run no hook.
  explicit RefStore(GitDirectory directory) : directory_(std::move(directory)) {}
  // `reflog` and `hooks` must outlive the store.
  RefStore(GitDirectory directory, const ReflogWriter& reflog, const Hooks& hooks)
      : directory_(std::move(directory)), reflog_(&reflog), hooks_(&hooks) {}

  // Follows symbolic refs. Returns nullopt for an absent ref, an unborn branch or an invalid name.
  std::optional<git::ObjectId> resolve(std::string_view name) const;
  // Returns the last ref of the chain that `name` points to, as `git symbolic-ref` does, or nullopt
  // unless `name` is symbolic (a detached HEAD).
  std::optional<std::string> read_symbolic(std::string_view name) const;
  // The refs that start with `prefix`, sorted by name, without symbolic and per-worktree ones.
  std::vector<LocalRef> list(std::string_view prefix = "refs/") const;

  // The refs that keep `name` from being created: a parent directory of it, or those below it.
  std::vector<LocalRef> list_blocking_refs(std::string_view name) const;

  // Applies `updates` durably, all or none even after a crash. Throws conflict, with nothing
  // changed, if an expected value does not hold, a lock is held, a name would be both a ref and a
  // directory of refs, or the reference-transaction hook refuses. Throws invalid_input for a bad
  // name, or if a per-worktree ref such as HEAD is one of several updates.
  // With an empty `reflog_message` it writes no reflog.
  void update(const std::vector<LocalRefUpdate>& updates, std::string_view reflog_message) const;

  // Points `name` at the ref `target`, which need not exist.
  void set_symbolic(std::string_view name, std::string_view target,
                    std::string_view reflog_message) const;

  // Removes the empty loose files that a power loss leaves, since Git does not sync them.
  void remove_empty_refs() const;

 private:
  // The first ref of the chain from `name` that is not symbolic, and the id in its loose file.
  std::pair<std::string, std::optional<git::ObjectId>> follow_chain(std::string_view name) const;

  GitDirectory directory_;
  const ReflogWriter* reflog_ = nullptr;
  const Hooks* hooks_ = nullptr;
};

}  // namespace weir::client
