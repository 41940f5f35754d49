#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "platform/file.h"

namespace weir::bench {

struct FloorStreamOptions {
  Path source;
  Path output_directory;
  std::string target;
  // Full commit ids. The stripes lead from the first one to `target`.
  std::vector<std::string> bases;
  size_t stripe_count = 4;
};

// Writes the streams of bench/floor/stream_format.h: "stripe-N" for each stripe, and one that is
// named by each base. Throws invalid_input if a changed entry is not a regular file.
nlohmann::json write_floor_streams(const FloorStreamOptions& options);

}  // namespace weir::bench
