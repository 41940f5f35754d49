#include "client/workspace/checkout/checkout.h"

#include <algorithm>

#include "client/store/lock_file.h"
#include "client/workspace/checkout/checkout_blobs.h"
#include "client/workspace/checkout/deferred_signals.h"
#include "client/workspace/checkout/file_writer.h"
#include "client/workspace/checkout/inspection.h"
#include "client/workspace/checkout/intent.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/checkout/preflight.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/paths.h"
#include "client/workspace/sparse/resolution.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Each attempt fetches at least one more level of trees with all that lies below it.
constexpr int kMaxPlanAttempts = 64;
constexpr uint64_t kArenaBytes = 256 * kMebibyte;

std::string format_conflicts(std::vector<Conflict> conflicts) {
  constexpr std::array kDescriptions = {"local edit", "staged change", "untracked file"};
  sort_and_deduplicate(conflicts);
  std::vector<std::string> lines;
  lines.reserve(conflicts.size());
  for (const Conflict& conflict : conflicts) {
    lines.push_back(fmt::format("{} ({})", escape_text(conflict.path),
                                kDescriptions.at(static_cast<size_t>(conflict.kind))));
  }
  return format_list(lines);
}

// Git replaces the index by renaming a new file, so any change shows in this.
StatData get_file_identity(const Path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? StatData::from_status(status) : StatData();
}

// One run of the steps in checkout.h.
class Checkout {
 public:
  Checkout(Workspace& workspace, CheckoutIntent intent, const git::ObjectId& target_tree,
           git::SparseProfile old_cone)
      : workspace_(workspace),
        directory_(workspace.get_directory()),
        intent_(std::move(intent)),
        target_tree_(target_tree),
        old_cone_(std::move(old_cone)),
        tree_(WorkingTree::open(directory_, workspace.get_config(), workspace.get_objects())),
        index_lock_(directory_) {}

  CheckoutResult run() {
    // The download runs without the index lock, so Git stays usable during it.
    const StatData index_identity = get_file_identity(workspace_.get_index_path());
    prepare();
    lock_index();
    const std::optional<std::string>& branch = intent_.new_head.branch;
    if (workspace_.read_head() != intent_.old_head ||
        (branch && workspace_.get_refs().resolve(*branch) != intent_.branch_base)) {
      throw Error(ErrorCode::conflict,
                  "HEAD or the branch moved during the download; run the command again");
    }
    if (get_file_identity(workspace_.get_index_path()) != index_identity) {
      prepare();
    }
    const CheckoutContext context = create_context();
    inspect(context);
    if (intent_.old_head != intent_.new_head || intent_.changes_sparse_state ||
        !plan_.changes.empty()) {
      write_intent(directory_, intent_);
      apply(context);
    }
    return get_result();
  }

  CheckoutResult run_without_intent() {
    prepare();
    const CheckoutContext context = create_context();
    inspect(context);
    write_files_and_index(context);
    workspace_.get_progress().finish_phase("index");
    return get_result();
  }

  void recover() {
    lock_index();
    prepare();
    const CheckoutContext context = create_context();
    if (const std::string conflicts = find_conflicts(context, true); !conflicts.empty()) {
      workspace_.get_progress().warn("these changed after the interruption and were kept:" +
                                     conflicts);
    }
    apply(context);
  }

 private:
  void lock_index() {
    deferred_signals_.emplace();
    index_lock_.acquire(workspace_.get_index_path());
  }

  void prepare() {
    old_index_ = read_index(workspace_.get_index_path(), directory_.algorithm);
    check_merged(old_index_);
    const PlanOptions options = get_plan_options();
    for (int attempt = 1;; ++attempt) {
      plan_ = plan_checkout(workspace_.get_objects(), old_index_, options);
      if (plan_.missing_trees.empty()) {
        break;
      }
      if (attempt == kMaxPlanAttempts) {
        throw Error(ErrorCode::not_found, "cannot fetch tree {}", plan_.missing_trees.front());
      }
      workspace_.fetch_trees(plan_.missing_trees);
    }
    workspace_.get_progress().finish_phase("plan");
    fetched_blob_count_ +=
        fetch_checkout_blobs(workspace_, plan_.changes, options, old_cone_, arena_);
    workspace_.get_progress().finish_phase("blobs");
  }

  PlanOptions get_plan_options() {
    PlanOptions options{.target_tree = target_tree_,
                        .profile = intent_.sparse.cone,
                        .reapplies_profile = intent_.changes_sparse_state,
                        .uses_sparse_index = allows_sparse_index(workspace_.get_config())};
    // With no index, as after `git clone --no-checkout`, nothing is checked out or staged.
    if (intent_.old_head.commit && std::filesystem::exists(workspace_.get_index_path())) {
      options.head_tree = read_commit_tree(workspace_, *intent_.old_head.commit);
    }
    return options;
  }

  CheckoutContext create_context() const {
    const ObjectStore& objects = workspace_.get_objects();
    return {tree_, Attributes(tree_.attribute_settings, old_index_, objects),
            Attributes(tree_.attribute_settings, plan_.index, objects)};
  }

  // Returns the list for a message, or nothing.
  std::string find_conflicts(const CheckoutContext& context, bool is_recovery) {
    std::vector<Conflict> conflicts = inspect_working_tree(context, plan_.changes, is_recovery);
    conflicts.insert(conflicts.end(), plan_.conflicts.begin(), plan_.conflicts.end());
    return format_conflicts(std::move(conflicts));
  }

