#include "client/store/ref_store.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/store/ref_transaction.h"
#include "git/ref_name.h"
#include "platform/file_system.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr int kMaxSymbolicDepth = 5;
constexpr char kTransactionHook[] = "reference-transaction";

std::string format_hook_input(const std::vector<LocalRefUpdate>& updates,
                              git::HashAlgorithm algorithm) {
  std::string input;
  for (const LocalRefUpdate& update : updates) {
    fmt::format_to(std::back_inserter(input), "{} {} {}\n",
                   update.expected_id.value_or(git::ObjectId(algorithm)), update.new_id,
                   update.name);
  }
  return input;
}

}  // namespace

// Loose files are read before packed-refs, the opposite of the order in which Git packs a ref.
std::optional<git::ObjectId> RefStore::resolve(std::string_view name) const {
  if (!is_local_ref_name(name)) {
    return std::nullopt;
  }
  const auto [last_name, loose_id] = follow_chain(name);
  return loose_id ? loose_id : PackedRefs(directory_).find(last_name);
}

std::pair<std::string, std::optional<git::ObjectId>> RefStore::follow_chain(
    std::string_view name) const {
  std::string current(name);
  for (int depth = 0; depth <= kMaxSymbolicDepth; ++depth) {
    const std::optional<LooseRef> loose = read_loose_ref(directory_, current);
    if (!loose) {
      return {current, std::nullopt};
    }
    if (loose->target.empty()) {
      return {current, loose->id};
    }
    current = loose->target;
  }
  throw Error(ErrorCode::limit_exceeded, "ref {} passes through more than {} symbolic refs",
              quote_text(name), kMaxSymbolicDepth);
}

std::optional<std::string> RefStore::read_symbolic(std::string_view name) const {
  const auto loose = is_local_ref_name(name) ? read_loose_ref(directory_, name) : std::nullopt;
  return loose && !loose->target.empty() ? std::optional(follow_chain(loose->target).first)
                                         : std::nullopt;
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

std::vector<LocalRef> RefStore::list_blocking_refs(std::string_view name) const {
  std::vector<LocalRef> refs = list(std::string(name) + '/');
  while (name.find('/') != name.npos) {
    name = name.substr(0, name.rfind('/'));
    if (const std::optional<git::ObjectId> id = resolve(name)) {
      refs.push_back({std::string(name), *id});
    }
  }
  return refs;
}

void RefStore::remove_empty_refs() const {
  for (const std::string& name : list_loose_refs(directory_, "refs/")) {
    const Path path = get_loose_ref_path(directory_, name);
    if (std::error_code absent; file_size(path, absent) == 0) {
      remove_file(path);
    }
  }
}

void RefStore::update(const std::vector<LocalRefUpdate>& updates,
                      std::string_view reflog_message) const {
  if (updates.empty()) {
    return;
  }
  RefTransaction transaction(*this, directory_, updates);
  const bool has_hook = hooks_ != nullptr && hooks_->contains(kTransactionHook);
  const std::string input = has_hook ? format_hook_input(updates, directory_.algorithm) : "";
  if (has_hook && hooks_->run(kTransactionHook, {"prepared"}, input) != 0) {
    hooks_->run(kTransactionHook, {"aborted"}, input);
    throw Error(ErrorCode::conflict, "the {} hook refused the update of {}", kTransactionHook,
                quote_text(updates.front().name));
  }
  transaction.commit(reflog_message.empty() ? nullptr : reflog_, reflog_message);
  if (has_hook) {
    hooks_->run(kTransactionHook, {"committed"}, input);
  }
}

void RefStore::set_symbolic(std::string_view name, std::string_view target,
                            std::string_view reflog_message) const {
  if (!is_local_ref_name(name)) {
    git::check_ref_name(name);
  }
  git::check_ref_name(target);
  const Path path = get_loose_ref_path(directory_, name);
  LockSet locks(directory_);
  locks.acquire(path);
  if (read_symbolic(name) == target) {
    return;
  }
  remove_blocking_directories(directory_, name);
  const std::optional<git::ObjectId> new_id = resolve(target);
  if (new_id && reflog_ != nullptr && !reflog_message.empty()) {
    reflog_->append(name, resolve(name).value_or(git::ObjectId(directory_.algorithm)), *new_id,
                    reflog_message);
  }
  locks.replace_file(path, fmt::format("ref: {}\n", target));
}

}  // namespace weir::client
