#include "client/sources/fetch_context.h"

#include "client/host_store/host_store.h"

namespace weir::client {

FetchContext FetchContext::with_stop_token(std::stop_token stop_token) const {
  return {remote.with_stop_token(std::move(stop_token)), host_store, peers};
}

FetchContext FetchContext::for_fallback(Clock::time_point start_time) const {
  return {remote.for_fallback(start_time), host_store, peers};
}

// Other hosts wait for the pieces of this one, so those never wait for a connection.
FetchContext FetchContext::for_transfer(bool is_small) const {
  return {find_peers() != nullptr ? remote : remote.for_transfer(is_small), host_store, peers};
}

void FetchContext::download(const RemoteRequest& request, bool is_shared, Bytes& buffer,
                            absl::FunctionRef<void(ByteView)> accept) {
  PieceSource* source = is_shared ? find_peers() : nullptr;
  const auto accept_copy = [&](const PieceView& piece) { accept(buffer.assign(piece.content)); };
  if (source == nullptr || !source->try_download(remote, request, accept_copy)) {
    remote.download(request, buffer, accept);
  }
}

void FetchContext::download_piece(const RemoteRequest& request, bool stores_piece, Bytes& buffer,
                                  absl::FunctionRef<void(const PieceView&)> accept) {
  PieceSource* source = find_peers();
  if (source != nullptr && source->try_download(remote, request, accept)) {
    return;
  }
  if (host_store) {
    host_store->read_or_download(
        fmt::format("{}\n{}", request.endpoint, request.body.value_or("")), stores_piece, accept,
        [&](HostStore::ResponseAcceptor store) { remote.download(request, buffer, store); });
  } else {
    remote.download(request, buffer, [&](ByteView content) { accept({content}); });
  }
}

std::unique_ptr<Prefetch> FetchContext::prefetch(std::vector<RemoteRequest> requests) const {
  PieceSource* source = find_peers();
  return source == nullptr ? nullptr : source->prefetch(remote, std::move(requests));
}

std::optional<uint64_t> FetchContext::find_tracker_affinity() const {
  PieceSource* source = find_peers();
  return source == nullptr ? std::nullopt : source->find_tracker_affinity();
}

bool FetchContext::keeps_copies() const {
  return host_store && host_store->get_directory().get_options().keeps_copies;
}

PieceSource* FetchContext::find_peers() const {
  return peers && peers->is_enabled() ? peers.get() : nullptr;
}

RemoteStatistics FetchContext::get_statistics() const {
  RemoteStatistics statistics = remote.get_statistics();
  statistics.peer_received_bytes = peers ? peers->get_received_bytes() : 0;
  return statistics;
}

}  // namespace weir::client
