#include "client/workspace/checkout/checkout.h"

#include <algorithm>

#include "client/location/nested_mounts.h"
#include "client/store/git_writes.h"
#include "client/store/lock_file.h"
#include "client/store/pack_repair.h"
#include "client/store/paths.h"
#include "client/workspace/checkout/attribute_changes.h"
#include "client/workspace/checkout/checkout_blobs.h"
#include "client/workspace/checkout/checkout_planner.h"
#include "client/workspace/checkout/exact_stamp.h"
#include "client/workspace/checkout/file_writer.h"
#include "client/workspace/checkout/inspection.h"
#include "client/workspace/checkout/intent.h"
#include "client/workspace/checkout/nested_repositories.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/checkout/preflight.h"
#include "client/workspace/checkout/preparation.h"
#include "client/workspace/checkout/temporary_files.h"
#include "client/workspace/files/file_comparison.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/sparse/resolution.h"
#include "platform/deferred_signals.h"
#include "platform/file_status.h"
#include "platform/write_guard.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {
namespace {

// A first checkout of more files writes them during the download.
constexpr size_t kMaxUnstreamedChangeCount = 1000;

std::string format_conflicts(std::vector<Conflict> conflicts) {
  const std::array<std::string, 4> descriptions = {
      "local edit", "staged change", "untracked file",
      fmt::format("{} in another program", WriteGuard::describe_use())};
  sort_and_deduplicate(conflicts);
  std::vector<std::string> lines;
  lines.reserve(conflicts.size());
  for (const Conflict& conflict : conflicts) {
    lines.push_back(
        fmt::format("{} ({})", conflict.path, descriptions.at(static_cast<size_t>(conflict.kind))));
  }
  return format_list(lines);
}

void check_no_conflicts(const std::vector<Conflict>& conflicts) {
  if (conflicts.empty()) {
    return;
  }
  if (std::ranges::count(conflicts, ConflictKind::in_use, &Conflict::kind) <
      std::ssize(conflicts)) {
    refuse_to_overwrite(format_conflicts(conflicts));
  }
  throw Error(ErrorCode::conflict,
              "nothing was changed, because these files are in use:{}\n"
              "Close them, then run the command again.",
              format_conflicts(conflicts));
}

// Git replaces the index by renaming a new file, so any change shows in this.
StatData get_file_identity(const Path& path) {
  const std::optional<FileStatus> status = try_get_file_status(path);
  return status ? StatData::from_status(*status) : StatData();
}

uint64_t compute_index_checksum(const LocalRepository& repository) {
  const Path path = repository.get_index_path();
  return exists(path) ? compute_checksum(MappedFile(path).get_data()) : 0;
}

// The error that ended a checkout which the caller must undo. Its intent log, if it has one, is now
// marked as abandoned.
class AbandonedCheckoutError final : public Error {
 public:
  explicit AbandonedCheckoutError(const Error& cause) : Error(cause) {}
};

// Marks the checkout of a submodule, which stores every blob and ignores the attribute `lockable`.
struct SubmoduleSettings {
  LeaseSupport lease_support = LeaseSupport::none;
};

// How the content of the files arrives.
enum class BlobFlow : uint8_t {
  stored,    // It is verified and stored before any file changes.
  staged,    // It is downloaded before any file changes, and verified as each file is written.
  streamed,  // Each file is written as its blob arrives.
};

// One run of the steps in checkout.h.
class Checkout {
 public:
  Checkout(LocalRepository& repository, ObjectFetcher& fetcher, CheckoutIntent intent,
           const git::ObjectId& target_tree, const git::SparseProfile& old_cone,
           FlushMode flush_mode = FlushMode::wait,
           std::optional<uint64_t> initial_dirty_bytes = std::nullopt,
           std::optional<SubmoduleSettings> submodule = std::nullopt)
      : repository_(repository),
        progress_(fetcher.get_progress()),
        directory_(repository.get_directory()),
        intent_(std::move(intent)),
        flush_mode_(flush_mode),
        is_submodule_(submodule.has_value()),
        keeps_blobs_(submodule ||
                     repository.get_config().get_bool("weir.keepblobs").value_or(true)),
        initial_dirty_bytes_(
            std::min(initial_dirty_bytes.value_or(UINT64_MAX), read_dirty_bytes())),
        tree_(repository, intent_.is_forced ? TreePurpose::forced_checkout : TreePurpose::general,
              submodule ? std::optional(submodule->lease_support) : std::nullopt),
        lockable_(submodule ? LockablePolicy() : LockablePolicy(repository)),
        planner_(repository, fetcher, tree_, intent_,
                 {.target_tree = target_tree,
                  .is_submodule = is_submodule_,
                  .trusts_stat_data = flush_mode != FlushMode::repair}),
        blobs_(repository, fetcher, tree_.root, options_, old_cone, flush_mode) {}

