#include "client/virtual/tree/node_table.h"

#include <unistd.h>

#include <algorithm>

#include "client/virtual/tree/salvage.h"
#include "platform/random.h"
#include "util/path_text.h"
#include "util/schema.h"

namespace weir::client {
namespace {

constexpr size_t kMinSurplusInodeNumberCount = 100'000;
constexpr blksize_t kPreferredBlockBytes = 128 * kKibibyte;
constexpr uint64_t kStatBlockBytes = 512;
constexpr uint64_t kDirectoryBaseBytes = 4096;
constexpr uint64_t kMinFreeBytesForLookups = 4 * kMebibyte;

}  // namespace

NodeTable::NodeTable(StateStorage& storage, TreeSource& source, mode_t umask, bool expects_journal)
    : source_(source), umask_(umask), files_(storage), journal_(storage) {
  // A killed process may have replaced the journal without making the new name durable.
  storage.sync_directory(".");
  const JournalCondition condition = replay_journal();
  if (condition == JournalCondition::damaged ||
      (nodes_.empty() && (expects_journal || !files_.list_files().empty()))) {
    start_empty_tree(salvage_files(storage, journal_, files_));
  } else if (nodes_.empty()) {
    start_empty_tree({});
  }
  reconcile_files(condition == JournalCondition::torn);
  // A copy of the workspace by `cp -al` shares the journal's inode.
  const bool is_journal_shared = storage.find_status(kJournalName).value().st_nlink > 1;
  // On a full disk, compact_journal() converts the format later.
  if (is_journal_shared || (journal_.has_old_format() && files_.get_space().f_bavail > 0)) {
    write_snapshot();
  }
  TransactionBuilder changes;
  proto::NodeRecord& root = changes.set_node(get_node(kRootNodeId));
  root.set_size(root.size() + 1);
  journal_.append_or_defer(changes.transaction.SerializeAsString());
  apply(changes.transaction);
}

VirtualNode* NodeTable::find_node(NodeId id) {
  const auto node = nodes_.find(id);
  return node != nodes_.end() ? node->second.get() : nullptr;
}

VirtualNode* NodeTable::find_path(std::string_view path) {
  VirtualNode* node = &get_node(kRootNodeId);
  for (const Path& name : Path(path).list_names()) {
    node = node != nullptr && node->directory ? find_child(*node, name.string()) : nullptr;
  }
  return node;
}

VirtualNode& NodeTable::get_node(NodeId id) {
  VirtualNode* node = find_node(id);
  if (node == nullptr) {
    throw_error_number(ESTALE);
  }
  return *node;
}

VirtualNode& NodeTable::get_directory(NodeId id) {
  VirtualNode& node = get_node(id);
  if (!node.directory || node.is_removed()) {
    throw_error_number(node.directory ? ENOENT : ENOTDIR);
  }
  return node;
}

ListingPointer NodeTable::get_source(const VirtualNode& directory) {
  return source_.get_listing(directory.object_id);
}

VirtualNode* NodeTable::find_child(VirtualNode& directory, std::string_view name) {
  const absl::string_view key(name.data(), name.size());
  for (const auto* children : {&directory.directory->entries, &directory.directory->cached_files}) {
    if (const auto child = children->find(key); child != children->end()) {
      return child->second;
    }
  }
  const ListingPointer source = get_source(directory);
  const ListedEntry* entry = source->find(name);
  return entry != nullptr ? &add_source_child(directory, *entry) : nullptr;
}

std::vector<std::string> NodeTable::list_names(const VirtualNode& directory) {
  std::vector<std::string> names;
  const auto& entries = directory.directory->entries;
  for (const auto& [name, node] : entries) {
    if (node != nullptr) {
      names.push_back(name);
    }
  }
  const ListingPointer source = get_source(directory);
  for (const ListedEntry& entry : source->get_entries()) {
    if (std::string name(entry.name); !entries.contains(name)) {
      names.push_back(std::move(name));
    }
  }
  return names;
}

struct stat NodeTable::get_status(const VirtualNode& node) const {
  static const uid_t user_id = ::geteuid();
  static const gid_t group_id = ::getegid();
  struct stat status{};
  if (node.has_local_file()) {
    status = files_.get_status(node.id);
    status.st_ctim = to_timespec(std::max(to_file_time(status.st_ctim), node.change_time));
  } else {
    status.st_size = static_cast<off_t>(node.size);
    // Fewer blocks would make cp(1) and tar(1) look for holes.
    status.st_blocks = static_cast<blkcnt_t>((node.size + kStatBlockBytes - 1) / kStatBlockBytes);
    status.st_atim = status.st_mtim = to_timespec(node.modification_time);
    status.st_ctim = to_timespec(node.change_time);
  }
  if (node.directory) {
    // Without the change log, Git trusts its listing of a directory while the size and the second
    // of the last change stay. A listing that a killed process has cut short must not be trusted.
    const uint64_t start_count = nodes_.at(kRootNodeId)->size;
    status.st_size =
        static_cast<off_t>(kDirectoryBaseBytes + start_count % 16 * 256 + node.write_count % 256);
  }
  status.st_ino = node.inode_number;
  status.st_mode = node.mode;
  // For a directory, 1 tells find(1) that the number of subdirectories is unknown.
  status.st_nlink = node.id == kRootNodeId ? 1 : node.links.size();
  status.st_uid = user_id;
  status.st_gid = group_id;
  status.st_blksize = kPreferredBlockBytes;
  return status;
}

uint32_t NodeTable::to_file_mode(uint32_t git_mode) const {
  switch (git_mode) {
    case git::kModeSymlink:
      return S_IFLNK | ACCESSPERMS;
    case git::kModeFile:
      return S_IFREG | (DEFFILEMODE & ~umask_);
    case git::kModeExecutable:
      return S_IFREG | (ACCESSPERMS & ~umask_);
    default:
      return S_IFDIR | (ACCESSPERMS & ~umask_);
  }
}

uint32_t NodeTable::get_checkout_mode(const ReadOnlyPolicy& policy, const std::string& path,
                                      uint32_t git_mode) const {
  const bool is_read_only = S_ISREG(git_mode) && policy && policy(path);
  return to_file_mode(git_mode) & ~(is_read_only ? S_IWUSR | S_IWGRP | S_IWOTH : 0);
}

std::vector<NodeId> NodeTable::update_cached_modes() {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : nodes_) {
    if (node->is_durable || node->links.empty()) {
      continue;
    }
    const auto& [directory, name] = node->links.front();
    const uint32_t mode = get_source_mode(*directory, name, node->get_git_mode());
    if (std::exchange(node->mode, mode) != mode) {
      ids.push_back(id);
    }
  }
  return ids;
}

