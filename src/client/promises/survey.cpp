#include "client/promises/survey.h"

#include <algorithm>

#include "client/store/promise_ledger.h"
#include "client/workspace/history/tracking.h"
#include "util/algorithm.h"

namespace weir::client {

std::vector<git::ObjectId> list_remote_tips(LocalRepository& repository) {
  std::vector<git::ObjectId> tips;
  for (const Refspec& refspec : read_refspecs(repository)) {
    for (const LocalRef& ref : repository.get_refs().list(refspec.get_destination_prefix())) {
      tips.push_back(ref.id);
    }
  }
  // A local tag on a fetched commit is in no promise, so the ledger decides.
  for (const Promise& promise : read_promises(repository.get_directory())) {
    if (promise.ref.starts_with(kTagPrefix)) {
      tips.push_back(promise.tip);
    }
  }
  sort_and_deduplicate(tips);
  return tips;
}

std::vector<git::ObjectId> list_untracked_tips(LocalRepository& repository) {
  const std::vector<Refspec> refspecs = read_refspecs(repository);
  const int64_t now = get_unix_time();
  std::vector<git::ObjectId> tips;
  for (const Promise& promise : read_promises(repository.get_directory())) {
    if (!promise.ref.empty() && promise.expiry_time >= now &&
        !find_tracking_ref(refspecs, promise.ref)) {
      tips.push_back(promise.tip);
    }
  }
  return tips;
}

std::vector<git::ObjectId> list_upstream_tips(LocalRepository& repository) {
  const RefStore& refs = repository.get_refs();
  const std::vector<Refspec> refspecs = read_refspecs(repository);
  std::vector<git::ObjectId> tips;
  const auto add_tip = [&](const std::optional<std::string>& name) {
    if (const std::optional<git::ObjectId> id = name ? refs.resolve(*name) : std::nullopt) {
      tips.push_back(*id);
    }
  };
  add_tip(fmt::format("refs/remotes/{}/HEAD", repository.get_remote_name()));
  for (const LocalRef& branch : refs.list(kBranchPrefix)) {
    add_tip(find_tracking_ref(refspecs, branch.name));
    if (const std::optional<std::string> upstream = find_upstream(repository, branch.name)) {
      add_tip(find_tracking_ref(refspecs, *upstream));
    }
  }
  sort_and_deduplicate(tips);
  return tips;
}

wire::Survey survey_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                          const std::vector<git::ObjectId>& tips,
                          std::span<const git::ObjectId> blobs) {
  wire::Survey survey;
  do {
    const auto batch = blobs.first(std::min(blobs.size(), wire::kMaxSurveyedBlobs));
    blobs = blobs.subspan(batch.size());
    const Bytes body =
        wire::SurveyRequest{repository.get_algorithm(), tips, {batch.begin(), batch.end()}}
            .encode();
    const auto part = fetcher.get_remote().download_message<wire::Survey>(
        {.endpoint = std::string(wire::kSurveyEndpoint), .body = body});
    if (part.blobs.size() != batch.size()) {
      throw Error(ErrorCode::corruption, "the survey describes {} blobs instead of {}",
                  part.blobs.size(), batch.size());
    }
    survey.reachable_count = part.reachable_count;
    survey.reachable_bytes = part.reachable_bytes;
    survey.blobs.insert(survey.blobs.end(), part.blobs.begin(), part.blobs.end());
  } while (!blobs.empty());
  return survey;
}

}  // namespace weir::client
