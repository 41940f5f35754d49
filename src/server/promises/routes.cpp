#include "server/promises/routes.h"

#include "graph/object_selection.h"
#include "replication/model/pins.h"
#include "server/http/native_pattern.h"
#include "server/promises/blob_sizes.h"
#include "server/promises/reachability.h"
#include "storage/chunk_reader.h"
#include "util/outage.h"
#include "util/schema.h"
#include "wire/large_files.h"
#include "wire/promised_objects.h"
#include "wire/promised_objects.pb.h"
#include "wire/promises.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

storage::ObjectSet select_blobs(Repository& repository, const storage::ObjectReader& reader,
                                const std::vector<git::ObjectId>& tips) {
  graph::SelectionRequest selection{.filter = git::ObjectFilter::parse("object:type=blob")};
  for (const git::ObjectId& id : tips) {
    if (const std::optional<storage::Ordinal> ordinal = reader.find(id)) {
      selection.wants.push_back(*ordinal);
    }
  }
  return graph::select_objects(reader, repository.get_history(), selection);
}

Bytes serve_survey(const PromiseRouteParts& parts, Repository& repository, net::Request& request,
                   const net::Response& /*response*/) {
  const auto query = wire::SurveyRequest::decode(request.read_body(wire::kMaxRequestBytes));
  const storage::ObjectReader reader = repository.read_snapshot().objects;
  const auto ticket = parts.admission.admit(CostClass::bulk);
  const storage::ObjectSet reachable = select_blobs(repository, reader, query.tips);

  wire::Survey survey;
  for (const storage::Ordinal ordinal : reachable) {
    // The tips themselves bypass the filter.
    if (const storage::ObjectInfo info = reader.get_info(ordinal);
        info.type == git::ObjectType::blob) {
      ++survey.reachable_count;
      survey.reachable_bytes += info.size;
    }
  }
  for (const git::ObjectId& id : query.blobs) {
    wire::SurveyedBlob& blob = survey.blobs.emplace_back();
    const std::optional<storage::Ordinal> ordinal = reader.find(id);
    if (ordinal && reader.get_type(*ordinal) == git::ObjectType::blob) {
      blob = {reader.get_size(*ordinal), reachable.contains(*ordinal)};
    }
  }
  return survey.encode();
}

Bytes serve_reachability(const PromiseRouteParts& parts, Repository& repository,
                         net::Request& request, const net::Response& /*response*/) {
  const auto query =
      parse_message<wire::proto::ReachabilityRequest>(request.read_body(wire::kMaxRequestBytes));
  const auto ids = wire::split_ids(repository.get_algorithm(), query.object_ids());
  const Snapshot snapshot = repository.read_snapshot();
  const storage::ObjectReader& reader = snapshot.objects;
  const auto ordinals = reader.find_all(ids);
  std::vector<storage::Ordinal> stored;
  for (const std::optional<storage::Ordinal>& ordinal : ordinals) {
    if (ordinal) {
      stored.push_back(*ordinal);
    }
  }
  const auto ticket = parts.admission.admit(CostClass::bulk);
  const storage::ObjectSet unreachable = find_unreachable_objects(repository, snapshot, stored);
  wire::proto::ReachabilityResponse response;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (!ordinals[index] || unreachable.contains(*ordinals[index])) {
      response.mutable_unreachable_ids()->append(ids[index].get_bytes());
    }
  }
  return response.SerializeAsString();
}

// Of a chunked blob it reads only the first chunk.
bool starts_like_binary_file(const storage::ObjectReader& reader, storage::Ordinal blob) {
  Bytes start;
  MemorySink output(start);
  if (reader.get_info(blob).is_chunked) {
    git::Manifest manifest = storage::read_manifest(reader, blob);
    manifest.chunks.resize(1);
    storage::write_decoded_chunks(storage::locate_chunks(reader, manifest), output);
  } else {
    reader.write_content(blob, output);
  }
  return start.find('\0') != Bytes::npos;
}

Bytes serve_binary_blobs(const PromiseRouteParts& parts, Repository& repository,
                         net::Request& request, const net::Response& /*response*/) {
  auto list =
      wire::IdList::decode(request.read_body(wire::kMaxRequestBytes), ErrorCode::invalid_input);
  repository.check_algorithm(list.algorithm);
  if (list.ids.size() > wire::kMaxClassifiedBlobCount) {
    throw Error(ErrorCode::limit_exceeded, "the request names {} blobs; the limit is {}",
                list.ids.size(), wire::kMaxClassifiedBlobCount);
  }
  const storage::ObjectReader reader = repository.open_reader(list.ids);
  const auto ticket = parts.admission.admit(CostClass::bulk);
  std::erase_if(list.ids, [&](const git::ObjectId& id) {
    const std::optional<storage::Ordinal> ordinal = reader.find(id);
    return !ordinal || reader.get_type(*ordinal) != git::ObjectType::blob ||
           !starts_like_binary_file(reader, *ordinal);
  });
  return list.encode();
}

