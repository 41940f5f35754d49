#include "server/tier/writer_fence.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "platform/random.h"
#include "replication/model/writer_tokens.h"
#include "server/tier/segment_objects.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr size_t kMaxTokenBytes = 256 * kKibibyte;
// A claim is a member with no name and one of these as its URL. Release 0.3.0 ignores an edge.
// Only releases 0.4.0 and 0.5.0 read a presumed claim, which keeps their old voters suspended.
constexpr std::string_view kDeclaredClaimUrl = "replaces";
constexpr std::string_view kPresumedClaimUrl = "may-replace";

std::string make_token_prefix(std::string_view key_prefix) {
  return fmt::format("writers/{}", key_prefix);
}

std::string make_token_key(std::string_view key_prefix, uint64_t token) {
  return fmt::format("{}{:016x}", make_token_prefix(key_prefix), token);
}

// The key prefixes of this cluster and of those that it has replaced, but not of a clone's
// original.
std::vector<std::string> list_ancestor_key_prefixes(const replication::State& state) {
  return list_key_prefixes(state, get_clone_round(state));
}

std::optional<replication::ReplacedHistory> find_replaced_history(const replication::State& state,
                                                                  std::string_view key_prefix) {
  for (replication::ReplacedHistory& history : list_replaced_histories(state)) {
    if (key_prefix.starts_with(encode_hex(history.cluster_id))) {
      return std::move(history);
    }
  }
  return std::nullopt;
}

// The voters with one of the URLs in a token stop if its history is later than theirs.
Bytes make_token_content(const replication::State& state, const std::string& key_prefix) {
  replication::Membership membership;
  if (std::ranges::count(list_ancestor_key_prefixes(state), key_prefix) > 0) {
    membership = get_membership(state);
    for (std::string& url : list_replaced_voter_urls(state)) {
      membership.members.push_back({.url = std::move(url)});
    }
  }
  if (const auto history = find_replaced_history(state, key_prefix)) {
    membership.version = history->presumed_version.value_or(membership.version);
    membership.members.push_back(
        {.role = replication::Role::edge,
         .url = std::string(history->is_declared ? kDeclaredClaimUrl : kPresumedClaimUrl)});
  }
  return replication::wrap_in_envelope(replication::serialize(membership));
}

// Returns nullopt if the store does not supply the token, or if it is damaged.
std::optional<replication::Membership> read_token_membership(Bucket& bucket,
                                                             const std::string& key) {
  Bytes content(kMaxTokenBytes, '\0');
  try {
    content.resize(read_fully(*bucket.open_object(key, 0, content.size()), content));
    return replication::deserialize<replication::Membership>(
        replication::unwrap_envelope(content, "writer token"));
  } catch (const Error& error) {
    spdlog::debug("writer token {} has no readable membership: {}", key, error.what());
    return std::nullopt;
  }
}

void add_foreign_tokens(Bucket& bucket, const replication::State& state,
                        const std::string& key_prefix, std::vector<ForeignToken>& tokens) {
  std::set<std::string> keys;
  bucket.list_objects(make_token_prefix(key_prefix),
                      [&](std::string_view key) { keys.emplace(key); });
  for (const uint64_t token : list_writer_tokens(state)) {
    keys.erase(make_token_key(key_prefix, token));
  }
  const bool is_current = key_prefix == list_key_prefixes(state).back();
  // A cluster that release 0.3.0 has recovered may be a clone of the history of its other prefixes.
  const bool continues_history = is_current || find_replaced_history(state, key_prefix);
  for (const std::string& key : keys) {
    std::optional<replication::Membership> membership = read_token_membership(bucket, key);
    // An inherited prefix also has the tokens of abandoned histories. A count of recoveries, which
    // release 0.3.0 wrote, does not show whether such a history is later than this one.
    if (!membership || (!is_current && !has_recovery_time(*membership))) {
      continue;
    }
    if (continues_history &&
        std::ranges::count(membership->members, kDeclaredClaimUrl, &replication::Member::url) > 0) {
      for (const replication::Member& voter : get_membership(state).list_voters()) {
        membership->members.push_back({.url = voter.url});
      }
    }
    tokens.push_back({key, std::move(*membership)});
  }
}

