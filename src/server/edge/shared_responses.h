#pragma once

#include "server/edge/edge_cache.h"
#include "server/repository/repository.h"

namespace weir::server {

// The voters' responses to the reads of immutable content that a remote edge passes on. Equal
// requests share one download, which is then kept in the edge's cache. Thread-safe.
//
// Objects expire only in a sweep, so a response is valid for one epoch of its repository. One that
// reports an absent object is never shared, since a later push may add that object.
class SharedResponses {
 public:
  // The arguments must outlive it.
  SharedResponses(EdgeCache& cache, PeerClient& peers, AdmissionController& admission)
      : cache_(cache), peers_(peers), admission_(admission) {}

  // Whether the response of the route with `pattern` follows from the request's target and body.
  static bool is_shareable(std::string_view pattern);

  // Answers an authorized `request`, whose body is `body`. Returns false, with `response`
  // unchanged, if only the caller's own request to a voter can give the answer.
  bool try_send(Repository& repository, const net::Request& request, ByteView body,
                net::Response& response);

 private:
  using BodyPointer = std::shared_ptr<const Bytes>;

  // Returns null if the response cannot be shared.
  BodyPointer download_response(const net::Request& request, ByteView body);

  EdgeCache& cache_;
  PeerClient& peers_;
  AdmissionController& admission_;
  SingleFlight<std::string, BodyPointer> loads_;
};

}  // namespace weir::server
