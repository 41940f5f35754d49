#pragma once

#include "client/store/config.h"
#include "client/store/object_store.h"
#include "client/store/ref_store.h"
#include "client/store/remote_url.h"
#include "git/filter.h"
#include "util/error.h"

namespace weir::client {

inline constexpr std::string_view kBranchPrefix = "refs/heads/";
inline constexpr std::string_view kTagPrefix = "refs/tags/";

// What HEAD points to. At least one of the fields is set.
struct Head {
  std::optional<std::string> branch;    // A full ref name. Unset if HEAD is detached.
  std::optional<git::ObjectId> commit;  // Unset on an unborn branch.

  bool operator==(const Head&) const = default;
};

// A Git directory with its objects, refs and configuration. It never uses the network.
//
// Opening changes nothing. A command that changes the working tree, the index or refs holds a
// WorkspaceLock. Thread-safe, except for select_remote() and disable_hooks().
class LocalRepository {
 public:
  // Throws invalid_input, naming the cause, for a ref storage, an extension or an environment
  // variable that Git supports and Weir does not.
  explicit LocalRepository(const GitDirectory& directory);
  // `config` is that of `directory`.
  LocalRepository(GitDirectory directory, Config config);

  // Opens the repository that contains the current directory. Throws not_found.
  // Only a forced sync sets `allows_unproven_files` (flush_marker.h).
  static LocalRepository discover(bool allows_unproven_files = false);

  const GitDirectory& get_directory() const { return directory_; }
  git::HashAlgorithm get_algorithm() const { return directory_.algorithm; }
  Path get_index_path() const;
  // A snapshot from the time of opening.
  const Config& get_config() const { return config_; }
  // Renews that snapshot. No other thread may use the repository meanwhile.
  void reload_config() { config_ = Config::load(directory_); }
  ObjectStore& get_objects() { return objects_; }
  const RefStore& get_refs() const { return refs_; }
  const ReflogWriter& get_reflog() const { return reflog_; }
  const Hooks& get_hooks() const { return hooks_; }
  void disable_hooks() { hooks_ = Hooks(); }
  Head read_head() const;
  // Converts an absolute path to one from the root, which is "". Throws invalid_input if the path
  // is outside the working tree.
  std::string get_relative_path(const Path& path) const;

  // As choose_remote_name().
  const std::string& get_remote_name() const { return remote_name_; }
  // Uses the remote `name` at `url` instead. Call it before an ObjectFetcher connects.
  void select_remote(std::string name, std::string url);
  // The URL to fetch from. Throws invalid_input if no remote is configured.
  std::string get_remote_url() const;
  // The value of remote.NAME.`key`.
  std::optional<std::string> get_remote_setting(std::string_view key) const;
  // The spec of the partial clone filter. Empty for a full clone.
  std::string get_filter() const;
  git::ObjectFilter parse_filter() const;
  // Whether the filter keeps every tree.
  bool has_all_trees() const;
  // Whether stock Git has cut off the history, as with `git clone --depth`.
  bool is_shallow() const { return exists(directory_.common_dir / "shallow"); }

 private:
  const GitDirectory directory_;
  Config config_;
  const SharedPermissions shared_permissions_;
  ObjectStore objects_;
  Hooks hooks_;
  const ReflogWriter reflog_;
  const RefStore refs_;
  std::string remote_name_;
  std::optional<std::string> selected_url_;
};

// Returns the Git directory of the main worktree and of each linked one.
std::vector<Path> list_worktree_directories(const GitDirectory& directory);

}  // namespace weir::client
