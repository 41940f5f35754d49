#include "server/push/update_check.h"

#include <algorithm>

#include "git/commit.h"
#include "git/ref_name.h"

namespace weir::server {
namespace {

using replication::RefRejection;
using replication::RefUpdate;

constexpr int kMaxTagDepth = 1000;

git::ObjectId peel_tag(const storage::IngestedPack& pack, git::ObjectId id) {
  for (int depth = 0; depth < kMaxTagDepth; ++depth) {
    const storage::ContentPointer content = pack.read_content(id);
    const git::Tag tag = git::parse_tag(id.get_algorithm(), *content);
    if (tag.target_type != git::ObjectType::tag) {
      return tag.target;
    }
    id = tag.target;
  }
  throw Error(ErrorCode::invalid_input, "tags are nested more than {} deep", kMaxTagDepth);
}

// Returns `update` with its peeled value. Throws invalid_input with the reason for a refusal.
RefUpdate check_update(RefUpdate update, const storage::IngestedPack& pack,
                       git::HashAlgorithm algorithm) {
  git::check_ref_name(update.name);
  if (update.old_value.get_algorithm() != algorithm ||
      update.new_value.get_algorithm() != algorithm) {
    throw Error(ErrorCode::invalid_input, "the repository's object format is {}",
                git::to_string(algorithm));
  }
  update.peeled_value.reset();
  if (update.new_value.is_zero()) {
    return update;
  }
  const std::optional<git::ObjectType> type = pack.find_type(update.new_value);
  if (!type) {
    throw Error(ErrorCode::invalid_input, "missing necessary objects: {} was not sent",
                update.new_value);
  }
  if (update.name.starts_with("refs/heads/") && *type != git::ObjectType::commit) {
    throw Error(ErrorCode::invalid_input, "a branch must name a commit, but {} is a {}",
                update.new_value, git::to_string(*type));
  }
  if (*type == git::ObjectType::tag) {
    update.peeled_value = peel_tag(pack, update.new_value);
  }
  return update;
}

CheckedUpdates reject_remaining_updates(const CheckedUpdates& checked) {
  std::vector<RefRejection> rejections;
  rejections.reserve(checked.accepted.size());
  for (size_t index = 0; index < checked.accepted.size(); ++index) {
    rejections.push_back({index, "atomic push failed"});
  }
  return {.rejections = checked.merge_rejections(rejections)};
}

}  // namespace

std::vector<RefRejection> CheckedUpdates::merge_rejections(
    const std::vector<RefRejection>& later_rejections) const {
  std::vector<RefRejection> merged = rejections;
  for (const RefRejection& rejection : later_rejections) {
    merged.push_back({accepted_indexes.at(rejection.update_index), rejection.reason});
  }
  std::ranges::sort(merged, {}, &RefRejection::update_index);
  return merged;
}

CheckedUpdates check_updates(const PushRequest& request, const storage::IngestedPack& pack,
                             git::HashAlgorithm algorithm) {
  CheckedUpdates checked;
  for (size_t index = 0; index < request.updates.size(); ++index) {
    try {
      checked.accepted.push_back(check_update(request.updates[index], pack, algorithm));
      checked.accepted_indexes.push_back(index);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::invalid_input) {
        throw;
      }
      checked.rejections.push_back({index, error.what()});
    }
  }
  if (request.is_atomic && !checked.rejections.empty()) {
    return reject_remaining_updates(checked);
  }
  return checked;
}

}  // namespace weir::server
