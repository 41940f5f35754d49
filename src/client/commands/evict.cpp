// Safety argument. A blob goes only if the server has confirmed that its refs reach it, and no
// local work needs it. The blobs that stay are durable in new packs before an old pack goes. A
// command that has run meanwhile is seen under the locks of all worktrees, by the indexes, the
// intent logs and the marks of `weir hydrate`. Stock Git takes no such lock, and is seen by its use
// of the packs. Trees go only as unused_trees.h describes.

#include "client/commands/evict.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "client/commands/fetch.h"
#include "client/commands/hydration_marks.h"
#include "client/commands/needed_blobs.h"
#include "client/commands/unused_trees.h"
#include "client/commands/workspace_lock.h"
#include "client/host_store/host_store.h"
#include "client/location/borrowers.h"
#include "client/promises/pins.h"
#include "client/promises/published_blobs.h"
#include "client/push/landed_commits.h"
#include "client/store/object_copier.h"
#include "client/store/pack_merge.h"
#include "client/store/pack_users.h"
#include "client/store/paths.h"
#include "client/store/promisor_objects.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr Milliseconds kWorktreeLockTimeout{5000};
constexpr Milliseconds kWorktreeLockPollInterval{10};

PackList list_rewritable_packs(const ObjectStore& objects) {
  PackList packs = objects.get_packs();
  std::erase_if(packs, [&](const PackPointer& pack) {
    return !pack->is_promisor() ||
           pack->get_path().parent_path() != objects.get_directory() / "pack" ||
           std::filesystem::exists(Path(pack->get_path()).replace_extension(".keep"));
  });
  return packs;
}

bool holds_object(const Pack& pack, const git::ObjectId& id) {
  return pack.get_index().find_position(id).has_value();
}

bool is_pack_in_use(const Pack& pack, const LeasedObjects& leases) {
  return leases.is_pack_leased(pack) || is_pack_mapped_by_git(pack);
}

void exclude_packs_in_use(const ObjectStore& objects, PackList& packs, Progress& progress) {
  const LeasedObjects leases(objects);
  const size_t count =
      std::erase_if(packs, [&](const PackPointer& pack) { return is_pack_in_use(*pack, leases); });
  if (count > 0) {
    progress.warn(fmt::format("keeping {} packs that a running Git uses", count));
  }
}

bool has_precious_objects(const LocalRepository& repository) {
  return repository.get_config().get_bool("extensions.preciousobjects").value_or(false);
}

// Otherwise Git does not fetch an absent blob, and takes it for damage.
bool has_promisor_remote(const LocalRepository& repository) {
  const Config& config = repository.get_config();
  return config.get_bool(fmt::format("remote.{}.promisor", repository.get_remote_name())) == true ||
         repository.get_remote_setting("partialclonefilter") ||
         config.get_string("extensions.partialclone") == repository.get_remote_name();
}

// A borrower lacks every object that it found here, and cannot fetch it.
void check_not_borrowed(const GitDirectory& directory) {
  if (const std::optional<Path> borrower = find_borrower(directory)) {
    throw Error(ErrorCode::conflict,
                "the repository {} borrows this workspace's objects, and eviction would damage "
                "it; run 'git repack -a -d' there, and then delete its objects/info/alternates",
                quote_text(borrower->string()));
  }
}

// A mount's index may be a link, which is not followed.
auto read_index_times(const GitDirectory& directory) {
  std::map<Path, std::pair<uint64_t, FileTime>> times;
  for (const Path& git_directory : list_worktree_directories(directory)) {
    const FileStatus status = try_get_entry_status(git_directory / "index").value_or(FileStatus());
    times[git_directory] = {status.id.inode, status.change_time};
  }
  return times;
}

class Eviction {
 public:
  Eviction(LocalRepository& repository, ObjectFetcher& fetcher, const EvictOptions& options)
      : repository_(repository), fetcher_(fetcher), options_(options) {}

