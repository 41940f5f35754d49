#include "client/remote_helper/lazy_fetch.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/fetch/tree_fetch.h"
#include "client/location/virtual_workspace.h"
#include "client/promises/absent_blobs.h"
#include "client/promises/expiring_bases.h"
#include "client/remote_helper/checked_out_blobs.h"
#include "client/remote_helper/miss_run.h"
#include "client/store/pack_users.h"
#include "client/store/paths.h"
#include "client/workspace/history/revision.h"
#include "util/text.h"
#include "wire/prefetch.h"

namespace weir::client {
namespace {

constexpr int64_t kDefaultPrefetchLimitBytes = 128 * kMebibyte;
// A larger request is a batch that Git made itself, such as a checkout's.
constexpr size_t kMaxWantsForPrefetch = 256;
// Keeps a request far below wire::kMaxRequestBytes.
constexpr size_t kMaxWantsPerPlan = 1'000'000;
// This many lazy fetches take a second or more.
constexpr uint64_t kWarnedUnbatchedFetchCount = 50;
// This many fetches of single trees take about as long as one fetch of all trees of 2 million
// files.
constexpr uint64_t kMaxSingleTreeFetchCount = 16;

uint64_t get_prefetch_limit(const LocalRepository& repository) {
  return std::max<int64_t>(0, repository.get_config()
                                  .get_integer("weir.prefetchlimit")
                                  .value_or(kDefaultPrefetchLimitBytes));
}

wire::PrefetchPlan request_plan(LocalRepository& repository, ObjectFetcher& fetcher,
                                std::span<const git::ObjectId> wants, const MissRun& run) {
  wire::PrefetchRequest request{repository.get_algorithm(), {wants.begin(), wants.end()}};
  if (wants.size() <= kMaxWantsForPrefetch) {
    request.previous_id = run.previous_id;
    request.budget_bytes = run.get_budget_bytes(get_prefetch_limit(repository));
  }
  const Bytes body = request.encode();
  auto plan = fetcher.get_remote().download_message<wire::PrefetchPlan>(
      {.endpoint = std::string(wire::kPrefetchEndpoint), .body = body});
  if (plan.want_types.size() != wants.size()) {
    throw Error(ErrorCode::corruption, "the prefetch plan describes {} objects instead of {}",
                plan.want_types.size(), wants.size());
  }
  return plan;
}

// Returns the cost of the blobs that it stored. Appends those past `allowed_bytes` to
// `withheld_ids`.
uint64_t prefetch_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                        const std::vector<wire::PredictedBlob>& blobs, uint64_t allowed_bytes,
                        Bytes& withheld_ids) {
  std::vector<RequestedObject> absent;
  uint64_t cost_bytes = 0;
  for (const wire::PredictedBlob& blob : blobs) {
    if (repository.get_objects().contains(blob.id)) {
      continue;
    }
    if (cost_bytes + blob.cost_bytes > allowed_bytes) {
      withheld_ids += blob.id.get_bytes();
    } else {
      absent.push_back({.id = blob.id});
      cost_bytes += blob.cost_bytes;
    }
  }
  try {
    return fetcher.fetch_blob_versions(absent).empty() ? 0 : cost_bytes;
  } catch (const Error&) {
    return 0;  // Git did not ask for these. It asks again for any that it needs.
  }
}

// Prefetches after the miss of `wants`, and counts that fetch in `run`.
void extend_run(LocalRepository& repository, ObjectFetcher& fetcher,
                std::span<const git::ObjectId> wants, const wire::PrefetchPlan& plan,
                MissRun& run) {
  ++run.fetch_count;
  const uint64_t limit_bytes = get_prefetch_limit(repository);
  if (limit_bytes == 0 || wants.size() > kMaxWantsForPrefetch) {
    return;
  }
  const uint64_t allowed_bytes = run.get_allowed_bytes(limit_bytes, wants);
  run.withheld_ids.clear();
  const uint64_t cost_bytes =
      prefetch_blobs(repository, fetcher, plan.predicted_blobs, allowed_bytes, run.withheld_ids);
  run.prefetched_bytes += cost_bytes;
  if (cost_bytes == 0 && ++run.unbatched_fetch_count == kWarnedUnbatchedFetchCount) {
    fetcher.get_progress().warn(
        fmt::format("Git has fetched file contents in {} separate requests; 'weir hydrate' fetches "
                    "those of a revision or of a history in one",
                    run.unbatched_fetch_count));
  }
}

// Git does not say where it found an id, so the paths are sought in the commits of local work.
void throw_if_local_work_expired(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const std::vector<MissingObject>& missing) {
  absl::flat_hash_set<git::ObjectId> expired_ids;
  for (const MissingObject& object : missing) {
    if (object.is_expired) {
      expired_ids.insert(object.id);
    }
  }
  if (expired_ids.empty() || !repository.has_all_trees()) {
    return;
  }
  std::vector<RootTreePair> pairs;
  for (const LocalRef& ref : list_local_work(repository, true)) {
    // Differences suffice after the first commit, since the pairs form a chain.
    pairs.push_back(
        {pairs.empty() ? git::ObjectId(repository.get_algorithm()) : pairs.back().new_tree,
         read_commit_tree(repository, fetcher, ref.id)});
  }
  std::vector<std::string> lines;
  for (const auto& [path, id] : find_absent_blobs(repository.get_objects(), pairs, {}).blobs) {
    if (expired_ids.contains(id)) {
      lines.push_back(fmt::format("{} ({})", escape_text(path), id));
    }
  }
  if (!lines.empty()) {
    throw Error(ErrorCode::expired,
                "the server's retention period has expired for the content of:{}",
                format_list(lines));
  }
}

// A batch may be that of `git backfill`, which asks for all versions of each file.
void fetch_requested_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                           BlobRequest request) {
  ObjectStore& objects = repository.get_objects();
  if (request.blobs.size() > kMaxWantsForPrefetch) {
    fetcher.fetch_blob_versions(request.blobs);
    std::erase_if(request.blobs,
                  [&](const RequestedObject& blob) { return objects.contains(blob.id); });
  }
  BlobConsumer ignore_content;
  const BlobFetchResult result = fetcher.fetch_blobs(request, ignore_content);
  throw_if_local_work_expired(repository, fetcher, result.missing);
  throw_if_missing(result.missing);
}

