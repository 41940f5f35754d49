// What a sync carries from the old index to the new one: staged changes and flags.

#pragma once

#include "client/store/local_repository.h"
#include "client/virtual/git/index_difference.h"
#include "client/workspace/checkout/plan.h"

namespace weir::client {

// Returns how the index differs from `head`. It reads the index file unless `status` describes it.
// Unless `is_forced`, it throws conflict for unmerged entries.
IndexOverlay read_index_overlay(LocalRepository& repository, const git::ObjectSource& trees,
                                const proto::MountStatus& status, const SelectedTree& head,
                                bool is_forced);

// Plans each path of `overlay` as a checkout of real files does. It sets the staged entries and the
// index changes of `request`, and returns the paths at which a staged change would be lost.
std::vector<std::string> carry_index_overlay(const git::ObjectSource& objects,
                                             const IndexOverlay& overlay,
                                             const PlanOptions& options,
                                             proto::SwitchRequest& request);

}  // namespace weir::client
