#include "server/tier/recovery_monitor.h"

#include <spdlog/spdlog.h>

#include "replication/model/history.h"
#include "util/outage.h"

namespace weir::server {
namespace {

// After a longer pause, or a longer outage of the store, the cluster may have been given up.
constexpr Milliseconds kMaxListingAge = 3 * RecoveryMonitor::kInterval;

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
  const Clock::time_point start_time = Clock::now();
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
    replica_.update_suspension(replacement->membership, describe_token(*replacement));
  } else if (foreign.is_complete) {
    replica_.update_suspension({}, "");
  }
  if (foreign.is_complete) {
    last_listing_time_ = start_time;
  }
}

bool RecoveryMonitor::is_clone(const ForeignToken& token) {
  const std::string key =
      fmt::format("clones/{}{:016x}", token.key_prefix, token.membership.version);
  const auto [entry, is_new] = evidence_.try_emplace(key, CloneEvidence::none);
  CloneEvidence& evidence = entry->second;
  if (is_new && is_witness()) {
    evidence = CloneEvidence::witnessed;
    spdlog::info("{} is taken for that of a clone, since this cluster is serving",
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

bool RecoveryMonitor::is_witness() {
  return last_listing_time_ && Clock::now() - *last_listing_time_ <= kMaxListingAge &&
         run_unless_unreadable([this] { replica_.read_current_state(); });
}

}  // namespace weir::server