  CheckoutResult run(ByteView sparse_settings, const CheckoutOptions& options) {
    cleans_ = options.clean_mode != CleanMode::none;
    is_private_ = options.is_private;
    // The download runs without the index lock, so Git stays usable during it.
    const StatData index_identity = get_file_identity(repository_.get_index_path());
    prepare();
    lock_index();
    check_state_unchanged(repository_, intent_, sparse_settings);
    if (get_file_identity(repository_.get_index_path()) != index_identity) {
      prepare();
    }
    const CheckoutContext context =
        create_context(intent_.is_forced ? LocalWorkPolicy::discard : LocalWorkPolicy::protect);
    inspect(context);
    if (intent_.is_forced) {
      keep_discarded_repositories();
      discard_operations_in_progress(directory_);
      intent_.old_index_checksum = compute_index_checksum(repository_);
    }
    if (has_effect()) {
      record_adopted_paths();
      flush_git_writes(directory_);
      write_intent(directory_, intent_);
      apply(context);
    }
    return get_result();
  }

  CheckoutResult run_without_intent() {
    is_private_ = true;
    prepare();
    const CheckoutContext context = create_context(LocalWorkPolicy::protect);
    inspect(context);
    write_files(context);
    write_index();
    progress_.finish_phase("index");
    return get_result();
  }

  void run_in_submodule(SubmoduleBlobFetcher fetch_blobs) {
    planner_.read_index(is_recovery_).get();
    planner_.create_plan();
    ObjectStore& objects = repository_.get_objects();
    std::vector<std::string> missing_paths;
    for (const FileChange& change : plan_.changes) {
      if (change.writes_blob() && !objects.contains(change.new_record->get_id())) {
        missing_paths.emplace_back(change.get_path());
      }
    }
    if (!missing_paths.empty()) {
      fetch_blobs(missing_paths);
      objects.refresh();
    }
    lock_index();
    recover_temporary_files(tree_.root, plan_.changes, progress_);
    prepare();
    const CheckoutContext context = create_context(LocalWorkPolicy::protect);
    inspect(context);
    record_adopted_paths();
    try {
      write_files(context);
    } catch (const FilterError& error) {
      throw AbandonedCheckoutError(error);
    }
    write_index();
    progress_.finish_phase("index");
  }

  const CheckoutIntent& get_intent() const { return intent_; }

  void recover() {
    is_recovery_ = true;
    lock_index();
    run_or_abandon([this] { prepare(); });
    const CheckoutContext context = create_context(LocalWorkPolicy::recover);
    inspect_after_interruption(context);
    apply(context);
  }

  // Carries out the reverse of the plan of `abandoned`, whose target is this one's old HEAD.
  void undo(Checkout& abandoned) {
    is_recovery_ = true;
    lock_index();
    abandoned.planner_.read_index(/*is_recovery=*/true).get();
    abandoned.options_.lists_adopted_staged_paths = true;
    abandoned.planner_.create_plan();
    options_.kept_staged_paths = abandoned.plan_.adopted_staged_paths;
    old_index_ = abandoned.plan_.index;
    options_.head_tree = abandoned.options_.target_tree;
    run_with_repair([this] { plan_and_fetch(); });
    const CheckoutContext context = create_context(LocalWorkPolicy::undo);
    inspect_after_interruption(context);
    for (FileChange& change : plan_.changes) {
      if (std::ranges::binary_search(abandoned.intent_.adopted_paths, change.get_path())) {
        change.disk_state = DiskState::foreign;
      } else if (is_possible_partial_write(tree_, change)) {
        back_up_file(change);
      }
    }
    explain_failure([&] {
      write_files(context);
      if (abandoned.options_.head_tree) {
        write_index();
      }
    });
    remove_intent(directory_);
  }

