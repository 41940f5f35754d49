#pragma once

#include "client/fetch/blob_fetch.h"
#include "client/store/config.h"
#include "client/store/object_store.h"
#include "client/store/ref_store.h"
#include "client/workspace/files/file_times.h"
#include "client/workspace/progress.h"
#include "util/error.h"
#include "wire/history.h"

namespace weir::client {

inline constexpr std::string_view kBranchPrefix = "refs/heads/";
inline constexpr std::string_view kTagPrefix = "refs/tags/";
inline constexpr std::string_view kDefaultRemoteName = "origin";

// What HEAD points to. At least one of the fields is set.
struct Head {
  std::optional<std::string> branch;    // A full ref name. Unset if HEAD is detached.
  std::optional<git::ObjectId> commit;  // Unset on an unborn branch.

  bool operator==(const Head&) const = default;
};

// A Git working tree with its repository and its remote, open for one command.
//
// Opening changes nothing and makes no request. A command that changes the working tree, the index
// or refs holds a WorkspaceLock. Not thread-safe, although the stores and the remote are.
class Workspace {
 public:
  // `progress` must outlive the workspace.
  Workspace(GitDirectory directory, Progress& progress);

  // Opens the workspace that contains the current directory. Throws not_found.
  static Workspace discover(Progress& progress);

  const GitDirectory& get_directory() const { return directory_; }
  git::HashAlgorithm get_algorithm() const { return directory_.algorithm; }
  Path get_index_path() const { return directory_.git_dir / "index"; }
  // A snapshot from the time of opening.
  const Config& get_config() const { return config_; }
  ObjectStore& get_objects() { return objects_; }
  const RefStore& get_refs() const { return refs_; }
  Progress& get_progress() const { return progress_; }
  const FileTimes& get_file_times() const { return file_times_; }
  Head read_head() const;
  // Converts an absolute path to one from the root, which is "". Throws invalid_input if the path
  // is outside the working tree.
  std::string get_relative_path(const Path& path) const;

  // "origin" if it exists, or else the first remote in the configuration.
  const std::string& get_remote_name() const { return remote_name_; }
  // Uses the remote `name` at `url` instead. Call it before get_remote().
  void select_remote(std::string name, std::string url);
  // The value of remote.NAME.`key`.
  std::optional<std::string> get_remote_setting(std::string_view key) const;
  // The spec of the partial clone filter. Empty for a full clone.
  std::string get_filter() const;
  // Whether the filter keeps every tree.
  bool has_all_trees() const;
  // Whether stock Git has cut off the history, as with `git clone --depth`.
  bool is_shallow() const { return exists(directory_.common_dir / "shallow"); }
  // Connects on first use. Throws invalid_input if no remote is configured.
  Remote& get_remote();
  // As Remote::list_refs(). Throws invalid_input if the remote has another object format.
  wire::RefList list_remote_refs(const wire::RefsRequest& request);
  // Limits how long a busy cluster is retried. Call it before get_remote().
  void limit_retry_timeout(Milliseconds timeout) { max_retry_timeout_ = timeout; }
  // All zero if the remote was not used.
  RemoteStatistics get_remote_statistics() const;

  // Fetches the object `id` unless it is present: a blob or a tree alone, a commit or a tag with
  // its history. Throws expired or not_found.
  void fetch_object(const git::ObjectId& id);
  // Fetches the commits of `request` with their history. Returns the number of objects.
  uint64_t fetch_commits(const wire::HistoryRequest& request);
  // Fetches `trees` with all their subtrees, which a filter such as tree:0 has left out.
  void fetch_trees(std::vector<git::ObjectId> trees);
  // Keeps the number of packs bounded. Call it after a fetch. A failure is only a warning.
  void merge_packs();

 private:
  void fetch_ancestors(const git::ObjectId& id);

  const GitDirectory directory_;
  const Config config_;
  Progress& progress_;
  ObjectStore objects_;
  const RefStore refs_;
  const FileTimes file_times_;
  std::string remote_name_;
  std::optional<std::string> selected_url_;
  Milliseconds max_retry_timeout_ = Milliseconds::max();
  std::optional<Remote> remote_;
};

// Returns the HTTP settings for `url`, and weir.retryTimeout.
RemoteOptions load_remote_options(std::string_view url, const Config& config);

// The RemoteOptions::node_file of a workspace.
Path get_node_file_path(const GitDirectory& directory);

// Returns the Git directory of the main worktree and of each linked one.
std::vector<Path> list_worktree_directories(const GitDirectory& directory);

// Reads from a workspace and fetches each absent object with its own request, so it suits a few
// objects only. Despite the interface, it is not thread-safe.
class FetchingReader final : public git::ObjectReader {
 public:
  explicit FetchingReader(Workspace& workspace) : workspace_(workspace) {}

  git::HashAlgorithm get_algorithm() const override { return workspace_.get_algorithm(); }
  std::optional<git::Object> try_read(const git::ObjectId& id) const override;

 private:
  Workspace& workspace_;
};

}  // namespace weir::client
