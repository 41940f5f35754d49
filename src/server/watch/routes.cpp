#include "server/watch/routes.h"

#include "platform/age_timer.h"
#include "platform/random.h"
#include "replication/model/protection.h"
#include "replication/model/refs.h"
#include "server/http/native_pattern.h"
#include "server/watch/change_notifier.h"
#include "wire/watch.h"
#include "wire/watch.pb.h"

namespace weir::server {
namespace {

using replication::RefChangeRecord;
using replication::State;

// The client authenticates again after each response, so a revoked token ends a watch within this
// time.
constexpr std::chrono::seconds kResponseDuration{10};
// With the longest names, a frame stays below wire::kMaxWatchFrameBytes.
constexpr size_t kMaxChangesPerFrame = 2'000;

void write_frame(Sink& output, const proto::WatchFrame& frame) {
  Bytes bytes;
  Encoder(bytes).write_fixed(static_cast<uint32_t>(frame.ByteSizeLong()));
  frame.AppendToString(&bytes);
  output.write(bytes);
  output.flush();
}

// The position of one watcher in the changes of a repository.
class ChangeCursor {
 public:
  ChangeCursor(replication::RepositoryId repository_id, const proto::WatchRequest& request)
      : repository_id_(repository_id), request_(request), position_(request.position()) {}

  // A committed change is the same on every node, so `state` may be stale. Throws expired, or
  // not_found if the repository has been deleted.
  proto::WatchFrame read_frame(const State& state) {
    proto::WatchFrame frame;
    is_at_end_ = true;
    if (state.get_last_id() >= position_) {
      add_events(state, frame);
    }
    frame.set_position(position_);
    return frame;
  }

  // No selected change may lie between the current position and `position`.
  void skip_to_position(uint64_t position) { position_ = position; }

  bool is_at_end() const { return is_at_end_; }

 private:
  // The changes below `end_id` that were made under one default branch, that of `repository`.
  struct Period {
    uint64_t end_id;
    uint64_t max_head_change_id;
    replication::RepositoryRecord repository;
  };

  // Returns the periods after `position_`, oldest first.
  std::vector<Period> list_periods(const State& state,
                                   const replication::RepositoryRecord& repository) const {
    std::vector<Period> periods;
    for (auto& former : list_former_default_branches(state, repository_id_, position_)) {
      periods.push_back({former.end_id, former.max_change_id, repository});
      periods.back().repository.default_branch = std::move(former.name);
    }
    periods.push_back({UINT64_MAX, UINT64_MAX, repository});
    return periods;
  }

  void add_events(const State& state, proto::WatchFrame& frame) {
    const replication::RepositoryRecord repository = get_live_repository(state, repository_id_);
    const uint64_t start_id = get_ref_history_start_id(state, repository_id_);
    if (position_ != 0 && position_ < start_id) {
      throw Error(ErrorCode::expired,
                  "repository {} was created or restored, or the cluster was recovered, after "
                  "position {}, so its refs may differ with no update to report; list them, and "
                  "watch from position {}",
                  repository.name, position_, start_id);
    }
    const std::vector<Period> periods = list_periods(state, repository);
    if (position_ != 0 && has_missed_changes(state, periods)) {
      throw Error(ErrorCode::expired, "the changes after position {} are past the retention period",
                  position_);
    }
    position_ = std::max(position_, start_id);
    size_t count = 0;
    auto period = periods.begin();
    visit_ref_changes(state, repository_id_, position_, [&](const RefChangeRecord& change) {
      while (period->end_id < change.id) {
        ++period;
      }
      if (is_selected(period->repository, change.name)) {
        proto::RefEvent& event = *frame.add_events();
        event.set_position(change.id);
        event.set_ref(change.name);
        event.set_old_id(Bytes(change.old_value.get_bytes()));
        event.set_new_id(Bytes(change.new_value.get_bytes()));
        event.set_identity(change.author);
        event.set_unix_time(change.unix_time);
      }
      position_ = change.id;
      is_at_end_ = ++count < kMaxChangesPerFrame;
      return is_at_end_;
    });
    if (is_at_end_) {
      position_ = state.get_last_id();
    }
  }

