#include "client/fetch/object_fetcher.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/auth/login_helper.h"
#include "client/auth/token_variable.h"
#include "client/fetch/followed_history.h"
#include "client/fetch/haves.h"
#include "client/fetch/history_fetch.h"
#include "client/fetch/remote_nodes.h"
#include "client/fetch/staged_fetch.h"
#include "client/host_store/host_store.h"
#include "client/sources/site_file.h"
#include "client/store/pack_merge.h"
#include "client/store/shallow_file.h"
#include "client/store/staged_file.h"
#include "client/swarm/swarm.h"
#include "git/tree.h"
#include "platform/environment.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {
namespace {

// More would shorten no wait on a fast network, and each batch costs a pack and its syncs.
constexpr size_t kMaxRunningBatchCount = 4;
// Keeps a request far below wire::kMaxRequestBytes.
constexpr size_t kMaxWantsPerPlan = 1'000'000;
constexpr size_t kMaxMediumPackCount = 128;
constexpr std::chrono::seconds kMinMergedPackAge{2};

// Returns nullopt if no followed history is usable, or if the fetch has to be made without it.
std::optional<HistoryFetchResult> try_download_beyond_followed_history(
    FetchContext& context, LocalRepository& repository, const wire::HistoryRequest& request,
    TransferProgress& progress, HistoryFetchHooks hooks) {
  HostStore* host_store = context.host_store.get();
  if (host_store == nullptr) {
    return std::nullopt;
  }
  try {
    FollowedHistory followed(get_followed_directory(*host_store, repository), repository);
    if (followed.get_tips().tips().empty()) {
      return std::nullopt;
    }
    hooks.read_tree = std::bind_front(&ObjectStore::try_read, &followed.get_objects());
    hooks.import_objects = [&](std::span<const git::ObjectId> ids) {
      followed.import_objects(ids, request.haves);
    };
    return download_reachable_objects(context, repository.get_objects(),
                                      followed.extend_request(request), progress, hooks);
  } catch (const Error& error) {
    constexpr std::array kLocalFailures = {ErrorCode::io_failure, ErrorCode::corruption,
                                           ErrorCode::invalid_input};
    if (std::ranges::count(kLocalFailures, error.get_code()) == 0) {
      throw;
    }
    return std::nullopt;
  }
}

}  // namespace

std::optional<wire::ShallowRequest> make_shallow_request(const LocalRepository& repository,
                                                         const CommitRequest& request) {
  wire::ShallowRequest shallow{read_shallow_boundary(repository.get_directory()), request.depth,
                               request.bases};
  if (shallow.boundary.empty() && request.depth == 0) {
    return std::nullopt;
  }
  if (request.depth == 0 && request.bases.empty()) {
    shallow.depth = std::clamp<int64_t>(
        repository.get_config().get_integer("weir.depth").value_or(1), 1, INT32_MAX);
    shallow.prefers_connection = true;
  }
  return shallow;
}

ObjectFetcher::ObjectFetcher(LocalRepository& repository, Progress& progress)
    : repository_(repository), progress_(progress), batcher_(kMaxRunningBatchCount) {}

// The configuration may include a file of a mount, whose read is waiting for this call. So Git
// loads it on another thread, and after a short wait the previous settings serve.
FetchContext& ObjectFetcher::get_context() {
  constexpr std::chrono::seconds kMaxReloadWait{3};
  std::unique_lock lock(context_mutex_);
  const auto is_reloading = [this] {
    return reload_.valid() && reload_.wait_for(Milliseconds(0)) != std::future_status::ready;
  };
  if (config_monitor_ && !is_reloading() && config_monitor_->has_file_changed()) {
    reload_deadline_ = get_deadline_after(kMaxReloadWait);
    reload_ = std::async(std::launch::async, [this] { reload_settings(); });
  }
  if (is_reloading()) {
    const std::shared_future<void> reload = reload_;
    const Deadline deadline = reload_deadline_;
    lock.unlock();
    reload.wait_until(deadline);
    lock.lock();
  }
  if (contexts_.empty()) {
    contexts_.push_back(create_context(repository_));
  }
  return contexts_.back();
}

