// Fetches commits, trees and tags, and the blobs that a filter keeps.

#pragma once

#include <functional>

#include "client/sources/fetch_context.h"
#include "client/transport/progress.h"
#include "git/object.h"
#include "wire/history.h"

namespace weir::client {

class ObjectStore;

struct HistoryFetchResult {
  uint64_t object_count = 0;
  uint64_t byte_count = 0;
};

// Each may be empty.
struct HistoryFetchHooks {
  // Sees each plan before any of its objects is stored.
  std::function<void(const wire::HistoryPlan&)> accept_plan;
  // Reads a tree of a have that the store lacks, as the base of a delta. Many threads call it.
  std::function<std::optional<git::Object>(const git::ObjectId&)> read_tree;
  // For haves that the store lacks. It gets the wants and what the received objects refer to, and
  // stores those that it has, each with all that it reaches. Incomplete history is then not
  // requested again, since those haves are the likely cause.
  std::function<void(std::span<const git::ObjectId>)> import_objects;
};

// Stores everything that is reachable from `request.wants`, is not reachable from `request.haves`
// and passes `request.filter`. The haves must be complete in `store`: pass the remote-tracking
// refs. Nothing becomes visible in `store` until every object is verified and every commit and tree
// that the new objects refer to, and that the filter keeps, is present. It changes no ref.
// Throws expired or not_found if the cluster lacks a want.
HistoryFetchResult download_reachable_objects(FetchContext& context, ObjectStore& store,
                                              const wire::HistoryRequest& request,
                                              TransferProgress& progress,
                                              const HistoryFetchHooks& hooks = {});

}  // namespace weir::client