void NodeTable::commit(const TransactionBuilder& changes) {
  const proto::TreeTransaction& transaction = changes.transaction;
  TransactionBuilder directories;
  absl::flat_hash_set<NodeId> journaled_ids;
  // A switch relies on every directory node, also on one that it leaves as it is.
  if (transaction.has_checkout() && transaction.checkout().generation() != checkout_.generation()) {
    for (const NodeId id : unjournaled_directories_) {
      add_unjournaled_directories(id, directories, journaled_ids);
    }
  }
  for (const proto::NodeRecord& record : transaction.nodes()) {
    add_unjournaled_directories(record.id(), directories, journaled_ids);
  }
  for (const proto::EntryRecord& record : transaction.entries()) {
    add_unjournaled_directories(record.directory_id(), directories, journaled_ids);
    add_unjournaled_directories(record.node_id(), directories, journaled_ids);
  }
  if (!journaled_ids.empty()) {
    journal_.append(directories.transaction.SerializeAsString());
    for (const NodeId id : journaled_ids) {
      unjournaled_directories_.erase(id);
    }
  }
  journal_.append(transaction.SerializeAsString());
  ++commit_count_;
  apply(changes.transaction);
}

void NodeTable::release_if_unused(VirtualNode& node) {
  if (node.directory && node.is_removed()) {
    const DirectoryContent content = std::exchange(*node.directory, {});
    node.object_id = {};
    for (const auto* children : {&content.entries, &content.cached_files}) {
      for (const auto& [name, child] : *children) {
        if (child != nullptr) {
          child->links.erase(std::ranges::find(child->links, VirtualNode::Link{&node, name}));
          if (node.superseded_path && child->is_removed()) {
            child->superseded_path = join_path(*node.superseded_path, name);
          }
          release_if_unused(*child);
        }
      }
    }
  }
  if (node.kernel_reference_count > 0 || (node.is_durable && !node.is_removed())) {
    return;
  }
  if (!node.links.empty()) {
    node.links.front().directory->directory->cached_files.erase(node.links.front().name);
  }
  if (node.has_local_file()) {
    files_to_remove_.push_back(node.id);
  }
  nodes_.erase(NodeId{node.id});
}

