#include "client/swarm/piece_transfer.h"

#include <algorithm>

#include "platform/file_status.h"
#include "platform/file_system.h"
#include "util/retry.h"
#include "wire/large_files.h"

namespace weir::client {
namespace {

constexpr size_t kMinBulkPieceCount = 32;
// Each request to a node needs a connection, which costs more than a few pieces do.
constexpr size_t kPiecesPerNodeRequest = 12;
constexpr size_t kMaxNodeRequestCount = 8;
// The callers' own threads bound the single pieces that they wait for.
constexpr size_t kMaxSingleNodeRequestCount = 64;
// Pieces that are stored further ahead of their use might be evicted before it.
constexpr uint64_t kMinLookahead = 8;
constexpr uint64_t kMaxLookahead = 2 * wire::kMaxPiecesPerClaim;
constexpr uint64_t kStoreBytesPerLookaheadPiece = 4 * kMebibyte;
constexpr Milliseconds kMaxOtherTransferWait = std::chrono::seconds(60);
constexpr Milliseconds kPollInterval{5};

// Whether the links limit the transfer, and not the cost of connections. Chunks are claimed a few
// megabytes at a time, however large their file is.
bool is_bulk_transfer(std::span<const RemoteRequest> requests) {
  return requests.size() >= kMinBulkPieceCount ||
         std::ranges::count(requests, wire::kChunksEndpoint, &RemoteRequest::endpoint) > 0;
}

}  // namespace

PieceTransfer::PieceTransfer(std::shared_ptr<SwarmMembership> membership, const Remote& remote,
                             std::vector<RemoteRequest> requests)
    : membership_(std::move(membership)),
      is_bulk_(is_bulk_transfer(requests)),
      batch_size_(std::clamp(membership_->get_store_bytes() / kStoreBytesPerLookaheadPiece,
                             kMinLookahead, kMaxLookahead) /
                  2),
      stop_callback_(remote.get_stop_token(), [this] { stop_source_.request_stop(); }),
      remote_(remote.with_stop_token(stop_source_.get_token())) {
  const size_t node_request_count =
      requests.size() == 1
          ? kMaxSingleNodeRequestCount
          : std::min(kMaxNodeRequestCount, requests.size() / kPiecesPerNodeRequest + 1);
  for (RemoteRequest& request : requests) {
    Bytes id = wire::compute_piece_id(request.endpoint, request.body.value_or(""));
    if (indexes_by_id_.emplace(id, jobs_.size()).second) {
      std::optional<Bytes> body(std::exchange(request.body, std::nullopt));
      jobs_.push_back(
          std::make_shared<PieceJob>(PieceJob{.id = std::move(id),
                                              .remote = remote_,
                                              .request = std::move(request),
                                              .body = std::move(body),
                                              .max_node_request_count = node_request_count,
                                              .is_urgent = requests.size() == 1}));
    }
  }
  stages_.resize(jobs_.size());
  const std::scoped_lock lock(mutex_);
  claim_ahead(0);
}

PieceTransfer::~PieceTransfer() {
  stop_source_.request_stop();
  membership_->get_downloader().cancel_jobs(jobs_);
}

std::optional<Path> PieceTransfer::wait_for_piece(const Bytes& piece_id,
                                                  const std::stop_token& stop_token) {
  const size_t index = indexes_by_id_.at(piece_id);
  std::unique_lock lock(mutex_);
  claim_ahead(index);
  if (stages_[index] == Stage::unclaimed && outage_) {
    throw Error(*outage_);
  }
  if (stages_[index] == Stage::unclaimed) {
    return std::nullopt;
  }
  if (stages_[index] == Stage::downloading_elsewhere) {
    lock.unlock();
    wait_for_other_transfer(index, stop_token);
    lock.lock();
  }
  if (stages_[index] == Stage::downloading) {
    lock.unlock();
    membership_->get_downloader().wait_for_job(*jobs_[index], stop_token);
    lock.lock();
  }
  if (++awaited_count_ == jobs_.size() && jobs_.size() > 1) {
    membership_->start_traffic_report();
  }
  return membership_->get_piece_path(jobs_[index]->file_name);
}

// Claims are made as the transfer advances, which also renews the credential. Its callers may read
// distant parts of the list at once, and the pieces between those are not claimed yet.
void PieceTransfer::claim_ahead(size_t awaited_index) {
  for (const size_t batch : {awaited_index / batch_size_, awaited_index / batch_size_ + 1}) {
    const size_t begin = batch * batch_size_;
    if (begin >= jobs_.size() || outage_ || !claimed_batches_.insert(batch).second) {
      continue;
    }
    const size_t end = std::min(jobs_.size(), begin + batch_size_);
    try {
      claim_batch(begin, end);
    } catch (const Error& error) {
      std::fill_n(stages_.begin() + static_cast<ptrdiff_t>(begin), end - begin, Stage::unclaimed);
      if (is_outage(error.get_code())) {
        outage_ = error;
      }
    }
  }
}

void PieceTransfer::claim_batch(size_t begin, size_t end) {
  // The locks come first: the tracker names this host to others at once.
  const std::shared_ptr<const PieceLocks> locks = membership_->open_piece_locks();
  const Bytes& store_name = membership_->get_store_name();
  std::vector<PieceClaim> claims;
  for (size_t index = begin; index < end; ++index) {
    claims.push_back({jobs_[index]->id, is_bulk_});
    stages_[index] = locks->try_lock_piece(store_name, jobs_[index]->id)
                         ? Stage::downloading
                         : Stage::downloading_elsewhere;
  }
  std::vector<ClaimedPiece> pieces = membership_->claim_pieces(remote_, claims);
  std::vector<PieceJobPointer> started_jobs;
  for (size_t index = begin; index < end; ++index) {
    ClaimedPiece& piece = pieces.at(index - begin);
    PieceJob& job = *jobs_[index];
    job.file_name = std::move(piece.file_name);
    job.sources = std::move(piece.sources);
    job.depth = piece.depth;
    job.locks = locks;
    // If an earlier command has stored it, this keeps it for as long as the new claim needs.
    if (try_touch_entry(membership_->get_piece_path(job.file_name))) {
      stages_[index] = Stage::stored;
      locks->unlock_piece(store_name, job.id);
    } else if (stages_[index] == Stage::downloading) {
      started_jobs.push_back(jobs_[index]);
    }
  }
  membership_->get_downloader().add_jobs(started_jobs);
}

void PieceTransfer::wait_for_other_transfer(size_t index, const std::stop_token& stop_token) {
  const Bytes& store_name = membership_->get_store_name();
  const PieceJob& job = *jobs_[index];
  const bool is_ended = poll_until(
      [&] { return !job.locks->is_piece_downloading(store_name, job.id); },
      {.timeout = kMaxOtherTransferWait, .first_delay = kPollInterval, .stop_token = stop_token});

  // If the other transfer has ended or is paused, this one takes over all of its pieces.
  std::vector<PieceJobPointer> started_jobs;
  const std::scoped_lock lock(mutex_);
  if (stages_[index] == Stage::downloading_elsewhere &&
      try_get_entry_status(membership_->get_piece_path(job.file_name))) {
    stages_[index] = Stage::stored;
    return;
  }
  for (size_t other = 0; other < jobs_.size(); ++other) {
    const PieceJob& other_job = *jobs_[other];
    if (stages_[other] != Stage::downloading_elsewhere ||
        (is_ended && other != index &&
         other_job.locks->is_piece_downloading(store_name, other_job.id))) {
      continue;
    }
    other_job.locks->try_lock_piece(store_name, other_job.id);
    if (try_get_entry_status(membership_->get_piece_path(other_job.file_name))) {
      stages_[other] = Stage::stored;
      other_job.locks->unlock_piece(store_name, other_job.id);
    } else {
      stages_[other] = Stage::downloading;
      started_jobs.push_back(jobs_[other]);
    }
  }
  membership_->get_downloader().add_jobs(started_jobs);
}

}  // namespace weir::client
