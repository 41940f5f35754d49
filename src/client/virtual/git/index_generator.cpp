#include "client/virtual/git/index_generator.h"

#include <unistd.h>

#include <algorithm>
#include <future>

#include "client/virtual/git/index_difference.h"
#include "client/virtual/git/listing_reader.h"
#include "client/workspace/index/cache_tree.h"
#include "client/workspace/index/file_monitor_extension.h"
#include "client/workspace/index/index_layout.h"
#include "client/workspace/index/index_record.h"
#include "git/hasher.h"
#include "platform/linux/system_call.h"

namespace weir::client {
namespace {

using namespace index_layout;

// Git reads each block on one thread.
constexpr size_t kEntriesPerBlock = 10'000;
constexpr size_t kRecordBufferBytes = 16 * kKibibyte;

// A copy of what the mount shows in one directory.
struct DirectoryView {
  struct Child {
    NodeId directory_id = 0;  // Nonzero for a directory.
    git::ObjectId blob;       // Zero unless it is a file that has its blob.
    uint32_t git_mode = 0;
    StatData stat;
    NodeId local_file_id = 0;                // Nonzero for a file that has been written.
    std::optional<std::string> link_target;  // Of a link that has been written.
  };

  git::ObjectId source;
  uint64_t inode_key = 0;
  DirectoryContent times;                                          // Only its source times are set.
  absl::flat_hash_map<std::string, std::optional<Child>> entries;  // Unset for a removed one.

  const std::optional<Child>* find_entry(std::string_view name) const {
    if (entries.empty()) {
      return nullptr;
    }
    const auto entry = entries.find(absl::string_view(name.data(), name.size()));
    return entry != entries.end() ? &entry->second : nullptr;
  }
};

DirectoryView::Child copy_file(const NodeTable& nodes, const VirtualNode& node) {
  const bool is_local_link = S_ISLNK(node.mode) && node.object_id.is_zero();
  return {0,
          node.object_id,
          node.get_git_mode(),
          StatData::from_status(to_file_status(nodes.get_status(node))),
          node.has_local_file() ? node.id : 0,
          is_local_link ? std::optional(node.link_target) : std::nullopt};
}

// What an index entry records of its file.
struct FileState {
  StatData stat;                // Zeros unless the file certainly has the entry's content.
  bool has_other_mode = false;  // Git decides by core.fileMode whether that is a change.
};

// With the size 0, Git compares the content instead of reporting a changed size.
StatData clear_placeholder_size(StatData stat, const git::ObjectId& blob) {
  stat.size = is_placeholder_size(blob, stat.size) ? 0 : stat.size;
  return stat;
}

DirectoryView copy_directory(NodeTable& nodes, NodeId id) {
  return nodes.run_locked([&] {
    DirectoryView view;
    const VirtualNode* node = nodes.find_node(id);
    if (node == nullptr) {
      return view;  // The change log has its removal.
    }
    view.source = node->object_id;
    view.inode_key = node->inode_key;
    view.times = {node->directory->source_time, node->directory->source_times};
    for (const auto& [name, child] : node->directory->entries) {
      std::optional<DirectoryView::Child>& entry = view.entries[name];
      if (child != nullptr) {
        entry = {.directory_id = child->directory ? child->id : 0};
      }
      if (child != nullptr && !child->directory) {
        entry = copy_file(nodes, *child);
      }
    }
    return view;
  });
}

class IndexGenerator {
 public:
  IndexGenerator(NodeTable& nodes, TreeCatalog& catalog, LocalFileVerifier& verifier,
                 const proto::CheckoutState& checkout, File& file)
      : nodes_(nodes),
        catalog_(catalog),
        verifier_(verifier),
        checkout_(checkout),
        selection_(SelectedTree::decode(checkout.selection())),
        next_staged_(checkout.staged_entries().begin()),
        file_(file),
        buffer_(kHeaderBytes, '\0') {
    Encoder(offset_table_).write_fixed(kOffsetTableVersion);
  }