// After an administrator has removed pins, no new pin may revive what has thereby expired, or a
// reader could prevent its erasure. Returns those of `ids` that are stored, but count as expired.
storage::ObjectSet find_unpinnable_objects(const PromiseRouteParts& parts, Repository& repository,
                                           const Snapshot& snapshot, const std::string& owner,
                                           std::span<const git::ObjectId> ids) {
  storage::ObjectSet unpinned;
  if (!has_recent_pin_removal(*snapshot.state, repository.get_id())) {
    return unpinned;
  }
  for (const std::optional<storage::Ordinal>& ordinal : snapshot.objects.find_all(ids)) {
    if (ordinal) {
      unpinned.add(*ordinal);
    }
  }
  for (const replication::Pin& pin : list_pins(*snapshot.state, repository.get_id(), owner)) {
    unpinned.remove(snapshot.objects.get_ordinal(pin.object_id));
  }
  storage::ObjectSet garbage;
  if (!unpinned.isEmpty()) {
    const auto ticket = parts.admission.admit(CostClass::bulk);
    // A lost tree prevents the erasure anyway, and must not prevent pins.
    run_unless_unreadable([&] { garbage = find_garbage_objects(repository, snapshot, unpinned); });
  }
  return garbage;
}

void submit_renewal(replication::Replica& replica, const replication::State& checked_state,
                    const replication::RenewPins& renewal) {
  if (get_format_level(checked_state) < replication::RenewCheckedPins::kFormatLevel) {
    replica.submit(renewal);
    return;
  }
  replication::RenewCheckedPins command;
  command.arguments.set_repository_id(renewal.repository_id);
  command.arguments.set_epoch(renewal.epoch);
  command.arguments.set_owner(renewal.owner);
  for (const git::ObjectId& id : renewal.object_ids) {
    command.arguments.add_object_ids(Bytes(id.get_bytes()));
  }
  command.arguments.set_removal_count(get_pin_removal_count(checked_state, renewal.repository_id));
  replica.submit(command);
}

wire::PinResponse renew_pins(const PromiseRouteParts& parts, Repository& repository,
                             const std::string& owner, const wire::PinRequest& query) {
  const Snapshot snapshot = repository.read_snapshot();
  replication::RenewPins command{repository.get_id(), snapshot.record.epoch, owner};
  wire::PinResponse response{query.algorithm, std::chrono::duration_cast<std::chrono::seconds>(
                                                  parts.replica.get_retention())};
  const storage::ObjectSet unpinnable =
      find_unpinnable_objects(parts, repository, snapshot, owner, query.ids);
  for (const git::ObjectId& id : query.ids) {
    switch (snapshot.objects.get_status(id)) {
      case storage::ObjectStatus::present:
        (unpinnable.contains(snapshot.objects.get_ordinal(id)) ? response.expired_ids
                                                               : command.object_ids)
            .push_back(id);
        break;
      case storage::ObjectStatus::expired:
        response.expired_ids.push_back(id);
        break;
      case storage::ObjectStatus::unknown:
        response.unknown_ids.push_back(id);
        break;
    }
  }
  const auto ticket = parts.admission.admit(CostClass::push);
  try {
    submit_renewal(parts.replica, *snapshot.state, command);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::conflict) {
      throw;
    }
    // A sweep may have deleted the objects, or an administrator the pins that kept them. The client
    // repeats the request, which looks again.
    throw Error(ErrorCode::overloaded, "garbage collection or an erasure is in progress: {}",
                error.what());
  }
  return response;
}

Bytes serve_pins(const PromiseRouteParts& parts, Repository& repository, net::Request& request,
                 const net::Response& response) {
  const auto query = wire::PinRequest::decode(request.read_body(wire::kMaxRequestBytes));
  if (query.ids.size() > replication::kMaxPinsPerOwner) {
    throw Error(ErrorCode::limit_exceeded, "the request names {} objects; the quota is {} pins",
                query.ids.size(), replication::kMaxPinsPerOwner);
  }
  if (!query.removes_pins) {
    return renew_pins(parts, repository, request.identity, query).encode();
  }
  const auto ticket = parts.admission.admit(CostClass::push);
  // A client that has left may have repeated the removal elsewhere, and pinned again since.
  response.check_client_connected();
  replication::ReleasePins command;
  command.arguments.set_repository_id(repository.get_id());
  command.arguments.set_owner(request.identity);
  for (const git::ObjectId& id : query.ids) {
    command.arguments.add_object_ids(Bytes(id.get_bytes()));
  }
  parts.replica.submit(command);
  return wire::PinResponse{query.algorithm}.encode();
}

}  // namespace

void register_promise_routes(Router& router, const PromiseRouteParts& parts) {
  router.add_route(
      {.method = "POST",
       .pattern = make_native_pattern(wire::kSizesEndpoint),
       .access = Access::read,
       .handler = [parts, sizes = std::make_shared<BlobSizeService>()](net::Request& request,
                                                                       net::Response& response) {
         const RepositoryPointer repository = parts.repositories.get_repository(request);
         const Bytes body = request.read_body(wire::kMaxRequestBytes);
         response.send(wire::kContentType, sizes->answer(*repository, parts.admission, body));
       }});
  for (const auto& [endpoint, serve] : {std::pair(wire::kSurveyEndpoint, &serve_survey),
                                        std::pair(wire::kReachabilityEndpoint, &serve_reachability),
                                        std::pair(wire::kBinaryBlobsEndpoint, &serve_binary_blobs),
                                        std::pair(wire::kPinsEndpoint, &serve_pins)}) {
    router.add_route(
        {.method = "POST",
         .pattern = make_native_pattern(endpoint),
         .access = Access::read,
         .handler =
             [parts, serve = serve](net::Request& request, net::Response& response) {
               const RepositoryPointer repository = parts.repositories.get_repository(request);
               response.send(wire::kContentType, serve(parts, *repository, request, response));
             },
         .placement = endpoint == wire::kPinsEndpoint ? Placement::voter : Placement::any_node});
  }
}

}  // namespace weir::server
