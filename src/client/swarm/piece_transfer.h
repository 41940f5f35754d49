#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/swarm/membership.h"

namespace weir::client {

// A list of pieces that are claimed and downloaded in order, ahead of their use. A piece that
// another transfer of this user is downloading is awaited instead. Thread-safe.
class PieceTransfer {
 public:
  // Claims the first pieces, so it waits for the tracker. It copies the bodies of `requests`.
  PieceTransfer(std::shared_ptr<SwarmMembership> membership, const Remote& remote,
                std::vector<RemoteRequest> requests);
  PieceTransfer(PieceTransfer&&) = delete;
  ~PieceTransfer();

  bool contains(const Bytes& piece_id) const { return indexes_by_id_.contains(piece_id); }
  // Returns the path of the piece's file. If there is no path or no file, the caller is to ask a
  // node. Throws unavailable if no node has answered, or upon `stop_token`.
  std::optional<Path> wait_for_piece(const Bytes& piece_id, const std::stop_token& stop_token);

 private:
  enum class Stage : uint8_t { unclaimed, stored, downloading, downloading_elsewhere };

  // These two require `mutex_`.
  void claim_ahead(size_t awaited_index);
  void claim_batch(size_t begin, size_t end);

  // Returns when the piece is stored, or this transfer has begun to download it.
  void wait_for_other_transfer(size_t index, const std::stop_token& stop_token);

  const std::shared_ptr<SwarmMembership> membership_;
  const bool is_bulk_;
  const size_t batch_size_;  // The pieces of one claim.
  std::stop_source stop_source_;
  const std::stop_callback<std::function<void()>> stop_callback_;
  Remote remote_;
  std::vector<PieceJobPointer> jobs_;
  absl::flat_hash_map<Bytes, size_t> indexes_by_id_;

  std::mutex mutex_;
  std::vector<Stage> stages_;                    // By index.
  absl::flat_hash_set<size_t> claimed_batches_;  // Includes those whose claim has failed.
  size_t awaited_count_ = 0;
  std::optional<Error> outage_;
};

}  // namespace weir::client
