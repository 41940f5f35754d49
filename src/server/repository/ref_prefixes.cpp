#include "server/repository/ref_prefixes.h"

#include <algorithm>

namespace weir::server {

std::vector<std::string> normalize_ref_prefixes(std::vector<std::string> prefixes) {
  std::ranges::sort(prefixes);
  std::vector<std::string> disjoint;
  for (std::string& prefix : prefixes) {
    if (disjoint.empty() || !prefix.starts_with(disjoint.back())) {
      disjoint.push_back(std::move(prefix));
    }
  }
  return disjoint.empty() ? std::vector<std::string>{""} : disjoint;
}

}  // namespace weir::server
