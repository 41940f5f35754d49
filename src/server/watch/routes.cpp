#include "server/watch/routes.h"

#include "platform/random.h"
#include "replication/model/protection.h"
#include "replication/model/refs.h"
#include "server/http/native_pattern.h"
#include "server/watch/change_cursor.h"
#include "server/watch/change_notifier.h"
#include "wire/watch.h"
#include "wire/watch.pb.h"

namespace weir::server {
namespace {

// A watcher's token is checked before each event, and at least this often.
constexpr Milliseconds kMaxTokenCheckInterval = std::chrono::seconds(10);
// A client moves to another node after 4 s of silence.
constexpr Milliseconds kHeartbeatInterval{1500};

struct WatchService {
  WatchService(replication::Replica& node_replica, AdmissionController& node_admission,
               const Authorizer& node_authorizer, const std::stop_token& drain_token)
      : replica(node_replica),
        admission(node_admission),
        authorizer(node_authorizer),
        notifier(node_replica, drain_token) {}

  replication::Replica& replica;
  AdmissionController& admission;
  const Authorizer& authorizer;
  ChangeNotifier notifier;
};

Bytes encode_frame(const proto::WatchFrame& frame) {
  Bytes bytes;
  Encoder(bytes).write_fixed(static_cast<uint32_t>(frame.ByteSizeLong()));
  frame.AppendToString(&bytes);
  return bytes;
}

// One open response. Between its events it is suspended, and its keepalives are empty frames.
class WatchStream : public std::enable_shared_from_this<WatchStream> {
 public:
  // The response must have started with `output`.
  WatchStream(WatchService& service, std::string repository_name,
              replication::RepositoryId repository_id, const proto::WatchRequest& query,
              AdmissionController::EntryPointer slot, Sink& output)
      : service_(service),
        repository_name_(std::move(repository_name)),
        slot_(std::move(slot)),
        subscription_(service.notifier.add_subscription(
            repository_id, {query.patterns().begin(), query.patterns().end()})),
        cursor_(repository_id, query),
        output_(output) {}

  // Sends one frame of the events in `state`, and suspends the response if it can go on.
  void send_events(replication::StatePtr state, net::Response& response) {
    proto::WatchFrame frame = cursor_.read_frame(*state);
    state.reset();  // A write can block for long.
    output_.write(encode_frame(frame));
    output_.flush();
    if (service_.notifier.is_draining() || !response.can_suspend()) {
      return;
    }
    frame.clear_events();
    response.set_keepalive(encode_frame(frame));
    const auto resume = response.suspend(std::bind_front(&WatchStream::resume, shared_from_this()));
    // The jitter keeps watchers that began together from being checked together.
    const Milliseconds jitter(generate_nonce() % (kMaxTokenCheckInterval.count() / 2));
    subscription_->request_signal(frame.position(),
                                  get_deadline_after(kMaxTokenCheckInterval - jitter), resume);
    if (!cursor_.is_at_end()) {
      resume();
    }
  }

 private:
  void resume(net::Request& request, net::Response& response) {
    std::optional<ChangeNotifier::WatchSignal> signal = subscription_->take_signal();
    try {
      service_.authorizer(request, Access::read, repository_name_);
    } catch (const Error&) {
      return;  // The client's next request gets the refusal as a status.
    }
    if (signal && cursor_.is_at_end()) {
      cursor_.skip_to_position(signal->position);
    }
    send_events(signal ? std::move(signal->state) : service_.replica.get_state(), response);
  }

  WatchService& service_;
  const std::string repository_name_;
  const AdmissionController::EntryPointer slot_;
  const std::shared_ptr<ChangeNotifier::Subscription> subscription_;
  ChangeCursor cursor_;
  Sink& output_;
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

void serve_watch(WatchService& service, net::Request& request, net::Response& response) {
  const proto::WatchRequest query = read_watch_request(request);
  AdmissionController::EntryPointer slot = service.admission.admit_detached(CostClass::watch);
  replication::Replica& replica = service.replica;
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
    response.send(wire::kContentType, encode_frame(frame));
    return;
  }
  if (!response.can_suspend()) {
    throw Error(ErrorCode::overloaded,
                "the node is stopping, or has no connection left for a watch");
  }
  response.keepalive_interval = kHeartbeatInterval;
  std::make_shared<WatchStream>(service, request.get_parameter("repository"), id, query,
                                std::move(slot), response.start_stream(wire::kContentType))
      ->send_events(std::move(state), response);
}

}  // namespace

void register_watch_routes(Router& router, replication::Replica& replica,
                           AdmissionController& admission, const std::stop_token& drain_token) {
  const auto service =
      std::make_shared<WatchService>(replica, admission, router.get_authorizer(), drain_token);
  router.add_route({"POST", make_native_pattern(wire::kWatchEndpoint), Access::read,
                    [service](net::Request& request, net::Response& response) {
                      serve_watch(*service, request, response);
                    }});
}

}  // namespace weir::server
