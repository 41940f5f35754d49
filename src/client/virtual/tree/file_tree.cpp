// The methods of FileTree that deal with names. Those for content are in file_content.cpp.

#include "client/virtual/tree/file_tree.h"

#include <algorithm>
#include <cstdio>

#include "client/store/paths.h"
#include "util/path_text.h"

namespace weir::client {
namespace {

constexpr std::string_view kGitFileName = ".git";
constexpr uint64_t kNameOrderCacheBytes = 8 * kMebibyte;
// The offsets of "." and "..". The hashes of other names are larger.
constexpr uint64_t kDotOffset = 1;
constexpr uint64_t kDotDotOffset = 2;
// A program without large-file support needs offsets below 2^31. The rest is room for collisions.
constexpr uint64_t kOffsetHashCount = (uint64_t{1} << 31) - (uint64_t{1} << 24);

void update_change_time(TransactionBuilder& changes, const VirtualNode& node) {
  changes.set_node(node).set_change_time(get_file_clock_time());
}

void touch_directory(TransactionBuilder& changes, const VirtualNode& directory) {
  proto::NodeRecord& record = changes.set_node(directory);
  record.set_modification_time(get_file_clock_time());
  record.set_change_time(record.modification_time());
}

// Walks over nodes are recursive.
void check_depth(const VirtualNode* directory) {
  for (size_t depth = 0; !directory->links.empty();
       directory = directory->links.front().directory) {
    if (++depth >= git::kMaxTreeDepth) {
      throw_error_number(ENAMETOOLONG);
    }
  }
}

bool has_placeholder_size(const VirtualNode& node) {
  return !node.directory && is_placeholder_size(node.object_id, node.size);
}

void check_name_length(std::string_view name) {
  if (name.size() > kMaxFileNameBytes) {
    throw_error_number(ENAMETOOLONG);
  }
}

}  // namespace

FileTree::FileTree(NodeTable& nodes, ChangeLog& change_log, ByteView git_file)
    : nodes_(nodes),
      source_(nodes.get_tree_source()),
      change_log_(change_log),
      name_orders_(kNameOrderCacheBytes, /*shard_count=*/1) {
  std::optional<NodeStatus> file = look_up(kRootNodeId, kGitFileName);
  if (!file) {
    file = create_node(kRootNodeId, kGitFileName, nodes_.to_file_mode(git::kModeFile));
  }
  if (read_file(file->id, 0, git_file.size() + 1) != git_file) {
    write_file(file->id, 0, git_file);
    change_status(file->id, {.size = git_file.size()});
  }
  forget_node(file->id, 1);
}

std::optional<NodeStatus> FileTree::look_up(NodeId directory, std::string_view name) {
  check_name_length(name);
  return nodes_.run_locked([&] {
    VirtualNode& parent = nodes_.get_directory(directory);
    parent.directory->requested_names.add_name(name);
    VirtualNode* child = nodes_.find_child(parent, name);
    return child != nullptr ? std::optional(add_reference(*child)) : std::nullopt;
  });
}

void FileTree::forget_node(NodeId id, uint64_t reference_count) {
  nodes_.run_locked([&] {
    VirtualNode& node = nodes_.get_node(id);
    node.kernel_reference_count -= std::min(reference_count, node.kernel_reference_count);
    if (node.kernel_reference_count == 0) {
      read_files_.erase(id);
      cached_files_.erase(id);
      replaced_files_.erase(id);
    }
    nodes_.release_if_unused(node);
  });
}

struct stat FileTree::get_status(NodeId id) {
  const auto [status, is_cached] = nodes_.run_locked([&] {
    return std::pair(nodes_.get_status(nodes_.get_node(id)), cached_files_.erase(id) > 0);
  });
  if (const std::optional<MountedBlob> blob = is_cached ? find_blob(id) : std::nullopt) {
    source_.record_cached_read(*blob);
  }
  return status;
}

bool FileTree::resolve_size(NodeId id) {
  const git::ObjectId blob = nodes_.run_locked([&] {
    if (replaced_files_.contains(id)) {
      throw_error_number(ESTALE);
    }
    const VirtualNode& node = nodes_.get_node(id);
    return has_placeholder_size(node) ? node.object_id : git::ObjectId();
  });
  if (blob.is_zero()) {
    return true;
  }
  const std::optional<uint64_t> size = source_.fetch_blob_size(blob);
  if (size) {
    nodes_.run_locked([&] { nodes_.get_node(id).size = *size; });
  }
  return size.has_value();
}

std::vector<NodeId> FileTree::take_read_files() {
  return nodes_.run_locked([&] {
    std::vector<NodeId> ids;
    for (const NodeId id : std::exchange(read_files_, {})) {
      if (const VirtualNode* node = nodes_.find_node(id); node != nullptr && !node->is_removed()) {
        ids.push_back(id);
        cached_files_.insert(id);
      }
    }
    return ids;
  });
}

void FileTree::list_directory(NodeId directory, uint64_t offset, bool adds_references,
                              EntryVisitor visit) {
  const bool is_restart = offset == 0;
  // `offset` advances, so a repetition for absent sizes visits no entry twice.
  nodes_.run_locked([&] {
    VirtualNode& node = nodes_.get_directory(directory);
    node.directory->requested_names.add_all_names();
    const VirtualNode& parent = node.links.empty() ? node : *node.links.front().directory;
    for (; offset < kDotDotOffset; ++offset) {
      const bool is_dot = offset + 1 == kDotOffset;
      if (!visit(is_dot ? "." : "..", {0, nodes_.get_status(is_dot ? node : parent)}, offset + 1)) {
        return;
      }
    }
    const auto order = get_name_order(node, is_restart);
    for (auto entry = std::ranges::upper_bound(*order, offset, {}, &NameOrder::value_type::first);
         entry != order->end(); ++entry) {
      VirtualNode* child = nodes_.find_child(node, entry->second);
      if (child == nullptr) {
        continue;
      }
      const bool fits = visit(entry->second, describe_node(*child), entry->first);
      child->kernel_reference_count += fits && adds_references ? 1 : 0;
      nodes_.release_if_unused(*child);
      if (!fits) {
        return;
      }
      offset = entry->first;
    }
  });
}

NodeStatus FileTree::create_node(NodeId directory, std::string_view name, mode_t mode,
                                 std::string_view link_target) {
  const NodeId id = nodes_.run_locked([&] { return nodes_.allocate_id(); });
  // Creating a file on disk is slow, so it happens outside the mutex.
  absl::Cleanup remove_file = [&] { nodes_.get_files().remove_file(id); };
  if (S_ISREG(mode)) {
    nodes_.get_files().create_file(id);
  }
  return nodes_.run_locked([&] {
    VirtualNode& parent = nodes_.get_directory(directory);
    check_name_unused(parent, name);
    check_depth(&parent);
    const FileTime time = get_file_clock_time();
    TransactionBuilder changes;
    proto::NodeRecord& record = changes.add_node(id, derive_inode_key(id, name, time), mode, time);
    record.set_link_target(std::string(link_target));
    record.set_size(link_target.size());
    changes.link_node(directory, name, id);
    touch_directory(changes, parent);
    nodes_.commit(changes);
    std::move(remove_file).Cancel();
    VirtualNode& node = nodes_.get_node(id);
    record_change(parent, name, &node);
    return add_reference(node);
  });
}

NodeStatus FileTree::link_node(NodeId id, NodeId directory, std::string_view name) {
  return nodes_.run_locked([&] {
    VirtualNode& node = nodes_.get_node(id);
    VirtualNode& parent = nodes_.get_directory(directory);
    if (node.is_removed()) {
      throw_error_number(node.superseded_path ? ESTALE : ENOENT);
    }
    check_name_unused(parent, name);
    TransactionBuilder changes;
    changes.set_node_durably(node).set_change_time(get_file_clock_time());
    changes.link_node(directory, name, id);
    touch_directory(changes, parent);
    nodes_.commit(changes);
    record_change(parent, name, &node);
    return add_reference(node);
  });
}

void FileTree::remove_node(NodeId directory, std::string_view name) {
  nodes_.run_locked([&] {
    VirtualNode& parent = nodes_.get_directory(directory);
    const VirtualNode& child = get_known_child(parent, name);
    check_removable(parent, name, child);
    TransactionBuilder changes;
    update_change_time(changes, child);
    unlink_child(changes, parent, name);
    touch_directory(changes, parent);
    nodes_.commit(changes);
    record_change(parent, name, nullptr);
  });
}

void FileTree::rename_node(NodeId old_directory, std::string_view old_name, NodeId new_directory,
                           std::string_view new_name, unsigned flags) {
  check_name_length(new_name);
  if ((flags & ~(RENAME_NOREPLACE | RENAME_EXCHANGE)) != 0) {
    throw_error_number(EINVAL);
  }
  nodes_.run_locked([&] {
    VirtualNode& old_parent = nodes_.get_directory(old_directory);
    VirtualNode& new_parent = nodes_.get_directory(new_directory);
    check_depth(&new_parent);
    VirtualNode& node = get_known_child(old_parent, old_name);
    const VirtualNode* target = find_known_child(new_parent, new_name);
    const bool is_exchange = (flags & RENAME_EXCHANGE) != 0;
    if (target != nullptr ? (flags & RENAME_NOREPLACE) != 0 : is_exchange) {
      throw_error_number(is_exchange ? ENOENT : EEXIST);
    }
    if (target == &node) {
      return;
    }
    if (old_directory == kRootNodeId && old_name == kGitFileName) {
      throw_error_number(EPERM);
    }
    TransactionBuilder changes;
    update_change_time(changes, node);
    if (target != nullptr) {
      update_change_time(changes, *target);
    }
    if (is_exchange) {
      changes.link_node(old_directory, old_name, target->id);
    } else {
      if (target != nullptr) {
        check_removable(new_parent, new_name, *target);
      }
      unlink_child(changes, old_parent, old_name);
    }
    changes.link_node(new_directory, new_name, node.id);
    touch_directory(changes, old_parent);
    touch_directory(changes, new_parent);
    // Like ext4, protect a program that replaces a file without fsync(2).
    if (target != nullptr) {
      nodes_.sync_file_first(node);
    }
    nodes_.commit(changes);
    record_change(old_parent, old_name, is_exchange ? target : nullptr);
    record_change(new_parent, new_name, &node);
  });
}

Bytes FileTree::list_changes(std::string_view token) {
  return change_log_.list_changes(token, [this](ChangeLog::DirectoryVisitor visit) {
    nodes_.run_locked([&] {
      const VirtualNode& root = nodes_.get_node(kRootNodeId);
      visit_directories("", &root, root.object_id, visit);
    });
  });
}

std::vector<NodeId> FileTree::mark_changed_ancestors() {
  return nodes_.run_locked([this] {
    absl::flat_hash_set<NodeId> marked;
    for (const NodeId id : std::exchange(changed_ancestors_, {})) {
      for (VirtualNode* node = nodes_.find_node(id);
           node != nullptr && marked.insert(node->id).second;
           node = node->links.empty() ? nullptr : node->links.front().directory) {
        ++node->write_count;
      }
    }
    return std::vector(marked.begin(), marked.end());
  });
}

NodeStatus FileTree::describe_node(const VirtualNode& node) const {
  return {node.id, nodes_.get_status(node),
          !cached_files_.contains(node.id) && !has_placeholder_size(node)};
}

NodeStatus FileTree::add_reference(VirtualNode& node) {
  const NodeStatus result = describe_node(node);
  ++node.kernel_reference_count;
  node.last_lookup_time = Clock::now();
  return result;
}

// Otherwise the kernel would apply the change to the superseded node in its cache.
VirtualNode* FileTree::find_known_child(VirtualNode& directory, std::string_view name) {
  VirtualNode* child = nodes_.find_child(directory, name);
  if (child != nullptr && child->kernel_reference_count == 0) {
    throw_error_number(ESTALE);
  }
  return child;
}

VirtualNode& FileTree::get_known_child(VirtualNode& directory, std::string_view name) {
  VirtualNode* child = find_known_child(directory, name);
  if (child == nullptr) {
    throw_error_number(ENOENT);
  }
  return *child;
}

void FileTree::check_name_unused(VirtualNode& directory, std::string_view name) {
  check_name_length(name);
  // The kernel reports EEXIST itself for a name that it knows.
  if (nodes_.find_child(directory, name) != nullptr) {
    throw_error_number(ESTALE);
  }
}

void FileTree::check_removable(const VirtualNode& directory, std::string_view name,
                               const VirtualNode& child) {
  if (directory.id == kRootNodeId && name == kGitFileName) {
    throw_error_number(EPERM);
  }
  if (child.directory && !nodes_.list_names(child).empty()) {
    throw_error_number(ENOTEMPTY);
  }
}

void FileTree::unlink_child(TransactionBuilder& changes, const VirtualNode& directory,
                            std::string_view name) {
  changes.remove_entry(directory.id, name, nodes_.get_source(directory)->find(name) != nullptr);
}

// `node` is what now has the name, or null.
void FileTree::record_change(const VirtualNode& directory, std::string_view name,
                             const VirtualNode* node) {
  const std::string path = join_path(directory.get_path().value_or(""), name);
  change_log_.record_change(path);
  if (!directory.links.empty()) {
    changed_ancestors_.insert(directory.links.front().directory->id);
  }
  // The name may have been a directory, or may be one now.
  if (node == nullptr || node->directory) {
    change_log_.record_change(path + '/');
  }
  if (node != nullptr && node->directory) {
    visit_directories(path, node, node->object_id,
                      [this](const std::string& moved) { change_log_.record_directory(moved); });
  }
}

// `node` is null for a directory that only a source has.
void FileTree::visit_directories(const std::string& path, const VirtualNode* node,
                                 const git::ObjectId& source, ChangeLog::DirectoryVisitor visit) {
  visit(path);
  const ListingPointer listing = source_.get_listing(source);
  for (const ListedEntry& entry : listing->get_entries()) {
    if (entry.is_tree() &&
        (node == nullptr || !node->directory->entries.contains(std::string(entry.name)))) {
      visit_directories(join_path(path, entry.name), nullptr, entry.id, visit);
    }
  }
  if (node != nullptr) {
    for (const auto& [name, child] : node->directory->entries) {
      if (child != nullptr && child->directory) {
        visit_directories(join_path(path, name), child, child->object_id, visit);
      }
    }
  }
}

std::shared_ptr<const FileTree::NameOrder> FileTree::get_name_order(const VirtualNode& directory,
                                                                    bool is_restart) {
  if (auto cached = is_restart ? nullptr : name_orders_.find(directory.id)) {
    return cached;
  }
  auto order = std::make_shared<NameOrder>();
  auto& displaced_offsets = directory.directory->displaced_offsets;
  for (std::string& name : nodes_.list_names(directory)) {
    const auto displaced = displaced_offsets.find(name);
    const uint32_t offset = displaced != displaced_offsets.end()
                                ? displaced->second
                                : compute_checksum(name) % kOffsetHashCount + kDotDotOffset + 1;
    order->emplace_back(offset, std::move(name));
  }
  std::ranges::sort(*order);
  for (size_t index = 1; index < order->size(); ++index) {
    auto& [offset, name] = (*order)[index];
    if (const uint32_t previous_offset = (*order)[index - 1].first; offset <= previous_offset) {
      offset = displaced_offsets[name] = previous_offset + 1;
    }
  }
  const uint64_t cost_bytes = order->size() * 2 * sizeof(NameOrder::value_type);
  name_orders_.insert(directory.id, order, std::min(cost_bytes, kNameOrderCacheBytes / 2));
  return order;
}

}  // namespace weir::client
