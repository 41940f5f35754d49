#include "client/store/ref_store.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/store/lock_file.h"
#include "client/store/loose_refs.h"
#include "client/store/packed_refs.h"
#include "git/ref_name.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr int kMaxSymbolicDepth = 5;
// A larger batch rewrites packed-refs once, which is cheaper than two syncs for each ref.
constexpr size_t kMaxLooseBatchSize = 32;

void check_local_ref_name(std::string_view name) {
  if (!is_local_ref_name(name)) {
    git::check_ref_name(name);
  }
}

// One call of RefStore::update(). Deletions go first, since they may free the names of new refs.
class RefTransaction {
 public:
  RefTransaction(const RefStore& store, const GitDirectory& directory,
                 const std::vector<RefUpdate>& updates)
      : store_(store), directory_(directory), loose_names_(list_loose_refs(directory, "refs/")) {
    for (const RefUpdate& update : updates) {
      check_local_ref_name(update.name);
      if (!new_ids_.emplace(update.name, update.new_id).second) {
        throw Error(ErrorCode::invalid_input, "ref {} is updated twice", quote_text(update.name));
      }
      if (updates.size() > kMaxLooseBatchSize && !update.expected_id &&
          update.name.starts_with("refs/") && !loose_names_.contains(update.name)) {
        packed_changes_.emplace(update.name, update.new_id);
      } else {
        (update.new_id.is_zero() ? deletions_ : writes_).emplace(update.name, &update);
      }
    }
  }

  void commit(const ReflogWriter& reflog) {
    check_name_conflicts();
    LockSet write_locks(directory_);
    std::vector<std::string_view> late_locked_names;
    {
      LockSet deletion_locks(directory_);
      for (const auto& [name, update] : writes_) {
        // The file of a ref that is deleted here may be in the way of the lock's directory.
        if (has_deleted_ancestor(name)) {
          late_locked_names.push_back(name);
        } else {
          write_locks.acquire(get_loose_ref_path(directory_, name));
        }
        check_expected_id(*update);
      }
      for (const auto& [name, update] : deletions_) {
        deletion_locks.acquire(get_loose_ref_path(directory_, name));
        check_expected_id(*update);
        packed_changes_.emplace(name, update->new_id);
      }
      apply_packed_changes_and_deletions(deletion_locks);
    }
    for (const std::string_view name : late_locked_names) {
      write_locks.acquire(get_loose_ref_path(directory_, name));
    }
    apply_writes(write_locks, reflog);
  }

 private:
  git::ObjectId get_current_id(std::string_view name) const {
    return store_.resolve(name).value_or(git::ObjectId(directory_.algorithm));
  }

  bool is_deleted(std::string_view name) const {
    const auto change = new_ids_.find(name);
    return change != new_ids_.end() && change->second.is_zero();
  }

  bool has_deleted_ancestor(std::string_view name) const {
    while (name.find('/') != name.npos) {
      name = name.substr(0, name.rfind('/'));
      if (is_deleted(name)) {
        return true;
      }
    }
    return false;
  }

  void check_expected_id(const RefUpdate& update) const {
    if (!update.expected_id) {
      return;
    }
    const git::ObjectId current_id = get_current_id(update.name);
    if (current_id.is_zero() ? !update.expected_id->is_zero() : current_id != update.expected_id) {
      throw Error(ErrorCode::conflict, "ref {} is at {}, not at the expected {}",
                  quote_text(update.name), current_id, *update.expected_id);
    }
  }

  void check_name_conflicts() const {
    const PackedRefs packed(directory_);
    absl::flat_hash_set<std::string_view> checked_parents;
    for (const auto& change : new_ids_) {
      const std::string_view name = change.first;
      if (change.second.is_zero()) {
        continue;
      }
      const auto reject_unless_deleted = [&](std::string_view other_name) {
        if (!is_deleted(other_name)) {
          throw Error(ErrorCode::conflict, "the refs {} and {} cannot both exist", quote_text(name),
                      quote_text(other_name));
        }
      };
      for (std::string_view parent = name; parent.find('/') != parent.npos;) {
        parent = parent.substr(0, parent.rfind('/'));
        if (checked_parents.insert(parent).second &&
            (new_ids_.contains(parent) || loose_names_.contains(parent) || packed.find(parent))) {
          reject_unless_deleted(parent);
        }
      }
      const std::string prefix = std::string(name) + '/';
      packed.for_each(prefix, [&](std::string_view child, const git::ObjectId&) {
        reject_unless_deleted(child);
      });
      for (auto child = loose_names_.lower_bound(prefix);
           child != loose_names_.end() && child->starts_with(prefix); ++child) {
        reject_unless_deleted(*child);
      }
    }
  }

