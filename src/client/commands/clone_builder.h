// Creates and fills the repository of a clone. clone.cpp decides in which directory.

#pragma once

#include "client/commands/clone.h"

namespace weir::client {

enum class WorkTreeKind {
  staging,      // A hidden directory that only this clone uses.
  destination,  // It may hold the user's files.
};

class CloneBuilder {
 public:
  // The arguments must outlive the builder. Throws invalid_input for a bad filter.
  CloneBuilder(const CloneOptions& options, const Config& user_config, Progress& progress);

  // Creates `work_tree`/.git and marks it as an unfinished clone.
  void create_repository(const Path& work_tree);

  // Fetches into the repository at `work_tree` and checks out. It may be repeated after a crash.
  void populate(const Path& work_tree, WorkTreeKind kind);

  // These are valid after populate().
  const CloneResult& get_result() const { return result_; }
  git::HashAlgorithm get_algorithm() const { return listing_.algorithm; }

 private:
  // Sets the listing, the branch and the target.
  void list_refs(ObjectFetcher& fetcher);
  // Returns false, with nothing fetched, if the remote has another object format than `directory`.
  bool try_populate(const GitDirectory& directory, WorkTreeKind kind);
  void choose_target();
  // The ref on the remote that a shallow clone follows.
  std::string get_single_ref() const;
  std::vector<ConfigChange> get_shallow_settings(const std::string& remote_name) const;
  CheckoutResult fetch_and_check_out(LocalRepository& repository, ObjectFetcher& fetcher,
                                     WorkTreeKind kind);
  void check_head_not_switched(LocalRepository& repository, ObjectFetcher& fetcher) const;
  void fetch_refs(LocalRepository& repository, ObjectFetcher& fetcher) const;
  CheckoutResult check_out_target(LocalRepository& repository, ObjectFetcher& fetcher,
                                  WorkTreeKind kind) const;

  const CloneOptions& options_;
  const Config& user_config_;
  Progress& progress_;
  bool is_new_ = false;  // This process has created the repository.
  wire::RefList listing_;
  int64_t listing_time_ = 0;
  std::optional<std::string> branch_;    // Unset if HEAD is to be detached.
  std::optional<git::ObjectId> target_;  // Unset if the branch is unborn.
  CloneResult result_;
};

// Whether `git_dir` is that of an unfinished clone with the same options, apart from the
// destination.
bool holds_unfinished_clone(const Path& git_dir, const CloneOptions& options);
void mark_clone_finished(const Path& git_dir);

// Throws conflict if `repository` is an interrupted clone with no checkout. Only the clone knows
// the branch and the profile that were requested.
void check_clone_checked_out(const LocalRepository& repository);
// Throws corruption if `directory` is a virtual clone that was interrupted before it could be
// mounted. Only the clone can go on from there.
void check_clone_mountable(const GitDirectory& directory);

}  // namespace weir::client
