#pragma once

#include <string>
#include <vector>

#include "util/bytes.h"

namespace weir::server {

struct PreloadedBranch {
  std::string repository;
  std::string name;                   // Without "refs/heads/".
  std::vector<std::string> profiles;  // None means every file.
};

struct PreloadOptions {
  std::vector<PreloadedBranch> branches;
  uint64_t bytes_per_second = 4 * kMebibyte;
};

}  // namespace weir::server
