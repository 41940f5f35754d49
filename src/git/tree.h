// Tree objects. Parsed entries point into the tree's content, which must outlive them.

#pragma once

#include <iterator>
#include <vector>

#include "git/object.h"

namespace weir::git {

inline constexpr uint32_t kModeTree = 0040000;
inline constexpr uint32_t kModeFile = 0100644;
inline constexpr uint32_t kModeExecutable = 0100755;
inline constexpr uint32_t kModeSymlink = 0120000;
inline constexpr uint32_t kModeGitlink = 0160000;

// The deepest directory nesting that any walk follows. It is Git's default core.maxTreeDepth.
inline constexpr size_t kMaxTreeDepth = 2048;
// The longest directory path that any walk builds. It is twice Linux's PATH_MAX.
inline constexpr size_t kMaxDirectoryPathBytes = 8192;

// These throw limit_exceeded past the two limits above. The root directory has depth 0.
void check_tree_depth(size_t depth);
void check_directory_path(std::string_view path);

struct TreeEntry {
  uint32_t mode = 0;  // One of the five constants: a parsed 0100664 becomes kModeFile, as in Git.
  std::string_view name;
  ObjectId id;

  bool is_tree() const { return mode == kModeTree; }
  // A submodule entry. Its id names a commit of another repository.
  bool is_gitlink() const { return mode == kModeGitlink; }
  // A file or a symbolic link.
  bool is_blob() const { return !is_tree() && !is_gitlink(); }

  bool operator==(const TreeEntry&) const = default;
};

// Parses the entry at the start of `remaining` and removes it from there. Throws invalid_input.
TreeEntry take_tree_entry(HashAlgorithm algorithm, ByteView& remaining);

// The entries of a tree: `for (const TreeEntry& entry : TreeView(algorithm, content))`.
// Advancing to a malformed entry throws invalid_input.
class TreeView {
 public:
  class Iterator {
   public:
    Iterator(HashAlgorithm algorithm, ByteView content)
        : algorithm_(algorithm), remaining_(content) {
      ++*this;
    }

    const TreeEntry& operator*() const { return entry_; }
    const TreeEntry* operator->() const { return &entry_; }
    bool operator==(std::default_sentinel_t) const { return is_at_end_; }
    Iterator& operator++() {
      is_at_end_ = remaining_.empty();
      if (!is_at_end_) {
        entry_ = take_tree_entry(algorithm_, remaining_);
      }
      return *this;
    }

   private:
    HashAlgorithm algorithm_;
    ByteView remaining_;
    TreeEntry entry_;
    bool is_at_end_ = false;
  };

  TreeView(HashAlgorithm algorithm, ByteView content) : algorithm_(algorithm), content_(content) {}

  Iterator begin() const { return {algorithm_, content_}; }
  std::default_sentinel_t end() const { return {}; }

  std::optional<TreeEntry> find(std::string_view name) const;

 private:
  HashAlgorithm algorithm_;
  ByteView content_;
};

// Git's entry order: by name, with the name of a tree compared as if it ended in '/'.
std::strong_ordering compare_tree_entries(const TreeEntry& left, const TreeEntry& right);

// The caller appends entries in the order of compare_tree_entries().
void append_tree_entry(Bytes& content, const TreeEntry& entry);

// Sorts `entries` and returns the content of their tree.
Bytes build_tree(std::vector<TreeEntry> entries);

// The tree with no entries. Git treats it as present in every repository.
ObjectId get_empty_tree_id(HashAlgorithm algorithm);

}  // namespace weir::git