  void inspect(const CheckoutContext& context) {
    if (const std::string conflicts = find_conflicts(context, false); !conflicts.empty()) {
      throw Error(ErrorCode::conflict,
                  "nothing was changed, because this local work would be overwritten:{}\n"
                  "Commit, stash or remove it, then run the command again.",
                  conflicts);
    }
    check_writable(context, workspace_.get_config(), plan_.changes, workspace_.get_progress());
    workspace_.get_progress().finish_phase("inspect");
  }

  void write_files_and_index(const CheckoutContext& context) {
    const FileTimes times =
        intent_.old_head.commit ? workspace_.get_file_times() : FileTimes::without_lower_bound();
    update_working_tree(context, times, plan_, workspace_.get_progress());
    if (intent_.changes_sparse_state) {
      write_sparse_state(directory_, intent_.sparse);
    }
    write_index(workspace_.get_index_path(), plan_.index, directory_.algorithm);
  }

  void apply(const CheckoutContext& context) {
    try {
      write_files_and_index(context);
      move_head(workspace_, intent_.old_head, {intent_.new_head, intent_.branch_base});
    } catch (const Error& error) {
      throw Error(error.get_code(),
                  "{}\nThe checkout is incomplete. Remove the cause, and the next "
                  "weir command completes it.",
                  error.what());
    }
    remove_intent(directory_);
    workspace_.get_progress().finish_phase("index");
  }

  CheckoutResult get_result() const {
    const uint64_t written_count = std::ranges::count_if(
        plan_.changes, [](const FileChange& change) { return change.new_version.has_value(); });
    return {.old_head = intent_.old_head,
            .new_head = intent_.new_head,
            .sparse = intent_.sparse,
            .written_count = written_count,
            .removed_count = plan_.changes.size() - written_count,
            .fetched_blob_count = fetched_blob_count_};
  }

  Workspace& workspace_;
  const GitDirectory& directory_;
  const CheckoutIntent intent_;
  const git::ObjectId target_tree_;
  const git::SparseProfile old_cone_;
  const WorkingTree tree_;
  std::optional<DeferredSignals> deferred_signals_;  // Outlives the lock.
  LockSet index_lock_;
  ContentArena arena_{kArenaBytes};
  Index old_index_;
  CheckoutPlan plan_;
  uint64_t fetched_blob_count_ = 0;
};

// False if the user has moved HEAD or the branch with stock Git since the interruption.
bool is_current(const Workspace& workspace, const CheckoutIntent& intent) {
  const Head head = workspace.read_head();
  if (head != intent.old_head && head != intent.new_head) {
    return false;
  }
  if (!intent.new_head.branch) {
    return true;
  }
  const std::optional<git::ObjectId> value = workspace.get_refs().resolve(*intent.new_head.branch);
  return value == intent.branch_base || value == intent.new_head.commit;
}

}  // namespace

CheckoutResult check_out(Workspace& workspace, const CheckoutTarget& target,
                         const std::optional<Selection>& selection) {
  workspace.get_progress().finish_phase("history");
  CheckoutIntent intent{.old_head = workspace.read_head(),
                        .new_head = target.head,
                        .branch_base = target.branch_base};
  check_no_operation_in_progress(workspace.get_directory());
  if (target.head.branch) {
    check_branch_unused(workspace.get_directory(), *target.head.branch);
  }
  const std::optional<SparseState> current = read_sparse_state(workspace.get_directory());
  const git::ObjectId tree = read_commit_tree(workspace, *target.head.commit);
  intent.sparse = resolve_sparse_state(workspace, tree, current, selection);
  intent.changes_sparse_state = intent.sparse != current;
  return Checkout(workspace, std::move(intent), tree, current.value_or(SparseState()).cone).run();
}

CheckoutResult write_first_tree(Workspace& workspace, const Head& target, const git::ObjectId& tree,
                                const Selection& selection) {
  CheckoutIntent intent{.old_head = workspace.read_head(),
                        .new_head = target,
                        .sparse = resolve_sparse_state(workspace, tree, std::nullopt, selection)};
  intent.changes_sparse_state = intent.sparse != SparseState();
  return Checkout(workspace, std::move(intent), tree, {}).run_without_intent();
}

void move_head(const Workspace& workspace, const Head& old_head, const CheckoutTarget& target) {
  const RefStore& refs = workspace.get_refs();
  const auto& [branch, commit] = target.head;
  const auto get_name = [](const Head& head) {
    return head.branch ? head.branch->substr(kBranchPrefix.size()) : head.commit->to_hex();
  };
  // `git checkout -` parses this form.
  const std::string message =
      fmt::format("checkout: moving from {} to {}", get_name(old_head), get_name(target.head));
  if (branch && refs.resolve(*branch) != commit) {
    const git::ObjectId base =
        target.branch_base.value_or(git::ObjectId(workspace.get_algorithm()));
    refs.update({{*branch, *commit, base}}, "weir sync: fast-forward");
  }
  if (workspace.read_head() == target.head) {
    return;
  }
  if (branch) {
    refs.set_symbolic("HEAD", *branch, message);
  } else {
    refs.update({{"HEAD", *commit}}, message);
  }
}

void complete_interrupted_checkout(Workspace& workspace) {
  const std::optional<CheckoutIntent> intent = read_intent(workspace.get_directory());
  if (!intent) {
    return;
  }
  const git::ObjectId& commit = *intent->new_head.commit;
  if (!is_current(workspace, *intent)) {
    workspace.get_progress().warn(fmt::format(
        "abandoning the interrupted checkout of {}, because HEAD has moved since", commit));
    remove_intent(workspace.get_directory());
    return;
  }
  workspace.get_progress().warn(fmt::format("completing the interrupted checkout of {}", commit));
  Checkout(workspace, *intent, read_commit_tree(workspace, commit), intent->sparse.cone).recover();
}

}  // namespace weir::client