void NodeTable::sync_file_first(VirtualNode& node) {
  if (node.has_local_file() &&
      std::exchange(node.synced_write_count, node.write_count) != node.write_count) {
    files_to_sync_.push_back(node.id);
  }
}

void NodeTable::sync() {
  const std::scoped_lock sync_lock(sync_mutex_);
  std::unique_lock lock(mutex_);
  const uint64_t commit_count = commit_count_;
  const std::vector<NodeId> synced_files = std::exchange(files_to_sync_, {});
  const size_t removed_count = files_to_remove_.size();
  const Journal::Position position = journal_.get_position();
  lock.unlock();
  for (const NodeId id : synced_files) {
    if (const std::unique_ptr<StateFile> file = files_.try_open_file(id)) {
      file->sync();
    }
  }
  if (commit_count != synced_commit_count_) {
    files_.sync_names();
    journal_.sync(position);
    synced_commit_count_ = commit_count;
  }
  lock.lock();
  const auto end = files_to_remove_.begin() + static_cast<ptrdiff_t>(removed_count);
  const std::vector<NodeId> removed_files(files_to_remove_.begin(), end);
  files_to_remove_.erase(files_to_remove_.begin(), end);
  lock.unlock();
  for (const NodeId id : removed_files) {
    files_.remove_file(id);
  }
}

void NodeTable::compact_journal(uint64_t min_obsolete_bytes) {
  const std::scoped_lock lock(sync_mutex_, mutex_);
  free_unused_inode_numbers();
  if (journal_.has_old_format() ||
      journal_.get_position().size > 2 * snapshot_bytes_ + min_obsolete_bytes) {
    write_snapshot();
  }
}

JournalCondition NodeTable::replay_journal() {
  absl::flat_hash_set<NodeId> unsynced_nodes;
  const JournalCondition condition = journal_.replay([&](ByteView record, bool is_synced) {
    const auto transaction = parse_message<proto::TreeTransaction>(record, ErrorCode::corruption);
    apply(transaction);
    for (int index = 0; !is_synced && index < transaction.nodes_size(); ++index) {
      unsynced_nodes.insert(transaction.nodes(index).id());
    }
  });
  const std::vector<NodeId> present = files_.list_files();
  for (const auto& [id, node] : nodes_) {
    if (node->has_local_file() && !unsynced_nodes.contains(id) &&
        !std::ranges::binary_search(present, id)) {
      return JournalCondition::damaged;
    }
  }
  return condition;
}

void NodeTable::start_empty_tree(const proto::CheckoutState& checkout) {
  nodes_.clear();
  TransactionBuilder changes;
  changes.add_node(kRootNodeId, kRootNodeId, to_file_mode(git::kModeTree), get_file_clock_time());
  *changes.transaction.mutable_checkout() = checkout;
  apply(changes.transaction);
  write_snapshot();
}

VirtualNode& NodeTable::add_node(NodeId id) {
  std::unique_ptr<VirtualNode>& node = nodes_[id];
  if (!node) {
    node = std::make_unique<VirtualNode>(VirtualNode{.id = id});
    next_id_ = std::max(next_id_, id + 1);
  }
  return *node;
}

