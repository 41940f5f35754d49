// This host's place in the swarm of one repository: its listener, its claims and its pieces.

#pragma once

#include <list>

#include "client/swarm/piece_server.pb.h"
#include "client/swarm/settings.h"
#include "client/swarm/source_policy.h"
#include "client/transport/remote.h"

namespace weir::client {

// The tracker's answer for one piece.
struct ClaimedPiece {
  Bytes id;
  std::shared_ptr<const wire::proto::ClaimResponse> claim;
  int index = 0;  // In the claim.
  bool is_bulk = false;
};

// Valid while the daemon that it has called keeps its listener. Thread-safe.
class SwarmMembership {
 public:
  // Starts the daemon if necessary, and makes it listen. `received_bytes` counts what other hosts
  // send, and must outlive this object, as must `policy`.
  SwarmMembership(SitePosition position, uint16_t port, StoreOptions store,
                  std::string_view repository_url, SourcePolicy& policy,
                  std::atomic<uint64_t>& received_bytes);

  const SitePosition& get_position() const { return position_; }
  uint64_t get_store_bytes() const { return store_.max_bytes; }
  // Whether the daemon still has the key and the directory that this object uses.
  bool is_current() const;

  // While the result is open, the daemon tells other hosts to wait for the pieces that it lacks.
  // It must be opened before the claim.
  File open_download_marker() const;
  // Takes at most wire::kMaxPiecesPerClaim ids.
  std::vector<ClaimedPiece> claim_pieces(Remote& remote, const std::vector<Bytes>& ids,
                                         bool is_bulk);
  // Gets the piece from other hosts or else from a node, and offers it to other hosts.
  void download_piece(Remote& remote, const RemoteRequest& request, const ClaimedPiece& piece);
  Path get_piece_path(const ClaimedPiece& piece) const;

 private:
  enum class Outcome : uint8_t { delivered, pending, absent, failed };

  std::optional<Bytes> download_from_hosts(const ClaimedPiece& piece,
                                           const std::stop_token& stop_token);
  Outcome ask_host(const wire::proto::Host& host, const ClaimedPiece& piece, Milliseconds wait,
                   int scale, const std::stop_token& stop_token, Bytes& bytes);
  void update_connected_hosts(const wire::proto::Host& host, bool is_connected);
  void store_piece(const Path& path, ByteView bytes);

  const SitePosition position_;
  const Bytes store_name_;
  const StoreOptions store_;
  const proto::ListenResponse listener_;
  StoreDirectory pieces_;
  const Path daemon_socket_;
  SourcePolicy& policy_;
  std::atomic<uint64_t>& received_bytes_;
  net::HttpClient http_;

  std::mutex mutex_;
  std::list<wire::proto::Host> connected_hosts_;  // The latest to deliver comes first.
};

// Hosts of one site must use one tracker, or each group gets its own copy from the nodes.
uint64_t get_tracker_affinity(const Site& site);

}  // namespace weir::client