void ObjectFetcher::reload_settings() {
  try {
    if (const auto changed = config_monitor_->open_if_changed()) {
      FetchContext context = create_context(*changed);
      const std::scoped_lock lock(context_mutex_);
      contexts_.push_back(std::move(context));
    }
  } catch (const Error& error) {
    progress_.warn(fmt::format("cannot apply the remote's new settings: {}", error.what()));
  }
}

void ObjectFetcher::follow_config_changes() {
  const std::scoped_lock lock(context_mutex_);
  config_monitor_.emplace(repository_);
}

FetchContext ObjectFetcher::create_context(const LocalRepository& configured_repository) {
  RemoteOptions options = load_workspace_remote_options(configured_repository);
  if (updates_node_file_) {
    create_directories_durably(repository_.get_directory().get_weir_directory());
  }
  options.nodes.updates_node_file = updates_node_file_;
  options.retry_timeout = std::min(options.retry_timeout, max_retry_timeout_);
  return create_fetch_context(configured_repository, std::move(options), progress_);
}

wire::RefList ObjectFetcher::list_remote_refs(const wire::RefsRequest& request) {
  wire::RefList listing = get_remote().list_refs(request);
  if (listing.algorithm != repository_.get_algorithm()) {
    throw Error(ErrorCode::invalid_input,
                "the workspace has object format {}, but the remote has {}",
                git::to_string(repository_.get_algorithm()), git::to_string(listing.algorithm));
  }
  return listing;
}

RemoteStatistics ObjectFetcher::get_remote_statistics() const {
  const std::scoped_lock lock(context_mutex_);
  return contexts_.empty() ? RemoteStatistics() : contexts_.back().get_statistics();
}

std::vector<MissingObject> ObjectFetcher::fetch_objects(std::vector<RequestedObject> objects,
                                                        const std::stop_token& stop_token) {
  std::erase_if(objects, [&](const RequestedObject& object) {
    return repository_.get_objects().contains(object.id);
  });
  return batcher_.send_requests(
      objects, stop_token,
      [&](const std::vector<RequestedObject>& batch) { return fetch_batch(batch, stop_token); });
}

std::vector<MissingObject> ObjectFetcher::fetch_batch(std::vector<RequestedObject> objects,
                                                      const std::stop_token& stop_token) {
  ObjectStore& store = repository_.get_objects();
  const auto is_stored = [&](const RequestedObject& object) { return store.contains(object.id); };
  store.refresh();  // Another batch or process may have fetched some since they were missed.
  std::erase_if(objects, is_stored);
  if (objects.empty()) {
    return {};
  }
  BlobConsumer ignore_content;
  std::vector<MissingObject> missing =
      fetch_blobs({.blobs = objects}, ignore_content, stop_token).missing;
  // Whatever arrived and is not stored is a commit or a tag.
  std::erase_if(objects, is_stored);
  std::ranges::sort(missing, {}, &MissingObject::id);
  CommitRequest commits;
  for (const RequestedObject& object : objects) {
    if (!std::ranges::binary_search(missing, object.id, {}, &MissingObject::id)) {
      commits.wants.push_back(object.id);
    }
  }
  fetch_commits(commits, stop_token);
  merge_packs();
  return missing;
}

void ObjectFetcher::fetch_object(const git::ObjectId& id, const std::stop_token& stop_token) {
  throw_if_missing(fetch_objects({{.id = id}}, stop_token));
}

git::Object ObjectFetcher::read_object(const git::ObjectId& id, const std::stop_token& stop_token) {
  if (id == git::get_empty_tree_id(repository_.get_algorithm())) {
    return {.type = git::ObjectType::tree};
  }
  fetch_object(id, stop_token);
  std::optional<git::Object> object = repository_.get_objects().try_read(id);
  if (!object) {
    throw Error(ErrorCode::unavailable, "object {} was evicted while it was being fetched", id);
  }
  return std::move(*object);
}

