#include "client/workspace/checkout/checkout_planner.h"

#include "client/workspace/checkout/exact_stamp.h"
#include "client/workspace/checkout/name_conflicts.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/sparse/resolution.h"
#include "util/retry.h"

namespace weir::client {
namespace {

// Each attempt fetches at least one more level of trees with all that lies below it.
constexpr int kMaxPlanAttempts = 64;
// A larger index is hashed while the checkout goes on.
constexpr size_t kMaxSerialChecksumBytes = 2 * kMebibyte;

}  // namespace

CheckoutPlanner::CheckoutPlanner(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const WorkingDirectory& tree, const CheckoutIntent& intent,
                                 const Settings& settings)
    : repository_(repository),
      fetcher_(fetcher),
      tree_(tree),
      intent_(intent),
      settings_(settings),
      options_(create_options()) {}

std::future<void> CheckoutPlanner::read_index(bool is_recovery) {
  plan_ = {};
  if (intent_.is_forced) {
    read_index_to_discard(is_recovery);
    return std::async(std::launch::deferred, [] {});
  }
  old_index_ = EncodedIndex::read(repository_.get_index_path(), repository_.get_algorithm());
  check_merged(old_index_);
  const bool is_large = old_index_.file.size() > kMaxSerialChecksumBytes;
  return std::async(is_large ? std::launch::async : std::launch::deferred,
                    [this] { old_index_.verify_checksum(); });
}

// The files that change anyway are left to the inspection, so each file's status is read once
// (journal/agent-critical-path.md).
void CheckoutPlanner::create_plan() {
  plan_with_all_trees();
  if (std::exchange(has_uncompared_files_, false) && compare_files({})) {
    plan_with_all_trees();
  }
  if (intent_.is_forced) {
    reset_directory_permissions(tree_, plan_.changes);
  }
  resolve_name_conflicts(plan_);
  plan_.index.format.compresses_paths |=
      !settings_.is_submodule && needs_path_compression(repository_.get_config(), intent_.sparse);
  fetcher_.get_progress().finish_phase("plan");
}

bool CheckoutPlanner::mark_file_dirty(std::string_view path) {
  const IndexRecord* record = old_index_.find(path);
  if (record != nullptr) {
    old_index_.records[record - old_index_.records.data()].mark_dirty();
  }
  return record != nullptr;
}

PlanOptions CheckoutPlanner::create_options() const {
  const Config& config = repository_.get_config();
  PlanOptions options{
      .target_tree = settings_.target_tree,
      .profile = intent_.sparse.cone,
      .reapplies_profile = intent_.changes_sparse_state || intent_.is_forced,
      .uses_sparse_index = uses_sparse_index(repository_, intent_.changes_sparse_state),
      .is_sparse = is_sparse_checkout_enabled(config),
      .is_forced = intent_.is_forced,
      .assumes_unchanged = config.get_bool("core.ignorestat").value_or(false),
      .head_commit = intent_.old_head.commit,
      .target_commit = intent_.new_head.commit};
  if (!options.is_sparse || options.is_forced || !expects_files_outside_cone(config)) {
    options.is_present = [&root = tree_.root,
                          is_forced = options.is_forced](std::string_view path) {
      return is_forced ? try_make_accessible(root, path) : root.get_status_below(path).has_value();
    };
    options.is_directory = [&root = tree_.root](std::string_view path) {
      const std::optional<FileStatus> status = root.get_status_below(path);
      return status && status->is_directory();
    };
  }
  // With no index, as after `git clone --no-checkout`, nothing is checked out or staged.
  if (intent_.old_head.commit && std::filesystem::exists(repository_.get_index_path())) {
    options.head_tree = read_commit_tree(repository_, fetcher_, *intent_.old_head.commit);
  }
  return options;
}

void CheckoutPlanner::read_index_to_discard(bool is_recovery) {
  try {
    old_index_ = EncodedIndex::read(repository_.get_index_path(), repository_.get_algorithm());
    old_index_.verify_checksum();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) {
      throw;
    }
    fetcher_.get_progress().warn(fmt::format("replacing the index, because {}", error.what()));
    old_index_ = {.algorithm = repository_.get_algorithm()};
  }
  if (!is_recovery) {
    reset_directory_permissions(tree_, old_index_);
  }
  // After an interruption or a power loss, the inspection alone would trust too many files.
  const bool trusts_stat_data =
      settings_.trusts_stat_data && has_stamp_of_this_boot(repository_.get_directory());
  has_uncompared_files_ = !is_recovery && trusts_stat_data;
  if (!has_uncompared_files_) {
    compare_files({.trusts_stat_data = trusts_stat_data, .resets_permissions = !is_recovery});
  }
}

bool CheckoutPlanner::compare_files(DirtyCheckOptions options) {
  options.assumes_unchanged = options_.assumes_unchanged;
  options.trusts_page_cache = settings_.trusts_stat_data;
  options.skipped_changes = plan_.changes;
  DirtyCheckResult result =
      mark_dirty_records(repository_.get_directory(), tree_, options, old_index_);
  unproven_files_ = std::move(result.unproven_records);
  return result.has_changed_record;
}

void CheckoutPlanner::plan_with_all_trees() {
  RetrySchedule schedule({.max_attempt_count = kMaxPlanAttempts});
  while (true) {
    plan_ = {};  // Frees its memory for the next one.
    plan_ = plan_within_limits();
    if (plan_.missing_trees.empty()) {
      return;
    }
    if (!schedule.wait_for_next_attempt()) {
      throw Error(ErrorCode::not_found, "cannot fetch tree {}", plan_.missing_trees.front());
    }
    fetcher_.fetch_trees(plan_.missing_trees);
  }
}

// A full index cannot list a directory past the limits for trees, or with an unsafe name. A sparse
// index has one entry for it, if it is outside the profile.
WorkingTreePlan CheckoutPlanner::plan_within_limits() {
  try {
    return plan_checkout(repository_.get_objects(), old_index_, options_);
  } catch (const Error& error) {
    const bool is_refused = error.get_code() == ErrorCode::limit_exceeded ||
                            error.get_code() == ErrorCode::invalid_input;
    if (!is_refused || settings_.is_submodule || options_.uses_sparse_index ||
        intent_.sparse == SparseState() ||
        !can_enable_sparse_index(repository_.get_config(), intent_.changes_sparse_state)) {
      throw;
    }
    full_index_error_ = error.what();
  }
  options_.uses_sparse_index = true;
  return plan_checkout(repository_.get_objects(), old_index_, options_);
}

}  // namespace weir::client
