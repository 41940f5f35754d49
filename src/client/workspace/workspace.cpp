#include "client/workspace/workspace.h"

#include <algorithm>

#include "client/auth/http_settings.h"
#include "client/cache/shared_cache.h"
#include "client/fetch/history_fetch.h"
#include "client/promises/promisor_objects.h"
#include "client/store/pack_merge.h"
#include "client/store/staged_file.h"
#include "client/workspace/paths.h"
#include "client/workspace/remote_url.h"
#include "git/filter.h"
#include "git/tree.h"
#include "util/algorithm.h"
#include "util/environment.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr size_t kMaxMediumPackCount = 128;
constexpr std::chrono::seconds kMinMergedPackAge{2};

std::string choose_remote_name(const Config& config) {
  constexpr std::string_view kSection = "remote.";
  constexpr std::string_view kUrlKey = ".url";
  if (!config.get_string(fmt::format("{}{}{}", kSection, kDefaultRemoteName, kUrlKey))) {
    for (const auto& [key, value] : config.list(kSection)) {
      if (key.ends_with(kUrlKey)) {
        return key.substr(kSection.size(), key.size() - kSection.size() - kUrlKey.size());
      }
    }
  }
  return std::string(kDefaultRemoteName);
}

}  // namespace

Workspace::Workspace(GitDirectory directory, Progress& progress)
    : directory_(std::move(directory)),
      config_(Config::load(directory_)),
      progress_(progress),
      objects_(directory_.get_objects_directory(), directory_.algorithm),
      refs_(directory_),
      file_times_(config_.get_bool("weir.exactfiletimes").value_or(false) ? FileTimes::exact()
                                                                          : FileTimes::after_now()),
      remote_name_(choose_remote_name(config_)) {}

Workspace Workspace::discover(Progress& progress) {
  return {GitDirectory::discover(std::filesystem::current_path()), progress};
}

Head Workspace::read_head() const {
  return {refs_.read_symbolic("HEAD"), refs_.resolve("HEAD")};
}

std::string Workspace::get_relative_path(const Path& path) const {
  const Path normal_path = path.lexically_normal();
  // The working tree's path is canonical, but `path` may reach it through a symbolic link.
  Path root;
  for (const Path& name : normal_path) {
    root /= name;
    if (std::error_code absent; equivalent(root, directory_.work_tree, absent)) {
      const Path relative = normal_path.lexically_relative(root);
      return relative == "." ? "" : std::string(strip_trailing_slash(relative.native()));
    }
  }
  throw Error(ErrorCode::invalid_input, "{} is outside the workspace", quote_text(path.native()));
}

void Workspace::select_remote(std::string name, std::string url) {
  remote_name_ = std::move(name);
  selected_url_ = std::move(url);
}

std::optional<std::string> Workspace::get_remote_setting(std::string_view key) const {
  return config_.get_string(fmt::format("remote.{}.{}", remote_name_, key));
}

std::string Workspace::get_filter() const {
  return get_remote_setting("partialclonefilter").value_or("");
}

bool Workspace::has_all_trees() const {
  const std::string spec = get_filter();
  const git::ObjectFilter filter =
      spec.empty() ? git::ObjectFilter() : git::ObjectFilter::parse(spec);
  return !filter.tree_depth_limit && filter.keeps_type(git::ObjectType::tree);
}

Remote& Workspace::get_remote() {
  if (!remote_) {
    const std::optional<std::string> url =
        selected_url_ ? selected_url_ : find_remote_url(config_, remote_name_, UrlUse::fetch);
    if (!url) {
      throw Error(ErrorCode::invalid_input, "the repository at {} has no remote",
                  quote_text(directory_.work_tree.native()));
    }
    create_directories_durably(directory_.get_weir_directory());
    RemoteOptions options = load_remote_options(*url, config_);
    options.node_file = get_node_file_path(directory_);
    options.retry_timeout = std::min(options.retry_timeout, max_retry_timeout_);
    remote_.emplace(*url, std::move(options));
  }
  return *remote_;
}

