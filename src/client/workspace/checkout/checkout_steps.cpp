#include "client/workspace/checkout/checkout_steps.h"

#include <algorithm>

#include "client/location/nested_mounts.h"
#include "client/store/pack_repair.h"
#include "client/store/paths.h"
#include "client/workspace/checkout/conflict_report.h"
#include "client/workspace/checkout/exact_stamp.h"
#include "client/workspace/checkout/file_writer.h"
#include "client/workspace/checkout/inspection.h"
#include "client/workspace/checkout/nested_repositories.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/checkout/preflight.h"
#include "client/workspace/checkout/preparation.h"
#include "client/workspace/checkout/temporary_files.h"
#include "client/workspace/files/file_comparison.h"
#include "client/workspace/sparse/resolution.h"
#include "util/text.h"

namespace weir::client {
namespace {

// A first checkout of more files writes them during the download.
constexpr size_t kMaxUnstreamedChangeCount = 1000;

}  // namespace

CheckoutSteps::CheckoutSteps(LocalRepository& repository, ObjectFetcher& fetcher,
                             CheckoutIntent intent, const git::ObjectId& target_tree,
                             const git::SparseProfile& old_cone, const CheckoutSettings& settings)
    : repository_(repository),
      progress_(fetcher.get_progress()),
      directory_(repository.get_directory()),
      intent_(std::move(intent)),
      settings_(settings),
      is_submodule_(settings.submodule_lease_support.has_value()),
      keeps_blobs_(is_submodule_ ||
                   repository.get_config().get_bool("weir.keepblobs").value_or(true)),
      initial_dirty_bytes_(
          std::min(settings.initial_dirty_bytes.value_or(UINT64_MAX), read_dirty_bytes())),
      tree_(repository, intent_.is_forced ? TreePurpose::forced_checkout : TreePurpose::general,
            settings.submodule_lease_support),
      lockable_(is_submodule_ ? LockablePolicy() : LockablePolicy(repository)),
      planner_(repository, fetcher, tree_, intent_,
               {.target_tree = target_tree,
                .is_submodule = is_submodule_,
                .trusts_stat_data = settings.flush_mode != FlushMode::repair}),
      blobs_(repository, fetcher, tree_.root, options_, old_cone, settings.flush_mode) {}

void CheckoutSteps::lock_index() {
  // A clone has no earlier state to protect, and Ctrl-C must not wait for its download.
  if (blob_flow_ != BlobFlow::streamed) {
    deferred_signals_.emplace();
  }
  index_lock_.emplace(directory_).acquire(repository_.get_index_path());
}

void CheckoutSteps::run_with_repair(absl::FunctionRef<void()> step) {
  const auto warn = [this](std::string_view message) { progress_.warn(message); };
  run_with_pack_repair(repository_.get_objects(), warn, [&](bool is_repeated) {
    if (is_repeated) {
      blobs_.fetch_all(plan_.changes);
    }
    step();
  });
}

void CheckoutSteps::prepare_plan() {
  run_with_repair([this] { read_index_and_plan(); });
  if (blob_flow_ == BlobFlow::staged) {
    blobs_.stage_files(plan_.changes);
    progress_.finish_phase("blobs");
  }
}

void CheckoutSteps::read_index_and_plan() {
  std::future<void> checksum = planner_.read_index(settings_.is_recovery);
  plan_and_fetch();
  checksum.get();
  if (intent_.is_forced && mark_converted_files()) {
    plan_and_fetch();
  }
}

// Marks the files that stay, but that the new attributes give other bytes, as dirty.
bool CheckoutSteps::mark_converted_files() {
  bool is_any_marked = false;
  for (const AttributeChange& change : attribute_changes_) {
    is_any_marked |= change.changes_content && planner_.mark_file_dirty(change.path);
  }
  return is_any_marked;
}

CheckoutSteps::BlobFlow CheckoutSteps::choose_blob_flow() const {
  if (settings_.is_recovery) {
    return BlobFlow::stored;
  }
  if (intent_.old_head.commit) {
    return keeps_blobs_ ? BlobFlow::stored : BlobFlow::staged;
  }
  return keeps_blobs_ && plan_.changes.size() <= kMaxUnstreamedChangeCount ? BlobFlow::stored
                                                                           : BlobFlow::streamed;
}

void CheckoutSteps::plan_and_fetch() {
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

CheckoutContext CheckoutSteps::create_context(LocalWorkPolicy policy) const {
  // After an interruption, the attribute files on disk may be the new ones already.
  return {tree_,
          settings_.is_recovery ? tree_.get_checkout_attributes(old_index_, plan_.index)
                                : tree_.get_checkin_attributes(old_index_),
          tree_.get_checkout_attributes(plan_.index, old_index_),
          policy,
          !keeps_blobs_,
          settings_.is_private,
          settings_.removes_untracked_files,
          options_.head_tree};
}

std::vector<Conflict> CheckoutSteps::find_conflicts(const CheckoutContext& context) {
  std::vector<Conflict> conflicts;
  run_with_repair([&] {
    apply_attributes(context, lockable_, plan_.changes, progress_);
    conflicts = inspect_working_tree(context, plan_.changes);
  });
  conflicts.insert(conflicts.end(), plan_.conflicts.begin(), plan_.conflicts.end());
  return conflicts;
}

void CheckoutSteps::check_no_mount_changed() const {
  const NestedMounts mounts(directory_.work_tree);
  for (const FileChange& change : plan_.changes) {
    mounts.check_none_above(change.get_path());
    if (change.disk_state == DiskState::discarded) {
      mounts.check_none_at_or_below(change.get_path());
    }
  }
}

void CheckoutSteps::check_conflicts(const CheckoutContext& context) {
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
void CheckoutSteps::keep_discarded_repositories() const {
  for (const FileChange& change : plan_.changes) {
    if (change.disk_state == DiskState::discarded && !settings_.removes_untracked_files) {
      set_nested_repositories_aside(directory_, change.get_path(), progress_);
    }
  }
}

void CheckoutSteps::inspect_after_interruption(const CheckoutContext& context) {
  check_no_mount_changed();
  recover_temporary_files();
  std::vector<Conflict> conflicts = find_conflicts(context);
  if (!keeps_blobs_ && blobs_.fetch_old_blobs(plan_.changes)) {
    conflicts = find_conflicts(context);
  }
  if (!conflicts.empty()) {
    progress_.warn("these changed after the interruption and were kept:" +
                   format_conflicts(conflicts));
  }
}

void CheckoutSteps::back_up_file(FileChange& change) const {
  if (const auto directory = tree_.root.open_below(get_parent_prefix(change.get_path()))) {
    progress_.warn(fmt::format(
        "{} is either edited or partly written, and was renamed to {}",
        quote_text(change.get_path()),
        quote_text(rename_to_backup(*directory, change.get_name(), change.get_name()))));
    change.disk_state = DiskState::absent;
  }
}

void CheckoutSteps::record_adopted_paths() {
  for (const FileChange& change : plan_.changes) {
    if (change.has_new_content) {
      intent_.adopted_paths.emplace_back(change.get_path());
    }
  }
}

bool CheckoutSteps::has_effect() const {
  return intent_.old_head != intent_.new_head || intent_.changes_sparse_state ||
         intent_.is_forced || planner_.get_full_index_error() || !plan_.changes.empty() ||
         !std::ranges::equal(plan_.index.records, old_index_.records,
                             &IndexRecord::shares_bytes_with);
}

void CheckoutSteps::write_files(const CheckoutContext& context) {
  FileWriter writer(context, plan_, progress_, initial_dirty_bytes_, settings_.flush_mode);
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
    if (change.is_read_only && !try_set_read_only(tree_.root, change.path, *change.is_read_only)) {
      progress_.warn(fmt::format("the lockable file {} stays writable, since another user owns it",
                                 quote_text(change.path)));
    }
  }
  // This comes last, so that it sees the saves that were made meanwhile.
  run_with_repair([&] { clear_racy_stat_data(tree_, context.old_attributes, plan_.index); });
}

// A forced checkout keeps the correct files that other programs wrote, and Git syncs none.
void CheckoutSteps::flush_unproven_files() const {
  std::vector<FileChange> kept_files;
  for (const IndexRecord& record : planner_.get_unproven_files()) {
    if (!std::ranges::binary_search(plan_.changes, record.get_path(), {}, &FileChange::get_path)) {
      kept_files.push_back({.new_record = record});
    }
  }
  if (!kept_files.empty()) {
    FileFlusher(tree_.root, kept_files, initial_dirty_bytes_, settings_.flush_mode).flush();
  }
}

void CheckoutSteps::write_index() {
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
    return keeps_path(change) ||
           (change.is_removal() ? change.disk_state != DiskState::absent : !change.has_new_content);
  };
  const bool is_monitored = !index.format.file_monitor_token.empty() && !settings_.is_recovery &&
                            !intent_.is_forced && !intent_.changes_sparse_state &&
                            std::ranges::all_of(plan_.changes, is_reported);
  if (!is_monitored && (!std::ranges::all_of(plan_.changes, keeps_path) ||
                        index.records.size() != old_index_.records.size())) {
    index.format.invalidate_untracked_cache(index.algorithm);
  }
  index.format.resolve_undo.clear();  // As `git checkout` does.
  index.configure_format(repository_.get_config());
  index.replace_file(directory_, repository_.get_index_path());
  if (!settings_.is_recovery && (intent_.is_forced || old_index_.records.empty())) {
    write_exact_stamp(directory_, tree_, index);
  }
}

// A driver may fail for good on a commit, as Git LFS does on a pointer to lost content, and an
// expired blob never returns. The checkout must then be undone, or no later one could start.
void CheckoutSteps::run_or_abandon(absl::FunctionRef<void()> step) const {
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

void CheckoutSteps::explain_failure(absl::FunctionRef<void()> step) const {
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

void CheckoutSteps::write_checkout(const CheckoutContext& context) {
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

CheckoutResult CheckoutSteps::get_result() const {
  const uint64_t written_count = std::ranges::count_if(
      plan_.changes, [](const FileChange& change) { return !change.is_removal(); });
  return {.old_head = intent_.old_head,
          .new_head = intent_.new_head,
          .sparse = intent_.sparse,
          .written_count = written_count,
          .removed_count = plan_.changes.size() - written_count,
          .fetched_blob_count = blobs_.get_fetched_count()};
}

void CheckoutSteps::fetch_submodule_blobs(SubmoduleBlobFetcher fetch_blobs) {
  planner_.read_index(settings_.is_recovery).get();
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
}

void CheckoutSteps::recover_temporary_files() const {
  client::recover_temporary_files(tree_.root, plan_.changes, progress_);
}

void CheckoutSteps::prepare_forced_checkout() {
  keep_discarded_repositories();
  discard_operations_in_progress(directory_);
  intent_.old_index_checksum = compute_index_checksum(repository_);
}

void CheckoutSteps::undo(CheckoutSteps& abandoned) {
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

git::ObjectId CheckoutSteps::get_old_tree() const {
  return options_.head_tree.value_or(git::get_empty_tree_id(directory_.algorithm));
}

}  // namespace weir::client
