// This host's membership in the swarm of one repository: its listener, its claims and its pieces.

#pragma once

#include <future>

#include "client/swarm/piece_downloader.h"
#include "client/swarm/piece_server.pb.h"
#include "client/swarm/settings.h"
#include "util/request_batcher.h"

namespace weir::client {

struct PieceClaim {
  Bytes id;
  bool is_bulk = false;
};

// The tracker's answer for one piece.
struct ClaimedPiece {
  Bytes id;
  std::string file_name;
  std::vector<wire::proto::Host> sources;  // Best first.
  uint32_t depth = 0;
};

// Valid while the daemon that it has called keeps its listener. Thread-safe.
class SwarmMembership {
 public:
  // Starts the daemon if necessary, and makes it listen. `traffic` must outlive this object.
  SwarmMembership(SitePosition position, uint16_t port, StoreOptions store, Remote remote,
                  SwarmTraffic& traffic);
  SwarmMembership(SwarmMembership&&) = delete;
  // Waits briefly for a report that is in progress.
  ~SwarmMembership();

  const SitePosition& get_position() const { return position_; }
  const Bytes& get_store_name() const { return store_name_; }
  uint64_t get_store_bytes() const { return store_.max_bytes; }
  PieceDownloader& get_downloader() { return downloader_; }
  Path get_piece_path(std::string_view file_name) const;
  // Whether the daemon still has the key and the directory that this object uses.
  bool is_current() const;
  // Whether the tracker has said that this host may not serve the site. The daemon has then been
  // told to stop serving the repository.
  bool is_refused() const { return is_refused_; }

  // While a piece is locked, the daemon tells other hosts to wait for it.
  std::shared_ptr<const PieceLocks> open_piece_locks() const;
  // Returns one result for each claim. Concurrent calls share a request, since each request in
  // flight needs a connection, and the readers of one mount would cost the tracker dozens.
  std::vector<ClaimedPiece> claim_pieces(Remote& remote, std::span<const PieceClaim> claims);
  // Tells the tracker, on another thread, what has come from hosts since the last claim. That is
  // only for the site's statistics, so a failure is ignored.
  void start_traffic_report();

 private:
  wire::proto::ClaimRequest make_claim_request();
  wire::proto::ClaimResponse send_claim(Remote& remote, const wire::proto::ClaimRequest& request);
  std::vector<ClaimedPiece> claim_batch(Remote& remote, const std::vector<PieceClaim>& claims);

  const SitePosition position_;
  const Bytes store_name_;
  const StoreOptions store_;
  const proto::ListenResponse listener_;
  StoreDirectory pieces_;
  const Path daemon_socket_;
  SwarmTraffic& traffic_;
  const Remote remote_;
  PieceDownloader downloader_;
  std::atomic<bool> is_refused_ = false;

  RequestBatcher<PieceClaim, ClaimedPiece> claims_{/*max_running_count=*/1,
                                                   wire::kMaxPiecesPerClaim};
  // Only the running batch uses these two.
  google::protobuf::RepeatedPtrField<wire::proto::Host> stripe_parents_;
  Clock::time_point bulk_claim_time_;

  std::mutex mutex_;
  std::stop_source report_stop_source_;
  std::future<void> report_;
};

// Hosts of one site must use one tracker, or each group gets its own copy from the nodes.
uint64_t get_tracker_affinity(const Site& site);

}  // namespace weir::client
