#include "client/following/follower.h"

#include <algorithm>

#include "client/fetch/object_fetcher.h"
#include "client/fetch/tree_fetch.h"
#include "client/following/follow_client.h"
#include "client/following/follow_state.h"
#include "client/following/follow_throttle.h"
#include "client/following/followed_blobs.h"
#include "client/following/history_cache.h"
#include "client/following/piece_cache.h"
#include "client/host_store/eviction.h"
#include "client/store/shallow_file.h"
#include "client/store/staged_file.h"
#include "client/workspace/history/tracking.h"
#include "client/workspace/sparse/profiles.h"
#include "git/commit.h"
#include "git/object_walk.h"
#include "platform/pinned_directory.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr int64_t kDefaultBytesPerSecond = 16 * kMebibyte;
// The host store frees this part of its bound at a time, so followed data does not evict itself.
constexpr uint64_t kStoreShareDivisor = 8;
// Bounds the work of a round, whatever the patterns select.
constexpr size_t kMaxActiveRefCount = 256;
// A branch is often deleted when it is merged, just before its data is used.
constexpr std::chrono::seconds kUnusedDataLifetime = std::chrono::hours(1);
constexpr std::chrono::hours kSuspensionDuration{1};
// A watch has no event when another branch becomes the default one.
constexpr std::chrono::minutes kMaxListingAge{2};

FetchContext create_background_context(LocalRepository& repository, Progress& progress) {
  RemoteOptions options = load_workspace_remote_options(repository);
  options.nodes.updates_node_file = false;
  options.needs_idle_node = true;
  FetchContext context =
      create_fetch_context(repository, std::move(options), progress, StoreUse::following);
  check_follow_settings(read_follow_patterns(repository.get_config()), repository.get_remote_name(),
                        context.host_store.get());
  return context;
}

}  // namespace

// The work for one listing of the refs.
class FollowRound final : private git::ObjectSource {
 public:
  FollowRound(Follower& follower, LocalRepository& repository, const Path& directory,
              proto::FollowState& state)
      : follower_(follower),
        repository_(repository),
        directory_(directory),
        state_(state),
        throttle_(host_store_, follower.bytes_per_second_),
        history_(directory, repository),
        blobs_(directory, repository, host_store_),
        pieces_(directory) {}

  // `collects_garbage` must be set if the followed files or HEAD have changed since the last round.
  void fetch_refs(std::vector<wire::Ref> refs, bool collects_garbage) {
    state_.clear_complete_tips();
    select_active_refs(refs);
    // Under pressure, the data of refs that were deleted or rewritten goes at once.
    const bool is_half_full = 2 * survey_followed_files(directory_).byte_count > max_bytes_;
    const int64_t min_unix_time =
        is_half_full ? INT64_MAX : get_unix_time() - kUnusedDataLifetime.count();
    const bool has_removed_tip = history_.remove_unlisted_tips(refs, min_unix_time);
    if (collects_garbage || (is_half_full && has_removed_tip)) {
      history_.collect_garbage();
    }
    const std::map<std::string, git::ObjectId> old_tips =
        std::exchange(follower_.complete_tips_, {});
    const auto find_old_tip = [&](const wire::Ref& ref) -> std::optional<git::ObjectId> {
      const auto old = old_tips.find(ref.name);
      return old != old_tips.end() && history_.get_objects().contains(find_commit_tree(old->second))
                 ? std::optional(old->second)
                 : std::nullopt;
    };
    std::erase_if(refs, [&](const wire::Ref& ref) {
      return !try_step(ref, [&] {
        history_.fetch_history(follower_.context_, ref, throttle_,
                               std::bind_front(&FollowRound::run_transfer, this));
        resolve_cone(ref.id, find_old_tip(ref));
      });
    });
    // Newest first, so that the size limit leaves only the oldest refs incomplete.
    std::ranges::stable_sort(refs, std::greater(),
                             [&](const wire::Ref& ref) { return read_commit_time(ref.id); });
    std::vector<BlobRequest> requests;
    absl::flat_hash_set<git::ObjectId> needed_ids;
    for (const wire::Ref& ref : refs) {
      for (const RequestedObject& blob :
           requests.emplace_back(plan_blobs(head_, sparse_.cone, ref.id)).blobs) {
        needed_ids.insert(blob.id);
      }
    }
    blobs_.compact_packs(needed_ids, min_unix_time);
    pieces_.remove_unused_pieces(refs, find_commit_tree(head_), min_unix_time);
    for (size_t index = 0; index < refs.size(); ++index) {
      const wire::Ref& ref = refs[index];
      const auto fetch_content = [&] {
        if (!keeps_blobs_) {
          fetch_pieces(ref, std::move(requests[index]));
          return;
        }
        // Other followers request the same step, and its deltas are smaller than those from HEAD.
        if (const std::optional<git::ObjectId> old_tip = find_old_tip(ref)) {
          fetch_blobs(plan_blobs(old_tip, resolve_cone(*old_tip), ref.id));
        }
        fetch_blobs(std::move(requests[index]));
      };
      if (try_step(ref, fetch_content)) {
        state_.add_complete_tips(Bytes(ref.id.get_bytes()));
        follower_.complete_tips_[ref.name] = ref.id;
      }
    }
  }

