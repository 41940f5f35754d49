// The methods of FileTree that deal with the content and the attributes of one file. Neither the
// network nor a file's data is touched under the table's mutex.

#include "client/virtual/tree/file_tree.h"
#include "util/path_text.h"

namespace weir::client {
namespace {

constexpr size_t kCopyBlockBytes = kMebibyte;

void apply_change(const StatusChange& change, proto::NodeRecord& record) {
  const FileTime now = get_file_clock_time();
  record.set_change_time(now);
  if (change.permissions) {
    record.set_mode((record.mode() & S_IFMT) | (*change.permissions & ALLPERMS));
  }
  if (const timespec& time = change.modification_time; time.tv_nsec != UTIME_OMIT) {
    record.set_modification_time(time.tv_nsec == UTIME_NOW ? now : to_file_time(time));
  }
}

void check_not_superseded(const VirtualNode& node) {
  if (node.superseded_path) {
    throw_error_number(ESTALE);
  }
}

}  // namespace

struct stat FileTree::change_status(NodeId id, const StatusChange& change) {
  if (change.size) {
    modify_content(id, *change.size, WriteOrigin::system_call,
                   [&](StateFile& file) { file.truncate(*change.size); });
  }
  return nodes_.run_locked([&] {
    VirtualNode& node = nodes_.get_node(id);
    check_not_superseded(node);
    // Git would download a file that still has its blob, to compare it. So it learns only of a
    // change of the executable bit, and a chmod(2) leaves the stat data that its index has.
    const bool has_blob = S_ISREG(node.mode) && !node.has_local_file();
    const uint32_t old_git_mode = has_blob ? node.get_git_mode() : 0;
    if (!node.has_local_file() || change.permissions) {
      TransactionBuilder changes;
      proto::NodeRecord& record = changes.set_node_durably(node);
      apply_change(change, record);
      if (has_blob && change.modification_time.tv_nsec == UTIME_OMIT) {
        record.set_change_time(node.change_time);
      }
      nodes_.commit(changes);
    }
    const absl::Cleanup record = [&] {
      if (!has_blob || node.get_git_mode() != old_git_mode) {
        record_content_change(node);
      }
    };
    if (node.has_local_file()) {
      nodes_.get_files().open_file(id)->set_times(change.access_time, change.modification_time);
    }
    return nodes_.get_status(node);
  });
}

bool FileTree::has_name(NodeId id, std::string_view name) {
  return nodes_.run_locked([&] {
    const auto& links = nodes_.get_node(id).links;
    return !links.empty() && links.front().name == name;
  });
}

std::vector<NodeId> FileTree::find_files(const absl::flat_hash_set<uint64_t>& inode_numbers) {
  if (inode_numbers.empty()) {
    return {};
  }
  return nodes_.run_locked([&] {
    std::vector<NodeId> ids;
    for (const auto& [id, node] : nodes_.get_nodes()) {
      if (S_ISREG(node->mode) && inode_numbers.contains(node->inode_number)) {
        ids.push_back(id);
      }
    }
    return ids;
  });
}

std::string FileTree::read_link(NodeId id) {
  if (const std::optional<MountedBlob> blob = find_blob(id)) {
    if (blob->size >= PATH_MAX) {
      throw_error_number(ENAMETOOLONG);
    }
    return read_blob_range(id, *blob, 0, blob->size);
  }
  return nodes_.run_locked([&] { return nodes_.get_node(id).link_target; });
}

Bytes FileTree::read_file(NodeId id, uint64_t offset, size_t size) {
  if (const std::optional<MountedBlob> blob = find_blob(id)) {
    return read_blob_range(id, *blob, offset, size);
  }
  return nodes_.get_files().open_file(id)->read_at(offset, size);
}

void FileTree::write_file(NodeId id, uint64_t offset, ByteView data, WriteOrigin origin) {
  modify_content(id, UINT64_MAX, origin, [&](StateFile& file) { file.write_at(offset, data); });
}

void FileTree::allocate_range(NodeId id, int mode, uint64_t offset, uint64_t size) {
  modify_content(id, UINT64_MAX, WriteOrigin::system_call,
                 [&](StateFile& file) { file.allocate_range(mode, offset, size); });
}

void FileTree::sync_node(NodeId id) {
  if (nodes_.run_locked([&] { return nodes_.get_node(id).has_local_file(); })) {
    nodes_.get_files().open_file(id)->sync();
  }
  nodes_.sync();
}

std::optional<MountedBlob> FileTree::find_blob(NodeId id) {
  return nodes_.run_locked([&]() -> std::optional<MountedBlob> {
    const VirtualNode& node = nodes_.get_node(id);
    if (node.object_id.is_zero()) {
      return std::nullopt;
    }
    read_files_.insert(id);
    MountedBlob blob{node.object_id, node.size, node.get_path().value_or("")};
    for (const VirtualNode* child = &node; !child->links.empty();) {
      child = child->links.front().directory;
      blob.enclosing_trees.push_back(child->object_id);
    }
    return blob;
  });
}

Bytes FileTree::read_blob_range(NodeId id, const MountedBlob& blob, uint64_t offset, size_t size) {
  try {
    return source_.read_range(blob, offset, size);
  } catch (const Error& error) {
    if (const std::optional<uint64_t> actual_size = find_actual_size(blob, error);
        actual_size && actual_size != blob.size) {
      replace_node(id, *actual_size);
    }
    throw;
  }
}

std::optional<uint64_t> FileTree::find_actual_size(const MountedBlob& blob,
                                                   const Error& read_error) {
  if (const auto* wrong_size = dynamic_cast<const WrongSizeError*>(&read_error)) {
    return wrong_size->get_actual_size();
  }
  try {
    return may_have_wrong_size(blob, read_error.get_code()) ? source_.fetch_blob_size(blob.id)
                                                            : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;  // The next read asks again.
  }
}

// The kernel takes the offset of an append, and the end of a read, from the size that it has
// cached. So the size of a node never changes: the old node goes on failing, and its names get a
// new one. ESTALE for the old one's attributes makes the kernel look the path up again.
void FileTree::replace_node(NodeId id, uint64_t actual_size) {
  const bool is_replaced = nodes_.run_locked([&] {
    VirtualNode& node = nodes_.get_node(id);
    const std::optional<std::string> path = node.get_path();
    if (!path || node.object_id.is_zero()) {
      return false;
    }
    TransactionBuilder changes;
    proto::NodeRecord& record = changes.set_node(node);
    record.set_id(nodes_.allocate_id());
    record.set_size(actual_size);
    for (const auto& [directory, name] : node.links) {
      changes.link_node(directory->id, name, record.id());
    }
    nodes_.commit(changes);
    if (VirtualNode* old_node = nodes_.find_node(id)) {
      old_node->superseded_path = path;
      replaced_files_.insert(id);
    }
    return true;
  });
  if (is_replaced && replacement_callback_) {
    replacement_callback_(id);
  }
}

std::unique_ptr<StateFile> FileTree::open_for_writing(NodeId id, uint64_t max_size) {
  const LocalFiles& files = nodes_.get_files();
  const auto copy_blob = [&] {
    const std::optional<MountedBlob> blob = find_blob(id);
    if (!blob) {
      return true;
    }
    absl::Cleanup remove_file = [&] { files.remove_file(id); };
    const std::unique_ptr<StateFile> file = files.create_file(id);
    const uint64_t size = std::min(blob->size, max_size);
    for (uint64_t offset = 0; offset < size; offset += kCopyBlockBytes) {
      file->write_at(offset,
                     read_blob_range(id, *blob, offset, std::min(kCopyBlockBytes, size - offset)));
    }
    // A power loss may undo the edit that follows, but must not take the old content with it.
    if (size > 0) {
      file->sync();
    }
    nodes_.run_locked([&] {
      TransactionBuilder changes;
      changes.set_node_durably(nodes_.get_node(id)).clear_object_id();
      nodes_.commit(changes);
    });
    std::move(remove_file).Cancel();
    return true;
  };
  if (!nodes_.run_locked([&] { return nodes_.get_node(id).has_local_file(); })) {
    copies_.run(id, copy_blob);
  }
  return files.open_file(id);
}

void FileTree::modify_content(NodeId id, uint64_t max_size, WriteOrigin origin,
                              absl::FunctionRef<void(StateFile&)> modify) {
  if (origin == WriteOrigin::system_call) {
    // This saves the download, and keeps the content that other descriptors read.
    nodes_.run_locked([&] { check_not_superseded(nodes_.get_node(id)); });
  }
  const auto finish_change = [&] {
    return nodes_.run_locked([&] {
      VirtualNode& node = nodes_.get_node(id);
      record_content_change(node);
      return node.superseded_path;
    });
  };
  // A change that fails may still have changed the file.
  absl::Cleanup finish_failed_change = [&] { finish_change(); };
  modify(*open_for_writing(id, max_size));
  std::move(finish_failed_change).Cancel();
  if (const std::optional<std::string> superseded_path = finish_change()) {
    if (origin == WriteOrigin::mapping) {
      recover_superseded_file(id, *superseded_path);
    }
    throw_error_number(ESTALE);
  }
}

// The recovered file is a hard link, so it also gets the later pages of the mapping.
void FileTree::recover_superseded_file(NodeId id, const std::string& path) {
  try {
    nodes_.get_files().recover_file(id, fmt::format("mapping-{:x}-{}/{}", nonce_, id, path));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::file_exists) {
      throw;
    }
  }
}

void FileTree::record_content_change(VirtualNode& node) {
  ++node.write_count;
  for (const auto& [directory, name] : node.links) {
    change_log_.record_change(join_path(directory->get_path().value_or(""), name));
  }
}

}  // namespace weir::client
