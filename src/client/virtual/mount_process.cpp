#include "client/virtual/mount_process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <malloc.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "client/auth/token_variable.h"
#include "client/daemon/local_socket.h"
#include "client/host_store/host_store.h"
#include "client/promises/local_work.h"
#include "client/virtual/fuse/control_file_system.h"
#include "client/virtual/fuse/tree_file_system.h"
#include "client/virtual/mount_client.h"
#include "client/virtual/read_only_policy.h"
#include "client/virtual/state/locked_workspace.h"
#include "platform/child_process.h"
#include "platform/environment.h"
#include "platform/linux/process_info.h"
#include "platform/stop_signal.h"
#include "util/schema.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kSocketCheckInterval{1};
// Bounds what a power loss undoes, and how long removed files keep their space.
constexpr std::chrono::seconds kSyncInterval{1};
constexpr std::chrono::seconds kHistoryInterval{5};
constexpr std::chrono::minutes kMaintenanceInterval{1};
constexpr uint64_t kBaseCacheBytes = 32 * kMebibyte;

std::atomic<bool> has_daemon_died = false;

// Both signals may arrive several times: that of the daemon's death once for each of its threads,
// and SIGTERM from a service manager and from the daemon. A repetition must not end the writeback.
void catch_repeated_stop_signals() {
  struct sigaction action{};
  action.sa_handler = [](int number) {
    if (number == kDaemonDeathSignal) {
      has_daemon_died = true;
    }
    request_process_stop();
  };
  action.sa_flags = SA_RESTART;
  for (const int number : {SIGTERM, kDaemonDeathSignal}) {
    ::sigaction(number, &action, nullptr);
  }
}

Bytes encode_paths(const std::vector<std::string>& paths) {
  Bytes encoded;
  for (const std::string& path : paths) {
    encoded.append(path).push_back('\0');
  }
  return encoded;
}

class LoggedProgress final : public Progress {
 public:
  void warn(std::string_view message) override { spdlog::warn("{}", message); }
};

// Git must not get a usable index at any moment at which the files are absent.
void unmount_and_move_in(const LockedWorkspace& workspace) {
  IndexGate::suspend_index(workspace.get_paths());
  workspace.move_git_directory_in();
}

ObjectStore& limit_caches(ObjectStore& objects) {
  objects.limit_base_cache(kBaseCacheBytes);
  return objects;
}

mode_t read_umask() {
  const mode_t mask = ::umask(0);
  ::umask(mask);
  return mask;
}

Path get_shared_history_path(const LocalRepository& repository) {
  const Bytes patterns =
      read_file_if_exists(repository.get_directory().git_dir / "info/sparse-checkout").value_or("");
  const std::string url = repository.get_remote_setting("url").value_or("");
  // Any node of a cluster serves the same repository.
  const Bytes key = compute_sha256(url.substr(url.rfind('/') + 1) + '\0' + patterns);
  return get_user_cache_directory() / "weir/reads" / encode_hex(key);
}

// Later than every file that exists, and no later than any that is written after the sync.
FileTime get_precise_time() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

void wait_for_file_clock(FileTime time) {
  while (get_file_clock_time() <= time && time <= get_precise_time()) {
    std::this_thread::sleep_for(Milliseconds(1));
  }
}

class Mount {
 public:
  explicit Mount(LockedWorkspace& workspace) : workspace_(workspace) {}