  void write_index(std::string_view token, const UntrackedCacheScope& scope) {
    CacheTree cache_tree;
    UntrackedDirectory untracked;
    const DirectoryView root = copy_directory(nodes_, kRootNodeId);
    add_directory("", selection_.id, selection_.cone.get_coverage(""), root, cache_tree, untracked);
    add_staged_entries_before(std::nullopt);
    end_block();

    const uint64_t entries_end = file_size_;
    Bytes tree_data;
    cache_tree.encode(tree_data);
    if (is_dirty_.size() > kEntriesPerBlock) {
      add_extension(kOffsetTableExtension, offset_table_);
    }
    add_extension(kCacheTreeExtension, tree_data);
    add_extension(kUntrackedCacheExtension,
                  encode_untracked_cache_extension(get_algorithm(), scope, std::move(untracked)));
    add_extension(kFileMonitorExtension, encode_file_monitor_extension(token, is_dirty_));
    if (is_sparse_) {
      add_extension(kSparseExtension, "");
    }
    Bytes end_data;
    Encoder(end_data).write_fixed<uint32_t>(entries_end);
    add_extension(
        kEndOfEntriesExtension,
        end_data.append(git::hash_bytes(get_algorithm(), extension_headers_).get_bytes()));
    flush_buffer();
    finish_write();
    write_header_and_checksum();
  }

 private:
  git::HashAlgorithm get_algorithm() const { return catalog_.get_algorithm(); }

  // `view` is empty for a directory that the mount lacks.
  void add_directory(const std::string& prefix, const git::ObjectId& tree, git::Coverage coverage,
                     const DirectoryView& view, CacheTree& cached, UntrackedDirectory& untracked) {
    add_staged_entries_before(prefix);
    const bool has_staged = has_staged_entry_below(prefix);
    const size_t first_index = is_dirty_.size();
    const ListingPointer listing =
        coverage == git::Coverage::none ? catalog_.read_listing(tree) : listings_.take_listing();
    const ListingPointer source =
        view.source == tree ? listing : catalog_.read_listing(view.source);
    const SizesPointer sizes = source->get_blob_count() > 0 ? get_sizes(view.source) : nullptr;
    untracked.is_clean =
        !has_staged && view.source == tree && has_no_extra_names(prefix, *listing, view);

    bool is_tree_exact = !has_staged;
    for (const ListedEntry& entry : listing->get_entries()) {
      const ListedEntry* shown = source == listing ? &entry : source->find(entry.name);
      entry_.path.assign(prefix).append(entry.name);
      if (entry.is_tree()) {
        is_tree_exact &= add_subdirectory(entry, coverage, view, shown, cached, untracked);
        continue;
      }
      const FileState state = find_stat_data(entry, view, shown, sizes.get());
      if (entry.name == ".gitignore") {
        untracked.ignore_file = entry.id;
      }
      add_tree_entry(entry, state, /*skips_worktree=*/coverage == git::Coverage::none);
    }
    // Git's index cannot hold an empty directory.
    if (is_tree_exact && is_dirty_.size() > first_index) {
      cached.id = tree;
      cached.entry_count = is_dirty_.size() - first_index;
    }
    cached.sort_children();
  }

  // `entry_` has its path. Returns whether its index entries are exactly those of its tree.
  bool add_subdirectory(const ListedEntry& entry, git::Coverage coverage, const DirectoryView& view,
                        const ListedEntry* shown, CacheTree& cached,
                        UntrackedDirectory& untracked) {
    if (coverage == git::Coverage::partial) {
      coverage = selection_.cone.get_coverage(entry_.path);
    }
    const std::string prefix = entry_.path += '/';
    CacheTree& child = cached.children.emplace_back(CacheTree{.name = std::string(entry.name)});
    add_staged_entries_before(prefix);
    if (coverage == git::Coverage::none && checkout_.uses_sparse_index() &&
        !has_staged_entry_below(prefix)) {
      is_sparse_ = true;
      add_tree_entry(entry, {}, /*skips_worktree=*/true);
      child.id = entry.id;
      child.entry_count = 1;
      return true;
    }
    DirectoryView child_view;
    const auto* durable = view.find_entry(entry.name);
    const bool exists =
        durable ? *durable && (*durable)->directory_id != 0 : shown && shown->is_tree();
    if (exists && durable != nullptr) {
      child_view = copy_directory(nodes_, (*durable)->directory_id);
    } else if (exists) {
      const FileTime time = view.times.get_source_time(entry.name);
      child_view = {shown->id, derive_inode_key(view.inode_key, entry.name, time), {time}};
    }
    UntrackedDirectory child_untracked{.name = child.name};
    add_directory(prefix, entry.id, coverage, child_view, child, child_untracked);
    if (exists) {
      untracked.children.push_back(std::move(child_untracked));
    }
    return child.id.has_value();
  }