  EvictResult run(const std::vector<git::ObjectId>& pushed_tips) {
    // The request precedes the lock, so that it holds up no other command.
    const std::vector<git::ObjectId> published_blobs =
        options_.is_only_whole_packs
            ? std::vector<git::ObjectId>()
            : list_published_blobs(repository_, fetcher_, options_.is_only_large_blobs);
    std::optional<File> workspace_lock = lock_workspace();
    const auto index_times = read_index_times(repository_.get_directory());
    std::optional<File> merge_lock = exclude_pack_merges(objects_);
    promise_blobs(objects_, published_blobs);
    list_packs(pushed_tips);
    workspace_lock.reset();
    choose_objects();
    if (options_.is_dry_run || evicted_.empty()) {
      return result_;
    }
    check_not_borrowed(repository_.get_directory());
    copy_remaining_objects();
    std::vector<File> worktree_locks;
    if (!options_.holds_workspace_lock ||
        list_worktree_directories(repository_.get_directory()).size() > 1) {
      merge_lock.reset();  // It comes after the workspace's lock.
      workspace_lock = lock_workspace();
      worktree_locks = lock_other_worktrees();
      merge_lock = exclude_pack_merges(objects_);
      keep_objects_of_later_commands(index_times != read_index_times(repository_.get_directory()));
    }
    remove_packs();
    workspace_lock.reset();
    worktree_locks.clear();
    update_host_store();
    return result_;
  }

 private:
  struct OldPack {
    PackPointer pack;
    std::filesystem::file_time_type write_time;
    std::vector<Path> replacements;
  };

  std::optional<File> lock_workspace() const {
    return options_.holds_workspace_lock
               ? std::nullopt
               : std::optional(
                     lock_directory(repository_.get_directory().git_dir, LockMode::exclusive));
  }

  // A sync there relies on stored blobs before it writes its intent log. The wait has a timeout,
  // since an eviction there may wait for this worktree.
  std::vector<File> lock_other_worktrees() const {
    std::vector<File> locks;
    for (const GitDirectory& worktree : list_worktrees(repository_.get_directory())) {
      if (std::error_code removed;
          equivalent(worktree.git_dir, repository_.get_directory().git_dir, removed) || removed) {
        continue;
      }
      std::optional<File> lock;
      if (!poll_until([&] { return (lock = try_lock_workspace(worktree)).has_value(); },
                      kWorktreeLockTimeout, kWorktreeLockPollInterval)) {
        throw Error(ErrorCode::conflict,
                    "a weir command is running in the worktree of {}; repeat this after it ends",
                    quote_text(worktree.git_dir.string()));
      }
      locks.push_back(std::move(*lock));
    }
    return locks;
  }

  void list_packs(const std::vector<git::ObjectId>& pushed_tips) {
    objects_.refresh();
    // Git accepts an absent blob only if a tree in a promisor pack names it.
    copy_pushed_objects(objects_, pushed_tips);
    PackList packs = list_rewritable_packs(objects_);
    std::erase_if(packs, [&](const PackPointer& pack) {
      return options_.is_only_large_blobs && !find_sole_large_blob(*pack);
    });
    std::error_code removed;
    for (const PackPointer& pack : packs) {
      packs_.push_back({pack, last_write_time(pack->get_path(), removed)});
    }
  }

  bool is_hydrated(const OldPack& old) const {
    const std::optional<git::ObjectId> id = find_sole_large_blob(*old.pack);
    return id ? is_large_blob_hydrated(repository_, *id)
              : has_hydrated_small_blobs(repository_.get_directory());
  }

  uint64_t read_size(const git::ObjectId& id) const {
    return objects_.try_read_header(id).value_or(git::ObjectHeader()).size;
  }

  void choose_objects() {
    std::erase_if(packs_,
                  [&](const OldPack& old) { return options_.is_automatic && is_hydrated(old); });
    if (packs_.empty()) {
      return;
    }
    PackList packs(packs_.size());
    std::ranges::transform(packs_, packs.begin(), &OldPack::pack);
    exclude_packs_in_use(objects_, packs, fetcher_.get_progress());
    choose_blobs(packs);
    if (options_.includes_trees) {
      evicted_trees_ = find_unused_trees(repository_, packs);
      evicted_.insert(evicted_trees_.begin(), evicted_trees_.end());
    }
    std::erase_if(packs_, [&](const OldPack& old) {
      return std::ranges::find(packs, old.pack) == packs.end() ||
             std::ranges::none_of(evicted_,
                                  [&](const auto& id) { return holds_object(*old.pack, id); });
    });
  }

