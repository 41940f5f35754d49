#include "cli/server/recover.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "replication/model/history.h"
#include "replication/model/offloaded_segments.h"
#include "replication/model/refs.h"
#include "replication/model/retention.h"
#include "replication/voter/cluster_recovery.h"
#include "server/node/config.h"
#include "server/tier/s3_bucket.h"
#include "server/tier/writer_fence.h"
#include "storage/segment/segment.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr std::string_view kCloneNotice = R"(
With --clone, the result is a cluster of its own, and the old one may go on. A clone cannot replace
its original afterwards.
)";

constexpr std::string_view kReplacementNotice = R"(
With --replace, the result takes the place of the cluster with a voter at one of these URLs, which
stops when it learns of it:
  {}
{}.
)";

constexpr std::string_view kRisks = R"(
What may be lost:
  - Every change after those above, even if it was acknowledged: pushes, locks, and the creation or
    revocation of tokens. Refs can move backwards, and clients must push those commits again.
  - File contents that only the other voters had stored.
A voter that is only down is better waited for: the cluster then recovers by itself and loses nothing.
)";

constexpr std::string_view kNextSteps = R"(
Recovered. Next:
  1. Stop this cluster's other nodes. Old voters that cannot reach this one form a second cluster.
  2. Start this node.
  3. On each other voter that still exists, delete the directory etcd in its data directory and keep
     the rest. Start it, then run `weir admin member add` with its URL.
  4. Start the edges.
  5. With an object store: once no other cluster uses the earlier objects, run
     `weir admin object-store adopt`. Until then none of them is deleted.
)";

std::string describe_last_change(const replication::State& state, replication::RepositoryId id) {
  std::string description = "no ref change within the retention period";
  replication::visit_ref_changes(state, id, 0, [&](const replication::RefChangeRecord& change) {
    description = fmt::format("last ref change {:%F %T} UTC, {} by {}",
                              fmt::gmtime(static_cast<time_t>(change.unix_time)),
                              escape_text(change.name), escape_text(change.author));
    return true;
  });
  return description;
}

bool has_segment_file(const Path& data_directory, replication::RepositoryId repository_id,
                      ByteView segment_id) {
  const storage::SegmentEnvironment environment{
      .directory = data_directory / "repositories" / std::to_string(repository_id) / "segments"};
  const auto id = storage::SegmentId::from_bytes(segment_id);
  return exists(environment.get_path(id, storage::SegmentPart::whole)) ||
         exists(environment.get_path(id, storage::SegmentPart::tail));
}

void print_absent_segments(const replication::IncompleteRepository& repository) {
  fmt::print(
      "\nRepository {} is unreadable without {} segments that this voter lacks. The first is\n"
      "  repositories/{}/segments/{}.segment\n",
      repository.record.name, repository.absent_segment_ids.size(), repository.record.id,
      encode_hex(repository.absent_segment_ids.front()));
  if (repository.complete_state) {
    fmt::print("If no other voter has them, --drop-absent-segments rolls it back to:\n  {}\n",
               describe_last_change(*repository.complete_state, repository.record.id));
  } else {
    fmt::print("If no other voter has them, restore it from a backup.\n");
  }
}

// The number orders voters as Raft does, by term first: a deposed leader can have more entries than
// a voter with later, committed ones. Terms restart in each history, so that goes before the term.
void print_log_position(const std::string& voter_name,
                        const replication::ClusterRecovery& recovery) {
  const replication::Sequence sequence = recovery.get_state().get_position().sequence;
  const uint64_t raft_term = recovery.get_replay_result().raft_term;
  const std::string digits =
      fmt::format("{}{:06}{:012}", replication::count_ancestors(sequence), raft_term, sequence);
  fmt::print("Voter {} has the log up to entry {} (Raft term {}, sequence {}):\n", voter_name,
             digits.substr(digits.find_first_not_of('0')),
             raft_term == 0 ? "unknown" : std::to_string(raft_term), sequence);
}

// Prints each loss that the operator can avoid. Returns an option that `options` lacks and that
// would accept one of them.
std::optional<std::string_view> report_avoidable_losses(
    const replication::ClusterRecovery& recovery, const replication::ReplicaOptions& replica,
    const RecoverOptions& options) {
  std::optional<std::string_view> missing_option;
  if (const Milliseconds retention = get_announced_retention(recovery.get_state());
      retention > replica.retention) {
    fmt::print(
        "\nThe cluster's retention is {0}, and this voter's is {1}. Older ref values and deleted\n"
        "repositories would expire at once. Set retention = \"{0}\" in {2} first.\n",
        format_duration(retention), format_duration(replica.retention), options.config_path);
    if (!options.may_shorten_retention) {
      missing_option = "--shorten-retention";
    }
  }
  if (recovery.get_replay_result().has_gap) {
    fmt::print(
        "\nThis voter's data is damaged: etcd has later log entries, but not those that lead to\n"
        "them from the stored state. Recover another voter if one remains.\n");
    if (!options.may_drop_entries_after_gap) {
      missing_option = "--drop-entries-after-gap";
    }
  }
  return missing_option;
}

