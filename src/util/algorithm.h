#pragma once

#include <algorithm>
#include <vector>

namespace weir {

template <typename Element>
void sort_and_deduplicate(std::vector<Element>& elements) {
  std::ranges::sort(elements);
  elements.erase(std::ranges::unique(elements).begin(), elements.end());
}

}  // namespace weir
