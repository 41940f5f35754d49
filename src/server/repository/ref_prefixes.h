#pragma once

#include <string>
#include <vector>

namespace weir::server {

// Sorts `prefixes` and drops each one that extends another, so that their refs are disjoint and in
// order. No prefix at all means every ref, and gives the empty prefix.
std::vector<std::string> normalize_ref_prefixes(std::vector<std::string> prefixes);

}  // namespace weir::server
