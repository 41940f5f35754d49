#include "server/push/submit_push.h"

#include "git/commit.h"
#include "git/ref_name.h"
#include "platform/random.h"
#include "replication/model/resent_pushes.h"
#include "replication/model/submits.h"
#include "server/checks/rule_check.h"
#include "server/locks/lock_service.h"
#include "server/repository/push_cancellation.h"
#include "wire/submit.h"

namespace weir::server {
namespace {

proto::SubmitRequest make_submit_request(const Repository& repository, const PushRequest& request) {
  const replication::RefUpdate& update = request.updates.front();
  git::check_ref_name(update.name);
  proto::SubmitRequest submit;
  submit.set_repository_id(repository.get_id());
  submit.set_branch("refs/heads/" + update.name.substr(wire::kSubmitRefPrefix.size()));
  submit.set_tip(Bytes(update.new_value.get_bytes()));
  submit.set_author(request.author);
  submit.set_nonce(request.identity.nonce != 0 ? request.identity.nonce : generate_nonce());
  submit.set_unlocks_edited_files(request.options.unlocks_edited_files);
  const std::vector<std::string>& paths = request.options.unlocked_paths;
  submit.mutable_unlocked_paths()->Assign(paths.begin(), paths.end());
  submit.mutable_kept_paths()->Assign(request.options.kept_paths.begin(),
                                      request.options.kept_paths.end());
  submit.set_is_import(request.options.is_import);
  submit.set_reapplies_commits(request.options.reapplies_commits);
  return submit;
}

bool may_submit(const RefSnapshot& refs, const proto::SubmitRequest& submit) {
  return check_access(*refs.state, refs.record, get_rules(*refs.state, refs.record.id),
                      proto::Rule::SUBMIT, submit.author(), submit.branch())
      .empty();
}

// A repository that has never had a segment has no branch, so it refuses every submit. The objects
// would make it unfit as the target of a restore.
bool should_store_objects(const RefSnapshot& refs, const proto::SubmitRequest& submit) {
  return refs.record.last_segment_index != 0 && may_submit(refs, submit);
}

// The value for SubmitRequest::uploaded_commit_count.
uint64_t count_uploaded_commits(const storage::IngestedPack& pack,
                                const storage::ObjectReader& reader, const git::ObjectId& tip) {
  uint64_t count = 0;
  for (git::ObjectId id = tip; !reader.find(id) && pack.find_type(id) == git::ObjectType::commit;) {
    ++count;
    const storage::ContentPointer content = pack.read_content(id);
    const auto parents = git::parse_commit(id.get_algorithm(), *content).parents;
    if (parents.empty()) {
      break;
    }
    id = parents.front();
  }
  return count;
}

// Stores the objects of `request`, and notes in `submit` which commits are new.
void store_objects(PushService& pushes, Repository& repository, const PushRequest& request,
                   RefSnapshot refs, PushOutcome& outcome, proto::SubmitRequest& submit) {
  PushRequest upload{
      .author = request.author, .refs = std::move(refs), .spool_pack = request.spool_pack};
  if (request.ingest) {
    submit.set_last_id_before_upload(upload.refs->state->get_last_id());
    upload.ingest = [&](storage::SegmentStore& store, const storage::ObjectReader& reader,
                        const storage::IngestOptions& options) {
      storage::IngestedPack pack = request.ingest(store, reader, options);
      submit.set_uploaded_commit_count(
          count_uploaded_commits(pack, reader, request.updates.front().new_value));
      return pack;
    };
  }
  pushes.execute_push(repository, upload, outcome);
}

// For a submit that had nothing left to land. Once a repetition has been answered the submit is
// finalized, so a late copy does not release a lock that its author has taken since.
void release_named_locks(Repository& repository, const proto::SubmitRequest& submit) {
  const RefSnapshot refs = repository.read_refs();
  if (is_push_finalized(*refs.state, refs.record.id, {submit.nonce()})) {
    return;
  }
  const std::string scope = get_lock_scope(refs, submit.branch());
  replication::ReleaseLocks command{refs.record.id};
  for (const std::string& path : submit.unlocked_paths()) {
    const auto lock = find_lock(*refs.state, refs.record.id, path, scope);
    if (lock && lock->owner == submit.author()) {
      command.lock_ids.push_back(lock->id);
    }
  }
  if (!command.lock_ids.empty()) {
    repository.get_replica().submit(command);
  }
}

void report_commits(const proto::SubmitResult& result, const std::string& branch,
                    PushReporter& reporter) {
  for (const proto::SubmitResult::Commit& commit : result.commits()) {
    reporter.add_message(fmt::format("{} {} on {} as {}",
                                     git::ObjectId::from_bytes(commit.submitted_id()),
                                     result.has_landed_before() ? "is already" : "landed", branch,
                                     git::ObjectId::from_bytes(commit.landed_id())));
  }
}

}  // namespace

// An earlier release may have stored a ref below the prefix, which can still be deleted.
bool is_submit(const PushRequest& request) {
  return std::ranges::any_of(request.updates, [](const replication::RefUpdate& update) {
    return update.name.starts_with(wire::kSubmitRefPrefix) && !update.new_value.is_zero();
  });
}

std::vector<replication::RefRejection> execute_submit(PushService& pushes, SubmitService& submits,
                                                      Repository& repository,
                                                      const PushRequest& request,
                                                      PushOutcome& outcome,
                                                      PushReporter& reporter) {
  if (request.updates.size() > 1) {
    throw Error(ErrorCode::invalid_input, "a submit must be the only ref of its push");
  }
  proto::SubmitRequest submit = make_submit_request(repository, request);
  const bool is_upload = request.updates.front().name == wire::kUploadRef;
  if (RefSnapshot refs = read_refs_for_push(repository, request, outcome);
      is_upload || should_store_objects(refs, submit)) {
    store_objects(pushes, repository, request, std::move(refs), outcome, submit);
  }
  outcome.record_objects();
  if (is_upload) {
    return {};
  }
  proto::SubmitResult result;
  try {
    result = submits.land_submit(repository, submit, request.is_repeated);
    if (!submit.unlocked_paths().empty() && result.refusal().empty()) {
      if (result.has_landed_before()) {
        release_named_locks(repository, submit);
      }
      if (request.is_repeated) {
        cancel_pushes(repository, submit.author(), {{submit.nonce()}});
      }
    }
  } catch (const Error& error) {
    outcome.record_uncertainty();
    throw Error(error.get_code(), "{}; it is safe to submit again", error.what());
  }
  if (!result.refusal().empty()) {
    return {{0, result.refusal()}};
  }
  report_commits(result, submit.branch(), reporter);
  // After an earlier landing, only the landing query knows which copy stands on the branch.
  if (request.options.reports_landed_id && !result.has_landed_before() &&
      !result.commits().empty() && result.commits().rbegin()->submitted_id() == submit.tip()) {
    reporter.set_landed_id(git::ObjectId::from_bytes(result.commits().rbegin()->landed_id()));
  }
  return {};
}

}  // namespace weir::server
