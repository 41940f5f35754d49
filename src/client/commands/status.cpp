#include "client/commands/status.h"

#include <tbb/parallel_for_each.h>

#include "client/promises/promisor_objects.h"
#include "client/promises/survey.h"
#include "client/workspace/history/tracking.h"
#include "util/algorithm.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kRetryTimeout{2};

BlobTotals sum_blobs(const ObjectStore& objects, const std::vector<git::ObjectId>& blobs) {
  std::atomic<uint64_t> bytes = 0;
  tbb::parallel_for_each(blobs, [&](const git::ObjectId& id) {
    bytes += objects.try_read_header(id).value_or(git::ObjectHeader()).size;
  });
  return {blobs.size(), bytes};
}

std::optional<BlobTotals> count_promised_blobs(Workspace& workspace,
                                               const std::vector<git::ObjectId>& tips,
                                               std::vector<git::ObjectId> present) {
  // What was committed here and then pushed is present too.
  std::ranges::copy(workspace.get_objects().list_loose_objects(), std::back_inserter(present));
  sort_and_deduplicate(present);
  try {
    const wire::Survey survey = survey_blobs(workspace, tips, present);
    BlobTotals totals{survey.reachable_count, survey.reachable_bytes};
    for (const wire::SurveyedBlob& blob : survey.blobs) {
      totals.count -= blob.is_reachable ? 1 : 0;
      totals.bytes -= blob.is_reachable ? blob.size.value_or(0) : 0;
    }
    return totals;
  } catch (const Error& error) {
    workspace.get_progress().warn(fmt::format("cannot count the promised blobs: {}", error.what()));
    return std::nullopt;
  }
}

}  // namespace

WorkspaceStatus get_status(Workspace& workspace, bool asks_server) {
  workspace.limit_retry_timeout(kRetryTimeout);
  const ObjectStore& objects = workspace.get_objects();
  WorkspaceStatus status{.head = workspace.read_head(),
                         .sparse = read_sparse_state(workspace.get_directory())};
  if (status.head.branch && status.head.commit) {
    if (const std::optional<git::ObjectId> upstream =
            resolve_upstream(workspace, *status.head.branch)) {
      status.upstream = find_divergence(objects, {&*status.head.commit, 1}, {&*upstream, 1});
    }
  }
  const Index index = read_index(workspace.get_index_path(), workspace.get_algorithm());
  status.changes = find_local_changes(workspace, index, FileCheck::by_stat);

  status.object_count = objects.list_loose_objects().size();
  for (const Pack* pack : objects.get_packs()) {
    status.object_count += pack->get_index().get_entry_count();
    status.pack_bytes += pack->get_data().size();
  }
  const std::vector<git::ObjectId> tips = list_remote_tips(workspace);
  std::vector<git::ObjectId> blobs = PromisorObjects(objects).list_blobs();
  status.present_blobs = sum_blobs(objects, blobs);
  if (asks_server) {
    status.promised_blobs = count_promised_blobs(workspace, tips, std::move(blobs));
  }
  status.expiring_bases = find_expiring_bases(workspace, list_local_work(workspace, true), tips);
  return status;
}

}  // namespace weir::client
