// Decides which source is asked for which pieces, and when a node is asked instead. It does no I/O
// and has no timer: every request is short, and the caller plans again after each one.
//
// A host has at most one request in flight, which lists a few pieces. It sends those that it has,
// or waits briefly for the first. A piece is in at most one request, so no byte arrives twice
// unless a request is aborted.
//
// A piece normally comes from its *parent*, the first of its sources. It is also requested from the
// other connected sources if the parent has failed or lags behind them. A new connection costs a
// TLS handshake, so the remaining sources are used only in place of a failed one, or if nothing
// arrives.
//
// The first hosts of a site have only one connected source, and so nothing to compare it with. If a
// large transfer lasts, they try one more, or else probe the nodes.
//
// A source that is still downloading says so, and it repairs its own sources' faults. It may be
// waiting for a slow link to the nodes, which further requests would slow down until every host
// asks for itself. So a node is asked only after a long time, which guards against a source that
// lies, and grows with the depth in the tree: the hosts next to it react before those below.
//
// All times also grow with this machine's run queue. They must not follow timeouts, or lost hosts
// would slow their own detection.

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <vector>

#include "client/swarm/node_probe.h"
#include "util/clock.h"

namespace weir::client {

// Not thread-safe.
class PieceScheduler {
 public:
  using HostId = uint64_t;
  using PieceNumber = int64_t;  // Pieces with lower numbers are requested first.

  struct PieceOptions {
    std::vector<HostId> sources;  // Best first. Without any, a node is asked.
    uint32_t depth = 0;           // The number of hosts between a node and this one.
    // A node is asked for the piece only while fewer requests to nodes are in flight.
    size_t max_node_request_count = 1;
    bool is_node_distant = false;  // Whether the site probably shares a slow link to the nodes.
    bool is_urgent = false;  // A thread waits for it, so it passes the pieces that are prefetched.
  };

  struct Request {
    std::optional<HostId> host;       // Unset for a node, which is asked for one piece.
    std::vector<PieceNumber> pieces;  // Ascending.
    Milliseconds wait{0};             // How long the host may wait for the first piece.
    Milliseconds stall_timeout{0};    // Includes `wait`.
    Milliseconds timeout{0};          // For the whole request.
    Clock::time_point start_time;
    bool is_probe = false;
  };

  PieceNumber add_piece(const PieceOptions& options, Clock::time_point now);
  // For a piece that is no longer needed. It may be in a request, or already removed.
  void remove_piece(PieceNumber number);
  // A host that no piece has named for a while is forgotten.
  bool has_host(HostId id) const { return hosts_.contains(id); }

  // Call it after add_piece() and finish_request(). The caller must finish each of the results.
  std::vector<Request> plan_requests(size_t runnable_threads_per_core, Clock::time_point now);

  // `read_time` is how long the caller has waited for these bytes of a piece. Returns false if the
  // host is too slow: the caller then aborts the request, and finishes it as failed.
  [[nodiscard]] bool record_bytes(HostId host, uint64_t byte_count, Clock::duration read_time);
  // The host has sent the intact piece, which is removed.
  void record_delivery(PieceNumber number, Clock::time_point now);
  // The host neither has the piece nor is downloading it.
  void record_absence(HostId host, PieceNumber number);
  // A failure is a refused connection, a timeout or wrong bytes. A node's piece is removed in any
  // case, since the caller has retried that request. `node_bytes` is the size of that piece.
  void finish_request(const Request& request, bool has_failed, Clock::time_point now,
                      uint64_t node_bytes = 0);

  // The hosts that have delivered a piece and have not failed since, the latest first.
  std::vector<HostId> list_connected_hosts() const;

 private:
  struct Host {
    bool is_usable(Clock::time_point now) const { return now >= excluded_until; }
    // In bytes per second of its recent requests, including their waits.
    double get_rate() const { return recent_seconds > 0 ? recent_bytes / recent_seconds : 0; }

    HostId id = 0;
    bool is_connected = false;  // It has been asked, and has not failed since.
    bool is_busy = false;
    bool has_delivered = false;
    Deadline excluded_until;
    Clock::time_point use_time;  // Of the latest piece or request that has named it.
    uint64_t request_bytes = 0;  // Of the request in flight.
    int timeout_factor = 1;      // Likewise.
    double recent_bytes = 0;
    double recent_seconds = 0;
    // Since the last check for the minimum rate.
    uint64_t unchecked_bytes = 0;
    Clock::duration unchecked_time{0};

    // Valid during plan_requests().
    std::vector<PieceNumber> batch;
    size_t own_count = 0;  // The pieces of `batch` whose parent it is.
  };

  struct Piece {
    absl::InlinedVector<Host*, 6> sources;  // Without those that lack it for good.
    uint32_t depth = 0;
    size_t max_node_request_count = 0;
    bool is_node_distant = false;
    Clock::time_point add_time;
    bool is_requested = false;
    // Bit N is set if `sources[N]` has been asked in the current round of the sources.
    uint32_t asked_mask = 0;
    // When it was first at the head of a request that ended without it.
    std::optional<Clock::time_point> miss_time;
  };

  bool is_lagging(const Host& host) const;
  bool is_due_for_node(const Piece& piece, Clock::time_point now) const;
  static bool depends_on_first_host(const Piece& piece);
  // Returns a source whose rate is to be compared with the parent's, or null.
  Host* find_second_source(const Piece& piece, Clock::time_point now) const;
  static Host* find_parent(const Piece& piece, Clock::time_point now);
  static void add_to_batch(PieceNumber number, Piece& piece, Host& host, bool is_parent);
  // Assigns the piece to one of the eligible sources, which take turns, if that has room.
  static void assign_in_turn(PieceNumber number, Piece& piece, const Host* parent,
                             bool (*is_eligible)(const Host&), Clock::time_point now);
  void assign_to_host(PieceNumber number, Piece& piece, Host& parent, Clock::time_point now);
  void erase_unused_hosts(Clock::time_point now);

  std::map<HostId, Host> hosts_;  // Pieces point into it.
  absl::btree_map<PieceNumber, Piece> pieces_;
  PieceNumber next_number_ = 0;
  PieceNumber next_urgent_number_ = INT64_MIN;
  size_t node_request_count_ = 0;
  NodeProbe node_probe_;
  Clock::time_point delivery_time_;  // Of the latest piece from any host.
  double best_rate_ = 0;             // Among the connected hosts.
  size_t slow_host_count_ = 0;       // Those in a row that have missed the minimum rate.
  int scale_ = 1;                    // The factor for this machine's load.
  Clock::time_point scale_time_;     // When the load last called for `scale_`.
  bool is_node_fast_ = false;        // Whether the latest request to a node was.
};

}  // namespace weir::client
