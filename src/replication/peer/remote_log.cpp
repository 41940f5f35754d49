#include "replication/peer/remote_log.h"

namespace weir::replication {
namespace {

// Time for a megabyte of entries on a slow link, on top of the long poll.
constexpr std::chrono::seconds kEntryTransferTimeout{10};

}  // namespace

// A random first voter spreads the edges over the voters.
RemoteLog::RemoteLog(PeerClient& peers) : peers_(peers), selection_(generate_nonce()) {}

template <typename Call>
typename Call::Response RemoteLog::call_selected_voter(const Call& call, Deadline deadline,
                                                       const std::stop_token& stop_token) {
  const std::vector<Member> voters = peers_.list_other_voters();
  std::unique_lock lock(mutex_);
  const uint64_t selection = selection_;
  std::stop_source selection_ended = selection_ended_;
  lock.unlock();

  const std::stop_callback forward_stop(stop_token, [&] { selection_ended.request_stop(); });
  try {
    return peers_.call(voters[selection % voters.size()], call, deadline,
                       selection_ended.get_token());
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::expired) {
      lock.lock();
      if (selection_ == selection) {
        ++selection_;
        selection_ended_ = std::stop_source();
      }
      lock.unlock();
      selection_ended.request_stop();
    }
    throw;
  }
}

void RemoteLog::append(ByteView entry, Deadline deadline, const std::stop_token& stop_token) {
  call_selected_voter(AppendCall{Bytes(entry)}, deadline, stop_token);
}

LogPosition RemoteLog::read_head(Deadline deadline, const std::stop_token& stop_token) {
  return call_selected_voter(ReadHeadCall{}, deadline, stop_token);
}

void RemoteLog::follow(const LogPosition& position, EntryVisitor visitor,
                       const std::stop_token& stop_token) {
  const Deadline deadline = get_deadline_after(kEntryPollTimeout + kEntryTransferTimeout);
  const std::vector<Bytes> entries =
      call_selected_voter(ReadEntriesCall{position}, deadline, stop_token);
  if (!entries.empty()) {
    visitor(entries);
  }
}

}  // namespace weir::replication
