#pragma once

#include <cstdint>
#include <vector>

#include "bench/engine/generator/layout.h"
#include "bench/engine/generator/plan.h"
#include "bench/engine/generator/tree_planner.h"
#include "bench/engine/random.h"

namespace weir::bench {

// The files of one working tree: draws them by popularity, and adds, edits, renames and deletes
// them. Files are named by their index in `Plan::files`.
class FilePlanner {
 public:
  // Creates the layout and the initial files in `plan`. The arguments must outlive this object.
  FilePlanner(const Shape& shape, Random& random, Plan& plan);

  // Returns the distinct files of one commit: popular ones and their neighbours.
  std::vector<uint32_t> draw_related_files();

  // Returns `count` distinct files, drawn uniformly.
  std::vector<uint32_t> draw_uniform_files(size_t count);

  // Returns the version of `file` in the working tree, or kNone if it has been deleted.
  uint32_t get_version(uint32_t file) const;
  void set_version(uint32_t file, uint32_t version);

  // Puts a new version of `file` in the working tree.
  void edit_file(uint32_t file);

  // Moves a random file to another directory, without changing its content.
  void rename_file();

  // Moves a random directory below the modules to another parent, so that profiles stay valid.
  void move_directory();

  // Deletes a random file and adds one, which inherits its popularity.
  void replace_file();

  // Returns the version of the root directory for the current working tree.
  uint32_t record_snapshot() { return tree_.record_snapshot(); }

 private:
  uint32_t add_file(uint32_t directory, FileKind kind);
  void link_file(uint32_t file, uint32_t directory, uint32_t version);
  uint32_t draw_leaf();
  uint32_t draw_neighbour(uint32_t file);
  uint32_t& draw_movable_file();

  const Shape& shape_;
  Random& random_;
  Plan& plan_;
  TreePlanner tree_;
  Layout layout_;
  // Indexed by file. The last location of a deleted file is kept, and is absent in `tree_`.
  std::vector<EntryLocation> locations_;
  // The files that exist, most popular first.
  std::vector<uint32_t> text_files_;
  std::vector<uint32_t> art_files_;
};

}  // namespace weir::bench
