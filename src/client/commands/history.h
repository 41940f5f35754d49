// The history of paths, which the server answers (docs/users/history.md). Nothing is stored.

#pragma once

#include <nlohmann/json.hpp>

#include "client/fetch/object_fetcher.h"

namespace weir::client {

struct HistoryQuery {
  // A revision of the workspace, or else a branch or tag of the server. Local commits are replaced
  // by the newest commit below them that the server has, with a warning.
  std::string revision = "HEAD";
  std::string path;  // From the root of the working tree.
};

struct PathLogOptions {
  bool follows_renames = true;
  uint64_t max_commit_count = UINT64_MAX;
};

// Passes each page of commits, which is an array of the items in docs/users/browse-api.md, to
// `handle_page`. Throws not_found if no commit has ever had the path.
void read_log(LocalRepository& repository, ObjectFetcher& fetcher, const HistoryQuery& query,
              const PathLogOptions& options,
              absl::FunctionRef<void(const nlohmann::json& items)> handle_page);

struct Blame {
  nlohmann::json description;  // As in docs/users/browse-api.md.
  Bytes text;                  // Of the version that it describes.
};

Blame read_blame(LocalRepository& repository, ObjectFetcher& fetcher, const HistoryQuery& query);

}  // namespace weir::client
