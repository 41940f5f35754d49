// Keepalives for an endpoint whose format has no keepalive message.
//
// A client opts in with kAcceptDelayHeader. If the handler is then silent for a while, the server
// starts a response with status 200 and kDelayedContentType. Its body is a line feed for each
// keepalive, then the real status as a line, the real header fields as lines, an empty line, and
// the real body. Proxies see traffic, and the client still gets the exact status.
//
// If the header's value is kAcceptPositionsValue, a keepalive may instead be the line "queued N":
// the request is at position N of a queue, and is refused if that queue stops advancing.

#pragma once

#include <functional>

#include "net/http.h"
#include "util/clock.h"
#include "util/stream.h"

namespace weir::net {

inline constexpr std::string_view kAcceptDelayHeader = "Weir-Accept-Delay";
inline constexpr std::string_view kAcceptPositionsValue = "2";
inline constexpr std::string_view kDelayedContentType = "application/x-weir-delayed";

// `queue_position` is zero for a keepalive without one.
Bytes encode_delay_keepalive(size_t queue_position);

struct DelayedHeader {
  int status = 0;
  Headers headers;

  Bytes encode() const;

  // Reads up to the real body, and calls `on_queued`, if set, with each position. Throws
  // unavailable if the header is malformed, or after only keepalives without a position for
  // `timeout`: they do not prove that the server makes progress.
  static DelayedHeader read(Source& body, Milliseconds timeout,
                            const std::function<void(uint64_t)>& on_queued = {});
};

}  // namespace weir::net