uint32_t NodeTable::get_source_mode(const VirtualNode& directory, std::string_view name,
                                    uint32_t git_mode) const {
  return get_checkout_mode(is_read_only_, join_path(directory.get_path().value_or(""), name),
                           git_mode);
}

void NodeTable::set_inode_key(VirtualNode& node, uint64_t key) {
  if (std::exchange(node.inode_key, key) != key) {
    node.inode_number = inode_numbers_.assign_number(key);
  }
}

VirtualNode& NodeTable::add_source_child(VirtualNode& directory, const ListedEntry& entry) {
  const FileTime time = directory.directory->get_source_time(entry.name);
  const uint64_t inode_key = derive_inode_key(directory.inode_key, entry.name, time);
  if (!entry.is_blob()) {
    // With a node, later syncs compare the directory's entries, so unchanged files keep their
    // times.
    TransactionBuilder changes;
    const NodeId id = allocate_id();
    changes.add_node(id, inode_key, to_file_mode(entry.mode), time)
        .set_object_id(entry.is_tree() ? encode_id(entry.id) : "");
    changes.link_node(directory.id, entry.name, id);
    // The journal's reserve is for deletions.
    const struct statvfs space = files_.get_space();
    if (unjournaled_directories_.contains(directory.id) ||
        space.f_bavail * space.f_frsize < kMinFreeBytesForLookups) {
      unjournaled_directories_.insert(id);
    } else {
      journal_.append_or_defer(changes.transaction.SerializeAsString());
    }
    apply(changes.transaction);
    --directory.write_count;  // A look-up must not change its size, which tar(1) compares.
    return get_node(id);
  }
  const SizesPointer sizes = source_.find_sizes(directory.object_id);
  if (!sizes) {
    throw AbsentSizes{directory.object_id};  // NOLINT(hicpp-exception-baseclass)
  }
  const uint64_t size = sizes->at(entry.blob_index);
  const uint32_t mode = get_source_mode(directory, entry.name, entry.mode);
  VirtualNode& node = add_node(allocate_id());
  set_inode_key(node, inode_key);
  node.mode = mode;
  node.object_id = entry.id;
  node.size = size;
  node.modification_time = node.change_time = time;
  node.links.push_back({&directory, std::string(entry.name)});
  directory.directory->cached_files.emplace(entry.name, &node);
  return node;
}

void NodeTable::add_unjournaled_directories(NodeId id, TransactionBuilder& changes,
                                            absl::flat_hash_set<NodeId>& ids) {
  while (unjournaled_directories_.contains(id) && ids.insert(id).second) {
    const VirtualNode* node = find_node(id);
    if (node == nullptr || node->links.empty()) {
      return;
    }
    const VirtualNode::Link& link = node->links.front();
    changes.set_node(*node);
    changes.link_node(link.directory->id, link.name, id);
    id = link.directory->id;
  }
}

void NodeTable::apply(const proto::TreeTransaction& transaction) {
  std::vector<NodeId> candidates;  // For release.
  for (const proto::NodeRecord& record : transaction.nodes()) {
    VirtualNode& node = add_node(record.id());
    set_inode_key(node, record.inode_key());
    node.mode = record.mode();
    node.is_durable = true;
    node.object_id = decode_id(record.object_id());
    node.size = record.size();
    node.modification_time = record.modification_time();
    node.change_time = record.change_time();
    node.link_target = record.link_target();
    if (S_ISDIR(node.mode)) {
      if (!node.directory) {
        node.directory = std::make_unique<DirectoryContent>();
      }
      node.directory->source_time = record.source_time();
    }
    candidates.push_back(node.id);
  }
  for (const proto::EntryRecord& record : transaction.entries()) {
    VirtualNode& directory = get_node(record.directory_id());
    ++directory.write_count;
    if (VirtualNode* old_child = detach_child(directory, record.name())) {
      candidates.push_back(old_child->id);
      if (transaction.has_checkout() && old_child->is_removed()) {
        old_child->superseded_path = join_path(directory.get_path().value_or(""), record.name());
      }
    }
    if (record.node_id() != 0) {
      VirtualNode& child = get_node(record.node_id());
      child.links.push_back({&directory, record.name()});
      child.superseded_path.reset();
      directory.directory->entries[record.name()] = &child;
    } else if (record.is_removed()) {
      directory.directory->entries[record.name()] = nullptr;
    } else if (record.source_time() != 0) {
      directory.directory->source_times[record.name()] = record.source_time();
    }
  }
  for (const NodeId id : candidates) {
    if (VirtualNode* node = find_node(id)) {
      release_if_unused(*node);
    }
  }
  if (transaction.has_checkout()) {
    checkout_ = transaction.checkout();
  }
}

