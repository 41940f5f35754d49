// This host's place in the swarm of one repository: its listener, its claims and its pieces.

#pragma once

#include <future>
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

// The pieces that a process has received.
struct SwarmTraffic {
  std::atomic<uint64_t> node_bytes = 0;
  std::atomic<uint64_t> host_bytes = 0;
  std::atomic<uint64_t> unreported_host_bytes = 0;  // No claim has carried them yet.
};

// Valid while the daemon that it has called keeps its listener. Thread-safe.
class SwarmMembership {
 public:
  // Starts the daemon if necessary, and makes it listen. `policy` and `traffic` must outlive this
  // object.
  SwarmMembership(SitePosition position, uint16_t port, StoreOptions store, Remote remote,
                  SourcePolicy& policy, SwarmTraffic& traffic);
  SwarmMembership(SwarmMembership&&) = delete;
  // Waits briefly for a report that is in progress.
  ~SwarmMembership();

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
  // Tells the tracker, on another thread, what has come from hosts since the last claim. That is
  // only for the site's statistics, so a failure is ignored.
  void start_traffic_report();

 private:
  enum class Outcome : uint8_t { delivered, pending, absent, failed };

  wire::proto::ClaimRequest make_claim_request();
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
  SwarmTraffic& traffic_;
  const Remote remote_;
  net::HttpClient http_;

  std::mutex mutex_;
  std::list<wire::proto::Host> connected_hosts_;  // The latest to deliver comes first.
  std::stop_source report_stop_source_;
  std::future<void> report_;
};

// Hosts of one site must use one tracker, or each group gets its own copy from the nodes.
uint64_t get_tracker_affinity(const Site& site);

}  // namespace weir::client
