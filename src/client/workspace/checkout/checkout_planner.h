// Reads the index of a real working tree, and plans a checkout from it.

#pragma once

#include <future>

#include "client/fetch/object_fetcher.h"
#include "client/workspace/checkout/dirty_records.h"
#include "client/workspace/checkout/intent.h"
#include "client/workspace/checkout/plan.h"

namespace weir::client {

// The checkout changes the plan and its index as it inspects and writes the files.
class CheckoutPlanner {
 public:
  struct Settings {
    git::ObjectId target_tree;
    bool is_submodule = false;
    bool trusts_stat_data = true;  // If false, a forced checkout reads every file from the disk.
  };

  // The references must outlive this object.
  CheckoutPlanner(LocalRepository& repository, ObjectFetcher& fetcher, const WorkingDirectory& tree,
                  const CheckoutIntent& intent, const Settings& settings);

  // Discards the plan. The result throws corruption if the index does not match its checksum. A
  // forced checkout replaces a damaged index by an empty one.
  std::future<void> read_index(bool is_recovery);
  // Fetches the trees that the plan needs. The first plan of a forced checkout after read_index()
  // also finds the files that differ from the index.
  void create_plan();
  // Makes the next plan write the file at `path` again. Returns false if the index lacks `path`.
  bool mark_file_dirty(std::string_view path);

  PlanOptions& get_options() { return options_; }
  EncodedIndex& get_old_index() { return old_index_; }
  WorkingTreePlan& get_plan() { return plan_; }
  // See DirtyCheckResult::unproven_records.
  const std::vector<IndexRecord>& get_unproven_files() const { return unproven_files_; }
  // Why the plan fell back to a sparse index, if it did.
  const std::optional<std::string>& get_full_index_error() const { return full_index_error_; }

 private:
  PlanOptions create_options() const;
  void read_index_to_discard(bool is_recovery);
  // Returns whether it changed a record of the old index.
  bool compare_files(DirtyCheckOptions options);
  void plan_with_all_trees();
  WorkingTreePlan plan_within_limits();

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  const WorkingDirectory& tree_;
  const CheckoutIntent& intent_;
  const Settings settings_;
  PlanOptions options_;
  EncodedIndex old_index_;
  WorkingTreePlan plan_;  // Points into `old_index_`.
  bool has_uncompared_files_ = false;
  std::vector<IndexRecord> unproven_files_;
  std::optional<std::string> full_index_error_;
};

}  // namespace weir::client
