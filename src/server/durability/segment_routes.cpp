#include "server/durability/segment_routes.h"

#include "replication/model/receipts.h"
#include "server/peer/chunk_query.pb.h"
#include "server/peer/segment_protocol.h"

namespace weir::server {
namespace {

using storage::SegmentPart;

storage::SegmentId get_segment_id(const net::Request& request) {
  return storage::SegmentId::parse_hex(request.get_parameter("segment"));
}

storage::SegmentPointer get_local_segment(Repository& repository, const storage::SegmentId& id) {
  storage::SegmentPointer segment = repository.get_segment_store().find_segment(id);
  if (!segment) {
    throw Error(ErrorCode::not_found, "segment {} is not on this node", id);
  }
  return segment;
}

std::vector<storage::SegmentId> read_segment_ids(net::Request& request) {
  return decode_segment_ids(
      request.read_body(kMaxSegmentIdsPerRequest * storage::SegmentId::kSize));
}

bool is_edge(Repository& repository) {
  return repository.get_replica().get_options().self.role == replication::Role::edge;
}

void store_segment(SegmentReceiver& receiver, Repository& repository, net::Request& request,
                   net::Response& response) {
  const auto flag = request.parameters.find(kMaintenanceParameter);
  const SpaceUse use = flag != request.parameters.end() && flag->second == "1"
                           ? SpaceUse::maintenance
                           : SpaceUse::new_data;
  const proto::Receipt receipt =
      receiver.store_segment(repository, get_segment_id(request),
                             request.get_unsigned_parameter("size"), use, request.body);
  response.send(net::kBinaryContentType, receipt.SerializeAsString());
}

void confirm_segments(SegmentReceiver& receiver, Repository& repository, net::Request& request,
                      net::Response& response) {
  response.send(
      net::kBinaryContentType,
      receiver.confirm_segments(repository, read_segment_ids(request)).SerializeAsString());
}

Sink& start_part(const storage::Segment& segment, SegmentPart part, net::Response& response) {
  const storage::SegmentInfo& info = segment.get_info();
  return response.start_stream(net::kBinaryContentType, info.size - info.get_start_offset(part));
}

void send_whole(Repository& repository, net::Request& request, net::Response& response) {
  const storage::SegmentPointer segment = get_local_segment(repository, get_segment_id(request));
  if (segment->get_local_part() != SegmentPart::whole) {
    throw Error(ErrorCode::not_found, "only the tail of segment {} is on this node",
                segment->get_id());
  }
  segment->write_part(SegmentPart::whole, start_part(*segment, SegmentPart::whole, response));
}

void send_tail(Repository& repository, net::Request& request, net::Response& response) {
  const storage::SegmentId id = get_segment_id(request);
  // Edges learn of a segment at about the same time, so the one that supplies the others often
  // lacks it yet.
  const storage::SegmentPointer segment =
      is_edge(repository) && !repository.get_segment_store().find_segment(id)
          ? repository.fetch_segment(id, SegmentPart::tail)
          : get_local_segment(repository, id);
  // The receiver checks each entry, and needs the table even if one is lost.
  segment->write_intact_entries(SegmentPart::tail,
                                start_part(*segment, SegmentPart::tail, response));
}

void send_range(Repository& repository, net::Request& request, net::Response& response) {
  const uint64_t offset = request.get_unsigned_parameter("offset");
  const uint64_t length = request.get_unsigned_parameter("length");
  if (length > kMaxRangeBytes) {
    throw Error(ErrorCode::limit_exceeded, "length {} is past {}", length, kMaxRangeBytes);
  }
  response.send(net::kBinaryContentType,
                repository.read_range_for_peer(get_segment_id(request), offset, length));
}

void send_chunk_segments(Repository& repository, net::Request& request, net::Response& response) {
  const auto query = parse_message<proto::ChunkQuery>(request.read_body(kMaxChunkQueryBytes));
  std::vector<git::ObjectId> ids;
  for (const Bytes& id : query.chunk_ids()) {
    repository.check_algorithm(ids.emplace_back(git::ObjectId::from_bytes(id)).get_algorithm());
  }
  response.send(net::kBinaryContentType,
                encode_segment_ids(repository.read_snapshot().objects.find_chunk_segments(ids)));
}

void send_borrowed_segments(Repository& repository, net::Request& request,
                            net::Response& response) {
  std::vector<storage::SegmentId> ids = read_segment_ids(request);
  std::erase_if(ids, [&](const auto& id) { return !repository.is_borrowing_segment(id); });
  response.send(net::kBinaryContentType, encode_segment_ids(ids));
}

}  // namespace

void register_segment_routes(Router& router, RepositoryRegistry& repositories,
                             SegmentReceiver& receiver) {
  const auto add_route = [&](std::string method, std::string_view path, auto handler,
                             Access access = Access::peer) {
    const auto handle = [&repositories, handler](net::Request& request, net::Response& response) {
      // A node that does not know the repository has nothing to send, and must not keep the caller
      // waiting for a read barrier.
      const replication::RepositoryId id = request.get_unsigned_parameter("repository_id");
      const RepositoryPointer repository = request.method == "PUT"
                                               ? repositories.get_repository(id)
                                               : repositories.get_known_repository(id);
      handler(*repository, request, response);
    };
    router.add_route({std::move(method),
                      fmt::format("{}{{repository_id}}/{}", kPeerRepositoriesPath, path), access,
                      handle});
  };
  if (repositories.get_replica().get_options().self.role == replication::Role::voter) {
    add_route("PUT", "segments/{segment}/whole",
              std::bind_front(store_segment, std::ref(receiver)));
    add_route("POST", "receipts", std::bind_front(confirm_segments, std::ref(receiver)));
  }
  add_route("GET", "segments/{segment}/whole", send_whole);
  add_route("GET", "segments/{segment}/tail", send_tail);
  add_route("GET", "segments/{segment}/range", send_range);
  add_route("POST", "chunk-segments", send_chunk_segments, Access::member);
  add_route("POST", "borrowed-segments", send_borrowed_segments);
}

}  // namespace weir::server
