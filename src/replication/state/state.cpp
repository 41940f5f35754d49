#include "replication/state/state.h"

namespace weir::replication {
namespace {

constexpr Table<LogPosition> kLogPosition{TableId::log_position};
constexpr Table<uint64_t> kLastId{TableId::last_id};

}  // namespace

void State::erase_prefix(ByteView prefix) {
  std::vector<Bytes> keys;
  map_.scan(prefix, [&](ByteView key, ByteView /*value*/) {
    if (!key.starts_with(prefix)) {
      return false;
    }
    keys.emplace_back(key);
    return true;
  });
  for (const Bytes& key : keys) {
    map_.erase(key);
  }
}

uint64_t State::allocate_id() {
  const uint64_t id = find(kLastId.make_key()).value_or(0) + 1;
  put(kLastId.make_key(), id);
  return id;
}

LogPosition State::get_position() const {
  return find(kLogPosition.make_key()).value_or(LogPosition{});
}

void State::set_position(const LogPosition& position) {
  put(kLogPosition.make_key(), position);
}

}  // namespace weir::replication
