#include "client/fetch/haves.h"

#include <algorithm>

#include "client/store/promisor_objects.h"
#include "client/store/reflog.h"
#include "util/algorithm.h"

namespace weir::client {
namespace {

// About 400 entries.
constexpr uint64_t kMaxOfferedReflogBytes = 64 * kKibibyte;

void add_remote_tips(const LocalRepository& repository, std::vector<git::ObjectId>& tips) {
  const RefStore& refs = repository.get_refs();
  const std::string prefix = fmt::format("refs/remotes/{}/", repository.get_remote_name());
  if (const std::optional<git::ObjectId> default_branch = refs.resolve(prefix + "HEAD")) {
    tips.push_back(*default_branch);
  } else {
    std::ranges::transform(refs.list(prefix), std::back_inserter(tips), &LocalRef::id);
  }
}

// Adds HEAD, and keeps the candidates that are in promisor packs.
std::vector<git::ObjectId> select_haves(LocalRepository& repository,
                                        std::vector<git::ObjectId> haves) {
  if (const std::optional<git::ObjectId> head = repository.get_refs().resolve("HEAD")) {
    haves.push_back(*head);
  }
  sort_and_deduplicate(haves);
  repository.get_objects().refresh();
  const PromisorObjects promisor_objects(repository.get_objects());
  std::erase_if(haves, [&](const git::ObjectId& id) { return !promisor_objects.contains(id); });
  return haves;
}

}  // namespace

std::vector<git::ObjectId> prepare_haves(LocalRepository& repository,
                                         std::vector<git::ObjectId> remote_tips,
                                         std::span<const git::ObjectId> local_tips) {
  std::vector<git::ObjectId> candidates = std::move(remote_tips);
  add_remote_tips(repository, candidates);
  copy_pushed_objects(repository.get_objects(), candidates);
  candidates.insert(candidates.end(), local_tips.begin(), local_tips.end());
  if (repository.is_shallow()) {
    std::ranges::copy(list_reflog_ids(repository.get_directory(), "HEAD", kMaxOfferedReflogBytes),
                      std::back_inserter(candidates));
  }
  return select_haves(repository, std::move(candidates));
}

std::vector<git::ObjectId> list_haves(LocalRepository& repository) {
  std::vector<git::ObjectId> candidates;
  add_remote_tips(repository, candidates);
  return select_haves(repository, std::move(candidates));
}

}  // namespace weir::client
