#include "client/commands/status.h"

#include <tbb/parallel_for_each.h>

#include "client/promises/pins.h"
#include "client/promises/survey.h"
#include "client/store/promisor_objects.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/files/changed_paths.h"
#include "client/workspace/history/tracking.h"
#include "client/workspace/sparse/resolution.h"
#include "util/algorithm.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kRetryTimeout{2};
// The local state is printed after this, whatever the cluster does.
constexpr std::chrono::seconds kServerTimeout{4};

std::vector<git::ObjectId> list_present_blobs(const ObjectStore& objects) {
  std::vector<git::ObjectId> blobs = list_packed_blobs(objects, objects.get_packs());
  for (const git::ObjectId& id : objects.list_loose_objects()) {
    const std::optional<git::ObjectHeader> header = objects.try_read_header(id);
    if (header && header->type == git::ObjectType::blob) {
      blobs.push_back(id);
    }
  }
  sort_and_deduplicate(blobs);
  return blobs;
}

BlobTotals sum_blobs(const ObjectStore& objects, const std::vector<git::ObjectId>& blobs) {
  std::atomic<uint64_t> bytes = 0;
  tbb::parallel_for_each(blobs, [&](const git::ObjectId& id) {
    bytes += objects.try_read_header(id).value_or(git::ObjectHeader()).size;
  });
  return {blobs.size(), bytes};
}

std::optional<BlobTotals> count_promised_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                                               const std::vector<git::ObjectId>& present) {
  try {
    // A survey may take long, so a short request first shows that the cluster answers.
    fetcher.get_remote().download_message<wire::RefList>(
        {.endpoint = std::string(wire::kRefsEndpoint),
         .body = wire::RefsRequest{{"HEAD"}}.encode(),
         .deadline = get_deadline_after(kServerTimeout)});
    const wire::Survey survey =
        survey_blobs(repository, fetcher, list_remote_tips(repository), present);
    BlobTotals totals{survey.reachable_count, survey.reachable_bytes};
    for (const wire::SurveyedBlob& blob : survey.blobs) {
      totals.count -= blob.is_reachable ? 1 : 0;
      totals.bytes -= blob.is_reachable ? blob.size.value_or(0) : 0;
    }
    return totals;
  } catch (const Error& error) {
    fetcher.get_progress().warn(fmt::format("cannot count the promised blobs: {}", error.what()));
    return std::nullopt;
  }
}

ObjectTotals count_objects(LocalRepository& repository, ObjectFetcher& fetcher, bool asks_server) {
  const ObjectStore& objects = repository.get_objects();
  ObjectTotals totals{.object_count = objects.list_loose_objects().size()};
  for (const PackPointer& pack : objects.get_packs()) {
    totals.object_count += pack->get_index().get_entry_count();
    totals.pack_bytes += pack->get_data().size();
  }
  const std::vector<git::ObjectId> blobs = list_present_blobs(objects);
  totals.present_blobs = sum_blobs(objects, blobs);
  if (asks_server) {
    totals.promised_blobs = count_promised_blobs(repository, fetcher, blobs);
  }
  return totals;
}

std::optional<std::vector<HeldLock>> find_relevant_locks(LocalRepository& repository,
                                                         ObjectFetcher& fetcher,
                                                         const WorkspaceStatus& status) {
  std::vector<std::string> paths = status.changes.list_paths();
  std::ranges::copy(status.new_paths, std::back_inserter(paths));
  const Deadline deadline = get_deadline_after(kServerTimeout);
  try {
    std::vector<HeldLock> locks = find_locks(repository, fetcher, paths, std::nullopt, deadline);
    std::erase_if(locks, std::mem_fn(&HeldLock::is_own));
    weir::proto::LockQuery query;
    query.set_is_own_only(true);
    std::ranges::move(query_locks(fetcher, query, deadline), std::back_inserter(locks));
    std::ranges::stable_sort(locks, {}, &HeldLock::path);
    return locks;
  } catch (const Error& error) {
    fetcher.get_progress().warn(fmt::format("cannot list the locks: {}", error.what()));
    return std::nullopt;
  }
}

// A workspace that syncs by commit id fetches no ref that would show that the server keeps a base.
void erase_reachable_bases(ObjectFetcher& fetcher, std::vector<ExpiringBase>& bases) {
  std::vector<git::ObjectId> ids(bases.size());
  std::ranges::transform(bases, ids.begin(), &ExpiringBase::commit);
  try {
    ids = find_unreachable_objects(fetcher.get_repository().get_algorithm(), fetcher.get_remote(),
                                   ids, get_deadline_after(kServerTimeout));
  } catch (const Error&) {
    return;  // The warning then says only what the fetched refs show.
  }
  std::erase_if(
      bases, [&](const ExpiringBase& base) { return std::ranges::count(ids, base.commit) == 0; });
}

}  // namespace

WorkspaceStatus get_status(LocalRepository& repository, ObjectFetcher& fetcher,
                           const StatusOptions& options) {
  fetcher.limit_retry_timeout(kRetryTimeout);
  const ObjectStore& objects = repository.get_objects();
  WorkspaceStatus status{.head = repository.read_head(),
                         .operation = find_operation_in_progress(repository.get_directory()),
                         .sparse = read_sparse_state(repository)};
  if (status.head.branch && status.head.commit) {
    if (const std::optional<git::ObjectId> upstream =
            resolve_upstream(repository, *status.head.branch)) {
      status.upstream = find_divergence(objects, {&*status.head.commit, 1}, {&*upstream, 1});
    }
  }
  auto changed_paths =
      std::async(std::launch::async, [&] { return list_changed_paths(repository, {""}); });
  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  status.changes = find_local_changes(repository, fetcher, index, FileCheck::by_stat);
  add_changed_submodules(repository, status.changes);
  try {
    status.new_paths = changed_paths.get().untracked;
  } catch (const Error& error) {
    fetcher.get_progress().warn(fmt::format("cannot list the new files: {}", error.what()));
  }

  if (options.counts_objects) {
    status.totals = count_objects(repository, fetcher, options.asks_server);
  }
  const bool has_request_failed = status.totals && !status.totals->promised_blobs;
  if (options.asks_server && !has_request_failed) {
    status.locks = find_relevant_locks(repository, fetcher, status);
  }
  if (is_profile_stale(repository, fetcher, status.locks.has_value())) {
    fetcher.get_progress().warn(
        "the profile in HEAD lists other directories than are checked out; run 'weir sync HEAD'");
  }
  status.expiring_bases = find_uncovered_work(repository, [&](const auto& tips) {
    return find_expiring_bases(repository, list_local_work(repository, true), tips);
  });
  if (status.locks) {
    erase_reachable_bases(fetcher, status.expiring_bases);
  }
  status.following = get_follow_status(
      repository, fetcher,
      status.locks ? std::optional(get_deadline_after(kServerTimeout)) : std::nullopt);
  if (status.following && options.asks_server) {
    request_following(repository, fetcher.get_progress(), status.following->pending_count > 0);
  }
  status.site = read_site_file(get_site_file_path(repository.get_directory()));
  return status;
}

}  // namespace weir::client