// A command that expands a sparse index, such as `git ls-files`, misses thousands of trees in turn.
void fetch_missed_trees(LocalRepository& repository, ObjectFetcher& fetcher,
                        std::vector<git::ObjectId> trees, MissRun& run) {
  fetcher.fetch_trees(std::move(trees));
  const std::optional<git::ObjectId> head = repository.read_head().commit;
  if (++run.tree_fetch_count == kMaxSingleTreeFetchCount && head) {
    fetcher.get_progress().warn(
        "Git reads trees that the workspace's filter leaves out; fetching all trees of HEAD");
    fetch_cone_trees(fetcher, {*head, read_commit_tree(repository, fetcher, *head)}, {},
                     std::nullopt);
  }
  write_miss_run(repository.get_directory(), run);
}

// Returns the ids that are left for the cluster.
std::vector<git::ObjectId> take_from_host_store(LocalRepository& repository, ObjectFetcher& fetcher,
                                                std::vector<git::ObjectId> ids) {
  const ObjectStore& objects = repository.get_objects();
  BlobRequest request{.uses_only_host_store = true};
  for (const git::ObjectId& id : ids) {
    if (!objects.contains(id)) {
      request.blobs.push_back({id});
    }
  }
  BlobConsumer ignore_content;
  if (fetcher.fetch_blobs(request, ignore_content).blob_count > 0) {
    std::erase_if(ids, [&](const git::ObjectId& id) {
      const std::optional<git::ObjectHeader> header =
          objects.contains(id) ? objects.try_read_header(id) : std::nullopt;
      return header && header->type == git::ObjectType::blob;
    });
  }
  return ids;
}

}  // namespace

std::vector<git::ObjectId> fetch_missed_objects(LocalRepository& repository, ObjectFetcher& fetcher,
                                                const std::vector<git::ObjectId>& missed_ids) {
  lease_objects_for_git(repository.get_objects(), missed_ids);
  // Other workspaces have their checked-out blobs, and their index may take a second to read.
  const bool reads_files = repository.get_config().get_bool("weir.keepblobs") == false &&
                           !exists(repository.get_directory().git_dir / kVirtualStateDirectory);
  const std::vector<git::ObjectId> wants = take_from_host_store(
      repository, fetcher,
      reads_files ? store_checked_out_blobs(repository, missed_ids) : missed_ids);
  MissRun run = read_miss_run(repository.get_directory());
  BlobRequest request;  // Also has the missing objects, so that the answer says why.
  std::vector<git::ObjectId> trees;
  std::vector<git::ObjectId> commits_and_tags;
  wire::PrefetchPlan plan;
  for (size_t index = 0; index < wants.size(); ++index) {
    if (index % kMaxWantsPerPlan == 0) {
      const size_t count = std::min(kMaxWantsPerPlan, wants.size() - index);
      plan = request_plan(repository, fetcher, std::span(wants).subspan(index, count), run);
    }
    const auto type = plan.want_types[index % kMaxWantsPerPlan].value_or(git::ObjectType::blob);
    if (type == git::ObjectType::blob) {
      request.blobs.push_back({wants[index]});
    } else {
      (type == git::ObjectType::tree ? trees : commits_and_tags).push_back(wants[index]);
    }
  }
  if (!trees.empty()) {
    fetch_missed_trees(repository, fetcher, std::move(trees), run);
  }
  if (!request.blobs.empty()) {
    run.previous_id = request.blobs.front().id;
    fetch_requested_blobs(repository, fetcher, std::move(request));
    extend_run(repository, fetcher, wants, plan, run);
    write_miss_run(repository.get_directory(), run);
  }
  return commits_and_tags;
}

}  // namespace weir::client
