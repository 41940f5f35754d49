#include "replication/state/state.h"

namespace weir::replication {
namespace {

constexpr Table<LogPosition> kLogPosition{TableId::log_position};
constexpr Table<uint64_t> kLastId{TableId::last_id};
constexpr Table<FormatLevel> kFormatLevel{TableId::format_level};
constexpr Table<VoterChanges> kVoterChanges{TableId::voter_changes};

// Erases keys from `first_key` on, for as long as they satisfy `is_in_range`.
void erase_while(OrderedMap& map, ByteView first_key,
                 absl::FunctionRef<bool(ByteView)> is_in_range) {
  std::vector<Bytes> keys;
  map.scan(first_key, [&](ByteView key, ByteView /*value*/) {
    if (!is_in_range(key)) {
      return false;
    }
    keys.emplace_back(key);
    return true;
  });
  for (const Bytes& key : keys) {
    map.erase(key);
  }
}

}  // namespace

size_t State::count_prefix(ByteView prefix) const {
  size_t count = 0;
  map_.scan(prefix, [&](ByteView key, ByteView /*value*/) {
    const bool is_match = key.starts_with(prefix);
    count += is_match ? 1 : 0;
    return is_match;
  });
  return count;
}

void State::erase_prefix(ByteView prefix) {
  erase_while(map_, prefix, [&](ByteView key) { return key.starts_with(prefix); });
}

void State::erase_range(ByteView first_key, ByteView end_key) {
  erase_while(map_, first_key, [&](ByteView key) { return key < end_key; });
}

uint64_t State::allocate_id() {
  const uint64_t id = get_last_id() + 1;
  put(kLastId.make_key(), id);
  return id;
}

uint64_t State::get_last_id() const {
  return find(kLastId.make_key()).value_or(0);
}

void State::skip_ids_through(uint64_t id) {
  put(kLastId.make_key(), std::max(id, get_last_id()));
}

LogPosition State::get_position() const {
  return find(kLogPosition.make_key()).value_or(LogPosition{});
}

void State::set_position(const LogPosition& position) {
  put(kLogPosition.make_key(), position);
}

FormatLevel get_format_level(const State& state) {
  return state.find(kFormatLevel.make_key()).value_or(kFirstFormatLevel);
}

void put_format_level(State& state, FormatLevel level) {
  state.put(kFormatLevel.make_key(), level);
}

VoterChanges get_voter_changes(const State& state) {
  return state.find(kVoterChanges.make_key()).value_or(VoterChanges{});
}

void record_voter_change(State& state) {
  if (get_format_level(state) >= kVoterChangeFormatLevel) {
    state.put(kVoterChanges.make_key(),
              {get_voter_changes(state).count + 1, state.get_position().sequence + 1});
  }
}

}  // namespace weir::replication