  void start() {
    fetcher_.follow_config_changes();
    const proto::CheckoutState checkout = get_checkout();
    ReadOnlyPolicy policy =
        create_read_only_policy(repository_, catalog_, decode_id(checkout.selection().tree_id()));
    nodes_.run_locked([&] { nodes_.set_read_only_policy(std::move(policy)); });
    workspace_.open_mount_point();
    catch_repeated_stop_signals();
    const VirtualWorkspace location = workspace_.locate();
    // Turning it off makes a cached open several times as fast. It is on outside build agents,
    // since each Git command then reads /proc, and misses some writers (journal/cached-opens.md).
    const bool tracks_opens = repository_.get_config().get_bool("weir.trackopens") != false;
    tree_file_system_.emplace(
        files_, [this] { return workspace_.locate().work_tree; }, location.name,
        tracks_opens ? OpenTracking::requests : OpenTracking::none);
    control_file_system_.mount(location.name);
    recover_hidden_files();
    if (checkout.generation() > 0) {
      prefetcher_.start_checkout({SelectedTree::decode(checkout.selection())});
    }
    add_handlers();
    server_.start();
  }

  [[noreturn]] void stop_and_exit() {
    if (has_daemon_died) {
      // The next command must not reach this process.
      ::unlink(paths_.socket.c_str());
      flush_mappings();
      std::_Exit(EXIT_FAILURE);
    }
    server_.stop();
    flush_mappings();
    // Outside the gate's mutex, which requests of the control file system may wait for.
    gate_.close_for_unmount([] {});
    workspace_.remove_mounts();
    nodes_.sync();
    history_.save();
    // A Git that runs in the detached mount takes the index for absent once the Git directory has
    // moved. So no request may change a file from then on.
    nodes_.run_locked([this] {
      workspace_.move_git_directory_in();
      std::_Exit(EXIT_SUCCESS);
    });
    std::abort();
  }

 private:
  void add_handlers() {
    const auto add = [this](const char* method, std::function<Bytes(ByteView)> handle) {
      server_.add_handler(method,
                          [handle = std::move(handle)](ByteView body, const std::stop_token&) {
                            return handle(body);
                          });
    };
    add(kMountStatusMethod, [this](ByteView) {
      proto::MountStatus status;
      status.set_is_index_described(gate_.is_index_described());
      *status.mutable_checkout() = get_checkout();
      return status.SerializeAsString();
    });
    server_.add_handler(kOfferTokenMethod, [this](ByteView offer, const std::stop_token& token) {
      wait_for_exit_if_daemon_died(token);
      recover_hidden_files();
      return Bytes(accept_token_offer(offer) ? "new" : "");
    });
    add(kSwitchTreeMethod, [this](ByteView body) {
      return switch_tree(parse_message<proto::SwitchRequest>(body)).SerializeAsString();
    });
    add(kFinishHeadMoveMethod, [this](ByteView) {
      gate_.finish_head_move();
      // Not earlier, since a watcher may run Git at once.
      tree_file_system_->notify_watchers(workspace_.locate().work_tree);
      return Bytes();
    });
    add(kListChangesMethod, [this](ByteView token) {
      tree_file_system_->invalidate_caches({.stale_directories = files_.mark_changed_ancestors()});
      return files_.list_changes(token);
    });
    add(kPrefetchPathsMethod, [this](ByteView paths) {
      prefetcher_.start_read_list(absl::StrSplit(Bytes(paths), '\0', absl::SkipEmpty()));
      return Bytes();
    });
    add(kListReadsMethod, [this](ByteView) { return encode_paths(history_.list_job_paths()); });
    add(kListMappableFilesMethod, [this](ByteView) { return encode_paths(list_mappable_paths()); });
    add(kUnmountMethod, [this](ByteView) { return unmount(false); });
    add(kDetachMethod, [this](ByteView) { return unmount(true); });
  }

  // A command takes a response as proof that the mount will last. The signal of the daemon's death
  // can arrive after a command that was started later than the kill.
  void wait_for_exit_if_daemon_died(const std::stop_token& stop_token) const {
    if (has_daemon_died || has_fatal_signal(daemon_pid_) || ::getppid() != daemon_pid_) {
      sleep_unless_stopped(stop_token, std::chrono::years(1));
    }
  }

