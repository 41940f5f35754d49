#include "client/commands/push.h"

#include <thread>

#include "client/large_files/upload.h"
#include "client/push/receive_pack_client.h"
#include "client/workspace/history/tracking.h"

namespace weir::client {
namespace {

// Garbage collection can delete an object between the query that finds it and the update that needs
// it, and a voter can fail while it stores the pack. Another attempt sends only what is missing.
constexpr int kMaxAttempts = 4;

void send_push(Workspace& workspace, std::span<RefPush* const> updates, const PushOptions& options,
               PushResult& result) {
  std::vector<git::ObjectId> tips;
  for (const RefPush* update : updates) {
    tips.push_back(update->new_id);
  }
  Remote& remote = workspace.get_remote();
  const OutgoingObjects outgoing = find_outgoing_objects(remote, workspace.get_objects(), tips);
  result.large_blob_count = outgoing.large_blobs.size();
  result.object_count = outgoing.small_objects.size() + outgoing.large_blobs.size();
  workspace.get_progress().add_expected(TransferPhase::upload, result.object_count);
  upload_large_blobs(remote, workspace.get_objects(), outgoing.large_blobs,
                     workspace.get_progress());
  send_ref_updates(workspace, updates, outgoing.small_objects, options);
}

void send_push_with_retries(Workspace& workspace, std::span<RefPush* const> updates,
                            const PushOptions& options, PushResult& result) {
  Backoff backoff(Milliseconds(100), Milliseconds(2000));
  for (int attempt = 1;; ++attempt) {
    try {
      send_push(workspace, updates, options, result);
      return;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::conflict || attempt == kMaxAttempts) {
        throw;
      }
    }
    workspace.get_remote().avoid_preferred_node();
    std::this_thread::sleep_for(backoff.get_next_delay());
  }
}

void record_pushed_refs(const Workspace& workspace, const std::vector<RefPush>& refs,
                        const PushOptions& options) {
  const std::vector<Refspec> refspecs = read_refspecs(workspace);
  std::vector<RefUpdate> updates;
  for (const RefPush& ref : refs) {
    if (ref.status == PushStatus::rejected) {
      continue;
    }
    if (const std::optional<std::string> name = find_tracking_ref(refspecs, ref.name)) {
      updates.push_back({*name, ref.new_id});
    }
    if (options.sets_upstream && ref.local_branch == ref.name) {
      set_upstream(workspace, ref.name);
    }
  }
  workspace.get_refs().update(updates, "update by push");
}

}  // namespace

PushResult push(Workspace& workspace, const PushOptions& options) {
  PushResult result{plan_push(workspace, options)};
  send_pending_refs(workspace, options, result);
  record_pushed_refs(workspace, result.refs, options);
  return result;
}

void send_pending_refs(Workspace& workspace, const PushOptions& options, PushResult& result) {
  std::vector<RefPush*> updates;
  for (RefPush& ref : result.refs) {
    if (ref.status == PushStatus::pending) {
      updates.push_back(&ref);
    }
  }
  if (!updates.empty()) {
    send_push_with_retries(workspace, updates, options, result);
  }
}

}  // namespace weir::client
