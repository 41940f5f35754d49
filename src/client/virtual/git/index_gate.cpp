#include "client/virtual/git/index_gate.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdio>

#include "client/store/config.h"
#include "client/store/staged_file.h"
#include "client/virtual/git/index_difference.h"
#include "client/virtual/git/index_generator.h"
#include "platform/directory.h"
#include "platform/environment.h"
#include "platform/file_system.h"
#include "platform/linux/process_info.h"
#include "platform/linux/system_call.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kHeadMoveTimeout{5};
constexpr std::string_view kSavedIndexName = "saved-index";
constexpr std::string_view kHookIndexName = "hook-index";
// Git and `weir` refuse it as a damaged index, which has the same remedies as in any repository.
constexpr std::string_view kLostIndexContent = "The index was lost.\n";

Path get_index_path(const VirtualStatePaths& paths) {
  return paths.git_dir / "index";
}

Path get_saved_index_path(const VirtualStatePaths& paths) {
  return paths.root / kSavedIndexName;
}

// Where a sync keeps the saved index until its transaction has made that obsolete.
Path get_saved_index_path(const VirtualStatePaths& paths, uint64_t generation) {
  return paths.root / fmt::format("{}-{}", kSavedIndexName, generation);
}

bool is_regular(const Path& path) {
  return is_regular_file(std::filesystem::symlink_status(path));
}

StatData read_stat_data(const Path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? StatData::from_status(to_file_status(status))
                                            : StatData();
}

void create_pending_link(const VirtualStatePaths& paths, const Path& link) {
  remove_file(link);
  std::filesystem::create_symlink(paths.pending_index.lexically_relative(paths.git_dir), link);
}

void replace_absent_index(const VirtualStatePaths& paths) {
  if (!exists(std::filesystem::symlink_status(get_index_path(paths)))) {
    create_pending_link(paths, get_index_path(paths));
    sync_directory(paths.git_dir);
  }
}

// Release 0.2.0 had no such link, and linked a pending index to control/pending/index.
void create_trigger_link(const VirtualStatePaths& paths) {
  if (!std::filesystem::is_symlink(paths.pending_index)) {
    std::filesystem::create_symlink(paths.control.filename() / get_index_trigger_name(),
                                    paths.pending_index);
    sync_directory(paths.root);
  }
  const Path index = get_index_path(paths);
  if (std::filesystem::is_symlink(index) &&
      paths.git_dir / Path(std::filesystem::read_symlink(index)) != paths.pending_index) {
    const Path link = paths.root / "new-index";
    create_pending_link(paths, link);
    publish_file(link, index);
    sync_directory(paths.git_dir);
  }
}

UntrackedCacheScope read_untracked_cache_scope(const GitDirectory& directory, const Config& config,
                                               const Path& work_tree) {
  const Path user_rules =
      config.get_path("core.excludesfile").value_or(get_user_config_directory() / "git/ignore");
  std::error_code unreadable;
  return {work_tree, read_file_if_exists(directory.common_dir / "info/exclude"),
          is_regular_file(user_rules, unreadable) && ::access(user_rules.c_str(), R_OK) == 0
              ? read_file_if_exists(user_rules)
              : std::nullopt,
          config.get_string("status.showuntrackedfiles") == "all"};
}

}  // namespace

IndexGate::IndexGate(const GitDirectory& directory, const git::ObjectSource& objects,
                     const LockedWorkspace& workspace, TreeCatalog& catalog, NodeTable& nodes,
                     ChangeLog& change_log)
    : directory_(directory),
      objects_(objects),
      paths_(directory.git_dir),
      workspace_(workspace),
      catalog_(catalog),
      nodes_(nodes),
      change_log_(change_log) {
  create_trigger_link(paths_);
  // A copy of the workspace lacks the index if the tool has skipped symbolic links.
  if (get_checkout().generation() > 0) {
    replace_absent_index(paths_);
  }
  suspend_index(paths_);
}

Path IndexGate::materialize_index(pid_t caller_pid) {
  return write_pending_index(caller_pid).lexically_relative(paths_.control);
}

