#include "server/edge/shared_responses.h"

#include "git/hasher.h"
#include "net/delayed_response.h"
#include "server/http/native_pattern.h"
#include "wire/bundles.h"
#include "wire/large_files.h"
#include "wire/protocol.h"
#include "wire/records.h"

namespace weir::server {
namespace {

constexpr uint64_t kMaxSharedResponseBytes = 64 * kMebibyte;

bool reports_absent_object(ByteView message) {
  wire::RecordReader reader(message);
  while (const std::optional<wire::Record> record = reader.read_next()) {
    if (record->kind == wire::RecordKind::unknown || record->kind == wire::RecordKind::expired) {
      return true;
    }
  }
  return false;
}

std::string make_key(Repository& repository, const net::Request& request, ByteView body) {
  const replication::RepositoryRecord record =
      replication::get_repository(*repository.get_replica().get_state(), repository.get_id());
  git::Hasher hasher(git::HashAlgorithm::sha256);
  hasher.write(request.target + '\n');
  hasher.write(body);
  return fmt::format("response-{}-{}-{:d}-{}", record.id, record.epoch, record.is_sweeping,
                     hasher.finish());
}

}  // namespace

bool SharedResponses::is_shareable(std::string_view pattern) {
  constexpr std::array kEndpoints = {wire::kBundlePieceEndpoint, wire::kBundlePlanEndpoint,
                                     wire::kChunksEndpoint,      wire::kHistorySliceEndpoint,
                                     wire::kManifestEndpoint,    wire::kObjectsEndpoint};
  return std::ranges::any_of(kEndpoints, [&](std::string_view endpoint) {
    return pattern.starts_with(make_native_pattern(endpoint));
  });
}

bool SharedResponses::try_send(Repository& repository, const net::Request& request, ByteView body,
                               net::Response& response) {
  const auto ticket = admission_.admit(CostClass::bulk);
  const std::string key = make_key(repository, request, body);
  const BlockingScope blocking;
  const BodyPointer content = loads_.run(key, [&]() -> BodyPointer {
    if (std::optional<Bytes> cached = cache_.find_value(key)) {
      return std::make_shared<Bytes>(std::move(*cached));
    }
    BodyPointer downloaded = download_response(request, body);
    if (downloaded) {
      cache_.store_value(key, *downloaded);
    }
    return downloaded;
  });
  if (content) {
    response.send(wire::kContentType, *content);
  }
  return content != nullptr;
}

// It has the edge's own rights, so that no caller depends on the token of another.
SharedResponses::BodyPointer SharedResponses::download_response(const net::Request& request,
                                                                ByteView body) {
  BodyPointer content;
  const auto download = [&](const Peer& voter, const PeerTimeouts& timeouts) {
    net::ClientRequest call = peers_.make_request(voter, request.method, request.target, timeouts);
    call.body = body;
    call.max_response_bytes = kMaxSharedResponseBytes;
    call.headers.set(net::kAcceptDelayHeader, net::kAcceptPositionsValue);
    try {
      content = std::make_shared<Bytes>(peers_.send(voter, call).body);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::unavailable || error.get_code() == ErrorCode::overloaded) {
        throw;
      }
    }
  };
  peers_.try_peers(peers_.list_voters(compute_checksum(request.target)), "a shared response",
                   download);
  const bool has_records = request.path.ends_with(wire::kObjectsEndpoint);
  return content && has_records && reports_absent_object(*content) ? nullptr : content;
}

}  // namespace weir::server
