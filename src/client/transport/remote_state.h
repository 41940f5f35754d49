#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "client/transport/hedge_policy.h"
#include "client/transport/offline_nodes.h"
#include "client/transport/remote.h"
#include "client/transport/sync_timer.h"

namespace weir::client {

// What the copies of a Remote share. Thread-safe.
struct Remote::State {
  static constexpr Milliseconds kFailurePenalty = std::chrono::seconds(15);

  State(std::string repository_url, RemoteOptions remote_options)
      : url(std::move(repository_url)),
        options(std::move(remote_options)),
        http(options.http),
        directory(url, options.nodes) {}

  // Routes requests away from `node` for a while.
  void mark_failed(NodeIndex node, ErrorCode code);
  // Returns the nodes outside this client's site, or none if that site has no node.
  std::vector<NodeIndex> list_other_site_nodes() const;
  void record_round_trip_time(Clock::duration time);
  // A node counts as silent from an attempt that it has left unanswered until its next response.
  void set_silent(NodeIndex node, bool is_silent);
  // Returns the silent nodes whose last unanswered attempt has ended after `start_time`.
  std::vector<NodeIndex> list_silent_nodes(Clock::time_point start_time);

  // A redirect replaces both the nodes and the credentials. It first cancels every attempt, so that
  // none sends the credentials of one origin to a node of the other. Get the token before the node.
  std::stop_token get_redirect_token();
  void follow_redirect(const Attempt& attempt);

  const std::string url;
  const RemoteOptions options;
  net::HttpClient http;
  NodeDirectory directory;
  NodeSet& nodes = directory.get_nodes();
  HedgePolicy hedge_policy;
  SiteObserver site;
  OfflineNodes offline_nodes;
  SyncTimer sync_timer;
  std::atomic<Clock::time_point> last_response_time = Clock::time_point::min();
  std::atomic<bool> has_entry_history = false;  // The entry node has shown which history it serves.
  std::mutex redirect_mutex;
  std::stop_source redirect_source;
  std::mutex silence_mutex;
  std::map<NodeIndex, Clock::time_point> silence_times;
  std::mutex round_trip_mutex;
  std::deque<Clock::duration> round_trip_times;  // The newest is last.

  std::atomic<uint64_t> request_count = 0;
  std::atomic<uint64_t> retry_count = 0;
  std::atomic<uint64_t> hedge_count = 0;
  std::atomic<uint64_t> sent_write_count = 0;
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;
};

}  // namespace weir::client
