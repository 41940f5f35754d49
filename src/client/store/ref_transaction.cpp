#include "client/store/ref_transaction.h"

#include <absl/container/flat_hash_set.h>

#include "git/ref_name.h"
#include "platform/file_system.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {

RefTransaction::RefTransaction(const RefStore& store, const GitDirectory& directory,
                               const std::vector<LocalRefUpdate>& updates)
    : store_(store),
      directory_(directory),
      is_packed_(updates.size() > 1 ||
                 (updates.front().new_id.is_zero() && !is_per_worktree_ref(updates.front().name))),
      loose_names_(list_loose_refs(directory, "refs/")) {
  for (const LocalRefUpdate& update : updates) {
    if (!is_local_ref_name(update.name)) {
      git::check_ref_name(update.name);
    }
    if (is_packed_ && is_per_worktree_ref(update.name)) {
      throw Error(ErrorCode::invalid_input, "ref {} cannot change together with other refs",
                  quote_text(update.name));
    }
    if (!changes_.emplace(update.name, Change{.new_id = update.new_id}).second) {
      throw Error(ErrorCode::invalid_input, "ref {} is updated twice", quote_text(update.name));
    }
  }
  check_name_conflicts();
  lock_refs(updates);
  read_current_values(updates);
}

// A new packed ref needs no lock of its own: if Git creates it meanwhile, Git's file wins.
void RefTransaction::lock_refs(const std::vector<LocalRefUpdate>& updates) {
  locks_.emplace(directory_);
  const PackedRefs packed(directory_);
  for (const LocalRefUpdate& update : updates) {
    if (!is_packed_ || loose_names_.contains(update.name) || packed.find(update.name)) {
      locks_->acquire(get_loose_ref_path(directory_, update.name));
    }
  }
  if (is_packed_) {
    locks_->acquire(PackedRefs::get_path(directory_));
    loose_names_ = list_loose_refs(directory_, "refs/");
  }
}

void RefTransaction::read_current_values(const std::vector<LocalRefUpdate>& updates) {
  const PackedRefs packed(directory_);
  for (const LocalRefUpdate& update : updates) {
    Change& change = changes_.at(update.name);
    if (!is_packed_ || loose_names_.contains(update.name)) {
      change.loose = read_loose_ref(directory_, update.name);
    }
    change.old_id = (change.loose ? store_.resolve(update.name) : packed.find(update.name))
                        .value_or(git::ObjectId(directory_.algorithm));
    if (update.expected_id && (change.old_id.is_zero() ? !update.expected_id->is_zero()
                                                       : change.old_id != update.expected_id)) {
      throw Error(ErrorCode::conflict, "ref {} is at {}, not at the expected {}",
                  quote_text(update.name), change.old_id, *update.expected_id);
    }
    if (change.old_id == change.new_id && (!change.loose || change.loose->target.empty())) {
      changes_.erase(update.name);
    }
  }
}

void RefTransaction::check_name_conflicts() const {
  const PackedRefs packed(directory_);
  absl::flat_hash_set<std::string_view> checked_parents;
  for (const auto& entry : changes_) {
    const std::string_view name = entry.first;
    if (entry.second.new_id.is_zero()) {
      continue;
    }
    const auto reject_unless_deleted = [&](std::string_view other_name) {
      const auto other = changes_.find(other_name);
      if (other == changes_.end() || !other->second.new_id.is_zero()) {
        throw Error(ErrorCode::conflict, "the refs {} and {} cannot both exist", quote_text(name),
                    quote_text(other_name));
      }
    };
    for (std::string_view parent = name; parent.find('/') != parent.npos;) {
      parent = parent.substr(0, parent.rfind('/'));
      if (checked_parents.insert(parent).second &&
          (changes_.contains(parent) || loose_names_.contains(parent) || packed.find(parent))) {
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

// An old value is logged before it is replaced, so `git pull --rebase` always finds the fork point.
// The log of a new ref comes last, since that of a deleted ref may be in its way.
void RefTransaction::commit(const ReflogWriter* reflog, std::string_view reflog_message) {
  if (changes_.empty()) {
    return;
  }
  append_reflogs(reflog, reflog_message, false);
  if (is_packed_) {
    pack_loose_refs();
    PackedRefs::Changes new_ids;
    for (const auto& [name, change] : changes_) {
      new_ids.emplace_hint(new_ids.end(), name, change.new_id);
    }
    replace_packed_refs(new_ids);
  } else if (const auto& [name, change] = *changes_.begin(); change.new_id.is_zero()) {
    remove_file(get_loose_ref_path(directory_, name));
  } else {
    remove_blocking_directories(directory_, name);
    locks_->replace_file(get_loose_ref_path(directory_, name), change.new_id.to_hex() + '\n');
  }
  for (const auto& [name, change] : changes_) {
    if (change.new_id.is_zero()) {
      remove_blocking_directories(directory_, name);
      remove_file(get_reflog_path(directory_, name));
    }
  }
  append_reflogs(reflog, reflog_message, true);
  locks_.reset();
}

void RefTransaction::append_reflogs(const ReflogWriter* reflog, std::string_view message,
                                    bool are_refs_new) const {
  if (reflog == nullptr) {
    return;
  }
  const std::optional<std::string> head_target = store_.read_symbolic("HEAD");
  for (const auto& [name, change] : changes_) {
    if (change.new_id.is_zero() || change.old_id.is_zero() != are_refs_new) {
      continue;
    }
    if (are_refs_new) {
      remove_blocking_directories(directory_, name);
    }
    reflog->append(name, change.old_id, change.new_id, message);
    if (name == head_target) {
      reflog->append("HEAD", change.old_id, change.new_id, message);
    }
  }
}

void RefTransaction::pack_loose_refs() const {
  PackedRefs::Changes loose_ids;
  for (const auto& [name, change] : changes_) {
    if (change.loose) {
      loose_ids.emplace(name, change.old_id);
    }
  }
  if (loose_ids.empty()) {
    return;
  }
  replace_packed_refs(loose_ids);
  std::set<Path> parents;
  for (const auto& [name, id] : loose_ids) {
    const Path path = get_loose_ref_path(directory_, name);
    remove_file(path);
    parents.insert(path.parent_path());
  }
  for (const Path& parent : parents) {
    sync_directory(parent);
  }
}

void RefTransaction::replace_packed_refs(const PackedRefs::Changes& changes) const {
  locks_->replace_file(PackedRefs::get_path(directory_), PackedRefs(directory_).apply(changes));
}

}  // namespace weir::client
