#pragma once

#include "graph/object_selection.h"
#include "wire/history.h"

namespace weir::server {

// Limits `selection`, whose wants and haves are set, as `request` asks. The cost follows the
// commits that are selected and those that the client has, not the history below them.
wire::BoundaryChange limit_selection(const storage::ObjectReader& reader,
                                     graph::HistoryIndex& history,
                                     const wire::ShallowRequest& request,
                                     graph::SelectionRequest& selection);

}  // namespace weir::server
