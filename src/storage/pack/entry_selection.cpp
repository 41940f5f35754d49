#include "storage/pack/entry_selection.h"

#include <absl/container/flat_hash_map.h>

namespace weir::storage {

std::vector<EntrySelection> select_entries(const ObjectReader& reader, const ObjectSet& objects) {
  absl::flat_hash_map<const Segment*, size_t> positions;
  std::vector<std::pair<const Segment*, ObjectSetBuilder>> builders;
  size_t position = 0;
  for (const Ordinal ordinal : objects) {
    const EntryLocation location = reader.locate(ordinal);
    if (builders.empty() || builders[position].first != location.segment) {
      position = positions.try_emplace(location.segment, builders.size()).first->second;
      if (position == builders.size()) {
        builders.emplace_back(location.segment, ObjectSetBuilder());
      }
    }
    builders[position].second.add(location.index);
  }
  std::vector<EntrySelection> selections;
  selections.reserve(builders.size());
  for (auto& [segment, builder] : builders) {
    selections.push_back({segment, builder.finish()});
  }
  return selections;
}

}  // namespace weir::storage
