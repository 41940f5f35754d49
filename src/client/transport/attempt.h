#pragma once

#include "client/transport/remote_state.h"

namespace weir::client {

// One request to one node, and the source of its response body. It releases the node when it is
// destroyed. Other threads may call cancel(), get_node(), get_redirect_token(), is_node_busy() and
// the time accessors.
class Remote::Attempt final : public Source {
 public:
  // `node` was acquired from the remote's NodeSet, after State::get_redirect_token().
  Attempt(State& remote, NodeIndex node, std::stop_token redirect_token,
          Milliseconds connect_timeout)
      : remote_(remote),
        node_(node),
        redirect_token_(std::move(redirect_token)),
        connect_timeout_(connect_timeout) {}
  Attempt(Attempt&&) = delete;
  ~Attempt() override;

  // `callback` runs once, inside open() or a read, soon after the attempt has lasted `delay`.
  void set_delay_callback(Milliseconds delay, std::function<void()> callback);

  // What was left of the request's retry timeout when the attempt began, or a minimum.
  void set_remaining_retry_time(Milliseconds time) { remaining_retry_time_ = time; }
  Milliseconds get_remaining_retry_time() const { return remaining_retry_time_; }

  // The start of the sync that the request belongs to, by which a node orders its queues.
  void set_sync_start(const SyncStart& start) { sync_start_ = start; }
  const SyncStart& get_sync_start() const { return sync_start_; }

  // Whether the request may use only the nodes of this client's site.
  void set_site_bound(bool is_bound) { is_site_bound_ = is_bound; }
  bool is_site_bound() const { return is_site_bound_; }

  // Set `has_slot` if the node is from NodeSet::acquire_bulk(). The attempt then releases that
  // slot.
  void set_bulk_slot(bool has_slot) { has_bulk_slot_ = has_slot; }
  // Lets the next bulk request start while the caller processes this one's response.
  void release_bulk_slot();

  // Sends the request and waits for the response header. Throws the node's error, if any.
  void open(const RemoteRequest& request, Milliseconds stall_timeout);
  size_t read(MutableByteView buffer) override;
  // Replaces `buffer` with the body, reusing its capacity, and frees the connection for another
  // request.
  void read_body(Bytes& buffer);

  // Call it after `error` has ended the attempt. It records whether the node was silent.
  void record_failure(const Error& error);

  // Makes open() and read() throw unavailable.
  void cancel() { stop_source_.request_stop(); }

  NodeIndex get_node() const { return node_; }
  const std::stop_token& get_redirect_token() const { return redirect_token_; }
  Clock::time_point get_start_time() const { return start_time_; }
  Clock::time_point get_last_progress_time() const { return last_progress_time_; }
  // Unlike progress, it counts keepalives.
  Clock::time_point get_last_activity_time() const { return last_activity_time_; }
  // False if the node did not accept the connection.
  bool is_reachable() const { return is_reachable_; }
  // Whether this response or a recent one said that the node is busy.
  bool is_node_busy() const { return is_node_busy_; }
  // Whether the node refused the request. Otherwise an error arose on the way or in the client.
  bool is_refused() const { return is_refused_; }
  // Whether the node may have received the request, and no status proves that it has no effect.
  bool may_have_effect() const { return may_have_effect_; }
  // Whether the response says that the node's site is offline.
  bool is_site_offline() const { return offline_seconds_.has_value(); }
  // Whether the refusal says that the node's queue serves other requests.
  bool is_queue_advancing() const { return is_queue_advancing_; }
  // The repository's new URL, if the node refused with a redirect.
  const std::optional<std::string>& get_redirect_url() const { return redirect_url_; }
  // Returns nullopt if `error`, which ended the attempt, would end every other one too.
  std::optional<FailureKind> classify_failure(const Error& error) const;

 private:
  // Throws unavailable if the node has refused the remote's history, or sends refs of another.
  void check_history(const RemoteRequest& request);
  // Returns its argument.
  size_t record_progress(size_t received_bytes);
  void record_queue_position(uint64_t position);
  void run_delay_callback_if_due();

  State& remote_;
  const NodeIndex node_;
  const std::stop_token redirect_token_;
  const Milliseconds connect_timeout_;
  const Clock::time_point start_time_ = Clock::now();
  std::atomic<Clock::time_point> last_progress_time_ = start_time_;
  std::atomic<Clock::time_point> last_activity_time_ = start_time_;
  Milliseconds remaining_retry_time_ = Milliseconds::max();
  Milliseconds callback_delay_{0};
  std::function<void()> delay_callback_;
  std::stop_source stop_source_;
  const std::stop_callback<std::function<void()>> redirect_callback_{redirect_token_,
                                                                     [this] { cancel(); }};
  net::ClientRequest request_;
  std::unique_ptr<net::ResponseStream> response_;
  std::atomic<bool> is_node_busy_ = remote_.nodes.is_busy(node_);
  bool is_reachable_ = false;
  bool is_refused_ = false;
  bool may_have_effect_ = false;
  bool is_queue_advancing_ = false;
  bool has_bulk_slot_ = false;
  bool is_site_bound_ = false;
  SyncStart sync_start_;
  bool has_other_history_ = false;
  std::optional<uint64_t> offline_seconds_;  // Of net::kOfflineHeader.
  std::optional<std::string> redirect_url_;
};

}  // namespace weir::client