 private:
  git::HashAlgorithm get_algorithm() const override { return repository_.get_algorithm(); }

  // Reads a profile or a tree, and fetches it if it is absent.
  std::optional<git::Object> try_read(const git::ObjectId& id) const override {
    if (std::optional<git::Object> object = history_.get_objects().try_read(id)) {
      return object;
    }
    fetch_blobs({.blobs = {{id}}});
    return blobs_.try_read(id);
  }

  // The cone of a sync to `tip`, whose profiles may differ from those of HEAD. The trees of that
  // cone are present afterwards.
  const git::SparseProfile& resolve_cone(const git::ObjectId& tip,
                                         const std::optional<git::ObjectId>& old_tip = {}) {
    const git::ObjectId tree = find_commit_tree(tip);
    if (!tree.is_zero() && !cones_.contains(tip)) {
      const bool has_profiles = !sparse_.selection.profile_names.empty();
      fetch_trees(tip, has_profiles ? add_profile_directory(sparse_.cone) : sparse_.cone, old_tip);
      git::SparseProfile cone =
          has_profiles ? ProfileCatalog(*this, tree).resolve_or_keep(sparse_) : sparse_.cone;
      if (cone != sparse_.cone) {
        fetch_trees(tip, cone, old_tip);
      }
      cones_.emplace(tip, std::move(cone));
    }
    return tree.is_zero() ? sparse_.cone : cones_.at(tip);
  }

  // Under a filter such as tree:0, only the follower reads these. A sync gets its own bundles.
  void fetch_trees(const git::ObjectId& tip, const git::SparseProfile& cone,
                   const std::optional<git::ObjectId>& old_tip) {
    if (repository_.has_all_trees()) {
      return;
    }
    const std::optional<git::ObjectId> base = old_tip ? old_tip : head_;
    run_transfer([&] {
      fetch_cone_trees(
          follower_.context_, history_.get_objects(), throttle_, {tip, find_commit_tree(tip)}, cone,
          base ? std::optional(CommitTree{*base, find_commit_tree(base)}) : std::nullopt);
    });
  }

  // Leaves the refs that HEAD does not reach, those that the workspace lacks first.
  void select_active_refs(std::vector<wire::Ref>& refs) {
    const ObjectStore& objects = repository_.get_objects();
    const auto is_stored_ancestor = [&](const git::ObjectId& id) {
      return head_ && objects.contains(id) && objects.find_type(id) == git::ObjectType::commit &&
             git::is_ancestor(objects, id, *head_);
    };
    std::vector<git::ObjectId> boundary = read_shallow_boundary(repository_.get_directory());
    std::erase_if(boundary, std::not_fn(is_stored_ancestor));
    MergedTips& merged_tips = follower_.merged_tips_;
    merged_tips.start_round(boundary);
    std::erase_if(refs, [&](const wire::Ref& ref) {
      const bool is_reached =
          is_stored_ancestor(ref.id) ||
          merged_tips.is_merged(follower_.context_.remote, ref.id, kMaxActiveRefCount);
      if (is_reached) {
        state_.add_complete_tips(Bytes(ref.id.get_bytes()));
      }
      return is_reached;
    });
    if (refs.size() > kMaxActiveRefCount) {
      state_.set_last_error(fmt::format("weir.follow selects {} unmerged refs, and the limit is {}",
                                        refs.size(), kMaxActiveRefCount));
      std::ranges::stable_partition(
          refs, [&](const wire::Ref& ref) { return !objects.contains(ref.id); });
      refs.resize(kMaxActiveRefCount);
    }
  }

  // Returns false if `step` has failed for a cause that concerns only `ref`.
  bool try_step(const wire::Ref& ref, absl::FunctionRef<void()> step) {
    Follower::Suspension& suspension = follower_.suspensions_[ref.name];
    if (suspension.head == head_ && Clock::now() < suspension.end_time) {
      state_.set_last_error(suspension.message);
      return false;
    }
    try {
      step();
      follower_.suspensions_.erase(ref.name);
      return true;
    } catch (const Error& error) {
      const ErrorCode code = error.get_code();
      if (code != ErrorCode::limit_exceeded && code != ErrorCode::expired &&
          code != ErrorCode::not_found) {
        throw;
      }
      state_.set_last_error(fmt::format("{}: {}", escape_text(ref.name), error.what()));
      if (code == ErrorCode::limit_exceeded) {
        suspension = {get_deadline_after(kSuspensionDuration), head_, state_.last_error()};
      }
      return false;
    }
  }