VirtualNode* NodeTable::detach_child(VirtualNode& directory, const std::string& name) {
  DirectoryContent& content = *directory.directory;
  content.source_times.erase(name);
  auto entry = content.entries.extract(name);
  if (!entry) {
    entry = content.cached_files.extract(name);
  }
  VirtualNode* child = entry ? entry.mapped() : nullptr;
  if (child != nullptr) {
    child->links.erase(std::ranges::find(child->links, VirtualNode::Link{&directory, name}));
  }
  return child;
}

// After a crash, the journal and the directory of local files may each be ahead of the other. A
// journal that has ended at an earlier record, or is an older copy, lacks the newest files.
void NodeTable::reconcile_files(bool has_torn_tail) {
  std::vector<NodeId> unlinked = std::exchange(files_to_remove_, {});
  std::ranges::sort(unlinked);
  const std::vector<NodeId> present = files_.list_files();
  journal_.get_position().file->sync();
  const NodeId first_unrecorded_id = next_id_;
  for (const NodeId id : present) {
    next_id_ = std::max(next_id_, id + 1);
    if (const VirtualNode* node = find_node(id); node != nullptr && node->has_local_file()) {
      continue;
    }
    const bool may_hold_work =
        has_torn_tail || (id >= first_unrecorded_id && files_.get_status(id).st_size > 0);
    if (may_hold_work && !std::ranges::binary_search(unlinked, id)) {
      files_.recover_file(id, fmt::format("{}-{:016x}", get_unix_time(), generate_nonce()));
    }
    files_.remove_file(id);
  }
  for (const auto& [id, node] : nodes_) {
    if (node->has_local_file() && !std::ranges::binary_search(present, id)) {
      files_.create_file(id);
    }
  }
}

void NodeTable::write_snapshot() {
  // The new journal is durable at once, so the files that it names must be too.
  for (const NodeId id : files_to_sync_) {
    if (const std::unique_ptr<StateFile> file = files_.try_open_file(id)) {
      file->sync();
    }
  }
  files_.sync_names();
  const VirtualNode& root = get_node(kRootNodeId);
  TransactionBuilder changes;
  changes.set_node(root);
  *changes.transaction.mutable_checkout() = checkout_;
  std::vector<Bytes> records = {changes.transaction.SerializeAsString()};
  encode_snapshot(root, records);
  journal_.replace(records);
  unjournaled_directories_.clear();
  snapshot_bytes_ = journal_.get_position().size;
}

// A program may remember the number of a file that the kernel has forgotten, so numbers stay
// assigned at least until the next switch.
void NodeTable::free_unused_inode_numbers() {
  if (inode_numbers_.get_count() < 2 * nodes_.size() + kMinSurplusInodeNumberCount ||
      std::exchange(inode_numbers_generation_, checkout_.generation()) == checkout_.generation()) {
    return;
  }
  absl::flat_hash_set<uint32_t> used_numbers;
  for (const auto& [id, node] : nodes_) {
    used_numbers.insert(node->inode_number);
  }
  inode_numbers_.remove_unless([&](uint32_t number) { return used_numbers.contains(number); });
}

}  // namespace weir::client
