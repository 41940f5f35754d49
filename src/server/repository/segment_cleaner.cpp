#include "server/repository/segment_cleaner.h"

#include <spdlog/spdlog.h>

#include <set>

#include "server/peer/segment_protocol.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;
using storage::SegmentId;

constexpr Milliseconds kCleanInterval = 1s;
// The directory is listed at each new epoch, and this often for files that arrived late.
constexpr Milliseconds kScanInterval = 10min;
constexpr Milliseconds kPeerTimeout = 2s;
// No response is expected to last longer, so a node that borrows for longer is not waited for.
constexpr Milliseconds kMaxBorrowDuration = 24h;

// How long a node that does not answer is assumed to have readers.
Milliseconds get_silent_peer_grace(Milliseconds retention) {
  return std::clamp<Milliseconds>(retention / 10, 2s, 10min);
}

struct BorrowReport {
  std::set<SegmentId> borrowed_ids;
  bool has_silent_peer = false;
};

BorrowReport ask_borrowers(Services& services, replication::RepositoryId repository_id,
                           ByteView encoded_ids) {
  std::vector<Peer> peers = services.replica.get_membership().members;
  std::erase_if(peers,
                [&](const Peer& peer) { return peer.name == services.peers.get_self().name; });
  BorrowReport report;
  std::mutex report_mutex;
  run_on_threads(peers.size(), peers.size(), [&](size_t index) {
    net::ClientRequest request = services.peers.make_request(
        peers[index], "POST", make_borrowed_segments_target(repository_id));
    request.body = encoded_ids;
    request.deadline = get_deadline_after(kPeerTimeout);
    try {
      const auto ids = decode_segment_ids(services.peers.send(peers[index], request).body);
      const std::scoped_lock lock(report_mutex);
      report.borrowed_ids.insert(ids.begin(), ids.end());
    } catch (const Error&) {
      const std::scoped_lock lock(report_mutex);
      report.has_silent_peer = true;
    }
  });
  return report;
}

// A file whose table is unreadable has no known epoch, and is kept.
std::vector<SegmentId> list_abandoned_segments(storage::SegmentStore& store,
                                               const replication::State& state,
                                               const replication::Repository& record) {
  std::vector<SegmentId> ids;
  for (const storage::StoredSegment& file : store.list_segments()) {
    if (find_segment(state, record.id, file.id.get_bytes())) {
      continue;
    }
    const storage::SegmentPointer segment = store.find_segments({&file.id, 1}).front();
    if (segment &&
        is_segment_abandoned(state, record, file.id.get_bytes(), segment->get_info().epoch)) {
      ids.push_back(file.id);
    }
  }
  return ids;
}

}  // namespace

SegmentCleaner::SegmentCleaner(Services& services)
    : services_(services),
      removed_count_(services.metrics.add_counter("weir_removed_segments_total",
                                                  "Segment files that this node deleted")),
      task_("segment cleanup", kCleanInterval,
            [this](const auto& stop_token) { clean_repositories(stop_token); }) {}

void SegmentCleaner::clean_repositories(const std::stop_token& stop_token) {
  for (const RepositoryPointer& repository : services_.repositories.list_repositories()) {
    if (stop_token.stop_requested()) {
      return;
    }
    RepositoryProgress& progress = progress_[repository->get_id()];
    try {
      find_unneeded_segments(*repository, progress);
      if (!progress.unneeded_since.empty()) {
        remove_unneeded_segments(*repository, progress);
      }
    } catch (const Error& error) {
      spdlog::warn("cleanup of repository {} failed: {}", repository->get_name(), error.what());
    }
  }
  const replication::StatePtr state = services_.replica.get_state();
  std::erase_if(progress_,
                [&](const auto& entry) { return !find_repository(*state, entry.first); });
}

void SegmentCleaner::find_unneeded_segments(Repository& repository, RepositoryProgress& progress) {
  for (const SegmentId& id : repository.take_retired_segments()) {
    progress.unneeded_since.emplace(id, Clock::now());
  }
  const replication::StatePtr state = services_.replica.get_state();
  const replication::Repository record = get_repository(*state, repository.get_id());
  if (record.epoch == progress.scanned_epoch && Clock::now() < progress.next_scan) {
    return;
  }
  for (const auto& id : list_abandoned_segments(repository.get_segment_store(), *state, record)) {
    progress.unneeded_since.emplace(id, Clock::now());
  }
  progress.scanned_epoch = record.epoch;
  progress.next_scan = get_deadline_after(kScanInterval);
}

void SegmentCleaner::remove_unneeded_segments(Repository& repository,
                                              RepositoryProgress& progress) {
  Bytes encoded_ids;
  for (const auto& [id, since] : progress.unneeded_since) {
    if (encoded_ids.size() < kMaxSegmentIdsPerRequest * SegmentId::kSize) {
      encoded_ids.append(id.get_bytes());
    }
  }
  // No node borrows from an edge.
  const BorrowReport report = services_.peers.is_edge()
                                  ? BorrowReport()
                                  : ask_borrowers(services_, repository.get_id(), encoded_ids);
  const Milliseconds grace =
      report.has_silent_peer ? get_silent_peer_grace(services_.config.replica.retention) : 0ms;
  for (const SegmentId& id : decode_segment_ids(encoded_ids)) {
    const Milliseconds delay = report.borrowed_ids.contains(id) ? kMaxBorrowDuration : grace;
    if (Clock::now() >= progress.unneeded_since.at(id) + delay) {
      repository.get_segment_store().remove(id);
      progress.unneeded_since.erase(id);
      removed_count_.Increment();
    }
  }
}

}  // namespace weir::server
