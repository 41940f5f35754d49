#include "client/large_files/manifest_download.h"

#include "client/host_store/host_store.h"
#include "client/large_files/chunk_collector.h"
#include "git/hasher.h"
#include "platform/ordered_stages.h"
#include "wire/large_files.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr size_t kHashingThreadCount = 8;

RemoteRequest make_request(const git::ObjectId& id) {
  return {.endpoint = fmt::format("{}/{}", wire::kManifestEndpoint, id)};
}

git::Manifest decode_response(ByteView body, const git::ObjectId& id) {
  wire::BlobList list = wire::BlobList::decode(body);
  if (list.blobs.size() != 1 || list.blobs.front().id != id) {
    throw Error(ErrorCode::corruption, "received the wrong manifest for blob {}", id);
  }
  return std::move(list.blobs.front().manifest);
}

std::optional<git::Manifest> try_download_from_voter(Remote& remote, const git::ObjectId& id) {
  RemoteRequest request = make_request(id);
  git::Manifest manifest;
  try {
    remote.discover_nodes();
    request.node_urls =
        remote.download_message<wire::NodeList>({std::string(wire::kVotersEndpoint)}).urls;
    remote.stream(request, [&](Source& response) {
      manifest = decode_response(read_all(response, wire::kMaxResponseBytes, "a manifest"), id);
    });
  } catch (const Error&) {
    return std::nullopt;
  }
  return manifest;
}

void verify_whole_blob(FetchContext& context, const git::ObjectId& id,
                       const git::Manifest& manifest) {
  TransferProgress progress;
  const ChunkCollector collector(
      context, manifest, {.stored = get_stored_chunks(context), .adds_to_stored = true}, progress);
  const std::vector<size_t> boundaries = find_batch_boundaries(manifest);
  git::Hasher hasher(id.get_algorithm(), git::ObjectType::blob, manifest.compute_blob_size());
  run_ordered_stages<ChunkCollector::Batch>(
      boundaries.size() - 1, kHashingThreadCount,
      [&](size_t index, ChunkCollector::Batch& batch) {
        collector.collect_batch(boundaries[index], boundaries[index + 1], batch);
      },
      {[&](const ChunkBatch& batch) { hasher.write(batch.content); }});
  if (hasher.finish() != id) {
    throw Error(ErrorCode::corruption, "the chunks received for blob {} do not match its id", id);
  }
}

}  // namespace

git::Manifest download_manifest(Remote& remote, const git::ObjectId& id) {
  git::Manifest manifest;
  Bytes buffer;
  remote.download(make_request(id), buffer,
                  [&](ByteView body) { manifest = decode_response(body, id); });
  return manifest;
}

git::Manifest download_verified_manifest(FetchContext& context, const git::ObjectId& id) {
  HostStore* host_store = context.host_store.get();
  const std::string key = fmt::format("verified manifest {}", id);
  if (const auto stored =
          host_store != nullptr ? host_store->get_pieces().open_piece(key) : std::nullopt) {
    return git::Manifest::decode(id.get_algorithm(), stored->content);
  }
  const Clock::time_point start_time = Clock::now();
  std::optional<git::Manifest> manifest = try_download_from_voter(context.remote, id);
  if (!manifest) {
    Remote fallback = context.remote.for_fallback(start_time);
    manifest = download_manifest(fallback, id);
    verify_whole_blob(context, id, *manifest);
  }
  if (host_store != nullptr) {
    host_store->get_pieces().add_piece(key, manifest->encode());
  }
  return std::move(*manifest);
}

}  // namespace weir::client
