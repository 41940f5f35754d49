#include "server/http/slot_scheduler.h"

#include "server/http/requester.h"
#include "util/replace_key.h"

namespace weir::server {

SlotScheduler::Decision SlotScheduler::add(RequestId id, const std::string& identity,
                                           const Arrival& arrival) {
  entries_.reserve(entries_.size() + 1);
  auto& owner = find_or_add_identity(identity);
  Entry& entry = entries_.try_emplace(id, Entry{&owner, arrival}).first->second;
  ++owner.second.request_count;
  if (has_free_slot() && !is_at_share(owner.second)) {
    occupy_slot(entry);
    return {.is_admitted = true};
  }
  const std::optional<RequestId> refused_id = choose_refused_request(id, entry);
  if (refused_id != id) {
    enqueue(id, entry);
  }
  return {.refused_id = refused_id};
}

std::optional<SlotScheduler::RequestId> SlotScheduler::admit_next() {
  if (waiters_.empty() || !has_free_slot()) {
    return std::nullopt;
  }
  const auto& [holder_count, order_key, identity] = *grant_order_.begin();
  if (is_at_share(*identity)) {
    return std::nullopt;
  }
  RequestId id = std::get<RequestId>(order_key);
  const auto [is_upload, oldest_id] = *arrival_order_.begin();
  if (++grant_count_ % kAgingInterval == 0 && !is_upload &&
      !is_at_share(entries_.at(oldest_id).owner->second)) {
    id = oldest_id;
  }
  Entry& entry = entries_.at(id);
  dequeue(id, entry);
  occupy_slot(entry);
  return id;
}

void SlotScheduler::remove(RequestId id) {
  const auto position = entries_.find(id);
  if (position == entries_.end()) {
    return;
  }
  const Entry entry = position->second;
  entries_.erase(position);
  Identity& identity = entry.owner->second;
  running_count_ -= entry.is_running ? 1 : 0;
  if (entry.state == State::queued) {
    dequeue(id, entry);
  } else if (entry.state == State::parked) {
    --parked_count_;
  } else {
    --holder_count_;
    --identity.holder_count;
  }
  update_keys(identity);
  if (--identity.request_count == 0) {
    grant_order_.erase(identity.grant_position);
    load_order_.erase(identity.load_position);
    identities_.erase(identities_.find(entry.owner->first));
  }
}

void SlotScheduler::set_running(RequestId id, bool is_running) {
  if (std::exchange(entries_.at(id).is_running, is_running) != is_running) {
    running_count_ = is_running ? running_count_ + 1 : running_count_ - 1;
  }
}

void SlotScheduler::try_park(RequestId id) {
  Entry& entry = entries_.at(id);
  if (entry.state == State::holding && parked_count_ < limits_.max_admitted_count) {
    entry.state = State::parked;
    ++parked_count_;
    --holder_count_;
    --entry.owner->second.holder_count;
    update_keys(entry.owner->second);
  }
}

bool SlotScheduler::are_slots_scarce() const {
  return holder_count_ >= get_identity_share(limits_.max_admitted_count);
}

size_t SlotScheduler::count_waiters_behind(RequestId id) const {
  const Entry& entry = entries_.at(id);
  const Identity& identity = entry.owner->second;
  if (entry.state != State::holding || waiters_.empty()) {
    return 0;
  }
  if (holder_count_ >= limits_.max_admitted_count &&
      !is_at_share(*std::get<const Identity*>(*grant_order_.begin()))) {
    return waiters_.size();
  }
  return is_at_share(identity) ? identity.waiters.size() : 0;
}

std::pair<const std::string, SlotScheduler::Identity>& SlotScheduler::find_or_add_identity(
    const std::string& name) {
  if (const auto position = identities_.find(name); position != identities_.end()) {
    return *position;
  }
  // Every allocation precedes the first change.
  std::set<GrantKey> grant_keys(std::initializer_list<GrantKey>{GrantKey()});
  std::set<LoadKey> load_keys(std::initializer_list<LoadKey>{LoadKey()});
  auto& owner = *identities_.try_emplace(name).first;
  Identity& identity = owner.second;
  identity.grant_position = grant_order_.insert(grant_keys.extract(GrantKey())).position;
  identity.load_position = load_order_.insert(load_keys.extract(LoadKey())).position;
  update_keys(identity);
  return owner;
}

bool SlotScheduler::has_free_slot() const {
  return running_count_ < running_limit_ && holder_count_ < limits_.max_admitted_count &&
         !is_paused_;
}

bool SlotScheduler::is_at_share(const Identity& identity) const {
  return identity.holder_count >= get_identity_share(limits_.max_admitted_count);
}

std::optional<SlotScheduler::RequestId> SlotScheduler::choose_refused_request(
    RequestId id, const Entry& entry) const {
  const Arrival& arrival = entry.arrival;
  const Identity& identity = entry.owner->second;
  if (!arrival.holds_thread || thread_waiter_count_ < limits_.max_queued_count) {
    return std::nullopt;
  }
  const auto& [waiter_count, last_waiter, loaded_identity] = *load_order_.rbegin();
  const auto [is_upload, candidate_id] = last_waiter;
  if (waiter_count > identity.thread_waiters.size() + 1 || (arrival.is_received && is_upload)) {
    if (is_upload || !entries_.at(candidate_id).arrival.has_keepalives) {
      return candidate_id;
    }
    const size_t overflow_count = std::max<size_t>(1, limits_.max_queued_count / 4);
    return thread_waiter_count_ < limits_.max_queued_count + overflow_count ? std::nullopt
                                                                            : std::optional(id);
  }
  if (arrival.has_stated_age && arrival.is_received && !identity.retrying_waiters.empty() &&
      *identity.retrying_waiters.rbegin() > make_order_key(id, arrival)) {
    return std::get<RequestId>(*identity.retrying_waiters.rbegin());
  }
  return id;
}

void SlotScheduler::enqueue(RequestId id, const Entry& entry) {
  const Arrival& arrival = entry.arrival;
  Identity& identity = entry.owner->second;
  waiters_.insert(make_order_key(id, arrival));
  arrival_order_.emplace(!arrival.is_received, id);
  identity.waiters.insert(make_order_key(id, arrival));
  if (arrival.holds_thread) {
    identity.thread_waiters.emplace(!arrival.is_received, id);
    ++thread_waiter_count_;
    if (arrival.can_retry && !arrival.has_keepalives) {
      identity.retrying_waiters.insert(make_order_key(id, arrival));
    }
  }
  update_keys(identity);
}

void SlotScheduler::dequeue(RequestId id, const Entry& entry) {
  const OrderKey order_key = make_order_key(id, entry.arrival);
  const ArrivalKey arrival_key(!entry.arrival.is_received, id);
  Identity& identity = entry.owner->second;
  waiters_.erase(order_key);
  arrival_order_.erase(arrival_key);
  identity.waiters.erase(order_key);
  identity.retrying_waiters.erase(order_key);
  thread_waiter_count_ -= identity.thread_waiters.erase(arrival_key);
}

void SlotScheduler::occupy_slot(Entry& entry) {
  entry.state = State::holding;
  entry.is_running = true;
  ++running_count_;
  ++holder_count_;
  ++entry.owner->second.holder_count;
  update_keys(entry.owner->second);
}

void SlotScheduler::update_keys(Identity& identity) {
  replace_key(grant_order_, identity.grant_position,
              identity.waiters.empty()
                  ? GrantKey(SIZE_MAX, {}, &identity)
                  : GrantKey(identity.holder_count, *identity.waiters.begin(), &identity));
  const std::set<ArrivalKey>& thread_waiters = identity.thread_waiters;
  replace_key(load_order_, identity.load_position,
              LoadKey(thread_waiters.size(),
                      thread_waiters.empty() ? ArrivalKey() : *thread_waiters.rbegin(), &identity));
}

}  // namespace weir::server