  // Calls `transfer` within the bounds, and lets the host store count what it has added.
  void run_transfer(absl::FunctionRef<void()> transfer) const {
    const uint64_t old_bytes = survey_followed_files(directory_).byte_count;
    throttle_.limit_bytes(std::min<uint64_t>(max_bytes_ - std::min(max_bytes_, old_bytes),
                                             space(directory_).available / 2));
    throttle_.wait_for_idle_host();
    transfer();
    const uint64_t new_bytes = survey_followed_files(directory_).byte_count;
    if (new_bytes > old_bytes) {
      const StoreOptions& options = host_store_.get_directory().get_options();
      report_added_bytes(options.user_directory, new_bytes - old_bytes, options.max_bytes);
    }
  }

  void fetch_blobs(BlobRequest request) const {
    if (!request.blobs.empty()) {
      run_transfer([&] {
        blobs_.fetch_blobs(follower_.context_, std::move(request), throttle_, throttle_);
      });
    }
  }

  // The workspace has no objects to apply deltas to. Large blobs are packs all the same.
  void fetch_pieces(const wire::Ref& ref, BlobRequest request) {
    if (request.blobs.empty()) {
      return;
    }
    std::vector<std::string> added_directories = resolve_cone(ref.id).get_directories();
    std::erase_if(added_directories, [&](const std::string& directory) {
      return sparse_.cone.get_coverage(directory) == git::Coverage::full;
    });
    std::vector<RequestedObject> large_blobs;
    run_transfer([&] {
      large_blobs =
          pieces_.fetch_pieces(follower_.context_, ref.name, request, added_directories, throttle_);
    });
    fetch_blobs({.blobs = std::move(large_blobs), .thread_count = request.thread_count});
  }

  // Returns a zero id unless `id` is a commit.
  git::ObjectId find_commit_tree(const std::optional<git::ObjectId>& id) const {
    const ObjectStore& objects = history_.get_objects();
    return id && objects.find_type(*id) == git::ObjectType::commit ? git::peel_to_tree(objects, *id)
                                                                   : git::ObjectId(get_algorithm());
  }

  // Returns 0 unless `id` is a commit.
  int64_t read_commit_time(const git::ObjectId& id) const {
    const std::optional<git::Object> object = history_.get_objects().try_read(id);
    return object && object->type == git::ObjectType::commit
               ? git::parse_commit(id.get_algorithm(), object->data).get_commit_time()
               : 0;
  }

  // Without a commit as `base` it plans every blob.
  BlobRequest plan_blobs(const std::optional<git::ObjectId>& base,
                         const git::SparseProfile& base_cone, const git::ObjectId& tip) {
    const ObjectStore& objects = history_.get_objects();
    if (objects.find_type(tip) != git::ObjectType::commit) {
      return {};
    }
    BlobRequest request = plan_followed_blobs(*this, base_cone, find_commit_tree(base),
                                              resolve_cone(tip), git::peel_to_tree(objects, tip));
    // With the commits, followers at different bases get the same bundles.
    request.base_commit = request.checkout->base_tree ? base : std::nullopt;
    request.target_commit = tip;
    return request;
  }

  Follower& follower_;
  LocalRepository& repository_;
  const Path& directory_;
  proto::FollowState& state_;
  HostStore& host_store_ = *follower_.context_.host_store;
  const uint64_t max_bytes_ =
      host_store_.get_directory().get_options().max_bytes / kStoreShareDivisor;
  const std::optional<git::ObjectId> head_ = repository_.read_head().commit;
  const bool keeps_blobs_ = repository_.get_config().get_bool("weir.keepblobs").value_or(true);
  // Patterns that are not in cone form select the files of the root.
  const SparseState sparse_ =
      read_sparse_state(repository_)
          .value_or(SparseState{.cone = git::SparseProfile::from_directories({})});
  std::map<git::ObjectId, git::SparseProfile> cones_;  // By commit.
  mutable FollowThrottle throttle_;
  HistoryCache history_;
  mutable FollowedBlobs blobs_;
  PieceCache pieces_;
};

Follower::Follower(LocalRepository& repository)
    : settings_(repository.get_config().list("")),
      bytes_per_second_(read_follow_rate(repository.get_config())),
      context_(create_background_context(repository, progress_)),
      patterns_(read_follow_patterns(repository.get_config())),
      lister_(patterns_) {}