  // The tree that is checked out before this checkout.
  git::ObjectId get_old_tree() const {
    return options_.head_tree.value_or(git::get_empty_tree_id(directory_.algorithm));
  }

 private:
  void lock_index() {
    // A clone has no earlier state to protect, and Ctrl-C must not wait for its download.
    if (blob_flow_ != BlobFlow::streamed) {
      deferred_signals_.emplace();
    }
    index_lock_.emplace(directory_).acquire(repository_.get_index_path());
  }

  void run_with_repair(absl::FunctionRef<void()> step) {
    const auto warn = [this](std::string_view message) { progress_.warn(message); };
    run_with_pack_repair(repository_.get_objects(), warn, [&](bool is_repeated) {
      if (is_repeated) {
        blobs_.fetch_all(plan_.changes);
      }
      step();
    });
  }

  void prepare() {
    run_with_repair([this] { read_index_and_plan(); });
    if (blob_flow_ == BlobFlow::staged) {
      blobs_.stage_files(plan_.changes);
      progress_.finish_phase("blobs");
    }
  }

  void read_index_and_plan() {
    std::future<void> checksum = planner_.read_index(is_recovery_);
    plan_and_fetch();
    checksum.get();
    if (intent_.is_forced && mark_converted_files()) {
      plan_and_fetch();
    }
  }

  // Marks the files that stay, but that the new attributes give other bytes, as dirty.
  bool mark_converted_files() {
    bool is_any_marked = false;
    for (const AttributeChange& change : attribute_changes_) {
      is_any_marked |= change.changes_content && planner_.mark_file_dirty(change.path);
    }
    return is_any_marked;
  }

  BlobFlow choose_blob_flow() const {
    if (is_recovery_) {
      return BlobFlow::stored;
    }
    if (intent_.old_head.commit) {
      return keeps_blobs_ ? BlobFlow::stored : BlobFlow::staged;
    }
    return keeps_blobs_ && plan_.changes.size() <= kMaxUnstreamedChangeCount ? BlobFlow::stored
                                                                             : BlobFlow::streamed;
  }

  void plan_and_fetch() {
    planner_.create_plan();
    blob_flow_ = choose_blob_flow();
    if (blob_flow_ != BlobFlow::stored) {
      blobs_.fetch_prerequisites(plan_.changes);
    } else {
      blobs_.fetch_all(plan_.changes);
    }
    progress_.finish_phase("blobs");
    attribute_changes_ = list_attribute_changes(tree_, lockable_, old_index_, plan_);
  }

  CheckoutContext create_context(LocalWorkPolicy policy) const {
    // After an interruption, the attribute files on disk may be the new ones already.
    return {tree_,
            is_recovery_ ? tree_.get_checkout_attributes(old_index_, plan_.index)
                         : tree_.get_checkin_attributes(old_index_),
            tree_.get_checkout_attributes(plan_.index, old_index_),
            policy,
            !keeps_blobs_,
            is_private_,
            cleans_,
            options_.head_tree};
  }

  std::vector<Conflict> find_conflicts(const CheckoutContext& context) {
    std::vector<Conflict> conflicts;
    run_with_repair([&] {
      apply_attributes(context, lockable_, plan_.changes, progress_);
      conflicts = inspect_working_tree(context, plan_.changes);
    });
    conflicts.insert(conflicts.end(), plan_.conflicts.begin(), plan_.conflicts.end());
    return conflicts;
  }

  void check_no_mount_changed() const {
    const NestedMounts mounts(directory_.work_tree);
    for (const FileChange& change : plan_.changes) {
      mounts.check_none_above(change.get_path());
      if (change.disk_state == DiskState::discarded) {
        mounts.check_none_at_or_below(change.get_path());
      }
    }
  }

  void inspect(const CheckoutContext& context) {
    check_no_conflicts(find_conflicts(context));
    check_no_mount_changed();
    blobs_.complete_staged_files(plan_.changes);
    run_with_repair([&] {
      check_blobs(context, plan_.changes, plan_.index,
                  /*allows_absent_blobs=*/blob_flow_ != BlobFlow::stored);
    });
    progress_.finish_phase("inspect");
  }

  // Only a clean deletes a nested repository.
  void keep_discarded_repositories() const {
    for (const FileChange& change : plan_.changes) {
      if (change.disk_state == DiskState::discarded && !cleans_) {
        set_nested_repositories_aside(directory_, change.get_path(), progress_);
      }
    }
  }