  bool has_missed_changes(const State& state, std::span<const Period> periods) const {
    if (request_.patterns().empty()) {
      return position_ < get_last_expired_change_id(state, repository_id_);
    }
    uint64_t start_id = position_;
    for (const Period& period : periods) {
      if (std::ranges::any_of(request_.patterns(), [&](const std::string& pattern) {
            return (pattern != replication::kDefaultBranchPattern ||
                    start_id < period.max_head_change_id) &&
                   has_expired_ref_changes(state, period.repository, pattern, start_id);
          })) {
        return true;
      }
      start_id = period.end_id;
    }
    return false;
  }

  bool is_selected(const replication::RepositoryRecord& repository, std::string_view name) const {
    return request_.patterns().empty() ||
           std::ranges::any_of(request_.patterns(), [&](const std::string& pattern) {
             return match_ref_pattern(repository, pattern, name);
           });
  }

  const replication::RepositoryId repository_id_;
  const proto::WatchRequest& request_;
  uint64_t position_;
  bool is_at_end_ = true;
};

proto::WatchRequest read_watch_request(net::Request& request) {
  auto query = parse_message<proto::WatchRequest>(request.read_body(128 * kKibibyte));
  if (query.patterns_size() > wire::kMaxWatchPatternCount) {
    throw Error(ErrorCode::limit_exceeded, "a watch has at most {} patterns",
                wire::kMaxWatchPatternCount);
  }
  std::ranges::for_each(query.patterns(), replication::check_ref_pattern);
  return query;
}

// A watcher holds no state while it writes, since that can block for long.
void serve_watch(replication::Replica& replica, AdmissionController& admission,
                 ChangeNotifier& notifier, net::Request& request, net::Response& response) {
  const proto::WatchRequest query = read_watch_request(request);
  const auto ticket = admission.admit(CostClass::watch);
  replica.require_format_level(2, "a watch");
  replication::StatePtr state = replica.read_current_state();
  const replication::RepositoryId id =
      get_repository(*state, request.get_parameter("repository")).id;
  if (query.position() > state->get_last_id()) {
    throw Error(ErrorCode::expired,
                "position {} is not from this cluster, or from a history that it has abandoned; "
                "list the refs, and watch from position {}",
                query.position(), state->get_last_id());
  }
  if (!query.has_position()) {
    proto::WatchFrame frame;
    frame.set_position(state->get_last_id());
    write_frame(response.start_stream(wire::kContentType), frame);
    return;
  }
  const auto subscription =
      notifier.add_subscription(id, {query.patterns().begin(), query.patterns().end()});
  const AgeTimer timer;
  ChangeCursor cursor(id, query);
  proto::WatchFrame frame = cursor.read_frame(*replica.get_state());
  state.reset();
  Sink& output = response.start_stream(wire::kContentType);
  // The jitter keeps watchers that began together from asking again together.
  const Deadline deadline = get_deadline_after(
      kResponseDuration -
      Milliseconds(generate_nonce() % (Milliseconds(kResponseDuration).count() / 2)));
  for (Clock::time_point write_time; Clock::now() < deadline && !notifier.is_draining();) {
    if (!frame.events().empty() || Clock::now() - write_time > Milliseconds(500)) {
      write_frame(output, frame);
      write_time = Clock::now();
    }
    if (cursor.is_at_end()) {
      const ChangeNotifier::WatchSignal signal = subscription->wait_for_signal(frame.position());
      cursor.skip_to_position(signal.position);
      frame = cursor.read_frame(*signal.state);
    } else {
      frame = cursor.read_frame(*replica.get_state());
    }
    // After a suspension of the machine, the token must be checked before another event is sent.
    if (!frame.events().empty() && timer.get_age() > kResponseDuration) {
      return;
    }
  }
  write_frame(output, frame);
}

}  // namespace

void register_watch_routes(Router& router, replication::Replica& replica,
                           AdmissionController& admission, const std::stop_token& drain_token) {
  const auto notifier = std::make_shared<ChangeNotifier>(replica, drain_token);
  router.add_route(
      {"POST", make_native_pattern(wire::kWatchEndpoint), Access::read,
       [&replica, &admission, notifier](net::Request& request, net::Response& response) {
         serve_watch(replica, admission, *notifier, request, response);
       }});
}

}  // namespace weir::server