  // Whether each durable entry is a removal, a tracked file, or a directory that Git enters through
  // the cache.
  bool has_no_extra_names(const std::string& prefix, const TreeListing& listing,
                          const DirectoryView& view) const {
    return std::ranges::all_of(view.entries, [&](const auto& durable) {
      const auto& [name, child] = durable;
      const ListedEntry* entry = listing.find(name);
      return !child || (prefix.empty() && name == ".git") ||
             (child->directory_id == 0 && entry != nullptr && entry->is_blob() &&
              name != ".gitignore") ||
             (child->directory_id != 0 && entry != nullptr && entry->is_tree() &&
              selection_.cone.get_coverage(prefix + name) != git::Coverage::none);
    });
  }

  // `entry_` has its path.
  FileState find_stat_data(const git::TreeEntry& entry, const DirectoryView& view,
                           const ListedEntry* shown, const BlobSizes* sizes) {
    if (const auto* durable = view.find_entry(entry.name)) {
      return *durable ? compare_file(**durable, entry_.path, entry.id, entry.mode) : FileState();
    }
    const bool is_in_source =
        shown != nullptr && entry.is_blob() && shown->id == entry.id && shown->mode == entry.mode;
    if (!is_in_source) {
      return {};
    }
    const FileTime time = view.times.get_source_time(entry.name);
    struct stat status{};
    status.st_ino = derive_inode_key(view.inode_key, entry.name, time);
    status.st_ctim = status.st_mtim = to_timespec(time);
    status.st_uid = user_id_;
    status.st_gid = group_id_;
    status.st_size = static_cast<off_t>(sizes->at(shown->blob_index));
    return {clear_placeholder_size(StatData::from_status(to_file_status(status)), entry.id)};
  }

  // Commands such as `git diff-index` take an entry without stat data for changed.
  FileState compare_file(const DirectoryView::Child& file, const std::string& path,
                         const git::ObjectId& id, uint32_t mode) {
    if ((file.git_mode & S_IFMT) != (mode & S_IFMT)) {
      return {};
    }
    if (file.blob == id) {
      return {clear_placeholder_size(file.stat, id), file.git_mode != mode};
    }
    const bool is_same =
        file.link_target
            ? git::hash_object(get_algorithm(), git::ObjectType::blob, *file.link_target) == id
            : file.local_file_id != 0 &&
                  verifier_.verify_file(file.local_file_id, path, file.stat, id);
    return is_same ? FileState{file.stat, file.git_mode != mode} : FileState();
  }

  SizesPointer get_sizes(const git::ObjectId& tree) {
    if (SizesPointer sizes = catalog_.find_sizes(tree)) {
      return sizes;
    }
    if (!std::exchange(has_fetched_all_sizes_, true)) {
      catalog_.fetch_all_sizes(selection_);
    }
    catalog_.fetch_sizes({tree});
    return catalog_.find_sizes(tree);
  }

  bool has_staged_entry_below(const std::string& prefix) const {
    return next_staged_ != checkout_.staged_entries().end() &&
           next_staged_->path().starts_with(prefix);
  }

  // `entry_` has its path. A staged entry at that path takes its place.
  void add_tree_entry(const git::TreeEntry& entry, const FileState& state, bool skips_worktree) {
    add_staged_entries_before(entry_.path);
    if (next_staged_ != checkout_.staged_entries().end() && next_staged_->path() == entry_.path) {
      add_staged_entry(*next_staged_++);
      return;
    }
    entry_.id = entry.id;
    entry_.mode = entry.mode;
    entry_.skips_worktree = skips_worktree;
    entry_.stat = state.stat;
    add_entry(entry_, state.has_other_mode);
  }

  // With no `path`, it adds all that remain.
  void add_staged_entries_before(std::optional<std::string_view> path) {
    while (next_staged_ != checkout_.staged_entries().end() &&
           (!path || next_staged_->path() < *path)) {
      add_staged_entry(*next_staged_++);
    }
  }

  void add_staged_entry(const proto::StagedEntry& staged) {
    if (staged.mode() == 0) {
      return;
    }
    IndexEntry entry = decode_staged_entry(staged);
    const FileState state = entry.is_intent_to_add ? FileState() : find_staged_stat_data(entry);
    entry.stat = state.stat;
    add_entry(entry, state.has_other_mode);
  }

  // Git would download a file that `git mv` has moved, to compare it.
  FileState find_staged_stat_data(const IndexEntry& entry) {
    const DirectoryView::Child file = nodes_.run_locked([&] {
      DirectoryView::Child copy;
      if (VirtualNode* node = nodes_.find_path(entry.path); node != nullptr && !node->directory) {
        copy = copy_file(nodes_, *node);
        nodes_.release_if_unused(*node);
      }
      return copy;
    });
    return compare_file(file, entry.path, entry.id, entry.mode);
  }