  std::vector<std::string> list_mappable_paths() {
    const std::vector<NodeId> ids = tree_file_system_->list_mappable_files();
    return nodes_.run_locked([&] {
      std::vector<std::string> paths;
      for (const NodeId id : ids) {
        const VirtualNode* node = nodes_.find_node(id);
        if (auto path = node != nullptr ? node->get_path() : std::nullopt) {
          paths.push_back(std::move(*path));
        }
      }
      return paths;
    });
  }

  // A process that is killed while it waits for its own mount never ends. So a child waits for the
  // first writeback, which may need a download.
  void flush_mappings() {
    try {
      const VirtualWorkspace location = workspace_.locate();
      const std::vector<std::string> paths = list_mappable_paths();
      if (!paths.empty() && std::ranges::count(VirtualWorkspace::list_mounted(), location) > 0) {
        ProcessOptions options{.arguments = {"sync", "--"}};
        for (const std::string& path : paths) {
          options.arguments.push_back(location.work_tree / path);
        }
        run_process(options);
      }
    } catch (const Error& error) {
      spdlog::warn("cannot write back the mapped files: {}", error.what());
    }
    tree_file_system_->revoke_mappings();
  }

  // After a failure, as on a full disk, the files stay where they are until the next call.
  void recover_hidden_files() const {
    try {
      workspace_.recover_hidden_files();
    } catch (const std::exception& error) {
      spdlog::warn("{}", error.what());
    }
  }

  proto::CheckoutState get_checkout() {
    return nodes_.run_locked([this] { return nodes_.get_checkout(); });
  }

  proto::SwitchResponse switch_tree(const proto::SwitchRequest& request) {
    objects_.refresh();
    const ReadOnlyPolicy policy = create_read_only_policy(
        repository_, catalog_, decode_id(request.checkout().selection().tree_id()));
    SwitchPlan plan;
    FileTime time = 0;
    // Even if making the switch durable fails, the mount has changed.
    const absl::Cleanup invalidate_caches = [&] {
      if (plan.response.undecided().empty()) {
        if (!notifies_watchers_) {
          plan.changed_names.clear();
        }
        history_.start_job();
        std::ranges::copy(files_.take_read_files(), std::back_inserter(plan.stale_files));
        tree_file_system_->invalidate_caches(plan);
        wait_for_file_clock(time);
      }
    };
    gate_.replace_index([&](uint64_t generation) {
      nodes_.run_locked([&] {
        // No output can be older than a new workspace, so Git need not wait for the next second.
        time = get_precise_time() - (generation == 1 ? kNanosecondsPerSecond : 0);
        plan = plan_switch(nodes_, request, time, policy);
        if (plan.response.undecided().empty()) {
          commit_switch(nodes_, request, plan, generation, time, policy);
        }
      });
    });
    if (plan.response.undecided().empty()) {
      start_prefetch(request);
    }
    return plan.response;
  }

  void start_prefetch(const proto::SwitchRequest& request) {
    Prefetcher::Checkout checkout{SelectedTree::decode(request.checkout().selection())};
    std::ranges::transform(request.new_tree_ids(), std::back_inserter(checkout.new_trees.emplace()),
                           decode_id);
    std::ranges::transform(request.control_file_ids(), std::back_inserter(checkout.control_files),
                           decode_id);
    prefetcher_.start_checkout(std::move(checkout));
  }

  Bytes unmount(bool detaches_if_busy) {
    const Path work_tree = workspace_.locate().work_tree;
    gate_.close_for_unmount([&] { remove_mount(work_tree, detaches_if_busy); });
    request_process_stop();
    return {};
  }

  void run_maintenance() {
    objects_.refresh();
    alternate_.release_if_idle();
    blobs_.close_idle_blobs();
    if (HostStore* host_store = fetcher_.get_context().host_store.get()) {
      host_store->get_blob_groups().close_files();
      host_store->get_directory().evict_if_due();
    }
    nodes_.compact_journal();
    ::malloc_trim(0);
  }

