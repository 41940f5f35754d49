#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "bench/engine/generator/plan.h"

namespace weir::bench {

// Where an entry is in a plan.
struct EntryLocation {
  uint32_t directory = kNone;
  uint32_t entry = kNone;
};

// One mutable directory tree that records its changes as the `PlannedDirectory` events of a plan.
class TreePlanner {
 public:
  static constexpr uint32_t kRoot = 0;

  // Adds the root to `directories`, which must be empty and outlive this object.
  explicit TreePlanner(std::vector<PlannedDirectory>& directories);

  // Returns the new directory's index. The caller must keep at least one entry in it.
  uint32_t add_directory(uint32_t parent, std::string name);

  // Adds an entry for `file`, absent until `set_version` is called.
  EntryLocation add_file(uint32_t directory, std::string name, uint32_t file);

  // Makes `directory` a sibling of `sibling`, which has the same depth and may be `directory`.
  // Its name becomes `name_prefix` with a unique number.
  void move_directory(uint32_t directory, uint32_t sibling, std::string_view name_prefix);

  uint32_t get_version(EntryLocation location) const;
  void set_version(EntryLocation location, uint32_t version);

  // Records the directories that changed and returns the root's version. A directory that has
  // returned to an earlier state reuses that version, so a pack never has a tree twice.
  uint32_t record_snapshot();

 private:
  struct DirectoryState {
    EntryLocation location_in_parent;
    std::vector<uint32_t> entry_versions;
    // The XOR of a 64-bit hash of each present entry's (directory, entry, version).
    uint64_t fingerprint = 0;
    bool is_changed = false;
  };

  EntryLocation add_entry(uint32_t directory, PlannedEntry entry);
  uint32_t record_directory(uint32_t directory);

  std::vector<PlannedDirectory>& directories_;
  std::vector<DirectoryState> states_;
  std::vector<std::vector<uint32_t>> changed_by_depth_;
  absl::flat_hash_map<uint64_t, uint32_t> version_by_fingerprint_;
};

}  // namespace weir::bench
