#include "replication/log/applied_state.h"

#include "replication/log/log.h"
#include "replication/state/state_machine.h"

namespace weir::replication {
namespace {

constexpr uint64_t kMaxKeptBytes = 64 * kMebibyte;
constexpr uint64_t kMaxReturnedBytes = kMebibyte;
// All of them fit into one peer call.
constexpr size_t kMaxChecksumCount = 65'536;

}  // namespace

AppliedState::AppliedState(State initial_state, size_t max_entry_count)
    : max_entry_count_(max_entry_count) {
  install(std::move(initial_state));
}

StatePtr AppliedState::stage(std::span<const Bytes> entries) {
  // `previous` also keeps the replaced state from being destroyed under the mutex.
  const StatePtr previous = get_staged();
  auto state = std::make_shared<State>(*previous);
  std::vector<uint64_t> checksums;
  for (const Bytes& entry : entries) {
    apply_entry(*state, entry);
    checksums.push_back(state->get_position().entry_checksum);
  }
  const LogPosition position = state->get_position();
  {
    const std::scoped_lock lock(mutex_);
    // An insertion at the end of a deque has no effect if it throws.
    checksums_.insert(checksums_.end(), checksums.begin(), checksums.end());
    try {
      entries_.insert(entries_.end(), entries.begin(), entries.end());
    } catch (const std::bad_alloc&) {
      checksums_.resize(checksums_.size() - checksums.size());
      throw;
    }
    staged_position_ = position;
    staged_state_ = state;
    for (const Bytes& entry : entries) {
      entry_bytes_ += entry.size();
    }
    evict_entries();
  }
  staged_.notify_all();
  return state;
}

void AppliedState::publish(StatePtr state) {
  const LogPosition position = state->get_position();
  {
    const std::scoped_lock lock(mutex_);
    if (position.sequence <= position_.sequence ||
        find_checksum(position.sequence) != position.entry_checksum) {
      return;
    }
    position_ = position;
    state_.swap(state);
    evict_entries();
  }
  changed_.notify_all();
}

void AppliedState::discard_staged() {
  const StatePtr previous = get_staged();
  const std::scoped_lock lock(mutex_);
  const size_t discarded_count = staged_position_.sequence - position_.sequence;
  checksums_.resize(checksums_.size() - std::min(discarded_count, checksums_.size() - 1));
  checksums_.back() = position_.entry_checksum;
  for (size_t count = std::min(discarded_count, entries_.size()); count > 0; --count) {
    entry_bytes_ -= entries_.back().size();
    entries_.pop_back();
  }
  if (entries_.empty()) {
    base_position_ = position_;
  }
  staged_position_ = position_;
  staged_state_ = state_;
  ++discard_count_;
}

std::optional<uint64_t> AppliedState::find_checksum(Sequence sequence) const {
  if (sequence > staged_position_.sequence ||
      staged_position_.sequence - sequence >= checksums_.size()) {
    return std::nullopt;
  }
  return checksums_[checksums_.size() - 1 - (staged_position_.sequence - sequence)];
}

void AppliedState::evict_entries() {
  while ((position_.sequence > base_position_.sequence &&
          position_.sequence - base_position_.sequence > max_entry_count_) ||
         entry_bytes_ > kMaxKeptBytes) {
    base_position_ = {base_position_.sequence + 1, compute_checksum(entries_.front())};
    entry_bytes_ -= entries_.front().size();
    entries_.pop_front();
  }
  while (checksums_.size() > kMaxChecksumCount) {
    checksums_.pop_front();
  }
}

void AppliedState::install(State snapshot) {
  const LogPosition position = snapshot.get_position();
  const auto state = std::make_shared<const State>(std::move(snapshot));
  std::deque<uint64_t> checksums = {position.entry_checksum};
  {
    const std::scoped_lock lock(mutex_);
    // Staged entries may have been published while the snapshot was on its way.
    if (state_ && position.sequence <= position_.sequence) {
      return;
    }
    position_ = position;
    staged_position_ = position;
    base_position_ = position;
    state_ = state;
    staged_state_ = state;
    checksums_.swap(checksums);
    entries_.clear();
    entry_bytes_ = 0;
    ++discard_count_;
  }
  changed_.notify_all();
  staged_.notify_all();
}

StatePtr AppliedState::get() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

StatePtr AppliedState::get_staged() const {
  const std::scoped_lock lock(mutex_);
  return staged_state_;
}

AppliedView AppliedState::get_view() const {
  const std::scoped_lock lock(mutex_);
  return {state_, staged_state_, discard_count_};
}

std::optional<StagedState> AppliedState::wait_for_staged_state(
    const std::stop_token& stop_token) const {
  std::unique_lock lock(mutex_);
  if (!staged_.wait(lock, stop_token, [&] { return staged_position_ != position_; })) {
    return std::nullopt;
  }
  const auto count = static_cast<ptrdiff_t>(
      std::min<size_t>(staged_position_.sequence - position_.sequence + 1, checksums_.size()));
  return StagedState{staged_state_,
                     {staged_position_.sequence, {checksums_.end() - count, checksums_.end()}}};
}

void AppliedState::wait_for_same_entries(const EntryChecksums& entries, Deadline deadline,
                                         const std::stop_token& stop_token) const {
  std::unique_lock lock(mutex_);
  const auto is_staged = [&] { return staged_position_.sequence >= entries.last_sequence; };
  staged_.wait_until(lock, stop_token, deadline, [&] { return is_staged() || is_closed_; });
  if (!find_checksum(entries.last_sequence)) {
    throw Error(is_staged() ? ErrorCode::expired : ErrorCode::unavailable,
                "cannot compare log entry {}: this node has received entry {}",
                entries.last_sequence, staged_position_.sequence);
  }
  Sequence sequence = entries.last_sequence + 1 - entries.checksums.size();
  for (const uint64_t checksum : entries.checksums) {
    check_not_diverged({sequence, checksum},
                       {sequence, find_checksum(sequence).value_or(checksum)});
    ++sequence;
  }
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
  const size_t end_index = position_.sequence - base_position_.sequence;
  for (uint64_t size_bytes = 0; index < end_index && size_bytes < kMaxReturnedBytes; ++index) {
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
  staged_.notify_all();
}

bool AppliedState::is_closed() const {
  const std::scoped_lock lock(mutex_);
  return is_closed_;
}

}  // namespace weir::replication
