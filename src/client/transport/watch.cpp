#include "client/transport/watch.h"

#include "git/ref_name.h"
#include "util/schema.h"
#include "wire/watch.h"
#include "wire/watch.pb.h"

namespace weir::client {
namespace {

// A node sends a frame every second.
constexpr std::chrono::seconds kStallTimeout{4};
constexpr std::chrono::seconds kOutageRetryDelay{1};

// Returns nullopt at the end of the response.
std::optional<proto::WatchFrame> read_frame(Source& body) {
  Bytes bytes(sizeof(uint32_t), '\0');
  const size_t header_size = read_fully(body, bytes);
  if (header_size == 0) {
    return std::nullopt;
  }
  const auto size = load_big_endian<uint32_t>(bytes.data());
  if (header_size != bytes.size() || size > wire::kMaxWatchFrameBytes) {
    throw Error(ErrorCode::corruption, "a watch frame has an invalid length");
  }
  bytes.resize(size);
  if (read_fully(body, bytes) != size) {
    throw Error(ErrorCode::corruption, "a watch frame is truncated");
  }
  return parse_message<proto::WatchFrame>(bytes, ErrorCode::corruption);
}

class Watch {
 public:
  Watch(Remote& remote, proto::WatchRequest request, EventHandler handle_events)
      : remote_(remote), request_(std::move(request)), handle_events_(handle_events) {}

  bool has_position() const { return request_.has_position(); }

  // Reads one response. Returns false once the handler has.
  bool read_response() {
    bool continues = true;
    const auto read_frames = [&](Source& response) {
      while (continues) {
        const std::optional<proto::WatchFrame> frame = read_frame(response);
        if (!frame) {
          return;
        }
        continues = handle_frame(*frame);
      }
    };
    // A request that was cut is repeated from the last frame's position.
    remote_.stream(
        {.endpoint = std::string(wire::kWatchEndpoint), .stall_timeout = kStallTimeout},
        [this] { return request_.SerializeAsString(); }, read_frames);
    return continues;
  }

 private:
  bool handle_frame(const proto::WatchFrame& frame) {
    std::vector<RefEvent> events;
    for (const proto::RefEvent& event : frame.events()) {
      events.push_back({event.position(), event.ref(), git::ObjectId::from_bytes(event.old_id()),
                        git::ObjectId::from_bytes(event.new_id()), event.identity(),
                        static_cast<int64_t>(event.unix_time())});
    }
    request_.set_position(frame.position());
    return handle_events_(events, request_.position());
  }

  Remote& remote_;
  proto::WatchRequest request_;
  const EventHandler handle_events_;
};

}  // namespace

void watch_refs(Remote& remote, Progress& progress, const std::vector<std::string>& patterns,
                std::optional<uint64_t> position, EventHandler handle_events) {
  proto::WatchRequest request;
  for (const std::string& pattern : patterns) {
    if (pattern == "HEAD" || pattern.starts_with("refs/")) {
      request.add_patterns(pattern);
    } else {
      request.add_patterns("refs/heads/" + pattern);
      request.add_patterns("refs/tags/" + pattern);
    }
  }
  for (const std::string& pattern : request.patterns()) {
    if (pattern != "HEAD") {
      git::check_ref_glob(pattern);
    }
  }
  if (position) {
    request.set_position(*position);
  }
  Watch watch(remote, std::move(request), handle_events);
  for (bool has_warned = false;;) {
    try {
      remote.discover_nodes();
      if (!watch.read_response()) {
        return;
      }
      has_warned = false;
    } catch (const Error& error) {
      const bool is_outage =
          error.get_code() == ErrorCode::unavailable || error.get_code() == ErrorCode::overloaded;
      if (!is_outage || !watch.has_position() || remote.get_stop_token().stop_requested()) {
        throw;
      }
      if (!std::exchange(has_warned, true)) {
        progress.warn(fmt::format("waiting for the cluster: {}", error.what()));
      }
      sleep_unless_stopped(remote.get_stop_token(), kOutageRetryDelay);
    }
  }
}

}  // namespace weir::client