Path IndexGate::write_pending_index(pid_t caller_pid) {
  std::unique_lock lock(mutex_);
  if (is_sync_hook(caller_pid)) {
    return write_hook_index();
  }
  if (!head_moved_.wait_for(lock, kHeadMoveTimeout,
                            [this] { return get_checkout().head_move().empty(); })) {
    throw Error(ErrorCode::conflict, "a sync was interrupted; any weir command completes it");
  }
  if (!std::filesystem::is_symlink(get_index_path(paths_))) {
    return get_index_path(paths_);
  }
  if (!get_checkout().salvage_directory().empty()) {
    throw Error(ErrorCode::corruption, "the state of the mount is damaged; run 'weir status'");
  }
  if (is_closed_) {
    throw Error(ErrorCode::conflict, "the workspace is being unmounted");
  }
  if (!std::exchange(has_served_index_, true)) {
    absorb_saved_index();
  }
  std::optional<File> generated_file;
  const proto::CheckoutState checkout = get_checkout();
  if (!find_saved_index()) {
    const Path path = get_saved_index_path(paths_, checkout.generation());
    if (checkout.has_index_file()) {
      write_file_atomically(path, kLostIndexContent);
    } else {
      generate_index_file(checkout, path);
      sync_directory(paths_.root);
      generated_file = File::open(path, OpenMode::read);
    }
  }
  if (!checkout.has_index_file()) {
    update_checkout([](proto::CheckoutState& state) { state.set_has_index_file(true); });
  }
  // Git may commit from now on, so a power loss must undo neither that nor the end of the head
  // move.
  nodes_.sync();
  publish_file(find_saved_index().value(), get_index_path(paths_));
  if (generated_file) {
    generated_file_ = StatData::from_status(get_file_status(*generated_file));
  }
  sync_directory(paths_.git_dir);
  return get_index_path(paths_);
}

bool IndexGate::is_sync_hook(pid_t pid) {
  return !get_checkout().head_move().empty() &&
         is_locked_by_ancestor(open_with_flags(paths_.git_dir, O_RDONLY | O_DIRECTORY),
                               std::to_string(pid));
}

// As with real files, a hook can read the new index, and cannot change it.
Path IndexGate::write_hook_index() {
  const Path path = paths_.root / kHookIndexName;
  if (!has_hook_index_) {
    File::open(Path(path) += ".lock", OpenMode::write_or_create);
    generate_index_file(get_checkout(), path);
    has_hook_index_ = true;
  }
  return path;
}

// An index from an earlier process has a token that the change log does not know, so Git would
// visit every file. It is written again from its difference to the mounted tree instead.
void IndexGate::absorb_saved_index() {
  const std::optional<Path> saved = find_saved_index();
  const proto::CheckoutState checkout = get_checkout();
  if (!saved || checkout.generation() == 0) {
    return;
  }
  try {
    const auto index = EncodedIndex::read(*saved, objects_.get_algorithm());
    if (!index.format.resolve_undo.empty() || !index.list_unmerged_paths().empty()) {
      return;
    }
    index.verify_checksum();
    const IndexOverlay overlay =
        compare_index(objects_, index, SelectedTree::decode(checkout.selection()), false);
    update_checkout([&](proto::CheckoutState& state) {
      state.mutable_staged_entries()->Assign(overlay.begin(), overlay.end());
      state.clear_has_index_file();
    });
    nodes_.sync();
  } catch (const std::exception& error) {
    spdlog::warn("the index stays as it is: {}", error.what());
    return;
  }
  // find_saved_index() prefers the file without a generation. Removing that one last keeps a crash
  // from exposing the other, which may be older.
  remove_file(get_saved_index_path(paths_, get_checkout().generation()));
  sync_directory(paths_.root);
  remove_file(get_saved_index_path(paths_));
  sync_directory(paths_.root);
}

bool IndexGate::is_index_described() {
  const std::scoped_lock lock(mutex_);
  return std::filesystem::is_symlink(get_index_path(paths_))
             ? !find_saved_index() && !get_checkout().has_index_file()
             : generated_file_ == read_stat_data(get_index_path(paths_));
}

void IndexGate::replace_index(absl::FunctionRef<void(uint64_t generation)> commit) {
  const std::scoped_lock lock(mutex_);
  const uint64_t generation = get_checkout().generation();
  const Path saved = get_saved_index_path(paths_, generation);
  replace_absent_index(paths_);
  suspend_index(paths_);
  if (is_regular(get_saved_index_path(paths_))) {
    publish_file(get_saved_index_path(paths_), saved);
    sync_directory(paths_.root);
  }
  commit(generation + 1);
  if (get_checkout().generation() != generation) {
    nodes_.sync();
    generated_file_.reset();
    has_hook_index_ = false;
    change_log_.reset();
  }
}