  // The packed value goes before the loose file, which would otherwise uncover it. The lock on
  // packed-refs lasts until the loose file is gone, so `git pack-refs` cannot bring the ref back.
  void apply_packed_changes_and_deletions(LockSet& locks) const {
    if (packed_changes_.empty()) {
      return;
    }
    const Path path = PackedRefs::get_path(directory_);
    locks.acquire(path);
    locks.replace_file(path, PackedRefs(directory_).apply(packed_changes_));
    for (const auto& [name, id] : packed_changes_) {
      if (id.is_zero()) {
        remove_loose_ref(directory_, name);
      }
    }
  }

  void apply_writes(const LockSet& locks, const ReflogWriter& reflog) const {
    const std::optional<std::string> head_target = store_.read_symbolic("HEAD");
    for (const auto& [name, update] : writes_) {
      const git::ObjectId old_id = get_current_id(name);
      if (old_id == update->new_id && !store_.read_symbolic(name)) {
        continue;
      }
      remove_blocking_directories(directory_, name);
      reflog.append(name, old_id, update->new_id);
      if (name == head_target && !writes_.contains("HEAD")) {
        reflog.append("HEAD", old_id, update->new_id);
      }
      locks.replace_file(get_loose_ref_path(directory_, name), update->new_id.to_hex() + '\n');
    }
  }

  const RefStore& store_;
  const GitDirectory& directory_;
  const std::set<std::string, std::less<>> loose_names_;
  PackedRefs::Changes new_ids_;  // Of all updates.
  PackedRefs::Changes packed_changes_;
  std::map<std::string_view, const RefUpdate*> writes_;  // These two take each ref's own lock.
  std::map<std::string_view, const RefUpdate*> deletions_;
};

}  // namespace

// Loose files are read before packed-refs, the opposite of the order in which Git packs a ref.
std::optional<git::ObjectId> RefStore::resolve(std::string_view name) const {
  if (!is_local_ref_name(name)) {
    return std::nullopt;
  }
  std::string current(name);
  for (int depth = 0; depth <= kMaxSymbolicDepth; ++depth) {
    const std::optional<LooseRef> loose = read_loose_ref(directory_, current);
    if (!loose) {
      return PackedRefs(directory_).find(current);
    }
    if (loose->target.empty()) {
      return loose->id;
    }
    current = loose->target;
  }
  throw Error(ErrorCode::limit_exceeded, "ref {} passes through more than {} symbolic refs",
              quote_text(name), kMaxSymbolicDepth);
}

std::optional<std::string> RefStore::read_symbolic(std::string_view name) const {
  const auto loose = is_local_ref_name(name) ? read_loose_ref(directory_, name) : std::nullopt;
  return loose && !loose->target.empty() ? std::optional(loose->target) : std::nullopt;
}

std::vector<LocalRef> RefStore::list(std::string_view prefix) const {
  std::vector<LocalRef> loose_refs;
  absl::flat_hash_set<std::string> loose_names;
  for (const std::string& name : list_loose_refs(directory_, prefix)) {
    if (const std::optional<LooseRef> loose = read_loose_ref(directory_, name)) {
      loose_names.insert(name);
      if (loose->target.empty()) {
        loose_refs.push_back({name, loose->id});
      }
    }
  }
  std::vector<LocalRef> packed_refs;
  PackedRefs(directory_).for_each(prefix, [&](std::string_view name, const git::ObjectId& id) {
    LocalRef ref{std::string(name), id};
    if (!loose_names.contains(ref.name)) {
      packed_refs.push_back(std::move(ref));
    }
  });
  std::vector<LocalRef> refs;
  std::ranges::merge(loose_refs, packed_refs, std::back_inserter(refs), {}, &LocalRef::name,
                     &LocalRef::name);
  return refs;
}

void RefStore::update(const std::vector<RefUpdate>& updates,
                      std::string_view reflog_message) const {
  if (!updates.empty()) {
    RefTransaction(*this, directory_, updates).commit(ReflogWriter(directory_, reflog_message));
  }
}

void RefStore::set_symbolic(std::string_view name, std::string_view target,
                            std::string_view reflog_message) const {
  check_local_ref_name(name);
  git::check_ref_name(target);
  const Path path = get_loose_ref_path(directory_, name);
  LockSet locks(directory_);
  locks.acquire(path);
  if (read_symbolic(name) == target) {
    return;
  }
  remove_blocking_directories(directory_, name);
  if (const std::optional<git::ObjectId> new_id = resolve(target)) {
    ReflogWriter(directory_, reflog_message)
        .append(name, resolve(name).value_or(git::ObjectId(directory_.algorithm)), *new_id);
  }
  locks.replace_file(path, fmt::format("ref: {}\n", target));
}

}  // namespace weir::client
