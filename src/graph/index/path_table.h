#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <memory_resource>
#include <string>
#include <tuple>

#include "util/append_only_array.h"

namespace weir::graph {

// A dense id for a path and its kind: a file and a directory with the same path have different ids.
using PathId = uint32_t;

inline constexpr PathId kRootPath = 0;
inline constexpr uint32_t kPathIdBits = 30;

// Every path that occurs in the history of one repository, as a tree of names.
//
// One thread at a time may call intern(). Any thread may read, at the same time, the paths that
// intern() has returned.
class PathTable {
 public:
  struct Entry {
    std::string_view name;
    PathId parent = kRootPath;  // Smaller than the path's own id, except for the root.
    uint16_t depth = 0;         // The number of components: 0 for the root.
    bool is_directory = true;
  };

  PathTable();

  // An exception leaves the table unchanged.
  PathId intern(PathId parent, std::string_view name, bool is_directory);

  const Entry& get_entry(PathId path) const { return entries_[path]; }
  // Returns the components joined by '/'.
  std::string get_text(PathId path) const;
  PathId get_count() const { return count_; }

 private:
  using Key = std::tuple<PathId, bool, std::string_view>;

  // Hashes and compares an id by its entry, so that `ids_` takes 5 bytes a slot and not 33.
  struct KeyLookup {
    using is_transparent = void;

    static Key get_key(const Key& key) { return key; }
    Key get_key(PathId path) const {
      const Entry& entry = (*entries)[path];
      return {entry.parent, entry.is_directory, entry.name};
    }
    size_t operator()(const auto& key) const { return absl::Hash<Key>()(get_key(key)); }
    bool operator()(const auto& left, const auto& right) const {
      return get_key(left) == get_key(right);
    }

    const AppendOnlyArray<Entry>* entries;
  };

  std::pmr::monotonic_buffer_resource names_;
  AppendOnlyArray<Entry> entries_;
  std::atomic<PathId> count_ = 1;  // The entries below it are complete.
  absl::flat_hash_set<PathId, KeyLookup, KeyLookup> ids_{0, KeyLookup{&entries_},
                                                         KeyLookup{&entries_}};
};

}  // namespace weir::graph
