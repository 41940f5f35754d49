#pragma once

#include <algorithm>
#include <iterator>
#include <span>

#include "client/fetch/object_fetcher.h"
#include "wire/promises.h"

namespace weir::client {

// The distinct values of the remote-tracking refs, and of the tags that came from the remote.
// The remote promised everything that these reach.
std::vector<git::ObjectId> list_remote_tips(LocalRepository& repository);

// The last fetched values of the remote's refs that no refspec maps to a remote-tracking ref, such
// as the other branches of a shallow workspace. A plain fetch does not refresh them, so each counts
// only until its promise expires. Its commit may be absent.
std::vector<git::ObjectId> list_untracked_tips(LocalRepository& repository);

// The few remote tips that local work usually rests on: the remote's default branch, and the
// upstream and the namesake of each local branch.
std::vector<git::ObjectId> list_upstream_tips(LocalRepository& repository);

// Runs `find`, which takes tips of the remote and returns the local work that they do not cover. It
// reads all other tips only if the upstream tips leave something uncovered.
auto find_uncovered_work(LocalRepository& repository, const auto& find) {
  if (auto work = find(list_upstream_tips(repository)); work.empty()) {
    return work;
  }
  std::vector<git::ObjectId> tips = list_remote_tips(repository);
  std::ranges::copy(list_untracked_tips(repository), std::back_inserter(tips));
  return find(tips);
}

// Asks the server for the sizes of any number of `blobs`, and for what `tips` reach.
wire::Survey survey_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                          const std::vector<git::ObjectId>& tips,
                          std::span<const git::ObjectId> blobs);

}  // namespace weir::client
