#include "client/push/push_sender.h"

#include <algorithm>

#include "client/large_files/upload.h"
#include "client/push/other_promisors.h"
#include "client/push/receive_pack_client.h"
#include "client/store/paths.h"
#include "client/workspace/history/tracking.h"
#include "wire/submit.h"

namespace weir::client {
namespace {

// A larger pack is sent ahead of ref updates that release locks, since it may take long enough for
// a locked file to be saved again.
constexpr uint64_t kMaxBytesWithUnlock = 256 * kKibibyte;
// The server accepts 1,000 options.
constexpr size_t kMaxKeptPathCount = 800;

bool is_large_pack(std::span<const OutgoingObject> objects) {
  uint64_t pack_bytes = 0;
  for (const OutgoingObject& object : objects) {
    pack_bytes += object.size;
  }
  return pack_bytes > kMaxBytesWithUnlock;
}

// Not thread-safe.
class PushSender {
 public:
  PushSender(LocalRepository& repository, ObjectFetcher& fetcher, std::span<RefPush* const> updates,
             const PushOptions& options, PushResult& result, UnlockCheck& unlock_check)
      : repository_(repository),
        fetcher_(fetcher),
        remote_(fetcher.get_remote()),
        updates_(updates),
        options_(options),
        result_(result),
        unlock_check_(unlock_check) {}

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
          std::vector<OutgoingObject> objects = upload_objects(/*may_guess=*/!is_repeated);
          if (is_repeated) {
            remove_cluster_bases(objects);
          }
          if (unlock_check_.held_paths.empty()) {
            send_ref_updates(repository_, fetcher_, updates_, objects, options_);
          } else {
            send_unlocking_updates(std::move(objects));
          }
        },
        [](const Error& error) {
          return error.get_code() == ErrorCode::conflict ? RetryAction::other_node
                                                         : RetryAction::none;
        });
  }

  // The files are checked again once only a small request is left.
  void send_unlocking_updates(std::vector<OutgoingObject> objects) {
    if (is_large_pack(objects)) {
      send_objects(repository_, fetcher_, *updates_.front(), objects, options_);
      objects =
          find_outgoing_objects(remote_, repository_.get_objects(), list_tips()).small_objects;
      remove_cluster_bases(objects);
    }
    unlock_check_ = reject_unlock_of_edited_files(fetcher_, options_, result_.refs);
    if (updates_.front()->status == PushStatus::rejected) {
      return;
    }
    // Which commits count for `unlock` depends on the server's refs, and those may change.
    PushOptions options = options_;
    for (const std::string& path : unlock_check_.edited_paths) {
      if (options.server_options.size() < kMaxKeptPathCount) {
        options.server_options.push_back(std::string(wire::kKeepLockOptionPrefix) + path);
      }
    }
    send_ref_updates(repository_, fetcher_, updates_, objects, options);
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

  std::vector<git::ObjectId> list_tips() const {
    std::vector<git::ObjectId> tips(updates_.size());
    std::ranges::transform(updates_, tips.begin(), &RefPush::new_id);
    return tips;
  }

  // The old value of the first ref, and the last fetched values of the branch that it names and of
  // HEAD's upstream.
  std::vector<git::ObjectId> list_known_commits() const {
    const RefPush& update = *updates_.front();
    std::vector<git::ObjectId> ids = {update.old_id};
    const std::optional<std::string> head_branch = repository_.read_head().branch;
    for (const std::optional<std::string>& branch :
         {find_submit_branch(),
          head_branch ? find_upstream(repository_, *head_branch) : std::nullopt}) {
      if (const auto name =
              branch ? find_tracking_ref(read_refspecs(repository_), *branch) : std::nullopt) {
        ids.push_back(repository_.get_refs().resolve(*name).value_or(update.old_id));
      }
    }
    std::erase_if(ids, [&](const git::ObjectId& id) {
      const auto header = repository_.get_objects().try_read_header(id);
      return !header || header->type != git::ObjectType::commit;
    });
    return ids;
  }

  // Returns nullopt unless the push is a submit.
  std::optional<std::string> find_submit_branch() const {
    const RefPush& update = *updates_.front();
    if (!update.name.starts_with(wire::kSubmitRefPrefix) || update.new_id.is_zero() ||
        update.name == wire::kUploadRef || updates_.size() > 1) {
      return std::nullopt;
    }
    return "refs/heads/" + update.name.substr(wire::kSubmitRefPrefix.size());
  }

  bool is_submit_to_absent_branch() const {
    const std::optional<std::string> branch = find_submit_branch();
    return branch && fetcher_.list_remote_refs({{*branch}}).find(*branch) == nullptr;
  }

  // Uploads the large blobs, and returns the objects that are left for the pack.
  std::vector<OutgoingObject> upload_objects(bool may_guess) {
    const std::vector<git::ObjectId> tips = list_tips();
    fetch_from_other_promisors(repository_, remote_, tips);
    const ObjectStore& store = repository_.get_objects();
    std::optional<OutgoingObjects> guess =
        may_guess ? guess_outgoing_objects(store, tips, list_known_commits()) : std::nullopt;
    OutgoingObjects outgoing =
        guess ? std::move(*guess) : find_outgoing_objects(remote_, store, tips);
    // The server refuses such a submit, but keeps what was uploaded ahead of it. That would make an
    // empty repository unfit as the target of a restore.
    if ((!outgoing.large_blobs.empty() || is_large_pack(outgoing.small_objects)) &&
        is_submit_to_absent_branch()) {
      outgoing = {};
    }
    absent_paths_ = std::move(outgoing.absent_paths);
    result_.large_blob_count = outgoing.large_blobs.size();
    result_.object_count = outgoing.small_objects.size() + outgoing.large_blobs.size();
    fetcher_.get_progress().add_expected(TransferPhase::upload, result_.object_count);
    upload_large_blobs(remote_, store, outgoing.large_blobs, fetcher_.get_progress());
    return std::move(outgoing.small_objects);
  }

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  Remote& remote_;
  const std::span<RefPush* const> updates_;
  const PushOptions& options_;
  PushResult& result_;
  UnlockCheck& unlock_check_;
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

UnlockCheck send_pending_refs(LocalRepository& repository, ObjectFetcher& fetcher,
                              const PushOptions& options, PushResult& result) {
  UnlockCheck unlock_check = reject_unlock_of_edited_files(fetcher, options, result.refs);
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
    PushSender(repository, fetcher, updates, options, result, unlock_check)
        .send_and_explain_failure();
  }
  return unlock_check;
}

}  // namespace weir::client