void Follower::watch_refs(std::function<void()> request_round) {
  if (monitor_) {
    return;
  }
  monitor_.emplace(context_, patterns_,
                   [this, request_round = std::move(request_round)](const std::string& ref_name) {
                     if (const std::scoped_lock lock(schedule_mutex_);
                         schedule_.is_due(ref_name, Clock::now())) {
                       request_round();
                     }
                   });
}

bool Follower::has_settings_of(const LocalRepository& repository) const {
  return settings_ == repository.get_config().list("");
}

std::vector<wire::Ref> Follower::select_due_values(bool is_urgent) {
  const std::scoped_lock lock(schedule_mutex_);
  if (is_urgent) {
    schedule_ = {};
  }
  return schedule_.select_values(listed_refs_, Clock::now());
}

void Follower::run_round(LocalRepository& repository, bool is_urgent) {
  HostStore& host_store = *context_.host_store;
  // The store may be deleted at any time, and must come back private. Through the descriptor, the
  // round fails instead of creating it as a parent of its own files.
  const Path& store_path = host_store.get_directory().get_options().user_directory;
  create_private_directory(store_path);
  const PinnedDirectory store(store_path);
  const Path directory =
      store.get_path() /
      get_followed_directory(host_store, repository).lexically_relative(store_path);
  // Daemons in several mount namespaces may follow for one workspace. A StagedFile locks its own
  // directory, and this one never has any.
  create_directories(directory / "lock");
  const File lock = lock_directory(directory / "lock", LockMode::exclusive);
  proto::FollowState state = read_follow_state(directory);
  const RemoteStatistics old_statistics = context_.get_statistics();
  const auto save_state = [&] {
    const RemoteStatistics statistics = context_.get_statistics();
    proto::FollowState saved = state;
    saved.set_received_bytes(state.received_bytes() + statistics.received_bytes -
                             old_statistics.received_bytes);
    saved.set_peer_received_bytes(state.peer_received_bytes() + statistics.peer_received_bytes -
                                  old_statistics.peer_received_bytes);
    write_follow_state(directory, saved);
  };
  try {
    if (!monitor_ || monitor_->take_change() || is_urgent || Clock::now() >= next_listing_time_) {
      context_.remote.discover_nodes();
      listed_refs_ = lister_.list_refs(context_.remote);
      next_listing_time_ = get_deadline_after(kMaxListingAge);
    }
    const std::vector<wire::Ref>& refs = listed_refs_;
    const std::vector<wire::Ref> due_refs = select_due_values(is_urgent);
    const uint64_t workspace_checksum = compute_workspace_checksum(repository);
    const uint64_t old_basis = compute_follow_basis(directory, workspace_checksum);
    state.set_pending_count(count_pending_refs(state, old_basis, refs));
    const bool is_cleanup_due = Clock::now() >= next_cleanup_time_;
    if (count_pending_refs(state, old_basis, due_refs) > 0 || is_cleanup_due) {
      save_state();
      state.clear_last_error();
      FollowRound(*this, repository, directory, state)
          .fetch_refs(due_refs, is_cleanup_due || state.basis() != old_basis);
      if (is_cleanup_due) {
        next_cleanup_time_ = get_deadline_after(kUnusedDataLifetime);
      }
      state.set_basis(compute_follow_basis(directory, workspace_checksum));
      state.set_pending_count(count_pending_refs(state, state.basis(), refs));
    } else {
      state.clear_last_error();
    }
    if (state.pending_count() == 0) {
      state.set_last_success_time(get_unix_time());
    }
  } catch (const std::exception& exception) {
    const ErrorCode code = to_error(exception).get_code();
    // The followed data is only a cache, so it is deleted if it may be damaged.
    if (code == ErrorCode::corruption || code == ErrorCode::io_failure) {
      std::filesystem::remove_all(directory);
      create_directories(directory);
    }
    state.set_last_error(exception.what());
    save_state();
    throw;
  }
  save_state();
}

uint64_t read_follow_rate(const Config& config) {
  const int64_t rate = config.get_integer("weir.followrate").value_or(kDefaultBytesPerSecond);
  if (rate <= 0) {
    throw Error(ErrorCode::invalid_input, "weir.followRate must be positive, but is {}", rate);
  }
  return rate;
}

void check_follow_settings(std::span<const std::string> patterns, std::string_view remote_name,
                           const HostStore* host_store) {
  for (const std::string& pattern : patterns) {
    check_follow_pattern(pattern);
    check_not_tracking_name(pattern, remote_name);
  }
  if (host_store == nullptr) {
    throw Error(ErrorCode::invalid_input,
                "following needs the host store, which is off; see weir.cacheSize");
  }
}

}  // namespace weir::client