  void inspect_after_interruption(const CheckoutContext& context) {
    check_no_mount_changed();
    recover_temporary_files(tree_.root, plan_.changes, progress_);
    std::vector<Conflict> conflicts = find_conflicts(context);
    if (!keeps_blobs_ && blobs_.fetch_old_blobs(plan_.changes)) {
      conflicts = find_conflicts(context);
    }
    if (!conflicts.empty()) {
      progress_.warn("these changed after the interruption and were kept:" +
                     format_conflicts(conflicts));
    }
  }

  void back_up_file(FileChange& change) const {
    if (const auto directory = tree_.root.open_below(get_parent_prefix(change.get_path()))) {
      progress_.warn(fmt::format(
          "{} is either edited or partly written, and was renamed to {}",
          quote_text(change.get_path()),
          quote_text(rename_to_backup(*directory, change.get_name(), change.get_name()))));
      change.disk_state = DiskState::absent;
    }
  }

  void record_adopted_paths() {
    for (const FileChange& change : plan_.changes) {
      if (change.has_new_content) {
        intent_.adopted_paths.emplace_back(change.get_path());
      }
    }
  }

  bool has_effect() const {
    return intent_.old_head != intent_.new_head || intent_.changes_sparse_state ||
           intent_.is_forced || planner_.get_full_index_error() || !plan_.changes.empty() ||
           !std::ranges::equal(plan_.index.records, old_index_.records,
                               &IndexRecord::shares_bytes_with);
  }

  void write_files(const CheckoutContext& context) {
    FileWriter writer(context, plan_, progress_, initial_dirty_bytes_, flush_mode_);
    if (blob_flow_ == BlobFlow::staged) {
      blobs_.release_pieces(old_index_);
      writer.link_large_files_during([&] { blobs_.write_staged_files(writer); });
    }
    if (blob_flow_ == BlobFlow::streamed) {
      blobs_.stream_files(plan_.changes, writer, keeps_blobs_);
      progress_.finish_phase("blobs");
    }
    run_with_repair([&] { writer.finish(); });
    blobs_.release_pieces(plan_.index);
    flush_unproven_files();
    for (const AttributeChange& change : attribute_changes_) {
      if (change.is_read_only &&
          !try_set_read_only(tree_.root, change.path, *change.is_read_only)) {
        progress_.warn(
            fmt::format("the lockable file {} stays writable, since another user owns it",
                        quote_text(change.path)));
      }
    }
    // This comes last, so that it sees the saves that were made meanwhile.
    run_with_repair([&] { clear_racy_stat_data(tree_, context.old_attributes, plan_.index); });
  }

  // A forced checkout keeps the correct files that other programs wrote, and Git syncs none.
  void flush_unproven_files() const {
    std::vector<FileChange> kept_files;
    for (const IndexRecord& record : planner_.get_unproven_files()) {
      if (!std::ranges::binary_search(plan_.changes, record.get_path(), {},
                                      &FileChange::get_path)) {
        kept_files.push_back({.new_record = record});
      }
    }
    if (!kept_files.empty()) {
      FileFlusher(tree_.root, kept_files, initial_dirty_bytes_, flush_mode_).flush();
    }
  }

  void write_index() {
    EncodedIndex& index = plan_.index;
    if (intent_.changes_sparse_state) {
      write_sparse_state(repository_, intent_.sparse);
    }
    if (const std::optional<std::string>& error = planner_.get_full_index_error()) {
      enable_sparse_index(directory_, *error, progress_);
    }
    const auto keeps_path = [](const FileChange& change) {
      return change.old_record && change.new_record;
    };
    // A file monitor tells Git of each directory in which a file was added or removed. In the other
    // cases a path can enter or leave the index while its file stays.
    const auto is_reported = [&](const FileChange& change) {
      return keeps_path(change) || (change.is_removal() ? change.disk_state != DiskState::absent
                                                        : !change.has_new_content);
    };
    const bool is_monitored = !index.format.file_monitor_token.empty() && !is_recovery_ &&
                              !intent_.is_forced && !intent_.changes_sparse_state &&
                              std::ranges::all_of(plan_.changes, is_reported);
    if (!is_monitored && (!std::ranges::all_of(plan_.changes, keeps_path) ||
                          index.records.size() != old_index_.records.size())) {
      index.format.invalidate_untracked_cache(index.algorithm);
    }
    index.format.resolve_undo.clear();  // As `git checkout` does.
    index.configure_format(repository_.get_config());
    index.replace_file(directory_, repository_.get_index_path());
    if (!is_recovery_ && (intent_.is_forced || old_index_.records.empty())) {
      write_exact_stamp(directory_, tree_, index);
    }
  }

