// The steps of a checkout of real files, and the state that they share. checkout.cpp orders them
// for each kind of checkout, and checkout.h has the safety argument.

#pragma once

#include "client/store/lock_file.h"
#include "client/workspace/checkout/attribute_changes.h"
#include "client/workspace/checkout/checkout.h"
#include "client/workspace/checkout/checkout_blobs.h"
#include "client/workspace/checkout/checkout_context.h"
#include "client/workspace/checkout/checkout_planner.h"
#include "client/workspace/checkout/intent.h"
#include "platform/deferred_signals.h"

namespace weir::client {

// The error that ended a checkout which the caller must undo. Its intent log, if it has one, is now
// marked as abandoned.
class AbandonedCheckoutError final : public Error {
 public:
  explicit AbandonedCheckoutError(const Error& cause) : Error(cause) {}
};

struct CheckoutSettings {
  FlushMode flush_mode = FlushMode::wait;
  std::optional<uint64_t> initial_dirty_bytes;
  // Set only for a submodule, which stores every blob and ignores the attribute `lockable`.
  std::optional<LeaseSupport> submodule_lease_support;
  bool removes_untracked_files = false;  // Whether the caller cleans after the checkout.
  bool is_private = false;               // Whether no other program uses the working tree.
  bool is_recovery = false;  // Whether an earlier checkout may have changed some of the files.
};

// For one checkout and one thread. `repository` and `fetcher` must outlive it.
class CheckoutSteps {
 public:
  CheckoutSteps(LocalRepository& repository, ObjectFetcher& fetcher, CheckoutIntent intent,
                const git::ObjectId& target_tree, const git::SparseProfile& old_cone,
                const CheckoutSettings& settings);

  // Holds Git's index lock until write_checkout() ends, or until destruction.
  void lock_index();
  // Reads the index, plans the changes and fetches the blobs that must precede them. Repeatable.
  void prepare_plan();
  // Passes the paths of the plan whose blobs are absent to `fetch_blobs`.
  void fetch_submodule_blobs(SubmoduleBlobFetcher fetch_blobs);

  // These need the plan.
  CheckoutContext create_context(LocalWorkPolicy policy) const;
  void recover_temporary_files() const;
  // Inspects the working tree and the blobs. Throws conflict if the plan would lose local work.
  void check_conflicts(const CheckoutContext& context);
  // Inspects the working tree, and warns of the local work that the plan then skips.
  void inspect_after_interruption(const CheckoutContext& context);

  // These need the inspection.
  // Saves nested repositories, discards stopped Git operations, and records the index's checksum.
  void prepare_forced_checkout();
  void record_adopted_paths();
  bool has_effect() const;
  void write_files(const CheckoutContext& context);
  void write_index();
  // Writes the files, the index and HEAD, and removes the intent log. Throws as run_or_abandon().
  void write_checkout(const CheckoutContext& context);

  // If `step` fails permanently, marks the intent log and throws AbandonedCheckoutError.
  void run_or_abandon(absl::FunctionRef<void()> step) const;
  // Carries out the reverse of the plan of `abandoned`, whose target is this checkout's old HEAD.
  // It replaces all other steps.
  void undo(CheckoutSteps& abandoned);

  const CheckoutIntent& get_intent() const { return intent_; }
  // The tree that is checked out before this checkout.
  git::ObjectId get_old_tree() const;
  CheckoutResult get_result() const;

 private:
  // How the content of the files arrives.
  enum class BlobFlow : uint8_t {
    stored,    // It is verified and stored before any file changes.
    staged,    // It is downloaded before any file changes, and verified as each file is written.
    streamed,  // Each file is written as its blob arrives.
  };

  void run_with_repair(absl::FunctionRef<void()> step);
  void read_index_and_plan();
  bool mark_converted_files();
  BlobFlow choose_blob_flow() const;
  void plan_and_fetch();
  std::vector<Conflict> find_conflicts(const CheckoutContext& context);
  void check_no_mount_changed() const;
  void keep_discarded_repositories() const;
  void back_up_file(FileChange& change) const;
  void flush_unproven_files() const;
  void explain_failure(absl::FunctionRef<void()> step) const;

  LocalRepository& repository_;
  Progress& progress_;
  const GitDirectory& directory_;
  CheckoutIntent intent_;
  const CheckoutSettings settings_;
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
  BlobFlow blob_flow_ = BlobFlow::stored;
};

}  // namespace weir::client
