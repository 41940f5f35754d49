#include "server/tier/recovery_monitor.h"

#include <spdlog/spdlog.h>

#include "replication/model/history.h"
#include "util/unix_time.h"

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
  const uint64_t start_unix_time_ms = get_unix_time_ms();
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
    listing_unix_time_ms_ = 0;
    replica_.update_suspension(replacement->membership, describe_token(*replacement));
  } else if (foreign.is_complete) {
    replica_.update_suspension({}, "");
    listing_unix_time_ms_ = start_unix_time_ms;
  }
}

bool RecoveryMonitor::is_clone(const ForeignToken& token) {
  const std::string key =
      fmt::format("clones/{}{:016x}", token.key_prefix, token.membership.version);
  if (clone_record_keys_.contains(key)) {
    return true;
  }
  if (is_witness(token)) {
    bucket_.put_bytes(key, token.key);
    spdlog::info(
        "{} is taken for that of a clone, since this cluster has served after that recovery",
        describe_token(token));
  } else if (!has_object(bucket_, key)) {
    return false;
  }
  clone_record_keys_.insert(key);
  return true;
}

bool RecoveryMonitor::is_witness(const ForeignToken& token) {
  const uint64_t now_ms = get_unix_time_ms();
  if (token.window && token.window->end_unix_time_ms <= now_ms) {
    return has_quorum_interval(token.window->end_unix_time_ms, token.window->start_unix_time_ms);
  }
  // The window is unknown, or its clock is ahead. Most tokens appear just after its end.
  return has_quorum_interval(listing_unix_time_ms_, now_ms);
}

bool RecoveryMonitor::has_quorum_interval(uint64_t max_start_ms, uint64_t min_end_ms) {
  if (!quorum_tracker_.has_interval(max_start_ms, min_end_ms) &&
      quorum_tracker_.has_open_interval(max_start_ms)) {
    quorum_tracker_.sample_quorum();
  }
  return quorum_tracker_.has_interval(max_start_ms, min_end_ms);
}

}  // namespace weir::server
