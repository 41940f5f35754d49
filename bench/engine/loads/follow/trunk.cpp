#include "bench/engine/loads/follow/trunk.h"

#include <algorithm>

namespace weir::bench {
namespace {

constexpr size_t kMaxCommitCount = 100'000;
const std::string kTrunkRef = "refs/heads/" + kTrunkBranch;

}  // namespace

Trunk::Trunk(const SourceRepository& source, const Deployment& deployment, size_t commits_per_push)
    : source_(source), deployment_(deployment) {
  const std::vector<git::ObjectId> all_commits =
      source.list_first_parents(source.resolve_commit("HEAD^"), kMaxCommitCount);
  for (size_t index = 0; index < all_commits.size(); index += commits_per_push) {
    commits_.push_back(all_commits[index]);
  }
  std::ranges::reverse(commits_);
  for (size_t position = 0; position < commits_.size(); ++position) {
    positions_[commits_[position]] = position;
  }
}

size_t Trunk::get_position(const git::ObjectId& commit) const {
  const auto entry = positions_.find(commit);
  if (entry == positions_.end()) {
    throw Error(ErrorCode::corruption, "{} was never pushed to the trunk", commit);
  }
  return entry->second;
}

void Trunk::push_commit(size_t position) const {
  source_.push_refs(deployment_.get_repository_url(position),
                    {fmt::format("{}:{}", get_commit(position), kTrunkRef)});
}

std::optional<size_t> Trunk::poll_position(SmartHttpClient& client) {
  const RefMap refs = client.list_refs(kTrunkRef);
  if (!refs.contains(kTrunkRef)) {
    return std::nullopt;
  }
  const size_t position = get_position(refs.at(kTrunkRef));
  const std::scoped_lock lock(mutex_);
  arrival_times_.resize(std::max(arrival_times_.size(), position + 1), Clock::now());
  return position;
}

Clock::time_point Trunk::get_arrival_time(size_t position) const {
  const std::scoped_lock lock(mutex_);
  return position < arrival_times_.size() ? arrival_times_[position] : Clock::now();
}

}  // namespace weir::bench