struct StoredTokens {
  std::vector<uint64_t> own_tokens;  // Newest first.
  std::set<std::string> foreign_keys;
};

StoredTokens list_stored_tokens(Bucket& bucket, replication::ReplicatedLog& log,
                                std::string_view key_prefix) {
  StoredTokens stored;
  bucket.list_objects(make_token_prefix(key_prefix),
                      [&](std::string_view key) { stored.foreign_keys.emplace(key); });
  // The barrier follows the listing, so the state has each listed token of this cluster.
  const std::vector<uint64_t> tokens = list_writer_tokens(*log.read_current_state());
  for (const uint64_t token : tokens | std::views::reverse) {
    if (stored.foreign_keys.erase(make_token_key(key_prefix, token)) > 0) {
      stored.own_tokens.push_back(token);
    }
  }
  return stored;
}

// Records a second writer if there is a foreign token for owned objects, and deletes this cluster's
// tokens except the newest. Returns that one, unless none is stored.
std::optional<uint64_t> inspect_tokens(Bucket& bucket, replication::ReplicatedLog& log,
                                       std::string_view key_prefix) {
  const uint64_t adoption_clock_ms = get_tier(*log.get_state()).adoption_clock_ms();
  const StoredTokens stored = list_stored_tokens(bucket, log, key_prefix);
  const replication::StatePtr state = log.get_state();
  const proto::Tier tier = get_tier(*state);
  // An adoption during the listing may have deleted the foreign tokens that it shows.
  if (tier.adoption_clock_ms() != adoption_clock_ms) {
    return inspect_tokens(bucket, log, key_prefix);
  }
  const bool is_owned =
      std::ranges::count(list_key_prefixes(*state, tier.first_owned_round()), key_prefix) > 0;
  if (is_owned && !stored.foreign_keys.empty() && !tier.has_second_writer()) {
    spdlog::error("deletion from the object store stops: another cluster has written object {}",
                  *stored.foreign_keys.begin());
    log.submit(replication::RecordSecondWriter{});
  }
  for (const uint64_t token : stored.own_tokens | std::views::drop(1)) {
    bucket.delete_object(make_token_key(key_prefix, token));
  }
  return stored.own_tokens.empty() ? std::nullopt : std::optional(stored.own_tokens.front());
}

}  // namespace

bool check_sole_writer(Bucket& bucket, replication::ReplicatedLog& log) {
  const replication::StatePtr state = log.read_current_state();
  if (get_format_level(*state) < replication::kHistoryFormatLevel) {
    return true;
  }
  const std::vector<std::string> key_prefixes = list_key_prefixes(*state);
  replication::AddWriterToken command;
  command.arguments.set_token(generate_nonce());
  for (const std::string& key_prefix : key_prefixes) {
    if (const std::optional<uint64_t> token = inspect_tokens(bucket, log, key_prefix)) {
      command.arguments.add_stored_tokens(*token);
    }
  }
  log.submit(command);
  for (const std::string& key_prefix : key_prefixes) {
    const std::string key = make_token_key(key_prefix, command.arguments.token());
    bucket.put_bytes(key, make_token_content(*state, key_prefix));
    inspect_tokens(bucket, log, key_prefix);
  }
  return !get_tier(*log.get_state()).has_second_writer();
}

std::vector<ForeignToken> read_foreign_tokens(Bucket& bucket, const replication::State& state) {
  std::vector<ForeignToken> tokens;
  // The recovery of an old image writes only under the prefixes that the image knows.
  for (const std::string& key_prefix : list_ancestor_key_prefixes(state)) {
    add_foreign_tokens(bucket, state, key_prefix, tokens);
  }
  return tokens;
}

void adopt_objects(Bucket& bucket, replication::ReplicatedLog& log) {
  log.require_format_level(replication::kHistoryFormatLevel, "the adoption of objects");
  for (const std::string& key_prefix : list_key_prefixes(*log.read_current_state())) {
    for (const std::string& key : list_stored_tokens(bucket, log, key_prefix).foreign_keys) {
      bucket.delete_object(key);
    }
  }
  log.submit(replication::AdoptObjects{});
}

}  // namespace weir::server
