#pragma once

#include <map>

#include "client/virtual/tree/file_tree.h"
#include "platform/file_system.h"

namespace weir::client {

// The part of Linux between programs and a FileTree. It caches present and absent names until they
// are invalidated, opens files without a request, and after ESTALE repeats a call with a path once,
// with fresh look-ups. Failures throw std::system_error. Not thread-safe.
class SimulatedKernel {
 public:
  struct Inode {
    ~Inode() { tree.forget_node(id, reference_count); }

    FileTree& tree;
    NodeId id = 0;
    uint64_t reference_count = 0;
    std::map<std::string, std::shared_ptr<Inode>> entries;  // Null for an absent name.
  };
  using Descriptor = std::shared_ptr<Inode>;

  // `tree` must outlive the kernel and its descriptors.
  explicit SimulatedKernel(FileTree& tree) : tree_(tree), root_(add_reference(kRootNodeId)) {}

  // As open(2) with O_CREAT, after mkdir(2) of the parent.
  Descriptor open_file(const Path& path, bool truncates) {
    Descriptor file;
    retry_if_stale([&](bool revalidates) {
      file = root_;
      for (const Path& name : path.list_names()) {
        const mode_t type = name == path.filename() ? S_IFREG : S_IFDIR;
        const Descriptor directory = file;
        file = look_up(*directory, name, revalidates);
        if (!file) {
          file = add_reference(tree_.create_node(directory->id, name.string(), type | 0644).id);
          directory->entries[name] = file;
        }
      }
      if (truncates) {
        tree_.change_status(file->id, {.size = 0});
      }
    });
    return file;
  }

  // Returns null if the path is absent.
  Descriptor find_path(const Path& path, bool revalidates = false) {
    Descriptor inode = root_;
    for (const Path& name : path.list_names()) {
      inode = inode ? look_up(*inode, name, revalidates) : nullptr;
    }
    return inode;
  }

  std::optional<Bytes> read_file(const Path& path) {
    const Descriptor file = find_path(path);
    return file ? std::optional(tree_.read_file(file->id, 0, kMebibyte)) : std::nullopt;
  }

  void remove_file(const Path& path) {
    retry_if_stale([&](bool revalidates) {
      const Descriptor directory = get_path(path.parent_path(), revalidates);
      const Descriptor file = get_path(path, revalidates);
      tree_.remove_node(directory->id, path.filename().string());
      directory->entries[path.filename()] = nullptr;
    });
  }

  // `before_reply` runs when the tree has the new name and the cache still has the old one.
  void rename_file(
      const Path& source, const Path& target, absl::FunctionRef<void()> before_reply = [] {}) {
    retry_if_stale([&](bool revalidates) {
      const Descriptor old_directory = get_path(source.parent_path(), revalidates);
      const Descriptor new_directory = get_path(target.parent_path(), revalidates);
      const Descriptor file = get_path(source, revalidates);
      const Descriptor replaced = find_path(target, revalidates);
      tree_.rename_node(old_directory->id, source.filename().string(), new_directory->id,
                        target.filename().string(), 0);
      before_reply();
      old_directory->entries[source.filename()] = nullptr;
      new_directory->entries[target.filename()] = file;
    });
  }

  void invalidate_entry(NodeId directory, const std::string& name) {
    if (const Descriptor inode = inodes_[directory].lock()) {
      inode->entries.erase(name);
    }
  }

  // As under memory pressure.
  void evict_entry(const Path& path) {
    if (const Descriptor directory = find_path(path.parent_path())) {
      invalidate_entry(directory->id, path.filename());
    }
  }

 private:
  static void retry_if_stale(absl::FunctionRef<void(bool revalidates)> call) {
    try {
      call(false);
    } catch (const std::system_error& error) {
      if (error.code().value() != ESTALE) {
        throw;
      }
      call(true);
    }
  }

  Descriptor get_path(const Path& path, bool revalidates) {
    Descriptor inode = find_path(path, revalidates);
    if (!inode) {
      throw_error_number(ENOENT);
    }
    return inode;
  }

  Descriptor look_up(Inode& directory, const std::string& name, bool revalidates) {
    if (revalidates || !directory.entries.contains(name)) {
      const std::optional<NodeStatus> status = tree_.look_up(directory.id, name);
      directory.entries[name] = status ? add_reference(status->id) : nullptr;
    }
    return directory.entries.at(name);
  }

  Descriptor add_reference(NodeId id) {
    Descriptor inode = inodes_[id].lock();
    if (!inode) {
      inodes_[id] = inode = std::make_shared<Inode>(tree_, id);
    }
    ++inode->reference_count;
    return inode;
  }

  FileTree& tree_;
  std::map<NodeId, std::weak_ptr<Inode>> inodes_;
  const Descriptor root_;
};

}  // namespace weir::client
