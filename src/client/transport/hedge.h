// Repeats a slow request on another node while the first attempt goes on.
//
// A duplicate on a saturated link delays everyone else by as much as it could gain. So a slice is
// repeated only on a node that has spare capacity, which that node decides when it is asked.
// Content is not requested from another site while the first node is alive: its slowness is then
// the link's, which the other request would share.

#pragma once

#include <thread>
#include <variant>

#include "client/transport/attempt.h"

namespace weir::client {

class Remote::Hedge {
 public:
  // The body, or an error that every node would give.
  using Answer = std::variant<Bytes, Error>;

  // If `primary` is slow, starts a thread that cancels it once another node has answered. The
  // arguments must outlive the hedge, and `primary` must not be read after it. `is_spread` is set
  // for one of many requests that go to several nodes in parallel.
  Hedge(State& remote, const RemoteRequest& request, Attempt& primary, bool is_spread);

  // Stops the thread, and returns the other node's answer if there was one.
  std::optional<Answer> take_answer();

 private:
  void run(const std::stop_token& stop_token);
  bool wait_until_due(const std::stop_token& stop_token);
  std::vector<NodeIndex> list_excluded_nodes() const;
  bool is_primary_active() const;
  void ask_other_nodes(const std::stop_token& stop_token);
  Bytes download_from(Attempt& attempt, const std::stop_token& stop_token);

  State& remote_;
  RemoteRequest request_;
  Attempt& primary_;
  const bool is_spread_;
  std::vector<NodeIndex> excluded_nodes_;  // The primary's, and those that failed.
  std::optional<Clock::time_point> refusal_time_;
  std::optional<Answer> answer_;
  std::jthread thread_;
};

}  // namespace weir::client