  void add_entry(const IndexEntry& entry, bool has_other_mode) {
    std::pmr::monotonic_buffer_resource memory(record_buffer_.data(), record_buffer_.size());
    const IndexRecord record = IndexRecord::create(entry, memory);
    has_extended_flags_ |= record.needs_version_3();
    if (compresses_paths_) {
      Encoder encoder(buffer_);
      record.write_compressed(encoder, previous_path_);
      previous_path_ = entry.path;
    } else {
      buffer_ += record.get_bytes();
    }
    is_dirty_.push_back(has_other_mode || entry.stat == StatData());
    if (is_dirty_.size() % kEntriesPerBlock == 0) {
      end_block();
    }
  }

  void end_block() {
    if (const size_t count = is_dirty_.size() - block_start_index_; count > 0) {
      Encoder encoder(offset_table_);
      encoder.write_fixed<uint32_t>(std::max(file_size_, kHeaderBytes));
      encoder.write_fixed<uint32_t>(count);
      block_start_index_ += count;
      // The first path of the next block shares no bytes, so that a thread of Git can start there.
      std::ranges::fill(previous_path_, '\0');
    }
    flush_buffer();
  }

  void add_extension(ByteView name, ByteView content) {
    Bytes header(name);
    Encoder(header).write_fixed<uint32_t>(content.size());
    extension_headers_ += header;
    buffer_.append(header).append(content);
  }

  // Filling the page cache costs as much as encoding, so a block is written during the next one's.
  void flush_buffer() {
    finish_write();
    file_size_ += buffer_.size();
    written_buffer_.swap(buffer_);
    buffer_.clear();
    write_ = std::async(std::launch::async, [this] {
      file_.write(written_buffer_);
      writeback_.add_written_bytes(file_, written_buffer_.size());
    });
  }

  void finish_write() {
    if (write_.valid()) {
      write_.get();
    }
  }

  // The header has the entry count, so the hash can start only now. The disk works meanwhile.
  void write_header_and_checksum() {
    Bytes header(kSignature);
    const uint32_t plain_version = has_extended_flags_ ? kExtendedFlagsVersion : kPlainVersion;
    Encoder(header).write_fixed(compresses_paths_ ? kPathCompressionVersion : plain_version);
    Encoder(header).write_fixed<uint32_t>(is_dirty_.size());
    file_.write_at(0, header);
    auto sync = std::async(std::launch::async, [this] { file_.sync(); });
    git::Hasher hasher(get_algorithm());
    Bytes block;
    for (uint64_t offset = 0; offset < file_size_; offset += block.size()) {
      block.resize(std::min(256 * kKibibyte, file_size_ - offset));
      file_.read_at(offset, block);
      hasher.write(block);
    }
    sync.get();
    file_.write(hasher.finish().get_bytes());
  }

  NodeTable& nodes_;
  TreeCatalog& catalog_;
  LocalFileVerifier& verifier_;
  const proto::CheckoutState& checkout_;
  const SelectedTree selection_;
  const bool compresses_paths_ = !selection_.cone.is_full();  // See needs_path_compression().
  ListingReader listings_{catalog_, selection_};
  const uid_t user_id_ = ::geteuid();
  const gid_t group_id_ = ::getegid();
  google::protobuf::RepeatedPtrField<proto::StagedEntry>::const_iterator next_staged_;
  bool has_fetched_all_sizes_ = false;

  File& file_;
  Writeback writeback_;
  uint64_t file_size_ = 0;
  Bytes buffer_;
  std::string previous_path_;
  IndexEntry entry_;  // Reused, to save an allocation for each entry.
  std::array<char, kRecordBufferBytes> record_buffer_{};
  std::vector<bool> is_dirty_;  // For each entry so far.
  size_t block_start_index_ = 0;
  Bytes offset_table_;
  Bytes extension_headers_;
  bool has_extended_flags_ = false;
  bool is_sparse_ = false;
  Bytes written_buffer_;
  std::future<void> write_;  // Its destructor waits, so it is the last member.
};

}  // namespace

void generate_index(NodeTable& nodes, TreeCatalog& catalog, LocalFileVerifier& verifier,
                    const proto::CheckoutState& checkout, std::string_view token,
                    const UntrackedCacheScope& scope, File& file) {
  IndexGenerator(nodes, catalog, verifier, checkout, file).write_index(token, scope);
}

}  // namespace weir::client