// A clone's state has no URL of its original. If it has no other voter either, --replace would
// stop no voter.
void check_replacement_is_possible(const replication::State& state,
                                   const replication::Member& self) {
  const replication::Membership membership = get_membership(state);
  const std::vector<replication::Member> voters = membership.list_voters();
  if (has_recovery_time(membership) && list_replaced_voter_urls(state).empty() &&
      voters.size() == 1 && voters.front().url == self.url) {
    throw Error(ErrorCode::invalid_input,
                "nothing was changed; an earlier recovery made voter {} a clone, so --replace "
                "cannot stop the original's voters. Stop them yourself and give --clone, or "
                "recover a disk of the original with --replace",
                self.name);
  }
}

// Each earlier recovery of this disk's history has a token under that history's key prefix.
void supersede_stored_recoveries(replication::ClusterRecovery& recovery,
                                 const server::TierOptions& options) {
  if (options.url.empty() || get_tier(recovery.get_state()).round() == 0) {
    return;
  }
  try {
    server::Metrics metrics;
    server::S3Bucket bucket(options, metrics);
    for (const server::ForeignToken& token : read_foreign_tokens(bucket, recovery.get_state())) {
      recovery.supersede_membership(token.membership);
    }
  } catch (const Error& error) {
    fmt::print(
        "\nThe object store was not searched for earlier recoveries, so check the clock: {}\n",
        error.what());
  }
}

std::string describe_replacement(const replication::ClusterRecovery& recovery) {
  replication::State state = recovery.get_state();
  const bool has_object_store = get_tier(state).round() != 0;
  declare_replacement(state, recovery.get_replaced_membership());
  return fmt::format(kReplacementNotice, fmt::join(list_replaced_voter_urls(state), "\n  "),
                     has_object_store
                         ? "Its later voters learn of it only from the object store"
                         : "A cluster with none of them goes on, so stop its voters yourself");
}

}  // namespace

void recover_cluster(const RecoverOptions& options) {
  const server::NodeConfig config = server::load_node_config(options.config_path);
  replication::ClusterRecovery recovery(
      config.replica, std::bind_front(has_segment_file, config.replica.data_directory));
  const replication::State& state = recovery.get_state();
  if (options.is_declared_replacement) {
    check_replacement_is_possible(state, config.replica.self);
  }
  print_log_position(config.replica.self.name, recovery);
  for (const replication::RepositoryRecord& repository : list_repositories(state)) {
    fmt::print("  {}: {}\n", repository.name, describe_last_change(state, repository.id));
  }
  if (recovery.get_replay_result().raft_term == 0) {
    fmt::print("Without a term, compare this voter with the others by its sequence.\n");
  }
  std::ranges::for_each(recovery.get_incomplete_repositories(), print_absent_segments);
  const auto missing_option = report_avoidable_losses(recovery, config.replica, options);
  supersede_stored_recoveries(recovery, config.object_store);
  fmt::print("{}{}{}", options.is_declared_clone ? "" : describe_replacement(recovery),
             options.is_declared_replacement ? "" : kCloneNotice, kRisks);
  std::fflush(stdout);
  const bool has_kind = options.is_declared_clone || options.is_declared_replacement;
  if (!options.is_confirmed) {
    throw Error(ErrorCode::invalid_input,
                "nothing was changed; add --accept-data-loss{} to make {} the only voter",
                has_kind ? "" : ", and --replace or --clone,", config.replica.self.name);
  }
  if (!has_kind) {
    throw Error(ErrorCode::invalid_input,
                "nothing was changed; add --replace if the result takes the place of the old "
                "cluster, or --clone if it is a copy beside that");
  }
  if (missing_option) {
    throw Error(ErrorCode::invalid_input,
                "nothing was changed; avoid the loss as described above, or accept it with {}",
                *missing_option);
  }
  recovery.execute(options.drops_absent_segments, options.is_declared_clone
                                                      ? replication::RecoveryKind::clone
                                                      : replication::RecoveryKind::replacement);
  fmt::print("{}", kNextSteps);
}

}  // namespace weir::cli
