#include "git/replay.h"

#include <absl/container/btree_map.h>

#include "git/ancestor_memory.h"
#include "git/tree_diff.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::git {
namespace {

using OptionalEntry = std::optional<TreeEntry>;

// Bounds the work for trees that name one subtree many times.
constexpr size_t kMaxMergedDirectoryCount = 1'000'000;

bool is_tree(const OptionalEntry& entry) {
  return entry && entry->is_tree();
}

// The entries of one name.
struct EntryChange {
  OptionalEntry old_entry;
  OptionalEntry new_entry;
  OptionalEntry current;  // In the tree onto which the change is replayed.
};

class TreeReplay {
 public:
  TreeReplay(ObjectOverlay& objects, ReplayConflicts& conflicts, EqualChange equal_change)
      : objects_(objects),
        conflicts_(conflicts),
        equal_change_(equal_change),
        zero_id_(objects.get_algorithm()) {}

  // A zero id stands for a directory that is absent or empty.
  ObjectId merge_directory(const ObjectId& old_tree, const ObjectId& new_tree, const ObjectId& onto,
                           const std::string& prefix) {
    check_directory_path(prefix);
    const size_t depth = std::ranges::count(prefix, '/');
    check_tree_depth(depth);
    if (++directory_count_ > kMaxMergedDirectoryCount) {
      throw Error(ErrorCode::limit_exceeded, "a commit changes more than {} directories",
                  kMaxMergedDirectoryCount);
    }
    const Bytes old_content = read_tree(old_tree);
    const Bytes new_content = read_tree(new_tree);
    const Bytes onto_content = read_tree(onto);
    absl::btree_map<std::string_view, EntryChange> changes;
    diff_tree_entries(objects_.get_algorithm(), old_content, new_content,
                      [&](const TreeEntry* old_entry, const TreeEntry* new_entry) {
                        EntryChange& change = changes[(old_entry ? old_entry : new_entry)->name];
                        set_entry(change.old_entry, old_entry, prefix);
                        set_entry(change.new_entry, new_entry, prefix);
                      });
    std::vector<TreeEntry> entries;
    for (const TreeEntry& entry : TreeView(objects_.get_algorithm(), onto_content)) {
      if (const auto change = changes.find(entry.name); change != changes.end()) {
        set_entry(change->second.current, &entry, prefix);
      } else {
        entries.push_back(entry);
      }
    }
    ancestor_memory_.enter_directory(
        depth, old_content.size() + new_content.size() + onto_content.size() +
                   (changes.size() * sizeof(EntryChange)) + (entries.size() * sizeof(TreeEntry)));
    for (const auto& [name, change] : changes) {
      if (const OptionalEntry entry = merge_entry(change, prefix + std::string(name))) {
        entries.push_back(*entry);
      }
    }
    return entries.empty() ? zero_id_
                           : objects_.add_object(ObjectType::tree, build_tree(std::move(entries)));
  }

 private:
  Bytes read_tree(const ObjectId& id) const {
    return id.is_zero() || id == get_empty_tree_id(id.get_algorithm())
               ? Bytes()
               : objects_.read(id, ObjectType::tree);
  }

  // Only a malformed tree has a name twice.
  void set_entry(OptionalEntry& slot, const TreeEntry* entry, const std::string& prefix) {
    if (entry != nullptr && std::exchange(slot, *entry)) {
      add_conflict(prefix + std::string(entry->name));
    }
  }

  ObjectId get_id(const OptionalEntry& entry) const { return entry ? entry->id : zero_id_; }

  OptionalEntry merge_entry(const EntryChange& change, const std::string& path) {
    const auto& [old_entry, new_entry, current] = change;
    if (current == old_entry || (current == new_entry && equal_change_ == EqualChange::accepted)) {
      return new_entry;
    }
    if ((old_entry && !is_tree(old_entry)) || (new_entry && !is_tree(new_entry))) {
      add_conflict(path);
    } else if (is_tree(current)) {
      TreeEntry merged = *current;
      merged.id = merge_directory(get_id(old_entry), get_id(new_entry), current->id, path + '/');
      return merged.id.is_zero() ? std::nullopt : OptionalEntry(merged);
    } else {
      add_conflicts_below(change, path);
    }
    return current;
  }

  void add_conflicts_below(const EntryChange& change, const std::string& path) {
    bool has_file = false;
    diff_trees(objects_, get_id(change.old_entry), get_id(change.new_entry),
               [&](const TreeChange& below) {
                 if (!below.is_tree()) {
                   add_conflict(fmt::format("{}/{}", path, below.path));
                   has_file = true;
                 }
                 return !conflicts_.has_more;
               });
    if (!has_file) {
      add_conflict(path);
    }
  }

  void add_conflict(std::string path) {
    if (conflicts_.paths.size() < ReplayConflicts::kMaxPathCount) {
      conflicts_.paths.insert(std::move(path));
    } else if (!conflicts_.paths.contains(path)) {
      conflicts_.has_more = true;
    }
  }

  ObjectOverlay& objects_;
  ReplayConflicts& conflicts_;
  const EqualChange equal_change_;
  const ObjectId zero_id_;
  size_t directory_count_ = 0;
  AncestorMemory ancestor_memory_;
};

// Up to and including the line feed of the last header.
ByteView get_headers(ByteView commit) {
  const size_t end = commit.find("\n\n");
  return end == ByteView::npos ? commit : commit.substr(0, end + 1);
}

// Replaces the bytes from `start` up to the next of `terminators`.
void replace_field(Bytes& headers, size_t start, std::string_view terminators,
                   const std::string& value) {
  headers.replace(start, headers.find_first_of(terminators, start) - start, value);
}

}  // namespace

ObjectId replay_tree(ObjectOverlay& objects, const ObjectId& old_tree, const ObjectId& new_tree,
                     const ObjectId& onto, ReplayConflicts& conflicts, EqualChange equal_change) {
  if (old_tree == new_tree || old_tree == onto) {
    return old_tree == onto ? new_tree : onto;
  }
  const ObjectId tree =
      TreeReplay(objects, conflicts, equal_change).merge_directory(old_tree, new_tree, onto, "");
  return tree.is_zero() ? objects.add_object(ObjectType::tree, {}) : tree;
}

bool is_signed_commit(ByteView commit) {
  return get_headers(commit).find("\ngpgsig") != ByteView::npos;
}

Bytes rewrite_commit(ByteView commit, const ObjectId& tree, const ObjectId& first_parent,
                     int64_t unix_time) {
  constexpr std::string_view kTreeHeader = "tree ";
  constexpr std::string_view kParentHeader = "\nparent ";
  Bytes headers(get_headers(commit));
  const ByteView message = commit.substr(headers.size());
  replace_field(headers, kTreeHeader.size(), "\n", tree.to_hex());
  replace_field(headers, headers.find(kParentHeader) + kParentHeader.size(), "\n",
                first_parent.to_hex());
  // Git's walks assume that a commit is no older than its parents.
  if (const size_t line = headers.find("\ncommitter "); line != Bytes::npos) {
    const size_t email_end = headers.rfind("> ", headers.find('\n', line + 1));
    if (email_end != Bytes::npos && email_end > line) {
      replace_field(headers, email_end + 2, " \n", std::to_string(unix_time));
    }
  }
  return headers.append(message);
}

}  // namespace weir::git
