#include "replication/model/pins.h"

#include "replication/model/retention.h"
#include "util/text.h"

namespace weir::replication {
namespace {

// By owner, then object id. The owner is serialized, so its length prefix delimits it.
constexpr RepositoryTable<Pin> kPins{TableId::pins};

Key<Pin> make_pin_key(RepositoryId repository_id, const std::string& owner,
                      const git::ObjectId& object_id) {
  return kPins.make_key(repository_id, serialize(owner), object_id.get_bytes());
}

}  // namespace

std::vector<Pin> list_pins(const State& state, RepositoryId repository_id) {
  return state.list(kPins.make_key(repository_id));
}

std::vector<Pin> list_pins(const State& state, RepositoryId repository_id, std::string_view owner) {
  return state.list(kPins.make_key(repository_id, serialize(std::string(owner))));
}

void erase_expired_pins(State& state, RepositoryId repository_id, uint64_t cutoff_clock_ms) {
  for (const Pin& pin : list_pins(state, repository_id)) {
    if (pin.renewal_clock_ms < cutoff_clock_ms) {
      state.erase(make_pin_key(repository_id, pin.owner, pin.object_id));
    }
  }
}

Empty RenewPins::apply(State& state) const {
  get_repository(state, repository_id).check_epoch(epoch);
  const uint64_t clock_ms = get_retention_clock_ms(state);
  for (const git::ObjectId& object_id : object_ids) {
    state.put(make_pin_key(repository_id, owner, object_id), Pin{owner, object_id, clock_ms});
  }
  const size_t pin_count = list_pins(state, repository_id, owner).size();
  if (pin_count > kMaxPinsPerOwner) {
    throw Error(ErrorCode::limit_exceeded, "{} would hold {} pins, and the limit is {}",
                quote_text(owner), pin_count, kMaxPinsPerOwner);
  }
  return {};
}

Empty RemovePins::apply(State& state) const {
  for (const git::ObjectId& object_id : object_ids) {
    state.erase(make_pin_key(repository_id, owner, object_id));
  }
  return {};
}

}  // namespace weir::replication
