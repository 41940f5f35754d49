#pragma once

#include <span>

#include "client/fetch/object_fetcher.h"
#include "wire/promises.h"

namespace weir::client {

// The distinct values of the remote-tracking refs, and of the tags that came from the remote.
// The remote promised everything that these reach.
std::vector<git::ObjectId> list_remote_tips(LocalRepository& repository);

// The few of those that local work usually rests on: the remote's default branch, and the upstream
// and the namesake of each local branch.
std::vector<git::ObjectId> list_upstream_tips(LocalRepository& repository);

// Runs `find`, which takes tips of the remote and returns the local work that they do not cover. It
// reads every remote-tracking ref only if the upstream tips leave something uncovered.
auto find_uncovered_work(LocalRepository& repository, const auto& find) {
  auto work = find(list_upstream_tips(repository));
  return work.empty() ? work : find(list_remote_tips(repository));
}

// Asks the server for the sizes of any number of `blobs`, and for what `tips` reach.
wire::Survey survey_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                          const std::vector<git::ObjectId>& tips,
                          std::span<const git::ObjectId> blobs);

}  // namespace weir::client
