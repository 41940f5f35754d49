#include "server/large_files/routes.h"

#include <algorithm>

#include "server/http/native_pattern.h"
#include "storage/chunk_reader.h"
#include "storage/ingest/ingest_chunked.h"
#include "wire/large_files.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

template <typename Message>
Message read_message(const Repository& repository, net::Request& request) {
  Message message =
      Message::decode(request.read_body(wire::kMaxRequestBytes), ErrorCode::invalid_input);
  repository.check_algorithm(message.algorithm);
  return message;
}

void serve_manifest(const LargeFileRouteParts& parts, net::Request& request,
                    net::Response& response) {
  const RepositoryPointer repository = parts.repositories.get_repository(request);
  const auto id =
      git::ObjectId::parse_hex(repository->get_algorithm(), request.get_parameter("id"));
  const storage::ObjectReader reader = repository->open_reader({&id, 1});
  const auto ticket = parts.admission.admit(CostClass::small);
  const wire::BlobList list{id.get_algorithm(),
                            {{id, storage::read_manifest(reader, reader.get_ordinal(id))}}};
  response.send(wire::kContentType, list.encode());
}

void serve_chunks(const LargeFileRouteParts& parts, net::Request& request,
                  net::Response& response) {
  const RepositoryPointer repository = parts.repositories.get_repository(request);
  const std::vector<git::ObjectId> ids = read_message<wire::IdList>(*repository, request).ids;
  if (ids.size() > wire::kMaxChunksPerRequest) {
    throw Error(ErrorCode::limit_exceeded, "the request names {} chunks, above the limit of {}",
                ids.size(), wire::kMaxChunksPerRequest);
  }
  storage::ObjectReader reader = repository->open_reader({});
  if (!std::ranges::all_of(reader.find_chunks(ids), &std::optional<storage::Ordinal>::has_value)) {
    reader = repository->read_snapshot().objects;
  }
  const std::vector<storage::EntryLocation> chunks = storage::locate_chunks(reader, ids);

  const auto ticket = parts.admission.admit(CostClass::bulk);
  if (parts.edge_cache != nullptr) {
    parts.edge_cache->prefetch_entries(repository->get_id(), chunks);
  }
  Sink& body = response.start_stream(wire::kContentType);
  body.write(wire::kChunkStreamHeader);
  storage::read_encoded_chunks(chunks, [&](const storage::EntryLocation& chunk, ByteView encoded) {
    body.write(wire::ChunkHeader{static_cast<uint32_t>(chunk.get_entry().content_size),
                                 static_cast<uint32_t>(encoded.size())}
                   .encode());
    body.write(encoded);
  });
  response.wait_until_delivered();
}

// The client does not send what the answer leaves out. So a chunk counts as present only if this
// voter can read it now, and an object only if it is not lost. A partial clone may be unable to
// send an object, so one that is merely unavailable, or unchecked at the deadline, is present.
void serve_missing(const LargeFileRouteParts& parts, net::Request& request,
                   net::Response& response) {
  const RepositoryPointer repository = parts.repositories.get_repository(request);
  const auto query = read_message<wire::IdList>(*repository, request);
  const storage::ObjectReader reader = repository->read_snapshot().objects;
  std::vector<std::optional<storage::Ordinal>> objects;
  std::vector<std::optional<storage::Ordinal>> chunks;  // One for each id that is no object's.
  {
    const auto ticket = parts.admission.admit(CostClass::small);
    objects = reader.find_all(query.ids);
    std::vector<git::ObjectId> other_ids;
    for (size_t index = 0; index < objects.size(); ++index) {
      if (!objects[index]) {
        other_ids.push_back(query.ids[index]);
      }
    }
    chunks = reader.find_chunks(other_ids);
  }
  const auto is_chunked = [&](const std::optional<storage::Ordinal>& object) {
    return object && reader.locate(*object).get_kind() == storage::EntryKind::manifest;
  };
  const bool reads_chunks =
      std::ranges::any_of(chunks, &std::optional<storage::Ordinal>::has_value) ||
      std::ranges::any_of(objects, is_chunked);
  const auto ticket = parts.admission.admit(reads_chunks ? CostClass::bulk : CostClass::small);
  const bool may_have_damage = repository->may_have_damaged_segments();
  storage::CopyChecker checker = repository->make_copy_checker();
  // A client repeats a request after twice this silence.
  const Deadline read_deadline = get_deadline_after(std::chrono::seconds(5));
  wire::IdList missing{query.algorithm};
  auto next_chunk = chunks.begin();
  for (size_t index = 0; index < objects.size(); ++index) {
    bool is_present = false;
    if (objects[index]) {
      const bool needs_check = may_have_damage || Clock::now() < read_deadline;
      is_present = !needs_check || !checker.is_lost(reader, *objects[index], read_deadline);
    } else if (const std::optional<storage::Ordinal> chunk = *next_chunk++) {
      is_present = checker.is_readable(reader, *chunk);
    }
    if (!is_present) {
      missing.ids.push_back(query.ids[index]);
    }
  }
  response.send(wire::kContentType, missing.encode());
}