  void choose_blobs(PackList& packs) {
    std::vector<git::ObjectId> candidates = list_packed_blobs(objects_, packs);
    ObjectIdSet kept = list_blobs_in_use(repository_, options_.includes_checked_out);
    std::erase_if(candidates, [&](const git::ObjectId& id) {
      return kept.contains(id) || read_size(id) < options_.min_blob_bytes;
    });
    if (candidates.empty()) {
      return;
    }
    kept.clear();
    work_options_.landed_commits = find_landed_commits(repository_, fetcher_);
    add_blobs_of_local_work(repository_, fetcher_, find_local_work(repository_, work_options_),
                            kept);
    add_blobs_of_commits(repository_, fetcher_, options_.kept_commits, kept);
    std::erase_if(candidates, [&](const git::ObjectId& id) { return kept.contains(id); });
    evicted_.insert(candidates.begin(), candidates.end());
    // A tracking ref does not prove that the fetch URL has a blob: a push may go to another URL.
    for (const git::ObjectId& id :
         find_unreachable_objects(repository_.get_algorithm(), fetcher_.get_remote(), candidates)) {
      evicted_.erase(id);
    }
    if (options_.is_only_whole_packs) {
      keep_partly_evicted_packs(packs);
    }
    result_.blob_count = evicted_.size();
    for (const git::ObjectId& id : evicted_) {
      result_.content_bytes += read_size(id);
    }
  }

  // Removes from `packs` those with an object that stays, and from `evicted_` the blobs of no
  // other.
  void keep_partly_evicted_packs(PackList& packs) {
    std::erase_if(packs, [&](const PackPointer& pack) {
      const git::PackIndex& index = pack->get_index();
      return !std::ranges::all_of(
          std::views::iota(uint32_t{0}, index.get_entry_count()),
          [&](uint32_t position) { return evicted_.contains(index.get_id(position)); });
    });
    const std::vector<git::ObjectId> ids = list_packed_blobs(objects_, packs);
    evicted_ = ObjectIdSet(ids.begin(), ids.end());
  }

  void copy_remaining_objects() {
    for (OldPack& old : packs_) {
      ObjectCopier copier(objects_);
      copier.copy_pack(*old.pack, evicted_);
      old.replacements = copier.commit();
    }
  }

  // It makes no request, since a command may wait for the lock.
  void keep_objects_of_later_commands(bool has_index_changed) {
    objects_.refresh();
    ObjectIdSet needed;
    if (!has_index_changed) {
      needed = list_blobs_of_interrupted_checkouts(repository_);
    } else {
      needed = list_blobs_in_use(repository_, options_.includes_checked_out);
      const std::vector<git::ObjectId> changed =
          find_local_work(repository_, work_options_).changed_blobs;
      needed.insert(changed.begin(), changed.end());
    }
    if (!evicted_trees_.empty()) {
      const ObjectIdSet unused_trees = find_unused_trees(repository_, objects_.get_packs());
      std::ranges::copy_if(evicted_trees_, std::inserter(needed, needed.end()),
                           [&](const git::ObjectId& id) { return !unused_trees.contains(id); });
    }
    absl::erase_if(needed, [&](const git::ObjectId& id) { return !evicted_.contains(id); });
    std::erase_if(packs_, [&](const OldPack& old) {
      const std::optional<git::ObjectId> large_id = find_sole_large_blob(*old.pack);
      return (large_id && needed.erase(*large_id) > 0) ||
             (options_.is_automatic && is_hydrated(old)) ||
             !std::ranges::all_of(old.replacements, [](const Path& path) { return exists(path); });
    });
    ObjectCopier copier(objects_);
    for (const git::ObjectId& id : needed) {
      copier.copy_object(id);
    }
    copier.commit();
  }

