// The messages about local work that a checkout would overwrite.

#pragma once

#include <string>
#include <vector>

#include "client/workspace/checkout/file_change.h"

namespace weir::client {

// Returns a sorted list, with one line for each path and kind of `conflicts`.
std::string format_conflicts(std::vector<Conflict> conflicts);

// Throws conflict, with that list and the remedy, unless `conflicts` is empty.
void check_no_conflicts(const std::vector<Conflict>& conflicts);

}  // namespace weir::client
