#include "replication/model/update_refs.h"

#include <algorithm>
#include <numeric>

#include "replication/model/refs.h"
#include "replication/model/resent_pushes.h"
#include "replication/model/retention.h"
#include "util/text.h"

namespace weir::replication {
namespace {

// Returns the indexes of `updates` with the deletions first, so that one push can replace the ref
// a/b by a/b/c. Throws invalid_input for a repeated name.
std::vector<size_t> order_updates(const std::vector<RefUpdate>& updates) {
  std::vector<size_t> order(updates.size());
  std::iota(order.begin(), order.end(), 0);
  const auto get_name = [&](size_t index) -> const std::string& { return updates[index].name; };
  std::ranges::sort(order, {}, get_name);
  const auto duplicate = std::ranges::adjacent_find(order, {}, get_name);
  if (duplicate != order.end()) {
    throw Error(ErrorCode::invalid_input, "the push updates ref {} more than once",
                quote_text(get_name(*duplicate)));
  }
  std::ranges::stable_partition(order,
                                [&](size_t index) { return updates[index].new_value.is_zero(); });
  return order;
}

// Returns the reason for which `update` cannot take effect, if there is one.
std::optional<std::string> check_update(const State& state, const RepositoryRecord& repository,
                                        const RefUpdate& update) {
  const std::optional<RefRecord> ref = find_ref(state, repository.id, update.name);
  if (ref && update.old_value.is_zero()) {
    return fmt::format("stale info: the ref already exists at {}", ref->value);
  }
  if (ref && ref->value != update.old_value) {
    return fmt::format("stale info: the ref is at {} but expected {}", ref->value,
                       update.old_value);
  }
  if (!ref && !update.old_value.is_zero()) {
    return fmt::format("stale info: the ref does not exist but expected {}", update.old_value);
  }
  if (!ref && !update.new_value.is_zero()) {
    if (const auto other_name = find_conflicting_ref(state, repository.id, update.name)) {
      return fmt::format("the name conflicts with the existing ref {}", quote_text(*other_name));
    }
  }
  return std::nullopt;
}

// Adds a rejection for every update that has none.
std::vector<RefRejection> reject_all(const std::vector<RefRejection>& rejections,
                                     size_t update_count) {
  std::vector<RefRejection> all_rejections;
  all_rejections.reserve(update_count);
  for (size_t index = 0; index < update_count; ++index) {
    all_rejections.push_back({index, "atomic push failed"});
  }
  for (const RefRejection& rejection : rejections) {
    all_rejections[rejection.update_index] = rejection;
  }
  return all_rejections;
}

struct WriteResult {
  std::vector<RefRejection> rejections;
  bool has_changed = false;
  bool has_resent_update = false;
};

WriteResult write_updates(State& state, const RepositoryRecord& repository,
                          const UpdateRefs& command) {
  ResendDetector resends(repository.id, command.author, command.push);
  const bool is_finalized = is_push_finalized(state, repository.id, command.push);
  WriteResult result;
  for (const size_t index : order_updates(command.updates)) {
    const RefUpdate& update = command.updates[index];
    if (resends.is_resent(state, update)) {
      result.has_resent_update = true;
    } else if (std::optional<std::string> reason = check_update(state, repository, update)) {
      result.rejections.push_back({index, std::move(*reason)});
    } else if (is_finalized) {
      result.rejections.push_back({index, "an earlier copy of the push was refused"});
    } else if (update.old_value != update.new_value) {
      write_ref(state, repository.id,
                {.name = update.name,
                 .old_value = update.old_value,
                 .new_value = update.new_value,
                 .author = command.author,
                 .unix_time = command.unix_time},
                update.peeled_value, command.push.nonce);
      result.has_changed = true;
    }
  }
  return result;
}

void adopt_default_branch(const State& state, RepositoryRecord& repository) {
  for (const std::string_view name : kAdoptedBranchNames) {
    if (!repository.is_default_branch_final && find_ref(state, repository.id, name)) {
      repository.default_branch = name;
      repository.is_default_branch_final = true;
    }
  }
}

}  // namespace

std::vector<RefRejection> predict_rejections(State state, const RepositoryRecord& repository,
                                             std::vector<RefUpdate> updates) {
  UpdateRefs command;
  command.updates = std::move(updates);
  return write_updates(state, repository, command).rejections;
}

UpdateRefsResult UpdateRefs::apply(State& state) const {
  RepositoryRecord repository = get_live_repository(state, repository_id);
  if (!repository.accepts_epoch(epoch)) {
    return {.is_epoch_stale = true};
  }
  if (lock_fence.is_outdated(state, repository_id, author)) {
    return {.is_check_outdated = true};
  }
  const std::optional<State> initial_state = is_atomic ? std::optional(state) : std::nullopt;
  auto [rejections, has_changed, has_resent_update] = write_updates(state, repository, *this);
  if (initial_state && !rejections.empty()) {
    state = *initial_state;
    return {.rejections = reject_all(rejections, updates.size())};
  }
  if (has_changed || updates.empty()) {
    std::vector<SegmentRecord> stamped_segments = segments;
    for (SegmentRecord& segment : stamped_segments) {
      segment.upload_clock_ms =
          has_changed ? std::nullopt : std::optional(get_retention_clock_ms(state));
    }
    add_segments(state, repository, stamped_segments);
    adopt_default_branch(state, repository);
    repository.refs_version = state.allocate_id();
    put_repository(state, repository);
  }
  // A late copy of a push may name a lock that its author took after the first copy.
  if (rejections.empty() && (has_changed || !has_resent_update)) {
    ReleaseLocks{repository_id, released_lock_ids}.apply(state);
  }
  std::ranges::sort(rejections, {}, &RefRejection::update_index);
  return {.rejections = std::move(rejections)};
}

}  // namespace weir::replication
