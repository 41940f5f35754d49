#include "server/edge/read_through.h"

#include <thread>

#include "server/edge/fetch_relay.h"
#include "server/http/native_pattern.h"
#include "server/repository/catalog_wait.h"
#include "wire/bundles.h"
#include "wire/large_files.h"
#include "wire/prefetch.h"
#include "wire/promised_objects.h"
#include "wire/promises.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

// Once for each repository, not for each request.
constexpr Milliseconds kMaxLoadWait{1000};
constexpr Milliseconds kPollInterval{5};
// A push must be readable on every node within 5 s.
constexpr Milliseconds kMaxCatalogWait{2000};
// A larger request waits for the catalog without a limit.
constexpr size_t kMaxRecordedRequestBytes = 4 * kMebibyte;
constexpr std::string_view kUploadPackPattern = "/{repository}.git/git-upload-pack";

// Refs, locks and nodes come from the replicated state, which an edge has from its start.
bool reads_objects(const Route& route) {
  static const std::array kPatterns = {std::string(kUploadPackPattern),
                                       std::string("/{repository}.git/info/refs"),
                                       make_native_pattern(wire::kBinaryBlobsEndpoint),
                                       make_native_pattern(wire::kBundlePieceEndpoint),
                                       make_native_pattern(wire::kBundlePlanEndpoint),
                                       make_native_pattern(wire::kChunksEndpoint),
                                       make_native_pattern(wire::kHistoryPlanEndpoint),
                                       make_native_pattern(wire::kHistorySliceEndpoint),
                                       make_native_pattern(wire::kManifestEndpoint),
                                       make_native_pattern(wire::kObjectsEndpoint),
                                       make_native_pattern(wire::kPrefetchEndpoint),
                                       make_native_pattern(wire::kReachabilityEndpoint),
                                       make_native_pattern(wire::kSizesEndpoint),
                                       make_native_pattern(wire::kSurveyEndpoint),
                                       make_native_pattern(wire::kTreePlanEndpoint)};
  return route.access == Access::read &&
         std::ranges::any_of(kPatterns, [&](const std::string& pattern) {
           return route.pattern.starts_with(pattern);
         });
}

// Returns false if the request needs a catalog whose download takes long. The request and the
// response are then as they were before the call.
bool try_serve_locally(const net::Handler& handler, net::Request& request,
                       net::Response& response) {
  const auto can_forward = [&] {
    // A handler sets the content type when it starts the body.
    return request.body.can_rewind() && !response.headers.find("Content-Type");
  };
  request.body.start_recording(kMaxRecordedRequestBytes);
  const net::Headers initial_headers = response.headers;
  const CatalogWaitLimit limit(kMaxCatalogWait, can_forward);
  try {
    handler(request, response);
    return true;
  } catch (const Error&) {
    if (!limit.has_expired() || !can_forward()) {
      throw;
    }
  }
  request.body.rewind();
  response.headers = initial_headers;
  return false;
}

}  // namespace

ReadThrough::ReadThrough(RepositoryRegistry& repositories, EdgeCache& cache, PeerClient& peers,
                         AdmissionController& admission, Metrics& metrics)
    : repositories_(repositories),
      peers_(peers),
      shared_responses_(cache, peers, admission),
      request_count_(
          metrics.add_counter("weir_edge_read_through_requests_total",
                              "Reads that a voter answered while this edge was loading")) {}

void ReadThrough::wrap_routes(std::span<Route> routes, VoterForwarder& forwarder) {
  for (Route& route : routes) {
    if (reads_objects(route)) {
      net::Handler forward = std::bind_front(&VoterForwarder::forward_to_voter, &forwarder);
      if (route.pattern == kUploadPackPattern) {
        forward = std::bind_front(relay_fetch, std::ref(forwarder));
      } else if (SharedResponses::is_shareable(route.pattern)) {
        forward = std::bind_front(&ReadThrough::forward_shareable_read, this, std::ref(forwarder));
      }
      route.handler = [this, forward, local = std::move(route.handler)](net::Request& request,
                                                                        net::Response& response) {
        if (is_needed(request) || !try_serve_locally(local, request, response)) {
          request_count_.Increment();
          forward(request, response);
        }
      };
    }
  }
}

void ReadThrough::forward_shareable_read(VoterForwarder& forwarder, net::Request& request,
                                         net::Response& response) {
  if (!peers_.is_remote()) {
    forwarder.forward_to_voter(request, response);
    return;
  }
  const Bytes body = request.read_body(wire::kMaxRequestBytes);
  if (!shared_responses_.try_send(*repositories_.get_repository(request), request, body,
                                  response)) {
    MemorySource source(body);
    forwarder.forward_body(/*needs_disk_space=*/false, request, source, response);
  }
}

bool ReadThrough::is_needed(const net::Request& request) {
  const RepositoryPointer repository = repositories_.get_repository(request);
  while (repository->is_cold() || repository->is_catalog_outdated()) {
    if (Clock::now() >= get_wait_deadline(repository->get_id())) {
      return true;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return false;
}

Deadline ReadThrough::get_wait_deadline(replication::RepositoryId id) {
  const std::scoped_lock lock(mutex_);
  return wait_deadlines_.try_emplace(id, get_deadline_after(kMaxLoadWait)).first->second;
}

}  // namespace weir::server
