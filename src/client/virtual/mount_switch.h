// The command's side of a tree switch: it builds the request for the mount process, and decides the
// paths that the process asks about. virtual_working_tree.h has the safety argument.

#pragma once

#include <map>

#include "client/store/path_resolver.h"
#include "client/virtual/converted_files.h"
#include "client/virtual/index_overlay.h"
#include "client/virtual/state/layout.h"
#include "client/virtual/tree/local_files.h"
#include "client/workspace/checkout/intent.h"
#include "client/workspace/files/file_comparison.h"
#include "client/workspace/working_tree.h"

namespace weir::client {

// For one switch and one thread. `repository`, `fetcher` and `intent` must outlive it.
class MountSwitch {
 public:
  // `mounted` is the mount's present state. The index may differ from `old_tree` in any way.
  MountSwitch(LocalRepository& repository, ObjectFetcher& fetcher, const CheckoutIntent& intent,
              const proto::CheckoutState& mounted, SelectedTree old_tree, SelectedTree new_tree);

  // The caller holds Git's index lock. Throws conflict, and then the mount is unchanged.
  proto::SwitchResponse run(const CheckoutOptions& options);
  CheckoutResult get_result() const;

 private:
  void check_no_mount_changed() const;
  bool select_sparse_index();
  void describe_switch();
  void apply_attribute_changes(const proto::CheckoutState& mounted);
  void carry_index();
  IndexOverlay read_overlay();
  void decide_releases(proto::SwitchResponse& response, uint64_t min_size_bytes);
  bool is_copy_of_blob(const proto::LocalPath& local, const FileStatus& status,
                       const git::ObjectId& id) const;
  void decide_paths(const proto::SwitchResponse& response, CleanMode clean_mode);
  bool try_keep_outputs_of_submodule(const proto::LocalPath& local, CleanMode clean_mode);
  bool is_sparse_submodule(const proto::LocalPath& local);
  bool has_new_version(const proto::LocalPath& local);
  std::optional<Bytes> read_text(const std::string& path) const;
  bool has_version(const FileComparator& comparator, const proto::LocalPath& local,
                   const git::PathEntry& version) const;
  bool has_content(const FileComparator& comparator, const proto::LocalPath& local,
                   const git::ObjectId& id) const;

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  const CheckoutIntent& intent_;
  const SelectedTree old_tree_;
  const SelectedTree new_tree_;
  const VirtualStatePaths paths_{repository_.get_directory().git_dir};
  const WorkingDirectory directory_{repository_};
  const Directory local_files_ = Directory::open_root(paths_.root / kLocalFileDirectoryName);
  const TreeFetchingReader trees_{fetcher_};
  PathResolver new_paths_{trees_, new_tree_.id};
  const TreeComparison comparison_;
  ConvertedFiles converted_;
  proto::SwitchRequest request_;
  std::map<std::string, uint64_t> released_sizes_;  // By path.
};

}  // namespace weir::client
