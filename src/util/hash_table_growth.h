#pragma once

#include <algorithm>
#include <cstddef>

namespace weir {

// Abseil's hash tables record their new capacity before they allocate it, so std::bad_alloc leaves
// them corrupt. Call this before each insertion into a table that outlives the failure. It throws
// and leaves `table` unchanged, or ensures that one insertion does not grow it.
template <typename Table>
void reserve_next_slot(Table& table) {
  // Abseil grows a table with erased slots from a load of 25/32, or always up to a capacity of 16.
  constexpr size_t kMinCapacity = 31;
  if (table.capacity() >= kMinCapacity && table.size() * 4 < table.capacity() * 3) {
    return;
  }
  // Unlike reserve(), a constructor that throws leaves nothing to destroy.
  Table larger(std::max(kMinCapacity, (2 * table.capacity()) + 1), table.hash_function(),
               table.key_eq());
  larger.insert(table.begin(), table.end());
  table.swap(larger);
}

}  // namespace weir
