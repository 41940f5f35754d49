#pragma once

#include "client/commands/clone.h"

namespace weir::client {

// Turns the repository at `work_tree`, which has history and no files, into a mounted workspace at
// the head of `result`, and completes `result`. A failure removes the repository.
void mount_new_clone(const Path& work_tree, const CloneOptions& options, Progress& progress,
                     CloneResult& result);

// Finishes a clone with the same `options` that was killed in mount_new_clone(), and keeps the
// user's work in it. Returns nullopt if the destination is no such clone.
std::optional<CloneResult> resume_virtual_clone(const CloneOptions& options, Progress& progress);

}  // namespace weir::client