// An upload is a push that updates no ref. It is bulk work, so small pushes do not wait for it.
void commit_upload(const LargeFileRouteParts& parts, Repository& repository,
                   const net::Request& request, decltype(PushRequest::ingest) ingest) {
  const auto ticket = parts.admission.admit(CostClass::bulk);
  parts.pushes.execute_push(repository, {.author = request.identity, .ingest = std::move(ingest)});
}

void receive_chunks(const LargeFileRouteParts& parts, net::Request& request,
                    net::Response& /*response*/) {
  const RepositoryPointer repository = parts.repositories.get_repository(request);
  wire::ChunkStreamReader stream(request.body);
  size_t chunk_count = 0;
  Bytes encoded;
  const auto read_chunk = [&](Bytes& content) {
    const std::optional<wire::ChunkHeader> header = stream.read_chunk(encoded);
    if (!header) {
      return false;
    }
    if (++chunk_count > wire::kMaxChunksPerRequest) {
      throw Error(ErrorCode::limit_exceeded, "the upload has more than {} chunks",
                  wire::kMaxChunksPerRequest);
    }
    content.resize(header->content_size);
    if (!git::try_decode_chunk(encoded, content)) {
      throw Error(ErrorCode::invalid_input, "chunk {} of the upload does not inflate to {} bytes",
                  chunk_count, content.size());
    }
    return true;
  };
  commit_upload(parts, *repository, request,
                [&](auto& store, const auto& reader, const auto& options) {
                  return storage::ingest_chunks(store, reader, read_chunk, options);
                });
}

using VerifierPointer = std::shared_ptr<storage::BlobVerifier>;

void hash_prefix(const LargeFileRouteParts& parts, const VerifierPointer& verifier,
                 net::Request& request, net::Response& /*response*/) {
  const RepositoryPointer repository = parts.repositories.get_repository(request);
  const git::BlobPrefix prefix =
      wire::decode_blob_prefix(request.read_body(wire::kMaxRequestBytes));
  repository->check_algorithm(prefix.id.get_algorithm());
  storage::check_chunked_blob_size(prefix.id, prefix.blob_size, {.limits = parts.push_limits});
  const storage::ObjectReader reader = repository->read_snapshot().objects;
  const auto ticket = parts.admission.admit(CostClass::bulk);
  verifier->hash_prefix(reader, prefix);
}

void receive_blobs(const LargeFileRouteParts& parts, const VerifierPointer& verifier,
                   net::Request& request, net::Response& /*response*/) {
  const RepositoryPointer repository = parts.repositories.get_repository(request);
  const auto list = read_message<wire::BlobList>(*repository, request);
  commit_upload(parts, *repository, request,
                [&](auto& store, const auto& reader, const auto& options) {
                  return storage::ingest_manifests(store, reader, *verifier, list.blobs, options);
                });
}

}  // namespace

void register_large_file_routes(Router& router, const LargeFileRouteParts& parts) {
  const auto bind = [&](auto handler, const auto&... arguments) {
    return std::bind_front(handler, parts, arguments...);
  };
  const auto verifier = std::make_shared<storage::BlobVerifier>();
  router.add_route({"GET", make_native_pattern(wire::kManifestEndpoint) + "/{id}", Access::read,
                    bind(serve_manifest)});
  router.add_route(
      {"POST", make_native_pattern(wire::kChunksEndpoint), Access::read, bind(serve_chunks)});
  router.add_route(
      {"POST", make_native_pattern(wire::kMissingEndpoint), Access::write, bind(serve_missing)});
  router.add_route(
      parts.forwarder.wrap_route({"POST", make_native_pattern(wire::kUploadChunksEndpoint),
                                  Access::write, bind(receive_chunks)}));
  router.add_route(
      parts.forwarder.wrap_route({"POST", make_native_pattern(wire::kHashPrefixEndpoint),
                                  Access::write, bind(hash_prefix, verifier)}));
  router.add_route(
      parts.forwarder.wrap_route({"POST", make_native_pattern(wire::kUploadBlobsEndpoint),
                                  Access::write, bind(receive_blobs, verifier)}));
}

}  // namespace weir::server