  // A driver may fail for good on a commit, as Git LFS does on a pointer to lost content, and an
  // expired blob never returns. The checkout must then be undone, or no later one could start.
  void run_or_abandon(absl::FunctionRef<void()> step) const {
    try {
      step();
    } catch (const Error& error) {
      const bool is_permanent = error.get_code() == ErrorCode::expired ||
                                dynamic_cast<const FilterError*>(&error) != nullptr;
      // Patterns that are not a cone cannot be planned.
      if (!is_permanent || !read_sparse_state(repository_)) {
        throw;
      }
      CheckoutIntent abandoned = intent_;
      abandoned.is_abandoned = true;
      write_intent(directory_, abandoned);
      throw AbandonedCheckoutError(error);
    }
  }

  void explain_failure(absl::FunctionRef<void()> step) const {
    try {
      step();
    } catch (const AbandonedCheckoutError&) {
      throw;
    } catch (const Error& error) {
      if (!intent_.old_head.commit || is_submodule_) {
        throw;  // The clone says itself whether it can be resumed. A submodule has no intent log.
      }
      throw Error(error.get_code(),
                  "{}\nThe checkout is incomplete. Remove the cause, and the next "
                  "weir command completes it.",
                  error.what());
    }
  }

  void apply(const CheckoutContext& context) {
    explain_failure([&] {
      run_or_abandon([&] { write_files(context); });
      write_index();
      move_head(repository_, intent_.old_head, {intent_.new_head, intent_.branch_base});
    });
    remove_intent(directory_);
    index_lock_.reset();
    deferred_signals_.reset();
    repository_.get_hooks().run("post-index-change", {"1", "0"});
    progress_.finish_phase("index");
  }

  CheckoutResult get_result() const {
    const uint64_t written_count = std::ranges::count_if(
        plan_.changes, [](const FileChange& change) { return !change.is_removal(); });
    return {.old_head = intent_.old_head,
            .new_head = intent_.new_head,
            .sparse = intent_.sparse,
            .written_count = written_count,
            .removed_count = plan_.changes.size() - written_count,
            .fetched_blob_count = blobs_.get_fetched_count()};
  }

  LocalRepository& repository_;
  Progress& progress_;
  const GitDirectory& directory_;
  CheckoutIntent intent_;
  const FlushMode flush_mode_;
  const bool is_submodule_;
  const bool keeps_blobs_;
  const uint64_t initial_dirty_bytes_;
  const WorkingDirectory tree_;
  const LockablePolicy lockable_;
  CheckoutPlanner planner_;
  PlanOptions& options_ = planner_.get_options();
  EncodedIndex& old_index_ = planner_.get_old_index();
  WorkingTreePlan& plan_ = planner_.get_plan();
  CheckoutBlobs blobs_;
  std::optional<DeferredSignals> deferred_signals_;  // Outlives the lock.
  std::optional<LockSet> index_lock_;
  std::vector<AttributeChange> attribute_changes_;
  bool cleans_ = false;
  bool is_private_ = false;
  bool is_recovery_ = false;
  BlobFlow blob_flow_ = BlobFlow::stored;
};

Checkout restore_checkout(LocalRepository& repository, ObjectFetcher& fetcher,
                          CheckoutIntent intent,
                          std::optional<SubmoduleSettings> submodule = std::nullopt) {
  if (intent.old_index_checksum &&
      intent.old_index_checksum != compute_index_checksum(repository)) {
    intent.is_forced = false;
  }
  return {repository,
          fetcher,
          intent,
          read_commit_tree(repository, fetcher, *intent.new_head.commit),
          intent.sparse.cone,
          FlushMode::wait,
          std::nullopt,
          submodule};
}

void undo_checkout(LocalRepository& repository, ObjectFetcher& fetcher,
                   const CheckoutIntent& intent,
                   std::optional<SubmoduleSettings> submodule = std::nullopt) {
  Checkout abandoned = restore_checkout(repository, fetcher, intent, submodule);
  const CheckoutIntent reversal{.old_head = intent.new_head,
                                .new_head = intent.old_head,
                                .sparse = read_sparse_state(repository).value_or(SparseState()),
                                .changes_sparse_state = intent.changes_sparse_state};
  Checkout(repository, fetcher, reversal, abandoned.get_old_tree(), intent.sparse.cone,
           FlushMode::wait, std::nullopt, submodule)
      .undo(abandoned);
  repository.reload_config();
}

}  // namespace

