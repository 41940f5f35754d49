#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <thread>

#include "client/swarm/membership.h"

namespace weir::client {

// Downloads a list of pieces, in order, on threads of its own. Other hosts wait for these pieces,
// so they must arrive at the speed of the network, and not at that of this host's checkout.
// Thread-safe.
class PiecePrefetch {
 public:
  // The bodies of `requests` must outlive this object.
  PiecePrefetch(std::shared_ptr<SwarmMembership> membership, const Remote& remote,
                std::vector<RemoteRequest> requests);
  ~PiecePrefetch() { stop_source_.request_stop(); }

  bool contains(const Bytes& piece_id) const { return indexes_by_id_.contains(piece_id); }
  // Returns the piece's file, or nullopt if the caller is to ask a node. Throws unavailable if no
  // node has answered, or upon `stop_token`.
  std::optional<Path> wait_for_piece(const Bytes& piece_id, const std::stop_token& stop_token);

 private:
  struct Item {
    RemoteRequest request;
    Bytes piece_id;
    std::optional<ClaimedPiece> claimed;  // Guarded by `claim_mutex_`, then constant.
    bool is_finished = false;
    std::optional<Path> path;
  };

  void run_worker();
  std::optional<size_t> take_next_index();
  std::optional<Path> download_item(size_t index);

  const std::shared_ptr<SwarmMembership> membership_;
  const bool is_bulk_;
  std::stop_source stop_source_;
  Remote remote_;
  std::vector<Item> items_;
  absl::flat_hash_map<Bytes, size_t> indexes_by_id_;

  std::mutex claim_mutex_;
  std::optional<File> download_marker_;
  size_t claimed_count_ = 0;  // Includes the items of a claim that failed.

  std::mutex mutex_;  // Guards the fields below, and the last two of each item.
  std::condition_variable_any changed_;
  size_t next_index_ = 0;
  size_t finished_count_ = 0;
  size_t highest_awaited_index_ = 0;
  std::optional<Error> outage_;

  std::vector<std::jthread> workers_;
};

// Whether the links limit the transfer of `requests`, and not the cost of connections.
bool is_bulk_transfer(std::span<const RemoteRequest> requests);

}  // namespace weir::client
