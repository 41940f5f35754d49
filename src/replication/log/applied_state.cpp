#include "replication/log/applied_state.h"

#include "replication/log/log.h"
#include "replication/state/state_machine.h"

namespace weir::replication {
namespace {

constexpr uint64_t kMaxKeptBytes = 64 * kMebibyte;
constexpr uint64_t kMaxReturnedBytes = kMebibyte;

}  // namespace

AppliedState::AppliedState(State initial_state, size_t max_entry_count)
    : max_entry_count_(max_entry_count) {
  install(std::move(initial_state));
}

void AppliedState::apply(std::span<const Bytes> entries) {
  // `previous` also keeps the replaced state from being destroyed under the mutex.
  const StatePtr previous = get();
  auto state = std::make_shared<State>(*previous);
  for (const Bytes& entry : entries) {
    apply_entry(*state, entry);
  }
  {
    const std::scoped_lock lock(mutex_);
    position_ = state->get_position();
    state_ = std::move(state);
    for (const Bytes& entry : entries) {
      entries_.push_back(entry);
      entry_bytes_ += entry.size();
    }
    evict_entries();
  }
  changed_.notify_all();
}

void AppliedState::evict_entries() {
  while (entries_.size() > max_entry_count_ || entry_bytes_ > kMaxKeptBytes) {
    base_position_ = {base_position_.sequence + 1, compute_checksum(entries_.front())};
    entry_bytes_ -= entries_.front().size();
    entries_.pop_front();
  }
}

void AppliedState::install(State snapshot) {
  {
    const std::scoped_lock lock(mutex_);
    position_ = snapshot.get_position();
    base_position_ = position_;
    state_ = std::make_shared<const State>(std::move(snapshot));
    entries_.clear();
    entry_bytes_ = 0;
  }
  changed_.notify_all();
}

StatePtr AppliedState::get() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

StatePtr AppliedState::wait_for(Sequence sequence, Deadline deadline,
                                const std::stop_token& stop_token) const {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, stop_token, deadline,
                      [&] { return position_.sequence >= sequence || is_closed_; });
  return state_;
}

std::vector<Bytes> AppliedState::get_entries_after(const LogPosition& position) const {
  const std::scoped_lock lock(mutex_);
  check_not_diverged(position, position_);
  if (position.sequence < base_position_.sequence) {
    throw Error(ErrorCode::expired, "log entry {} is older than the oldest kept entry, {}",
                position.sequence + 1, base_position_.sequence + 1);
  }
  size_t index = position.sequence - base_position_.sequence;
  check_not_diverged(
      position, index == 0 ? base_position_
                           : LogPosition{position.sequence, compute_checksum(entries_[index - 1])});
  std::vector<Bytes> entries;
  for (uint64_t size_bytes = 0; index < entries_.size() && size_bytes < kMaxReturnedBytes;
       ++index) {
    entries.push_back(entries_[index]);
    size_bytes += entries.back().size();
  }
  return entries;
}

void AppliedState::close() {
  {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
  }
  changed_.notify_all();
}

bool AppliedState::is_closed() const {
  const std::scoped_lock lock(mutex_);
  return is_closed_;
}

}  // namespace weir::replication
