#include "bench/engine/generator/tree_planner.h"

#include <algorithm>
#include <utility>

#include "bench/engine/random.h"

namespace weir::bench {
namespace {

uint64_t hash_entry(EntryLocation location, uint32_t version) {
  if (version == kNone) {
    return 0;
  }
  return Random::derive_seed((uint64_t{location.directory} << 32) | location.entry, version);
}

}  // namespace

TreePlanner::TreePlanner(std::vector<PlannedDirectory>& directories)
    : directories_(directories), states_(1), changed_by_depth_(1) {
  directories_.emplace_back();
}

uint32_t TreePlanner::add_directory(uint32_t parent, std::string name) {
  const auto index = static_cast<uint32_t>(directories_.size());
  const uint32_t depth = directories_[parent].depth + 1;
  const EntryLocation location =
      add_entry(parent, {.name = std::move(name), .is_directory = true, .child = index});
  directories_.emplace_back().depth = depth;
  states_.emplace_back().location_in_parent = location;
  changed_by_depth_.resize(std::max<size_t>(changed_by_depth_.size(), depth + 1));
  return index;
}

EntryLocation TreePlanner::add_file(uint32_t directory, std::string name, uint32_t file) {
  return add_entry(directory, {.name = std::move(name), .is_directory = false, .child = file});
}

void TreePlanner::move_directory(uint32_t directory, uint32_t sibling,
                                 std::string_view name_prefix) {
  const uint32_t parent = states_[sibling].location_in_parent.directory;
  std::string name = std::string(name_prefix) + std::to_string(directories_[parent].entries.size());
  EntryLocation& location = states_[directory].location_in_parent;
  const uint32_t version = get_version(location);
  set_version(location, kNone);
  location = add_entry(parent, {.name = std::move(name), .is_directory = true, .child = directory});
  set_version(location, version);
}

EntryLocation TreePlanner::add_entry(uint32_t directory, PlannedEntry entry) {
  std::vector<PlannedEntry>& entries = directories_[directory].entries;
  entries.push_back(std::move(entry));
  states_[directory].entry_versions.push_back(kNone);
  return {.directory = directory, .entry = static_cast<uint32_t>(entries.size() - 1)};
}

uint32_t TreePlanner::get_version(EntryLocation location) const {
  return states_[location.directory].entry_versions[location.entry];
}

void TreePlanner::set_version(EntryLocation location, uint32_t version) {
  DirectoryState& state = states_[location.directory];
  PlannedDirectory& directory = directories_[location.directory];
  const uint32_t old_version = std::exchange(state.entry_versions[location.entry], version);
  state.fingerprint ^= hash_entry(location, old_version) ^ hash_entry(location, version);
  directory.events.push_back({.entry = location.entry, .version = version});
  if (!std::exchange(state.is_changed, true)) {
    changed_by_depth_[directory.depth].push_back(location.directory);
  }
}

uint32_t TreePlanner::record_snapshot() {
  for (size_t depth = changed_by_depth_.size() - 1; depth > 0; --depth) {
    for (const uint32_t directory : changed_by_depth_[depth]) {
      set_version(states_[directory].location_in_parent, record_directory(directory));
    }
    changed_by_depth_[depth].clear();
  }
  changed_by_depth_[0].clear();
  return record_directory(kRoot);
}

uint32_t TreePlanner::record_directory(uint32_t directory) {
  DirectoryState& state = states_[directory];
  PlannedDirectory& planned = directories_[directory];
  state.is_changed = false;
  const auto [match, is_new] =
      version_by_fingerprint_.try_emplace(state.fingerprint, planned.version_count);
  if (is_new) {
    planned.events.emplace_back();
    ++planned.version_count;
  }
  return match->second;
}

}  // namespace weir::bench
