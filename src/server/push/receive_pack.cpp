#include "server/push/receive_pack.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "replication/model/refs.h"
#include "server/auth/token_authorizer.h"
#include "server/push/push_forwarder.h"
#include "server/push/push_reporter.h"
#include "server/push/read_ahead_source.h"
#include "server/push/recent_ancestors.h"
#include "server/push/resend_check.h"
#include "server/push/submit_push.h"
#include "server/repository/disk_probe.h"
#include "server/repository/push_cancellation.h"
#include "util/text.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

constexpr std::string_view kAdvertisementContentType =
    "application/x-git-receive-pack-advertisement";
// Without no-thin, Git in a partial clone downloads the old version of each file that it pushes.
constexpr std::string_view kCapabilities =
    "report-status report-status-v2 delete-refs side-band-64k quiet atomic ofs-delta no-thin "
    "push-options";
// Git never sends an object that an advertised ref names. With this header no ref is advertised, so
// a push can bring such an object again.
constexpr std::string_view kRepairHeader = "Weir-Repair";
// A client reads the response only after it has sent its request, so the rest of a refused pack is
// read and dropped. Past this size the client may see a closed connection instead of the cause.
constexpr uint64_t kMaxDiscardedBytes = 8 * kGibibyte;
constexpr size_t kDiscardBufferBytes = 64 * kKibibyte;

// Stock Git cannot retry, so it waits for as long as the queue is not full.
QueuePolicy make_queue_policy() {
  return {.deadline = Deadline::max()};
}

void discard_rest(Source& source) {
  Bytes buffer(kDiscardBufferBytes, '\0');
  for (uint64_t total_bytes = 0; total_bytes < kMaxDiscardedBytes;) {
    const size_t length = source.read(buffer);
    if (length == 0) {
      return;
    }
    total_bytes += length;
  }
}

// The failure that is about to be reported matters more than one of the upload.
void discard_rest_after_failure(Source& source) {
  try {
    discard_rest(source);
  } catch (const Error& error) {
    spdlog::debug("cannot read the rest of a failed push: {}", error.what());
  }
}

// The libraries call themselves git/1.0, git/dulwich/VERSION or git/2.0 (libgit2 VERSION), and may
// take ".have" for the name of a ref.
bool is_stock_git(const net::Request& request) {
  const std::string agent(request.headers.find("User-Agent").value_or(""));
  return (agent.starts_with("git/2.") || agent.starts_with("git/3.")) &&
         agent.find("libgit2") == std::string::npos;
}

void advertise_refs(const ReceivePackRouteParts& parts, net::Request& request,
                    net::Response& response) {
  const RepositoryPointer repository = parts.repositories.get_repository(request);
  const RefSnapshot refs = repository->read_refs();
  const auto ticket = parts.admission.admit(CostClass::small, make_queue_policy());
  response.headers.set("Cache-Control", "no-cache");
  Sink& output = response.start_stream(kAdvertisementContentType);
  git::write_packet_line(output, "# service=git-receive-pack");
  output.write(git::kFlushPacket);

  // They follow the first ref, or a placeholder if there is none. libgit2 1.9 misreads an
  // object-format that comes last.
  std::string capabilities = fmt::format("{}{} object-format={} agent=weir/{}", '\0', kCapabilities,
                                         git::to_string(repository->get_algorithm()), WEIR_VERSION);
  const auto write_ref = [&](std::string_view name, const replication::RefRecord& ref) {
    git::write_packet_line(output, fmt::format("{} {}{}", ref.value, name, capabilities));
    capabilities.clear();
  };
  if (!request.headers.find(kRepairHeader)) {
    replication::visit_refs(*refs.state, refs.record.id, "refs/", write_ref);
    for (const git::ObjectId& id : is_stock_git(request) ? list_recent_ancestors(*repository, refs)
                                                         : std::vector<git::ObjectId>()) {
      write_ref(".have", {id});
    }
  }
  if (!capabilities.empty()) {
    write_ref("capabilities^{}", {git::ObjectId(repository->get_algorithm())});
  }
  output.write(git::kFlushPacket);
}

