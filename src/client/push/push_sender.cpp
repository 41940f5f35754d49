#include "client/push/push_sender.h"

#include <algorithm>

#include "client/large_files/upload.h"
#include "client/push/other_promisors.h"
#include "client/push/receive_pack_client.h"
#include "client/store/paths.h"

namespace weir::client {
namespace {

// Not thread-safe.
class PushSender {
 public:
  PushSender(LocalRepository& repository, ObjectFetcher& fetcher, std::span<RefPush* const> updates,
             const PushOptions& options, PushResult& result)
      : repository_(repository),
        fetcher_(fetcher),
        remote_(fetcher.get_remote()),
        updates_(updates),
        options_(options),
        result_(result) {}

  void send_and_explain_failure() {
    try {
      send_with_retries();
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::conflict) {
        check_no_object_expired();
      }
      throw;
    }
  }

 private:
  // Garbage collection can delete an object between the query that finds it and the update that
  // needs it, and a voter can fail while it stores the pack. Another attempt sends what is missing.
  // Its pack is not thin, because a delta's base may be in an object store that is down.
  void send_with_retries() {
    remote_.run_operation(
        [&](bool is_repeated) {
          std::vector<OutgoingObject> objects = upload_objects();
          if (is_repeated) {
            remove_cluster_bases(objects);
          }
          send_ref_updates(repository_, fetcher_, updates_, objects, options_);
        },
        [](const Error& error) {
          return error.get_code() == ErrorCode::conflict ? RetryAction::other_node
                                                         : RetryAction::none;
        });
  }

  void check_no_object_expired() const {
    std::vector<git::ObjectId> ids;
    ids.reserve(absent_paths_.size());
    for (const auto& [id, path] : absent_paths_) {
      ids.push_back(id);
    }
    std::vector<std::string> paths;
    for (const git::ObjectId& id : find_missing_ids(remote_, ids)) {
      paths.push_back(absent_paths_.at(id));
    }
    if (!paths.empty()) {
      std::ranges::sort(paths);
      throw Error(ErrorCode::expired,
                  "the push needs these paths, which this workspace never fetched and the server "
                  "no longer has; rebase the commits onto a branch that it has:{}",
                  format_list(paths));
    }
  }

  // Uploads the large blobs, and returns the objects that are left for the pack.
  std::vector<OutgoingObject> upload_objects() {
    std::vector<git::ObjectId> tips(updates_.size());
    std::ranges::transform(updates_, tips.begin(), &RefPush::new_id);
    fetch_from_other_promisors(repository_, remote_, tips);
    OutgoingObjects outgoing = find_outgoing_objects(remote_, repository_.get_objects(), tips);
    absent_paths_ = std::move(outgoing.absent_paths);
    result_.large_blob_count = outgoing.large_blobs.size();
    result_.object_count = outgoing.small_objects.size() + outgoing.large_blobs.size();
    fetcher_.get_progress().add_expected(TransferPhase::upload, result_.object_count);
    upload_large_blobs(remote_, repository_.get_objects(), outgoing.large_blobs,
                       fetcher_.get_progress());
    return std::move(outgoing.small_objects);
  }

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  Remote& remote_;
  const std::span<RefPush* const> updates_;
  const PushOptions& options_;
  PushResult& result_;
  std::map<git::ObjectId, std::string> absent_paths_;  // Of the last attempt.
};

// An atomic push fails as a whole.
void propagate_rejection(std::vector<RefPush>& pushes) {
  if (std::ranges::count(pushes, PushStatus::rejected, &RefPush::status) == 0) {
    return;
  }
  for (RefPush& push : pushes) {
    if (push.status == PushStatus::pending) {
      push.reject("another ref of the atomic push was rejected");
    }
  }
}

}  // namespace

void send_pending_refs(LocalRepository& repository, ObjectFetcher& fetcher,
                       const PushOptions& options, PushResult& result) {
  if (options.is_atomic) {
    propagate_rejection(result.refs);
  }
  std::vector<RefPush*> updates;
  for (RefPush& ref : result.refs) {
    if (ref.status == PushStatus::pending) {
      updates.push_back(&ref);
    }
  }
  if (!updates.empty()) {
    PushSender(repository, fetcher, updates, options, result).send_and_explain_failure();
  }
}

}  // namespace weir::client