  const pid_t daemon_pid_ = ::getppid();
  LockedWorkspace& workspace_;
  const VirtualStatePaths paths_ = workspace_.get_paths();
  LoggedProgress progress_;
  // With no working tree, no Git process that this one starts enters the mount.
  LocalRepository repository_{open_pinned_git_directory(paths_.git_dir)};
  ObjectStore& objects_ = limit_caches(repository_.get_objects());
  ObjectFetcher fetcher_{repository_, progress_};

  const std::unique_ptr<StateStorage> storage_ = open_disk_storage(paths_.root);
  TreeCatalog catalog_{objects_, fetcher_, *storage_};
  ReadHistory history_{paths_.root / "reads", get_shared_history_path(repository_)};
  const bool prefetches_ = repository_.get_config().get_integer("weir.prefetchlimit") != 0;
  BlobGroupCache groups_{objects_, fetcher_, catalog_, history_, prefetches_};
  Prefetcher prefetcher_{fetcher_, catalog_, groups_, history_, prefetches_};
  MountedBlobReader blobs_{objects_, fetcher_, groups_, prefetcher_, history_, paths_.root};

  ChangeLog change_log_;
  RepositoryTreeSource source_{catalog_, blobs_};
  // The list of mounted commits is first written while a mount runs.
  NodeTable nodes_{*storage_, source_, read_umask(), exists(paths_.git_dir / kMountedCommitsFile)};
  FileTree files_{nodes_, change_log_, workspace_.locate().format_git_file()};
  IndexGate gate_{repository_.get_directory(), objects_, workspace_, catalog_, nodes_, change_log_};
  BlobAlternate alternate_{objects_, catalog_, nodes_, blobs_};

  // Turning it off saves CPU time where nothing watches (journal/file-watchers.md).
  const bool notifies_watchers_ = repository_.get_config().get_bool("weir.notifywatchers") != false;
  std::optional<TreeFileSystem> tree_file_system_;
  ControlFileSystem control_file_system_{gate_, alternate_, workspace_.locate_paths()};
  LocalServer server_{paths_.socket};
  PeriodicTask sync_task_{"sync of the journal", kSyncInterval, [this](auto) { nodes_.sync(); }};
  PeriodicTask history_task_{"maintenance after a sync", kHistoryInterval, [this](auto) {
                               history_.save();
                               gate_.remove_obsolete_index();
                             }};
  PeriodicTask maintenance_task_{"maintenance of a mount", kMaintenanceInterval,
                                 [this](auto) { run_maintenance(); }};
};

}  // namespace

void run_mount_process(const VirtualWorkspace& workspace, absl::FunctionRef<void()> report_ready) {
  auto locked = LockedWorkspace::lock(workspace, [](const VirtualStatePaths& paths) {
    try {
      return try_call(paths.socket, kMountStatusMethod).has_value();
    } catch (const Disconnection&) {
      return false;
    }
  });
  if (!locked) {
    return;
  }
  catch_stop_signals();
  std::signal(SIGPIPE, SIG_IGN);
  // The threads of libfuse use both objects until the process exits.
  LockedWorkspace& served = *new LockedWorkspace(std::move(*locked));
  try {
    IndexGate::suspend_index(served.get_paths());
    served.move_git_directory_out();
    if (const VirtualWorkspace location = served.locate(); is_mount_dead(location.work_tree)) {
      load_mount_config(location);
    }
    Mount& mount = *new Mount(served);
    mount.start();
    report_ready();
    // Without the socket, as after `rm -rf` of the parent, no command could end this process.
    while (!wait_for_stop_signal(kSocketCheckInterval) && exists(served.get_paths().socket)) {
    }
    mount.stop_and_exit();
  } catch (const std::exception&) {
    unmount_and_move_in(served);
    throw;
  }
}

void finish_unmount(const VirtualWorkspace& workspace) {
  unmount_and_move_in(*LockedWorkspace::lock(workspace, [](const auto&) { return false; }));
}

}  // namespace weir::client