BlobFetchResult ObjectFetcher::fetch_blobs(const BlobRequest& request, BlobConsumer& consumer,
                                           const std::stop_token& stop_token) {
  FetchContext context = get_context().with_stop_token(stop_token);
  return download_objects(context, repository_.get_objects(), request, consumer, progress_);
}

BlobFetchResult ObjectFetcher::stream_objects(const BlobRequest& request, BlobConsumer& consumer) {
  return client::stream_objects(get_context(), create_base_reader(repository_.get_objects()),
                                request, consumer, progress_);
}

std::unique_ptr<StagedFetch> ObjectFetcher::stage_blobs(BlobRequest request,
                                                        BlobConsumer& consumer) {
  return std::make_unique<StagedFetch>(get_context(), create_base_reader(repository_.get_objects()),
                                       std::move(request), consumer, progress_);
}

std::vector<git::ObjectId> ObjectFetcher::fetch_blob_versions(
    std::span<const RequestedObject> blobs) {
  std::vector<git::ObjectId> stored;
  while (!blobs.empty()) {
    wire::HistoryRequest request{.algorithm = repository_.get_algorithm()};
    const size_t count = std::min(blobs.size(), kMaxWantsPerPlan);
    std::ranges::transform(blobs.first(count), std::back_inserter(request.wants),
                           &RequestedObject::id);
    blobs = blobs.subspan(count);
    try {
      download_reachable_objects(get_context(), repository_.get_objects(), request, progress_);
      stored.insert(stored.end(), request.wants.begin(), request.wants.end());
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::not_found && error.get_code() != ErrorCode::expired) {
        throw;
      }
    }
  }
  return stored;
}

uint64_t ObjectFetcher::fetch_commits(const CommitRequest& request,
                                      const std::stop_token& stop_token) {
  if (request.wants.empty()) {
    return 0;
  }
  wire::HistoryRequest history{.algorithm = repository_.get_algorithm(),
                               .wants = request.wants,
                               .filter = repository_.get_filter()};
  sort_and_deduplicate(history.wants);
  if (!request.is_refetch) {
    history.haves = prepare_haves(repository_, request.remote_tips, request.local_tips);
  }
  history.shallow = make_shallow_request(repository_, request);

  // A commit is listed as shallow before it is stored, and until its parents are.
  const GitDirectory& directory = repository_.get_directory();
  ObjectStore& objects = repository_.get_objects();
  wire::BoundaryChange change;
  const auto record_boundary = [&](const wire::HistoryPlan& plan) {
    if (history.shallow && plan.boundary_change) {
      change = *plan.boundary_change;
      std::erase_if(change.added,
                    [&](const git::ObjectId& id) { return has_parents(objects, id); });
      update_shallow_boundary(directory, change.added, {});
    }
  };
  FetchContext context = get_context().with_stop_token(stop_token);
  const HistoryFetchHooks hooks{.accept_plan = record_boundary};
  std::optional<HistoryFetchResult> result;
  if (!history.haves.empty() && request.depth == 0) {
    result = try_download_beyond_followed_history(context, repository_, history, progress_, hooks);
  }
  if (!result) {
    result = download_reachable_objects(context, objects, history, progress_, hooks);
  }
  update_shallow_boundary(directory, {}, change.removed);
  return result->object_count;
}

void ObjectFetcher::fetch_trees(std::vector<git::ObjectId> trees,
                                const std::stop_token& stop_token) {
  FetchContext context = get_context().with_stop_token(stop_token);
  sort_and_deduplicate(trees);
  download_reachable_objects(context, repository_.get_objects(),
                             {.algorithm = repository_.get_algorithm(), .wants = std::move(trees)},
                             progress_);
}