PushRequest make_push_request(const ReceivePackRequest& commands, const net::Request& request,
                              PushReporter& reporter) {
  const replication::PushIdentity identity = read_push_identity(request.headers);
  PushRequest push{
      .updates = commands.updates,
      .is_atomic = commands.is_atomic,
      .identity = identity,
      .is_repeated = identity.nonce != 0 && request.headers.find(wire::kRepeatedHeader),
      .author = request.identity,
      .is_administrator = request.is_administrator,
      .options = parse_push_options(commands.options)};
  push.options.is_import = push.options.is_import && request.is_administrator;
  for (const std::string& option : push.options.ignored_options) {
    reporter.add_warning("ignoring the unknown push option " + quote_text(option));
  }
  return push;
}

// `push` must not move afterwards.
void attach_pack(PushRequest& push, ReadAheadSource& pack, bool is_administrator,
                 PushReporter& reporter) {
  push.spool_pack = [&pack] { pack.read_ahead(); };
  push.ingest = [&, is_administrator](auto& store, const auto& reader,
                                      storage::IngestOptions options) {
    if (is_administrator) {
      options.on_malformed_object = [&](std::string_view defect) {
        reporter.add_warning(defect);
        push.options.is_import = true;  // Only old history has such objects.
      };
    }
    options.reserve_memory = AdmissionController::RequestScope::reserve_work_memory;
    return storage::ingest_pack(store, reader, pack, options);
  };
}

Error explain_failure(const ReceivePackRequest& commands, const Error& error) {
  if (!commands.is_from_shallow_clone || error.get_code() != ErrorCode::invalid_input) {
    return error;
  }
  return {error.get_code(),
          "{}; a push from a shallow clone needs the older history to be on the server, so run "
          "'git fetch --unshallow' first",
          error.what()};
}

// HEAD then names the first branch for clones, which looks like a default branch.
void warn_of_unset_default_branch(Repository& repository, PushReporter& reporter) {
  const replication::StatePtr state = repository.get_replica().get_state();
  const auto record = find_repository(*state, repository.get_id());
  if (record && has_branches_without_default(*state, *record)) {
    reporter.add_warning(
        "the repository has no default branch, so the protection and rules for HEAD cover every "
        "branch; push main or master, or run 'weir admin repo set-default-branch'");
  }
}

// Throws, with an unknown outcome, if an earlier copy of the push may have made a rejected update.
void check_rejections_definite(Repository& repository, const PushRequest& push,
                               std::span<const replication::RefRejection> rejections,
                               PushOutcome& outcome) {
  // A submit is recognized by its commits, so the refusal of one speaks for all copies.
  if (rejections.empty() || is_submit(push)) {
    return;
  }
  std::vector<replication::RefUpdate> updates;
  updates.reserve(rejections.size());
  for (const replication::RefRejection& rejection : rejections) {
    updates.push_back(push.updates[rejection.update_index]);
  }
  if (const auto cause =
          find_earlier_copy(repository, push.author, updates, rejections.front().reason)) {
    outcome.record_uncertainty();
    throw Error(*cause);
  }
}

// The steps of `push` that need a current state and precede its execution. The barrier that
// confirms the token serves the execution too.
void prepare_push(const ReceivePackRouteParts& parts, Repository& repository,
                  const net::Request& request, PushRequest& push, PushOutcome& outcome) {
  if (parts.requires_tokens) {
    push.refs = read_refs_for_push(repository, push, outcome);
    TokenAuthorizer::confirm_push_token(*push.refs->state, request, repository.get_id());
  }
  if (!push.options.cancelled_nonces.empty()) {
    read_refs_for_push(repository, push, outcome);  // Spools the pack while there is no quorum.
    cancel_pushes(repository, push.author, push.options.cancelled_nonces);
    push.refs.reset();  // A cancelled push may have taken effect just before.
  }
}