wire::RefList Workspace::list_remote_refs(const wire::RefsRequest& request) {
  wire::RefList listing = get_remote().list_refs(request);
  if (listing.algorithm != get_algorithm()) {
    throw Error(ErrorCode::invalid_input,
                "the workspace has object format {}, but the remote has {}",
                git::to_string(get_algorithm()), git::to_string(listing.algorithm));
  }
  return listing;
}

RemoteStatistics Workspace::get_remote_statistics() const {
  return remote_ ? remote_->get_statistics() : RemoteStatistics();
}

void Workspace::fetch_object(const git::ObjectId& id) {
  if (!objects_.contains(id)) {
    BlobConsumer ignore_content;
    const BlobRequest request{.blobs = {{id}}};
    throw_if_missing(
        fetch_blobs(get_remote(), objects_, request, ignore_content, progress_).missing);
    // A stored commit is taken as proof of its history, by Git and by the next fetch.
    const git::ObjectType type = objects_.try_read_header(id).value_or(git::ObjectHeader()).type;
    if (type == git::ObjectType::commit || type == git::ObjectType::tag) {
      fetch_ancestors(id);
    }
    merge_packs();
  }
}

void Workspace::fetch_ancestors(const git::ObjectId& id) {
  wire::HistoryRequest request{.algorithm = get_algorithm(), .wants = {id}, .filter = get_filter()};
  std::ranges::transform(refs_.list(fmt::format("refs/remotes/{}/", remote_name_)),
                         std::back_inserter(request.haves), &LocalRef::id);
  sort_and_deduplicate(request.haves);
  copy_pushed_objects(objects_, request.haves);
  fetch_commits(request);
}

uint64_t Workspace::fetch_commits(const wire::HistoryRequest& request) {
  try {
    return fetch_history(get_remote(), objects_, request, progress_).object_count;
  } catch (const Error& error) {
    // The server takes each of the haves as proof of its whole history.
    if (error.get_code() == ErrorCode::corruption && is_shallow()) {
      throw Error(ErrorCode::invalid_input,
                  "this needs commits that the shallow clone lacks; run 'git fetch --unshallow' "
                  "once, or use 'git fetch' ({})",
                  error.what());
    }
    throw;
  }
}

void Workspace::fetch_trees(std::vector<git::ObjectId> trees) {
  sort_and_deduplicate(trees);
  fetch_history(get_remote(), objects_, {.algorithm = get_algorithm(), .wants = std::move(trees)},
                progress_);
}

void Workspace::merge_packs() {
  try {
    // A large sync writes a dozen packs of many megabytes. Merging those after every second sync
    // would take longer than the sync, so they wait until there are many.
    merge_small_packs(objects_, {.large_pack_bytes = kMebibyte, .min_age = kMinMergedPackAge});
    merge_small_packs(objects_,
                      {.max_small_pack_count = kMaxMediumPackCount, .min_age = kMinMergedPackAge});
  } catch (const Error& error) {
    progress_.warn(fmt::format("cannot merge small packs: {}", error.what()));
  }
}

RemoteOptions load_remote_options(std::string_view url, const Config& config) {
  RemoteOptions options{.cluster_file = get_user_cache_directory() / "weir" / "clusters",
                        .http = load_http_settings(url, config),
                        .cache = SharedCache::open(config, url)};
  if (const std::optional<std::string> timeout = config.get_string("weir.retrytimeout")) {
    try {
      options.retry_timeout = parse_duration(*timeout);
    } catch (const Error& error) {
      throw Error(error.get_code(), "weir.retryTimeout: {}", error.what());
    }
  }
  return options;
}

Path get_node_file_path(const GitDirectory& directory) {
  return directory.get_weir_directory() / "nodes";
}

std::vector<Path> list_worktree_directories(const GitDirectory& directory) {
  std::vector<Path> paths = list_directory(directory.common_dir / "worktrees");
  paths.push_back(directory.common_dir);
  return paths;
}

std::optional<git::Object> FetchingReader::try_read(const git::ObjectId& id) const {
  if (id == git::get_empty_tree_id(get_algorithm())) {
    return git::Object{.type = git::ObjectType::tree};
  }
  workspace_.fetch_object(id);
  return workspace_.get_objects().try_read(id);
}

}  // namespace weir::client