void IndexGate::remove_obsolete_index() {
  // Generations only grow, so this needs no exclusion. The journal must be durable first.
  for (const Path& path : list_directory(paths_.root)) {
    const std::string name = path.filename();
    const auto generation = name.starts_with(kSavedIndexName)
                                ? parse_unsigned(name.substr(name.rfind('-') + 1))
                                : std::nullopt;
    if (generation && *generation < get_checkout().generation()) {
      nodes_.sync();
      remove_file(path);
    }
  }
}

void IndexGate::finish_head_move() {
  const std::scoped_lock lock(mutex_);
  update_checkout([](proto::CheckoutState& checkout) { checkout.clear_head_move(); });
  head_moved_.notify_all();
  has_hook_index_ = false;
  remove_file(paths_.root / kHookIndexName);
}

// The exchange cannot lose an index that Git renames into place at the same moment.
void IndexGate::suspend_index(const VirtualStatePaths& paths) {
  const Path index = get_index_path(paths);
  if (!is_regular(index) || !std::filesystem::is_symlink(paths.pending_index)) {
    return;
  }
  const Path saved = get_saved_index_path(paths);
  create_pending_link(paths, saved);
  if (::renameat2(AT_FDCWD, saved.c_str(), AT_FDCWD, index.c_str(), RENAME_EXCHANGE) != 0) {
    throw_system_error("exchange a link with", quote_text(index.string()));
  }
  sync_directory(paths.git_dir);
}

void IndexGate::close_for_unmount(absl::FunctionRef<void()> unmount) {
  const std::scoped_lock lock(mutex_);
  suspend_index(paths_);
  unmount();
  is_closed_ = true;
}

proto::CheckoutState IndexGate::get_checkout() {
  return nodes_.run_locked([this] { return nodes_.get_checkout(); });
}

void IndexGate::update_checkout(absl::FunctionRef<void(proto::CheckoutState&)> update) {
  nodes_.run_locked([&] {
    TransactionBuilder changes;
    update(*changes.transaction.mutable_checkout() = nodes_.get_checkout());
    nodes_.commit(changes);
  });
}

std::optional<Path> IndexGate::find_saved_index() {
  for (const Path& path :
       {get_saved_index_path(paths_), get_saved_index_path(paths_, get_checkout().generation())}) {
    if (is_regular(path)) {
      return path;
    }
  }
  return std::nullopt;
}

// Git compares times in whole seconds. It misses an edit of equal size in the second of the sync
// if the index has the file's old stat data, and is dated later.
void IndexGate::generate_index_file(const proto::CheckoutState& checkout, const Path& path) {
  const auto get_commit_count = [this] {
    return nodes_.run_locked([this] { return nodes_.get_commit_count(); });
  };
  std::optional<StagedFile> staged;
  const Config config = Config::load(directory_);
  const auto write_index = [&] {
    LocalFileVerifier verifier(directory_, config, objects_, nodes_, verified_files_);
    staged.emplace(directory_.get_weir_directory() / "locks");
    generate_index(nodes_, catalog_, verifier, checkout, change_log_.get_token(),
                   read_untracked_cache_scope(directory_, config, workspace_.locate().work_tree),
                   staged->get_file());
    staged->get_file().sync();
    verified_files_ = verifier.take_verified_files();
  };
  const uint64_t commit_count = get_commit_count();
  const FileTime start_time = get_file_clock_time();
  write_index();
  // Git reads, and so downloads, every file whose time is in the same second as the index file's.
  wait_for_next_second(checkout.time());
  // The index shows every edit that began before this time.
  FileTime valid_time = get_file_clock_time();
  if (get_commit_count() != commit_count) {
    if (start_time / kNanosecondsPerSecond > checkout.time() / kNanosecondsPerSecond) {
      valid_time = start_time;
    } else {
      write_index();
    }
  }
  const std::array times = {to_timespec(valid_time), to_timespec(valid_time)};
  check_system_call(::futimens(staged->get_file().get_descriptor(), times.data()));
  staged->rename_to(path);
}

}  // namespace weir::client
