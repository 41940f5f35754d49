#pragma once

#include <future>
#include <list>

#include "client/auth/http_settings.h"
#include "client/fetch/blob_fetch.h"
#include "client/fetch/remote_config_monitor.h"
#include "client/host_store/store_directory.h"
#include "client/store/git_command.h"
#include "client/store/local_repository.h"
#include "client/transport/progress.h"
#include "util/request_batcher.h"
#include "wire/history.h"

namespace weir::client {

class StagedFetch;

struct CommitRequest {
  std::vector<git::ObjectId> wants;  // Commits and tags.
  // Values of remote-tracking refs that may share history with `wants`. The default branch's is
  // always considered.
  std::vector<git::ObjectId> remote_tips;
  // Any other objects that may do so, such as local tags or Git's own haves.
  std::vector<git::ObjectId> local_tips;
  bool is_refetch = false;  // If set, no local history counts.

  // In a shallow repository, `bases` asks for every commit that they do not reach. Without bases,
  // it gets weir.depth commits from each want on, or the few that connect it to local history.
  std::vector<git::ObjectId> bases;
  // If not zero, asks for this many commits from each want on, in any repository.
  uint32_t depth = 0;
};

// The one way to bring objects from the remote into a LocalRepository. When a method returns, its
// objects are verified, durable and visible in the repository's store. A stop request makes it
// throw unavailable promptly, and affects no other call. Construction makes no request.
// Thread-safe.
class ObjectFetcher {
 public:
  // The arguments must outlive the fetcher.
  ObjectFetcher(LocalRepository& repository, Progress& progress);

  LocalRepository& get_repository() const { return repository_; }
  Progress& get_progress() const { return progress_; }

  // Throws invalid_input if no remote is configured. The result lives as long as the fetcher.
  FetchContext& get_context();
  // The same, for requests that fetch no object.
  Remote& get_remote() { return get_context().remote; }
  // As Remote::list_refs(). Throws invalid_input if the remote has another object format.
  wire::RefList list_remote_refs(const wire::RefsRequest& request);
  // Limits how long a busy cluster is retried. Call it before any other method.
  void limit_retry_timeout(Milliseconds timeout) { max_retry_timeout_ = timeout; }
  // Makes get_remote() write nothing in the repository. Call it before any other method.
  void disable_node_file_updates() { updates_node_file_ = false; }
  // Makes later requests use the remote that is configured by then, as after `git remote set-url`.
  // An invalid configuration is a warning, and the previous remote stays.
  void follow_config_changes();
  // All zero if the remote was not used.
  RemoteStatistics get_remote_statistics() const;

  // Fetches those of `objects` that are absent: a blob or a tree alone, a commit or a tag with its
  // history. Concurrent calls share requests. Returns the objects that the remote lacks.
  std::vector<MissingObject> fetch_objects(std::vector<RequestedObject> objects,
                                           const std::stop_token& stop_token = {});
  // These two do the same for one object, and throw expired or not_found.
  void fetch_object(const git::ObjectId& id, const std::stop_token& stop_token = {});
  git::Object read_object(const git::ObjectId& id, const std::stop_token& stop_token = {});

  // For a checkout: fetches many blobs in parallel, and hands each to `consumer` as it arrives.
  BlobFetchResult fetch_blobs(const BlobRequest& request, BlobConsumer& consumer,
                              const std::stop_token& stop_token = {});
  // The same, for objects of any type that are not to be stored.
  BlobFetchResult stream_objects(const BlobRequest& request, BlobConsumer& consumer);
  // The same, but `consumer` gets the small blobs only from StagedFetch::deliver_blobs().
  std::unique_ptr<StagedFetch> stage_blobs(BlobRequest request, BlobConsumer& consumer);
  // For many versions of the same files: they arrive and stay as deltas of each other. Returns the
  // ids that it stored, which are none of a batch if the remote lacks one of its blobs.
  std::vector<git::ObjectId> fetch_blob_versions(std::span<const RequestedObject> blobs);
  // Fetches commits with their history, under the repository's filter. Returns the number of
  // objects. Throws expired or not_found if the remote lacks a want.
  uint64_t fetch_commits(const CommitRequest& request, const std::stop_token& stop_token = {});
  // Fetches `trees` with all their subtrees, which a filter such as tree:0 has left out.
  void fetch_trees(std::vector<git::ObjectId> trees, const std::stop_token& stop_token = {});

  // Keeps the number of packs bounded. Call it after a fetch. A failure is only a warning.
  void merge_packs();

 private:
  FetchContext create_context(const LocalRepository& configured_repository);
  void reload_settings();
  std::vector<MissingObject> fetch_batch(std::vector<RequestedObject> objects,
                                         const std::stop_token& stop_token);

  LocalRepository& repository_;
  Progress& progress_;
  Milliseconds max_retry_timeout_ = Milliseconds::max();
  bool updates_node_file_ = true;
  RequestBatcher<RequestedObject, MissingObject> batcher_;
  std::mutex merge_mutex_;

  mutable std::mutex context_mutex_;
  std::list<FetchContext> contexts_;  // Empty until the first use. The last one is current.
  std::optional<RemoteConfigMonitor> config_monitor_;
  Deadline reload_deadline_;
  std::shared_future<void> reload_;  // Its destructor waits, so it is the last member.
};

// Makes `command` send WEIR_TOKEN to the nodes of the remote's cluster.
void add_cluster_token_helper(const LocalRepository& repository, GitCommand& command);

// Runs a Git command that fetches other repositories, such as submodules. Those on the remote's
// cluster get WEIR_TOKEN.
GitResult try_run_git_with_token(const LocalRepository& repository, GitCommand command);

// Returns the HTTP settings for `url`, weir.retryTimeout and weir.cluster.
RemoteOptions load_remote_options(std::string_view url, const Config& config,
                                  const UrlOwner& owner = {});

// The same for the remote of `repository`, with its node file.
RemoteOptions load_workspace_remote_options(const LocalRepository& repository);

// Returns the sources of `repository`: its host store, other hosts and its remote. `progress` must
// outlive the result.
FetchContext create_fetch_context(const LocalRepository& repository, RemoteOptions options,
                                  Progress& progress, StoreUse store_use = StoreUse::foreground);

// Returns nullopt unless the repository is shallow or `request` has a depth.
std::optional<wire::ShallowRequest> make_shallow_request(const LocalRepository& repository,
                                                         const CommitRequest& request);

// Reads from a repository and fetches each absent object by itself, so it suits a few objects only.
class FetchingReader final : public git::ObjectSource {
 public:
  FetchingReader(LocalRepository& repository, ObjectFetcher& fetcher)
      : repository_(repository), fetcher_(fetcher) {}

  git::HashAlgorithm get_algorithm() const override { return repository_.get_algorithm(); }
  std::optional<git::Object> try_read(const git::ObjectId& id) const override {
    return fetcher_.read_object(id);
  }

 private:
  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
};

// Reads trees from a repository. If its filter leaves out trees, an absent one is fetched with all
// its subtrees. Thread-safe.
class TreeFetchingReader final : public git::ObjectSource {
 public:
  // `fetcher` must outlive the reader.
  explicit TreeFetchingReader(ObjectFetcher& fetcher) : fetcher_(fetcher) {}

  git::HashAlgorithm get_algorithm() const override {
    return fetcher_.get_repository().get_algorithm();
  }
  std::optional<git::Object> try_read(const git::ObjectId& id) const override;

 private:
  ObjectFetcher& fetcher_;
};

}  // namespace weir::client
