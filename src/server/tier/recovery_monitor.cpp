#include "server/tier/recovery_monitor.h"

#include <spdlog/spdlog.h>

#include "replication/model/history.h"
#include "util/outage.h"

namespace weir::server {
namespace {

std::string describe_token(const ForeignToken& token) {
  return fmt::format("object {} of the object store", token.key);
}

bool has_object(Bucket& bucket, const std::string& key) {
  bool is_listed = false;
  bucket.list_objects(key, [&](std::string_view /*key*/) { is_listed = true; });
  return is_listed;
}

}  // namespace

void RecoveryMonitor::inspect_tokens() {
  const int64_t start_time = get_unix_time();
  const replication::StatePtr state = replica_.get_state();
  const ForeignTokens foreign = read_foreign_tokens(bucket_, *state);
  for (const ForeignToken& token : foreign.tokens) {
    if (token.claim != ReplacementClaim::presumed) {
      replica_.inspect_foreign_membership(token.membership, describe_token(token));
    }
  }
  const ForeignToken* replacement = nullptr;
  for (const ForeignToken& token : foreign.tokens) {
    if (token.claim == ReplacementClaim::presumed &&
        count_recoveries(token.membership) > count_recoveries(get_membership(*state)) &&
        !is_clone(token)) {
      replacement = &token;
    }
  }
  if (replacement != nullptr) {
    quorum_tracker_.record_replacement();
    replica_.update_suspension(replacement->membership, describe_token(*replacement));
  } else if (foreign.is_complete) {
    replica_.update_suspension({}, "");
    quorum_tracker_.record_listing(start_time);
  }
}

bool RecoveryMonitor::is_clone(const ForeignToken& token) {
  const std::string key =
      fmt::format("clones/{}{:016x}", token.key_prefix, token.membership.version);
  const auto [entry, is_new] = evidence_.try_emplace(key, CloneEvidence::none);
  CloneEvidence& evidence = entry->second;
  if (is_new && is_witness(token)) {
    evidence = CloneEvidence::witnessed;
    spdlog::info(
        "{} is taken for that of a clone, since this cluster has served after that recovery",
        describe_token(token));
  }
  if (evidence == CloneEvidence::witnessed) {
    bucket_.put_bytes(key, token.key);
    evidence = CloneEvidence::recorded;
  } else if (evidence == CloneEvidence::none && has_object(bucket_, key)) {
    evidence = CloneEvidence::recorded;
  }
  return evidence == CloneEvidence::recorded;
}

bool RecoveryMonitor::is_witness(const ForeignToken& token) {
  const int64_t recovery_time = get_recovery_unix_time(token.membership);
  return quorum_tracker_.had_quorum_after(recovery_time) ||
         (quorum_tracker_.has_continuous_quorum(recovery_time) &&
          run_unless_unreadable([this] { replica_.read_current_state(); }));
}

}  // namespace weir::server
