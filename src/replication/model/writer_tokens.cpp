#include "replication/model/writer_tokens.h"

#include <algorithm>

#include "replication/model/retention.h"

namespace weir::replication {
namespace {

constexpr Table<std::vector<uint64_t>> kWriterTokens{TableId::writer_tokens};

}  // namespace

std::vector<uint64_t> list_writer_tokens(const State& state) {
  return state.find(kWriterTokens.make_key()).value_or(std::vector<uint64_t>());
}

Empty AddWriterToken::apply(State& state) const {
  std::vector<uint64_t> tokens = list_writer_tokens(state);
  const auto oldest_absent = std::ranges::find_if(tokens, [&](uint64_t token) {
    return std::ranges::count(arguments.stored_tokens(), token) == 0;
  });
  if (tokens.size() >= kMaxWriterTokenCount && oldest_absent != tokens.end()) {
    tokens.erase(oldest_absent);
  }
  tokens.push_back(arguments.token());
  state.put(kWriterTokens.make_key(), tokens);
  return {};
}

Empty RecordSecondWriter::apply(State& state) const {
  proto::Tier tier = get_tier(state);
  tier.set_has_second_writer(true);
  put_tier(state, tier);
  return {};
}

Empty AdoptObjects::apply(State& state) const {
  proto::Tier tier = get_tier(state);
  tier.set_has_second_writer(false);
  tier.set_first_owned_round(0);
  tier.set_adoption_clock_ms(get_retention_clock_ms(state));
  put_tier(state, tier);
  return {};
}

}  // namespace weir::replication
