#include "server/edge/range_routes.h"

#include "server/peer/segment_protocol.h"

namespace weir::server {

void register_range_routes(Router& router, RepositoryRegistry& repositories,
                           EdgeCache* edge_cache) {
  const auto send_ranges = [&repositories, edge_cache](net::Request& request,
                                                       net::Response& response) {
    const SegmentAddress segment{request.get_unsigned_parameter("repository_id"),
                                 storage::SegmentId::parse_hex(request.get_parameter("segment"))};
    const std::vector<SegmentRange> ranges =
        parse_range_list(request.get_parameter(kRangeListParameter));
    Bytes body;
    if (edge_cache != nullptr && request.parameters.contains(kCachedOnlyParameter)) {
      for (const SegmentRange& range : ranges) {
        Bytes value(range.length, '\0');
        append_range_value(body, edge_cache->try_read(segment, range.offset, value)
                                     ? ByteView(value)
                                     : ByteView());
      }
    } else if (edge_cache != nullptr) {
      for (const Bytes& value : edge_cache->read_through(segment, ranges)) {
        append_range_value(body, value);
      }
    } else {
      const RepositoryPointer repository = repositories.get_known_repository(segment.repository_id);
      for (const SegmentRange& range : ranges) {
        append_range_value(body,
                           repository->read_range_for_peer(segment.id, range.offset, range.length));
      }
    }
    response.send(net::kBinaryContentType, body);
  };
  router.add_route({"GET",
                    fmt::format("{}{{repository_id}}/segments/{{segment}}/{}",
                                kPeerRepositoriesPath, kRangeListEndpoint),
                    Access::member, send_ranges});
}

}  // namespace weir::server
