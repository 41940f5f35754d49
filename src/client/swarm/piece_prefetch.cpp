#include "client/swarm/piece_prefetch.h"

#include <algorithm>

#include "wire/large_files.h"
#include "wire/swarm.h"

namespace weir::client {
namespace {

// Two for each of the tracker's stripes, so that each parent has a request while another is stored.
constexpr size_t kMaxWorkerCount = 8;
// Each worker opens its own connections, which cost more than a few pieces do.
constexpr size_t kPiecesPerWorker = 12;
constexpr size_t kMinBulkPieceCount = 32;
// Pieces that are stored further ahead of their use might be evicted before it.
constexpr uint64_t kMaxLookahead = 512;
constexpr uint64_t kStoreBytesPerLookaheadPiece = 4 * kMebibyte;

}  // namespace

// Chunks are claimed a few megabytes at a time, however large their file is.
bool is_bulk_transfer(std::span<const RemoteRequest> requests) {
  return requests.size() >= kMinBulkPieceCount ||
         std::ranges::count(requests, wire::kChunksEndpoint, &RemoteRequest::endpoint) > 0;
}

PiecePrefetch::PiecePrefetch(std::shared_ptr<SwarmMembership> membership, const Remote& remote,
                             std::vector<RemoteRequest> requests)
    : membership_(std::move(membership)),
      is_bulk_(is_bulk_transfer(requests)),
      remote_(remote.with_stop_token(stop_source_.get_token())) {
  for (RemoteRequest& request : requests) {
    Bytes id = wire::compute_piece_id(request.endpoint, request.body.value_or(""));
    if (indexes_by_id_.emplace(id, items_.size()).second) {
      items_.push_back({.request = std::move(request), .piece_id = std::move(id)});
    }
  }
  while (workers_.size() < std::min(kMaxWorkerCount, items_.size() / kPiecesPerWorker + 1)) {
    workers_.emplace_back([this] { run_worker(); });
  }
}

std::optional<Path> PiecePrefetch::wait_for_piece(const Bytes& piece_id,
                                                  const std::stop_token& stop_token) {
  const size_t index = indexes_by_id_.at(piece_id);
  const Item& item = items_[index];
  std::unique_lock lock(mutex_);
  highest_awaited_index_ = std::max(highest_awaited_index_, index);
  if (items_.size() > kMaxLookahead) {
    changed_.notify_all();
  }
  if (!changed_.wait(lock, stop_token, [&] { return item.is_finished || outage_; })) {
    throw Error(ErrorCode::unavailable, "the transfer was cancelled");
  }
  if (!item.path && outage_) {
    throw Error(*outage_);
  }
  return item.path;
}

void PiecePrefetch::run_worker() {
  while (const std::optional<size_t> index = take_next_index()) {
    std::optional<Path> path;
    std::optional<Error> error;
    try {
      path = download_item(*index);
    } catch (const std::exception& exception) {
      error = to_error(exception);
    }
    const std::scoped_lock lock(mutex_);
    items_[*index].is_finished = true;
    items_[*index].path = std::move(path);
    if (error && is_outage(error->get_code())) {
      outage_ = error;
    }
    if (++finished_count_ == items_.size()) {
      membership_->start_traffic_report();
    }
    changed_.notify_all();
  }
}

std::optional<size_t> PiecePrefetch::take_next_index() {
  std::unique_lock lock(mutex_);
  const auto is_at_end = [&] { return next_index_ == items_.size() || outage_; };
  const uint64_t lookahead =
      std::clamp<uint64_t>(membership_->get_store_bytes() / kStoreBytesPerLookaheadPiece,
                           kMaxWorkerCount, kMaxLookahead);
  changed_.wait(lock, stop_source_.get_token(),
                [&] { return is_at_end() || next_index_ <= highest_awaited_index_ + lookahead; });
  if (is_at_end() || stop_source_.stop_requested()) {
    return std::nullopt;
  }
  return next_index_++;
}

// Claims are made as the transfer advances, which also renews the credential.
std::optional<Path> PiecePrefetch::download_item(size_t index) {
  for (const std::scoped_lock lock(claim_mutex_); claimed_count_ <= index;) {
    const std::span items = std::span(items_).subspan(
        claimed_count_, std::min(wire::kMaxPiecesPerClaim, items_.size() - claimed_count_));
    claimed_count_ += items.size();
    std::vector<Bytes> ids;
    std::ranges::transform(items, std::back_inserter(ids), &Item::piece_id);
    download_marker_ = membership_->open_download_marker();
    for (ClaimedPiece& piece : membership_->claim_pieces(remote_, ids, is_bulk_)) {
      items[piece.index].claimed = std::move(piece);
    }
  }
  const Item& item = items_[index];
  if (!item.claimed) {
    return std::nullopt;
  }
  membership_->download_piece(remote_, item.request, *item.claimed);
  return membership_->get_piece_path(*item.claimed);
}

}  // namespace weir::client
