#pragma once

#include "server/node/config_table.h"
#include "server/preload/preload_options.h"

namespace weir::server {

// Reads the table `preload`, which only an edge may have.
PreloadOptions read_preload_options(ConfigTable& table, bool is_edge);

}  // namespace weir::server