  void remove_packs() {
    std::erase_if(packs_, [&](const OldPack& old) { return !try_remove_pack(old); });
    for (const OldPack& old : packs_) {
      uint64_t freed_bytes =
          old.pack->get_data().size() + git::get_hash_size(objects_.get_algorithm());
      for (const Path& path : old.replacements) {
        freed_bytes -= std::min<uint64_t>(freed_bytes, file_size(path));
      }
      result_.freed_bytes += freed_bytes;
      if (const std::optional<git::ObjectId> id = find_sole_large_blob(*old.pack)) {
        unmark_large_blob(repository_, *id);
      }
    }
  }

  // Git touches a pack instead of writing an object that is in it, so new work may need the pack.
  bool try_remove_pack(const OldPack& old) const {
    const LeasedObjects leases(objects_);
    std::error_code removed;
    if (is_pack_in_use(*old.pack, leases) ||
        last_write_time(old.pack->get_path(), removed) != old.write_time) {
      return false;
    }
    remove_pack_files(old.pack->get_path());
    return true;
  }

  void update_host_store() {
    objects_.refresh();
    HostStore* host_store = fetcher_.get_context().host_store.get();
    if (host_store == nullptr) {
      return;
    }
    PackList dropped_packs;
    for (const OldPack& old : packs_) {
      const std::optional<git::ObjectId> large_id = find_sole_large_blob(*old.pack);
      if (large_id && options_.is_automatic) {
        host_store->get_chunks().release_pack(*large_id);
      } else {
        dropped_packs.push_back(old.pack);
      }
    }
    if (!dropped_packs.empty()) {
      host_store->update_packs(dropped_packs, objects_);
    }
  }

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  const EvictOptions& options_;
  const ObjectStore& objects_ = repository_.get_objects();
  std::vector<OldPack> packs_;  // Each step drops those that stay.
  LocalWorkOptions work_options_;
  ObjectIdSet evicted_;
  ObjectIdSet evicted_trees_;  // Part of `evicted_`.
  EvictResult result_;
};

EvictResult fetch_and_evict(LocalRepository& repository, ObjectFetcher& fetcher,
                            const EvictOptions& options) {
  const FetchResult fetched = fetch(repository, fetcher);
  const EvictResult result = evict_blobs(repository, fetcher, fetched.current_tips, options);
  renew_pins_if_due(repository, fetcher, fetched.retention);
  if (!options.is_dry_run) {
    unmark_small_blobs(repository.get_directory());
  }
  return result;
}

}  // namespace

EvictResult evict(LocalRepository& repository, ObjectFetcher& fetcher,
                  const EvictOptions& options) {
  if (has_precious_objects(repository)) {
    throw Error(ErrorCode::conflict, "extensions.preciousObjects forbids deleting objects");
  }
  if (!has_promisor_remote(repository)) {
    throw Error(ErrorCode::conflict,
                "remote {} is not a promisor remote, so Git could not fetch evicted blobs again; "
                "run 'weir adopt' first",
                quote_text(repository.get_remote_name()));
  }
  EvictResult whole;
  try {
    return fetch_and_evict(repository, fetcher, options);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::io_failure || options.is_dry_run) {
      throw;
    }
    // The disk may be full. The removal of a whole pack, such as a large blob's, needs no space.
    EvictOptions whole_options = options;
    whole_options.is_only_whole_packs = true;
    whole = evict_blobs(repository, fetcher, {}, whole_options);
    if (whole.blob_count == 0) {
      throw;
    }
  }
  const EvictResult rest = fetch_and_evict(repository, fetcher, options);
  return {.blob_count = whole.blob_count + rest.blob_count,
          .content_bytes = whole.content_bytes + rest.content_bytes,
          .freed_bytes = whole.freed_bytes + rest.freed_bytes};
}

EvictResult evict_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                        const std::vector<git::ObjectId>& pushed_tips,
                        const EvictOptions& options) {
  return has_precious_objects(repository) || !has_promisor_remote(repository)
             ? EvictResult()
             : Eviction(repository, fetcher, options).run(pushed_tips);
}

}  // namespace weir::client
