#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/engine/generator/shape.h"
#include "bench/engine/generator/tree_planner.h"
#include "bench/engine/random.h"

namespace weir::bench {

// The directories of a generated repository: area/module/component/leaf.
struct Layout {
  // The root and every directory below it by ascending depth, without those under `.weir`.
  std::vector<uint32_t> directories;
  std::vector<uint32_t> leaves;
  // The directories at the shape's `module_depth`, from which profiles are made.
  std::vector<std::string> module_paths;
};

// Adds directories to `tree` so that each leaf gets about `shape.files_per_leaf` files.
Layout plan_layout(const Shape& shape, Random& random, TreePlanner& tree);

// Adds the sparse profiles under .weir/profiles to `tree`, and their contents to `files`:
// `team-NN` selects about 3% of the modules and `area-NN` about 25%. All share the first module.
void plan_profiles(const Layout& layout, Random& random, TreePlanner& tree,
                   std::vector<PlannedFile>& files);

}  // namespace weir::bench
