#include "client/virtual/fuse/tree_file_system.h"

#include <fcntl.h>
#include <unistd.h>

#include "client/virtual/fuse/fuse_support.h"
#include "client/virtual/fuse/mappable_files.h"
#include "client/virtual/fuse/move_guard.h"
#include "client/virtual/fuse/process_mappings.h"
#include "client/virtual/fuse/watcher_notifier.h"
#include "client/virtual/state/layout.h"
#include "platform/file_system.h"

namespace weir::client {

struct TreeSessionState {
  FileTree& tree;
  const OpenTracking open_tracking;
  const std::string git_directory_name;
  const std::string parent_link_name;
  MoveGuard move_guard;
  WatcherNotifier notifier;
  MappableFiles mappable_files;
};

namespace {

constexpr double kCacheSeconds = 1e9;
// Reads ahead are background requests, and each may wait for the network.
constexpr unsigned kMaxBackgroundRequests = 128;
constexpr size_t kStaleEntriesPerThread = 2000;
// The parent link is no part of the tree, whose ids count up from the root's.
constexpr NodeId kParentLinkId = INT64_MAX;
constexpr char kParentLinkTarget[] = "..";

NodeStatus get_parent_link() {
  return {kParentLinkId,
          {.st_ino = UINT32_MAX,
           .st_nlink = 1,
           .st_mode = S_IFLNK | ACCESSPERMS,
           .st_uid = ::geteuid(),
           .st_gid = ::getegid(),
           .st_size = sizeof(kParentLinkTarget) - 1}};
}

TreeSessionState& get_state(fuse_req_t request) {
  return *static_cast<TreeSessionState*>(fuse_req_userdata(request));
}

// Returns null unless the request is one of the notifier's own.
WatcherNotifier* find_notifier(fuse_req_t request) {
  WatcherNotifier& notifier = get_state(request).notifier;
  return notifier.is_from_sender(request) ? &notifier : nullptr;
}

// Calls `operation`, which replies unless it throws.
void serve(fuse_req_t request, absl::FunctionRef<void(FileTree&)> operation) {
  FileTree& tree = get_state(request).tree;
  const auto is_interrupted = [request] { return fuse_req_interrupted(request) != 0; };
  if (const int error_number = run_killable_operation(fuse_req_ctx(request)->pid, is_interrupted,
                                                      [&] { operation(tree); })) {
    fuse_reply_err(request, error_number);
  }
}

// For a request whose reply is only a status.
void serve_and_confirm(fuse_req_t request, absl::FunctionRef<void(FileTree&)> operation) {
  serve(request, [&](FileTree& tree) {
    operation(tree);
    fuse_reply_err(request, 0);
  });
}

// Node 0 makes the kernel remember that the name is absent.
fuse_entry_param to_entry(const NodeStatus& node) {
  return {.ino = node.id,
          .attr = node.status,
          .attr_timeout = node.is_cacheable ? kCacheSeconds : 0,
          .entry_timeout = kCacheSeconds};
}

void serve_entry(fuse_req_t request, absl::FunctionRef<NodeStatus(FileTree&)> operation) {
  serve(request, [&](FileTree& tree) {
    fuse_entry_param entry = to_entry(operation(tree));
    if (entry.ino == kParentLinkId ||
        (entry.ino == 0 && get_state(request).notifier.is_sending())) {
      entry.entry_timeout = 0;
    }
    if (fuse_reply_entry(request, &entry) != 0 && entry.ino != 0 && entry.ino != kParentLinkId) {
      tree.forget_node(entry.ino, 1);
    }
  });
}

void initialize(void* /*state*/, fuse_conn_info* connection) {
  connection->want |=
      connection->capable & (FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_EXPLICIT_INVAL_DATA);
  // open_file() does not truncate, so O_TRUNC has to arrive as a change of size. An asynchronous
  // direct read could not be interrupted.
  connection->want &= ~(FUSE_CAP_ASYNC_DIO | FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_AUTO_INVAL_DATA |
                        FUSE_CAP_HANDLE_KILLPRIV | FUSE_CAP_SPLICE_READ);
  connection->max_background = kMaxBackgroundRequests;
  connection->congestion_threshold = kMaxBackgroundRequests;
}

void look_up(fuse_req_t request, fuse_ino_t directory, const char* name) {
  WatcherNotifier* notifier = find_notifier(request);
  if (notifier != nullptr && notifier->try_answer_lookup(request, directory, name)) {
    return;
  }
  serve_entry(request, [&](FileTree& tree) {
    TreeSessionState& state = get_state(request);
    if (directory == kRootNodeId && name == state.parent_link_name) {
      state.move_guard.record_lookup(fuse_req_ctx(request)->pid);
      return get_parent_link();
    }
    return tree.look_up(directory, name).value_or(NodeStatus());
  });
}

void forget_node(fuse_req_t request, fuse_ino_t id, uint64_t count) {
  if (id != kParentLinkId && !WatcherNotifier::is_placeholder(id)) {
    run_operation([&] { get_state(request).tree.forget_node(id, count); });
  }
  fuse_reply_none(request);
}

void get_status(fuse_req_t request, fuse_ino_t id, fuse_file_info* /*file*/) {
  serve(request, [&](FileTree& tree) {
    const bool is_cacheable = id == kParentLinkId || tree.resolve_size(id);
    const struct stat status = id == kParentLinkId ? get_parent_link().status : tree.get_status(id);
    fuse_reply_attr(request, &status, is_cacheable ? kCacheSeconds : 0);
  });
}

StatusChange to_status_change(const struct stat& values, int fields) {
  if (((fields & FUSE_SET_ATTR_UID) != 0 && values.st_uid != ::geteuid()) ||
      ((fields & FUSE_SET_ATTR_GID) != 0 && values.st_gid != ::getegid())) {
    throw_error_number(EPERM);
  }
  const auto get_time = [&](int given_flag, int now_flag, const timespec& time) {
    if ((fields & now_flag) != 0) {
      return timespec{.tv_nsec = UTIME_NOW};
    }
    return (fields & given_flag) != 0 ? time : timespec{.tv_nsec = UTIME_OMIT};
  };
  return {
      (fields & FUSE_SET_ATTR_MODE) != 0 ? std::optional(values.st_mode) : std::nullopt,
      (fields & FUSE_SET_ATTR_SIZE) != 0 ? std::optional<uint64_t>(values.st_size) : std::nullopt,
      get_time(FUSE_SET_ATTR_ATIME, FUSE_SET_ATTR_ATIME_NOW, values.st_atim),
      get_time(FUSE_SET_ATTR_MTIME, FUSE_SET_ATTR_MTIME_NOW, values.st_mtim)};
}

void change_status(fuse_req_t request, fuse_ino_t id, struct stat* values, int fields,
                   fuse_file_info* /*file*/) {
  serve(request, [&](FileTree& tree) {
    const struct stat status = tree.change_status(id, to_status_change(*values, fields));
    // A size of 1 may be a placeholder, which get_status() resolves.
    fuse_reply_attr(request, &status, status.st_size == 1 ? 0 : kCacheSeconds);
  });
}

void read_link(fuse_req_t request, fuse_ino_t id) {
  serve(request, [&](FileTree& tree) {
    fuse_reply_readlink(request,
                        id == kParentLinkId ? kParentLinkTarget : tree.read_link(id).c_str());
  });
}

// It also creates regular files, since `create` would open them.
void create_node(fuse_req_t request, fuse_ino_t directory, const char* name, mode_t mode,
                 dev_t /*device*/) {
  if (WatcherNotifier* notifier = find_notifier(request)) {
    notifier->answer_creation(request, mode);
    return;
  }
  serve_entry(request, [&](FileTree& tree) {
    if (S_ISCHR(mode) || S_ISBLK(mode)) {
      throw_error_number(EPERM);
    }
    return tree.create_node(directory, name, mode);
  });
}

void create_directory(fuse_req_t request, fuse_ino_t directory, const char* name, mode_t mode) {
  create_node(request, directory, name, S_IFDIR | (mode & ALLPERMS), 0);
}

void create_symbolic_link(fuse_req_t request, const char* target, fuse_ino_t directory,
                          const char* name) {
  serve_entry(request, [&](FileTree& tree) {
    return tree.create_node(directory, name, S_IFLNK | ACCESSPERMS, target);
  });
}

void link_node(fuse_req_t request, fuse_ino_t id, fuse_ino_t directory, const char* name) {
  serve_entry(request, [&](FileTree& tree) { return tree.link_node(id, directory, name); });
}

void remove_node(fuse_req_t request, fuse_ino_t directory, const char* name) {
  if (WatcherNotifier* notifier = find_notifier(request)) {
    notifier->answer_removal(request, directory, name);
    return;
  }
  serve_and_confirm(request, [&](FileTree& tree) {
    get_state(request).move_guard.check_removal(fuse_req_ctx(request)->pid);
    tree.remove_node(directory, name);
  });
}

void rename_node(fuse_req_t request, fuse_ino_t old_directory, const char* old_name,
                 fuse_ino_t new_directory, const char* new_name, unsigned flags) {
  serve_and_confirm(request, [&](FileTree& tree) {
    tree.rename_node(old_directory, old_name, new_directory, new_name, flags);
  });
}

// The kernel then opens every directory, or every file, by itself.
void decline_open(fuse_req_t request, fuse_ino_t /*id*/, fuse_file_info* /*file*/) {
  fuse_reply_err(request, ENOSYS);
}

// The handle is nonzero if it allows a writable shared mapping.
void open_file(fuse_req_t request, fuse_ino_t id, fuse_file_info* file) {
  if (get_state(request).open_tracking == OpenTracking::none) {
    decline_open(request, id, file);
    return;
  }
  serve(request, [&](FileTree& /*tree*/) {
    MappableFiles& mappable_files = get_state(request).mappable_files;
    const bool is_mappable = (file->flags & O_ACCMODE) == O_RDWR;
    if (is_mappable) {
      mappable_files.add_handle(id);
    }
    file->fh = is_mappable ? 1 : 0;
    file->keep_cache = 1;
    if (fuse_reply_open(request, file) != 0 && is_mappable) {
      mappable_files.remove_handle(id);
    }
  });
}

void release_file(fuse_req_t request, fuse_ino_t id, fuse_file_info* file) {
  if (file->fh != 0) {
    get_state(request).mappable_files.remove_handle(id);
  }
  fuse_reply_err(request, 0);
}

void read_file(fuse_req_t request, fuse_ino_t id, size_t size, off_t offset,
               fuse_file_info* /*file*/) {
  serve(request, [&](FileTree& tree) {
    get_state(request).mappable_files.check_not_frozen(id);
    const Bytes data = tree.read_file(id, offset, size);
    fuse_reply_buf(request, data.data(), data.size());
  });
}

// Git writes the .git file of a submodule with one call, and its path would lead from a copy of the
// mount to the original's repository. The kernel caches neither the size after a write nor the part
// of a new page, so the next read returns the replacement.
std::optional<std::string> replace_git_file(fuse_req_t request, fuse_ino_t id, ByteView data) {
  TreeSessionState& state = get_state(request);
  std::optional<std::string> content = route_through_parent_link(data, state.git_directory_name);
  return content && state.tree.has_name(id, ".git") && state.tree.get_status(id).st_size == 0
             ? content
             : std::nullopt;
}

void write_file(fuse_req_t request, fuse_ino_t id, const char* data, size_t size, off_t offset,
                fuse_file_info* file) {
  serve(request, [&](FileTree& tree) {
    if (file->writepage == 0) {
      // The call would put a page into the kernel's cache, where it could be mapped again.
      get_state(request).mappable_files.check_not_frozen(id);
    }
    const auto git_file = offset == 0 ? replace_git_file(request, id, {data, size}) : std::nullopt;
    tree.write_file(id, offset, git_file ? ByteView(*git_file) : ByteView(data, size),
                    file->writepage != 0 ? WriteOrigin::mapping : WriteOrigin::system_call);
    fuse_reply_write(request, size);
  });
}

void allocate_range(fuse_req_t request, fuse_ino_t id, int mode, off_t offset, off_t size,
                    fuse_file_info* /*file*/) {
  serve_and_confirm(request, [&](FileTree& tree) { tree.allocate_range(id, mode, offset, size); });
}

void sync_node(fuse_req_t request, fuse_ino_t id, int /*is_data_only*/, fuse_file_info* /*file*/) {
  serve_and_confirm(request, [&](FileTree& tree) { tree.sync_node(id); });
}

template <bool kIncludesStatus>
void list_directory(fuse_req_t request, fuse_ino_t id, size_t size, off_t offset,
                    fuse_file_info* /*file*/) {
  serve(request, [&](FileTree& tree) {
    Bytes buffer(size, '\0');
    size_t used_size = 0;
    const auto add_entry = [&](const std::string& name, const NodeStatus& node, uint64_t next) {
      const fuse_entry_param entry = to_entry(node);
      char* const start = &buffer[used_size];
      const size_t free_size = size - used_size;
      const auto next_offset = static_cast<off_t>(next);
      const size_t entry_size =
          kIncludesStatus
              ? fuse_add_direntry_plus(request, start, free_size, name.c_str(), &entry, next_offset)
              : fuse_add_direntry(request, start, free_size, name.c_str(), &entry.attr,
                                  next_offset);
      used_size += entry_size <= free_size ? entry_size : 0;
      return entry_size <= free_size;
    };
    tree.list_directory(id, offset, kIncludesStatus, add_entry);
    fuse_reply_buf(request, buffer.data(), used_size);
  });
}

void get_space(fuse_req_t request, fuse_ino_t /*id*/) {
  if (find_notifier(request) != nullptr) {
    WatcherNotifier::answer_statfs(request);
    return;
  }
  serve(request, [&](const FileTree& tree) {
    const struct statvfs space = tree.get_space();
    fuse_reply_statfs(request, &space);
  });
}

int expire_entry(fuse_session* session, fuse_ino_t directory, const std::string& name) {
#if FUSE_VERSION >= FUSE_MAKE_VERSION(3, 16)
  return fuse_lowlevel_notify_expire_entry(session, directory, name.c_str(), name.size());
#else
  return fuse_lowlevel_notify_expire_entry(session, directory, name.c_str(), name.size(),
                                           FUSE_LL_EXPIRE_ONLY);
#endif
}

// Without handlers for locks, the kernel keeps them itself.
constexpr fuse_lowlevel_ops kOperations = {
    .init = initialize,
    .lookup = look_up,
    .forget = forget_node,
    .getattr = get_status,
    .setattr = change_status,
    .readlink = read_link,
    .mknod = create_node,
    .mkdir = create_directory,
    .unlink = remove_node,
    .rmdir = remove_node,
    .symlink = create_symbolic_link,
    .rename = rename_node,
    .link = link_node,
    .open = open_file,
    .read = read_file,
    .write = write_file,
    .release = release_file,
    .fsync = sync_node,
    .opendir = decline_open,
    .readdir = list_directory<false>,
    .fsyncdir = sync_node,
    .statfs = get_space,
    .fallocate = allocate_range,
    .readdirplus = list_directory<true>,
};

}  // namespace

TreeFileSystem::TreeFileSystem(FileTree& tree, const std::function<Path()>& locate,
                               std::string_view source, OpenTracking open_tracking)
    : state_(*new TreeSessionState{tree, open_tracking, std::string(source),
                                   get_parent_link_name(source), MoveGuard(locate, source)}) {
  const Path mount_point = locate();
  FuseArguments arguments(source, kTreeFileSystemType, "default_permissions");
  session_ = fuse_session_new(arguments.get(), &kOperations, sizeof(kOperations), &state_);
  if (session_ == nullptr || fuse_session_mount(session_, mount_point.c_str()) != 0) {
    throw_mount_error(mount_point);
  }
  if (open_tracking == OpenTracking::none) {
    const std::optional<LastingFileId> root = try_get_cached_file_id(mount_point);
    if (!root) {
      throw_system_error("read the device of", mount_point.string());
    }
    device_ = root->id.device;
  }
  tree.set_replacement_callback([session = session_](NodeId id) {
    fuse_lowlevel_notify_inval_inode(session, id, /*off=*/-1, 0);  // It takes no lock of a request.
  });
  serve_in_background(session_);
}

// An error means that the kernel has not cached the entry, or cannot expire one.
void TreeFileSystem::invalidate_caches(const SwitchPlan& plan) const {
  state_.notifier.add_changes(plan.changed_names);
  const size_t thread_count =
      choose_thread_count(plan.stale_entries.size(), kStaleEntriesPerThread);
  run_on_threads(thread_count, thread_count, [&](size_t thread_index) {
    const size_t count = plan.stale_entries.size();
    for (size_t index = thread_index * count / thread_count;
         index < (thread_index + 1) * count / thread_count; ++index) {
      const auto& [directory, name, needs_eviction] = plan.stale_entries[index];
      if (needs_eviction || expire_entry(session_, directory, name) == -ENOSYS) {
        fuse_lowlevel_notify_inval_entry(session_, directory, name.c_str(), name.size());
      }
    }
  });
  for (const NodeId file : plan.stale_files) {
    fuse_lowlevel_notify_inval_inode(session_, file, /*off=*/-1, 0);  // Only the attributes.
  }
  for (const NodeId directory : plan.stale_directories) {
    fuse_lowlevel_notify_inval_inode(session_, directory, 0, 0);
  }
}

std::vector<NodeId> TreeFileSystem::list_mappable_files() const {
  return state_.open_tracking == OpenTracking::none
             ? state_.tree.find_files(list_mapped_inodes(device_))
             : state_.mappable_files.list_files();
}

// The kernel unmaps each page, writes it if it is dirty, and waits for the reply.
void TreeFileSystem::revoke_mappings() const {
  if (state_.open_tracking == OpenTracking::none) {
    for (const NodeId id : list_mappable_files()) {
      state_.mappable_files.add_handle(id);
    }
  }
  for (const NodeId id : state_.mappable_files.freeze_files()) {
    fuse_lowlevel_notify_inval_inode(session_, id, 0, 0);
  }
}

void TreeFileSystem::notify_watchers(const Path& mount_point) const {
  state_.notifier.send_events(session_, mount_point);
}

}  // namespace weir::client