// The whole request is read before the commit, so nothing that the client does can fail a push that
// has taken effect.
void receive_push(const ReceivePackRouteParts& parts, const std::shared_ptr<SubmitService>& submits,
                  const std::shared_ptr<DiskProbe>& disk_probe, net::Request& request,
                  net::Response& response) {
  const RepositoryPointer repository = parts.repositories.get_repository(request);
  git::PacketReader reader(request.body);
  request.body.is_kept_in_memory = true;
  const ReceivePackRequest commands =
      read_receive_pack_request(reader, repository->get_algorithm());
  request.body.is_kept_in_memory = false;
  response.headers.set("Cache-Control", "no-cache");
  if (commands.updates.empty()) {
    response.send(kReceivePackResultContentType, {});
    return;
  }
  // The sender of a push with a nonce repeats it on another node if the keepalives end.
  const bool can_fail_over = read_push_identity(request.headers).nonce != 0;
  PushReporter reporter(commands, response, [disk_probe, can_fail_over] {
    return can_fail_over && disk_probe->is_stalled();
  });
  // Only a nonce that the client has generated is the same in all copies.
  const bool may_be_resent = !can_fail_over || request.headers.find(kGeneratedNonceHeader);
  PushOutcome outcome;
  const absl::Cleanup record_effect = [&] { response.may_have_effect = outcome.may_have_effect(); };
  std::vector<replication::RefRejection> rejections;
  try {
    ReadAheadSource pack(reader, parts.replica.get_options().data_directory, parts.disk);
    PushRequest push = make_push_request(commands, request, reporter);
    push.may_be_resent = may_be_resent;
    outcome = PushOutcome(push.is_repeated);
    if (commands.has_pack()) {
      attach_pack(push, pack, request.is_administrator, reporter);
    } else {
      discard_rest(reader);
    }
    const auto ticket = parts.admission.admit(
        CostClass::push, {.deadline = Deadline::max(), .has_keepalives = commands.uses_sideband});
    prepare_push(parts, *repository, request, push, outcome);
    rejections = is_submit(push)
                     ? execute_submit(parts.pushes, *submits, *repository, push, outcome, reporter)
                     : parts.pushes.execute_push(*repository, push, outcome);
    if (may_be_resent) {
      check_rejections_definite(*repository, push, rejections, outcome);
    }
  } catch (const Error& error) {
    Error failure = outcome.record_failure(error);
    if (may_be_resent && !outcome.is_unknown()) {
      if (const auto cause =
              find_earlier_copy(*repository, request.identity, commands.updates, error.what())) {
        outcome.record_uncertainty();
        failure = outcome.record_failure(*cause);
      }
    }
    if (outcome.is_unknown()) {
      discard_rest_after_failure(reader);
      reporter.report_unknown_outcome(failure);
      return;
    }
    if (error.get_code() != ErrorCode::overloaded) {
      discard_rest(reader);
    }
    reporter.report_failure(explain_failure(commands, error));
    return;
  }
  outcome.record_result(rejections.size() < commands.updates.size());
  discard_rest_after_failure(reader);  // A refusal or a repetition may not have needed the pack.
  warn_of_unset_default_branch(*repository, reporter);
  reporter.report_result(rejections);
}

}  // namespace

void register_receive_pack_routes(Router& router, const ReceivePackRouteParts& parts) {
  const auto submits =
      std::make_shared<SubmitService>(parts.repositories, parts.peers, parts.disk, parts.replicator,
                                      parts.pushes.get_branch_holds(), parts.metrics);
  submits->register_routes(router);
  const auto disk_probe = std::make_shared<DiskProbe>(parts.replica.get_options().data_directory);
  router.add_route({"GET", "/{repository}.git/info/refs", Access::write,
                    std::bind_front(advertise_refs, parts), "git-receive-pack"});
  router.add_route(parts.forwarder.wrap_route(
      {"POST", "/{repository}.git/git-receive-pack", Access::write,
       std::bind_front(receive_push, parts, submits, disk_probe)},
      std::bind_front(forward_push, std::ref(parts.forwarder), std::cref(parts.peers),
                      std::cref(parts.disk), parts.replica.get_options().data_directory)));
}

}  // namespace weir::server