void ObjectFetcher::merge_packs() {
  const std::unique_lock lock(merge_mutex_, std::try_to_lock);
  if (!lock) {
    return;
  }
  const PackList old_packs = repository_.get_objects().get_packs();
  // Maintenance evicts a replaced large blob only from a pack of its own.
  const auto is_exempt = [](const Pack& pack) { return find_sole_large_blob(pack).has_value(); };
  try {
    // A large sync writes a dozen packs of many megabytes. Merging those after every second sync
    // would take longer than the sync, so they wait until there are many.
    merge_small_packs(
        repository_.get_objects(),
        {.large_pack_bytes = kMebibyte, .min_age = kMinMergedPackAge, .is_exempt = is_exempt});
    merge_small_packs(repository_.get_objects(), {.max_small_pack_count = kMaxMediumPackCount,
                                                  .min_age = kMinMergedPackAge,
                                                  .is_exempt = is_exempt});
  } catch (const Error& error) {
    progress_.warn(fmt::format("cannot merge small packs: {}", error.what()));
  }
  const std::scoped_lock context_lock(context_mutex_);
  if (HostStore* host_store = contexts_.empty() ? nullptr : contexts_.back().host_store.get()) {
    host_store->update_packs(old_packs, repository_.get_objects());
  }
}

std::optional<git::Object> TreeFetchingReader::try_read(const git::ObjectId& id) const {
  LocalRepository& repository = fetcher_.get_repository();
  std::optional<git::Object> tree = repository.get_objects().try_read(id);
  if (tree || repository.has_all_trees()) {
    return tree;
  }
  fetcher_.fetch_trees({id});
  return repository.get_objects().try_read(id);
}

void add_cluster_token_helper(const LocalRepository& repository, GitCommand& command) {
  const std::string url = repository.get_remote_url();
  // The node file exists only if the remote is a cluster.
  std::vector<std::string> origins =
      read_remembered_nodes(get_node_file_path(repository.get_directory()), url);
  if (!origins.empty()) {
    origins.push_back(url);
  }
  add_token_helper(origins, command);
  if (!origins.empty()) {
    add_login_helper(url, origins, command);
  }
}

GitResult try_run_git_with_token(const LocalRepository& repository, GitCommand command) {
  add_cluster_token_helper(repository, command);
  return try_run_git(repository.get_directory(), command);
}

RemoteOptions load_remote_options(std::string_view url, const Config& config,
                                  const UrlOwner& owner) {
  HttpSettings http = load_http_settings(url, config, owner);
  RemoteOptions options{.nodes = NodeDirectoryOptions{.cluster_file = get_user_cache_directory() /
                                                                      "weir" / "clusters"},
                        .follows_redirects = http.follows_redirects,
                        .http = std::move(http.client)};
  for (const std::string& urls : config.get_all("weir.cluster")) {
    options.nodes.configured_clusters.push_back(
        absl::StrSplit(urls, absl::ByAnyChar(" \t,"), absl::SkipEmpty()));
  }
  if (const std::optional<std::string> timeout = config.get_string("weir.retrytimeout")) {
    try {
      options.retry_timeout = parse_duration(*timeout);
    } catch (const Error& error) {
      throw Error(error.get_code(), "weir.retryTimeout: {}", error.what());
    }
  }
  return options;
}

RemoteOptions load_workspace_remote_options(const LocalRepository& repository) {
  const std::string url = repository.get_remote_url();
  const Path node_file = get_node_file_path(repository.get_directory());
  RemoteOptions options =
      load_remote_options(url, repository.get_config(),
                          {repository.get_directory().git_dir, repository.get_remote_name(),
                           !read_remembered_nodes(node_file, url).empty()});
  options.nodes.node_file = node_file;
  return options;
}

FetchContext create_fetch_context(const LocalRepository& repository, RemoteOptions options,
                                  Progress& progress, StoreUse store_use) {
  const std::string url = repository.get_remote_url();
  options.on_queued = std::bind_front(&Progress::report_queue_position, &progress);
  const Path site_file =
      options.nodes.updates_node_file ? get_site_file_path(repository.get_directory()) : Path();
  const Remote remote(url, std::move(options));
  return {.remote = remote,
          .host_store = HostStore::open(repository.get_config(), url, store_use),
          .peers = create_swarm(SwarmSettings::load(repository.get_config()), remote, site_file,
                                std::bind_front(&Progress::warn, &progress))};
}

}  // namespace weir::client
