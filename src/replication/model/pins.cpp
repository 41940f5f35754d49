#include "replication/model/pins.h"

#include "replication/model/format_level.h"
#include "replication/model/retention.h"
#include "util/text.h"

namespace weir::replication {
namespace {

// By owner, then object id. The owner is serialized, so its length prefix delimits it.
constexpr RepositoryTable<Pin> kPins{TableId::pins};
// Follows the object id in the key of a released pin. An owner has at most one pin of an object.
constexpr ByteView kReleasedKeySuffix = "released";
// The retention clock at the last RemovePins.
constexpr RepositoryTable<uint64_t> kLastRemovalClockMs{TableId::last_pin_removal_clock};
constexpr FormatLevel kRemovalClockFormatLevel = 4;
constexpr RepositoryTable<uint64_t> kRemovalCount{TableId::pin_removal_count};
constexpr Milliseconds kRecentRemovalPeriod = std::chrono::hours(24);

Key<Pin> make_pin_key(RepositoryId repository_id, const std::string& owner,
                      const git::ObjectId& object_id) {
  return kPins.make_key(repository_id, serialize(owner), object_id.get_bytes());
}

Key<Pin> make_released_pin_key(RepositoryId repository_id, const std::string& owner,
                               const git::ObjectId& object_id) {
  return {make_pin_key(repository_id, owner, object_id).bytes + Bytes(kReleasedKeySuffix)};
}

// Erases the pin, whether it is released or not.
void erase_pin(State& state, RepositoryId repository_id, const std::string& owner,
               const git::ObjectId& object_id) {
  state.erase(make_pin_key(repository_id, owner, object_id));
  state.erase(make_released_pin_key(repository_id, owner, object_id));
}

size_t count_pins(const State& state, RepositoryId repository_id, const std::string& owner,
                  bool is_released) {
  size_t count = 0;
  state.scan(kPins.make_key(repository_id, serialize(owner)),
             [&](ByteView key_suffix, const Pin& pin) {
               count += (key_suffix != pin.object_id.get_bytes()) == is_released ? 1 : 0;
             });
  return count;
}

void record_pin_removal(State& state, RepositoryId repository_id) {
  if (!find_repository(state, repository_id)) {
    return;
  }
  if (get_format_level(state) >= kRemovalClockFormatLevel) {
    state.put(kLastRemovalClockMs.make_key(repository_id), get_retention_clock_ms(state));
  }
  if (get_format_level(state) >= RenewCheckedPins::kFormatLevel) {
    state.put(kRemovalCount.make_key(repository_id),
              get_pin_removal_count(state, repository_id) + 1);
  }
}

}  // namespace

std::vector<Pin> list_pins(const State& state, RepositoryId repository_id) {
  return state.list(kPins.make_key(repository_id));
}

std::vector<Pin> list_pins(const State& state, RepositoryId repository_id, std::string_view owner) {
  return state.list(kPins.make_key(repository_id, serialize(std::string(owner))));
}

std::vector<Pin> list_matching_pins(const State& state, const proto::PinFilter& filter) {
  std::vector<Pin> pins = list_pins(state, filter.repository_id());
  std::erase_if(pins, [&](const Pin& pin) {
    return (filter.has_owner() && pin.owner != filter.owner()) ||
           (filter.has_object_id() && pin.object_id.get_bytes() != filter.object_id());
  });
  return pins;
}

uint64_t get_pin_removal_count(const State& state, RepositoryId repository_id) {
  return state.find(kRemovalCount.make_key(repository_id)).value_or(0);
}

bool has_recent_pin_removal(const State& state, RepositoryId repository_id) {
  const std::optional<uint64_t> removal_ms =
      state.find(kLastRemovalClockMs.make_key(repository_id));
  const uint64_t clock_ms = get_retention_clock_ms(state);
  // A restored repository may have a value from another cluster's clock.
  return removal_ms && *removal_ms <= clock_ms &&
         Milliseconds(clock_ms - *removal_ms) < kRecentRemovalPeriod;
}

void erase_expired_pins(State& state, RepositoryId repository_id, uint64_t cutoff_clock_ms) {
  for (const Pin& pin : list_pins(state, repository_id)) {
    if (pin.renewal_clock_ms < cutoff_clock_ms) {
      erase_pin(state, repository_id, pin.owner, pin.object_id);
    }
  }
}

Empty RenewPins::apply(State& state) const {
  get_repository(state, repository_id).check_epoch(epoch);
  const uint64_t clock_ms = get_retention_clock_ms(state);
  for (const git::ObjectId& object_id : object_ids) {
    state.erase(make_released_pin_key(repository_id, owner, object_id));
    state.put(make_pin_key(repository_id, owner, object_id), Pin{owner, object_id, clock_ms});
  }
  const size_t pin_count = count_pins(state, repository_id, owner, /*is_released=*/false);
  if (pin_count > kMaxPinsPerOwner) {
    throw Error(ErrorCode::limit_exceeded, "{} would hold {} pins, and the limit is {}",
                quote_text(owner), pin_count, kMaxPinsPerOwner);
  }
  return {};
}

Empty RenewCheckedPins::apply(State& state) const {
  if (get_pin_removal_count(state, arguments.repository_id()) != arguments.removal_count()) {
    throw Error(ErrorCode::conflict, "an administrator has removed pins during the request");
  }
  RenewPins renewal{arguments.repository_id(), arguments.epoch(), arguments.owner()};
  for (const Bytes& id_bytes : arguments.object_ids()) {
    renewal.object_ids.push_back(git::ObjectId::from_bytes(id_bytes));
  }
  return renewal.apply(state);
}

Empty ReleasePins::apply(State& state) const {
  const RepositoryId repository_id = arguments.repository_id();
  const std::string& owner = arguments.owner();
  for (const Bytes& id_bytes : arguments.object_ids()) {
    const auto object_id = git::ObjectId::from_bytes(id_bytes);
    if (const std::optional<Pin> pin = state.find(make_pin_key(repository_id, owner, object_id))) {
      state.erase(make_pin_key(repository_id, owner, object_id));
      state.put(make_released_pin_key(repository_id, owner, object_id), *pin);
    }
  }
  const size_t pin_count = count_pins(state, repository_id, owner, /*is_released=*/true);
  if (pin_count > kMaxReleasedPinsPerOwner) {
    throw Error(ErrorCode::limit_exceeded,
                "{} would have {} removed pins that have yet to expire, and the limit is {}",
                quote_text(owner), pin_count, kMaxReleasedPinsPerOwner);
  }
  return {};
}

Empty RemovePins::apply(State& state) const {
  for (const git::ObjectId& object_id : object_ids) {
    erase_pin(state, repository_id, owner, object_id);
  }
  record_pin_removal(state, repository_id);
  return {};
}

Empty RemoveMatchingPins::apply(State& state) const {
  for (const Pin& pin : list_matching_pins(state, arguments)) {
    erase_pin(state, arguments.repository_id(), pin.owner, pin.object_id);
  }
  record_pin_removal(state, arguments.repository_id());
  return {};
}

}  // namespace weir::replication
