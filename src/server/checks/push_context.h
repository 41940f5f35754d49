#pragma once

#include <functional>

#include "replication/model/rules.h"
#include "replication/model/update_refs.h"
#include "server/checks/file_edits.h"

namespace weir::server {

// After so many outdated attempts, a push or a submit needs an exact lock fence.
inline constexpr int kMaxInexactFenceCount = 2;

// What the checks of one push read. All that it refers to must outlive it.
struct PushContext {
  const replication::State& state;
  const replication::RepositoryRecord& repository;
  const proto::RuleSet& rules;
  const StoredHistory& stored;
  const git::ObjectSource& objects;  // The pushed objects and the stored ones.
  std::function<uint64_t(const git::ObjectId&)> get_blob_size;
  // Whether branches reach all of some stored commits. It reads far fewer refs than `state` has.
  std::function<bool(std::span<const git::ObjectId>)> are_on_branches;
  std::string_view author;
  // For a submit, the commit on which the submitted ones are based. It has been checked before.
  std::optional<git::ObjectId> submit_base;
  bool is_administrator = false;
  // Fence each changed file and no directory, so that the lock of another file cannot outdate the
  // checks. They then read every changed directory.
  bool needs_exact_lock_fence = false;

  // The commit of the ref `name`, or zero.
  git::ObjectId find_tip(std::string_view name) const;
};

// One update of a push, and the result of the checks so far.
struct CheckedUpdate {
  replication::RefUpdate update;  // With its peeled value.
  std::string refusal;            // Empty while no check has refused the update.

  // The new value, without its tags.
  const git::ObjectId& get_tip() const {
    return update.peeled_value ? *update.peeled_value : update.new_value;
  }
  bool is_branch() const { return update.name.starts_with("refs/heads/"); }
};

using UpdateList = std::vector<CheckedUpdate*>;

// The updates that are neither refused nor deletions.
UpdateList list_open_updates(std::span<CheckedUpdate> updates);

}  // namespace weir::server