CheckoutResult check_out(LocalRepository& repository, ObjectFetcher& fetcher,
                         const CheckoutTarget& target, const CheckoutOptions& options) {
  const auto [intent, tree, cone, sparse_settings] =
      prepare_checkout(repository, fetcher, target, options.selection, options.is_forced);
  try {
    return Checkout(repository, fetcher, intent, tree, cone, options.flush_mode,
                    options.initial_dirty_bytes)
        .run(sparse_settings, options);
  } catch (const AbandonedCheckoutError& error) {
    undo_checkout(repository, fetcher, read_intent(repository.get_directory()).value());
    throw Error(error.get_code(), "the checkout was undone, because {}", error.what());
  }
}

CheckoutResult write_first_tree(LocalRepository& repository, ObjectFetcher& fetcher,
                                const Head& target, const git::ObjectId& tree,
                                const Selection& selection, FlushMode flush_mode) {
  CheckoutIntent intent{
      .old_head = repository.read_head(),
      .new_head = target,
      .sparse = resolve_sparse_state(repository, fetcher, {target.commit.value(), tree},
                                     std::nullopt, selection)};
  intent.changes_sparse_state = intent.sparse != SparseState();
  return Checkout(repository, fetcher, std::move(intent), tree, {}, flush_mode)
      .run_without_intent();
}

void write_submodule_tree(LocalRepository& repository, Progress& progress,
                          const git::ObjectId& commit, const SparseState& sparse,
                          LeaseSupport lease_support, SubmoduleBlobFetcher fetch_blobs) {
  ObjectFetcher fetcher(repository, progress);
  const SubmoduleSettings settings{lease_support};
  std::optional<Checkout> checkout;
  checkout.emplace(
      repository, fetcher,
      CheckoutIntent{
          .old_head = repository.read_head(), .new_head = {.commit = commit}, .sparse = sparse},
      read_commit_tree(repository, fetcher, commit), sparse.cone, FlushMode::defer, std::nullopt,
      settings);
  try {
    checkout->run_in_submodule(fetch_blobs);
  } catch (const AbandonedCheckoutError& error) {
    const CheckoutIntent intent = checkout->get_intent();
    checkout.reset();  // Releases the index lock.
    try {
      undo_checkout(repository, fetcher, intent, settings);
    } catch (const Error& undo_error) {
      throw Error(ErrorCode::io_failure, "{}\nUndoing the checkout failed too: {}", error.what(),
                  undo_error.what());
    }
    throw Error(ErrorCode::io_failure, "the checkout was undone, because {}", error.what());
  }
}

void complete_interrupted_checkout(LocalRepository& repository, ObjectFetcher& fetcher) {
  const std::optional<CheckoutIntent> intent = read_intent(repository.get_directory());
  if (!intent) {
    return;
  }
  const git::ObjectId& commit = *intent->new_head.commit;
  if (!is_intent_current(repository, *intent)) {
    fetcher.get_progress().warn(fmt::format(
        "abandoning the interrupted checkout of {}, because HEAD has moved since", commit));
    remove_intent(repository.get_directory());
    return;
  }
  if (intent->is_abandoned) {
    fetcher.get_progress().warn(fmt::format("undoing the failed checkout of {}", commit));
    undo_checkout(repository, fetcher, *intent);
    return;
  }
  fetcher.get_progress().warn(fmt::format("completing the interrupted checkout of {}", commit));
  try {
    restore_checkout(repository, fetcher, *intent).recover();
    repository.reload_config();  // The sparse settings may have changed.
  } catch (const AbandonedCheckoutError& error) {
    undo_checkout(repository, fetcher, *intent);
    fetcher.get_progress().warn(fmt::format("the checkout was undone, because {}", error.what()));
  }
}

}  // namespace weir::client
