#pragma once

#include "client/sources/piece_source.h"

namespace weir::client {

class HostStore;

// A smaller response is cheaper for a node to send than for other hosts to find.
inline constexpr uint64_t kMinSharedBytes = 256 * kKibibyte;

// Where one fetch may get content, nearest first, and when it gives up. `remote` has the stop token
// and the retry timeout. Thread-safe; copies share the sources.
struct FetchContext {
  // These three return a copy, as the methods of Remote do.
  FetchContext with_stop_token(std::stop_token stop_token) const;
  FetchContext for_fallback(Clock::time_point start_time) const;
  FetchContext for_transfer(bool is_small) const;

  // As Remote::download(). If `is_shared`, many hosts make exactly this request and its response
  // never changes, so other hosts are asked first.
  void download(const RemoteRequest& request, bool is_shared, Bytes& buffer,
                absl::FunctionRef<void(ByteView)> accept);
  // The same for a shared request, but `accept` gets the response in its file if it has one, and
  // `buffer` is only scratch space. If `stores_piece`, a node's response is kept in the host store,
  // and the workspaces that need it at once download it once.
  void download_piece(const RemoteRequest& request, bool stores_piece, Bytes& buffer,
                      absl::FunctionRef<void(const PieceView&)> accept);
  // Announces shared requests, which download() should then get in about this order. Returns null
  // unless hosts serve each other here.
  [[nodiscard]] std::unique_ptr<Prefetch> prefetch(std::vector<RemoteRequest> requests) const;
  // Returns the affinity of this site's tracker, or nullopt unless hosts serve each other here.
  std::optional<uint64_t> find_tracker_affinity() const;

  // Whether the host store keeps what costs a second write (StoreOptions::keeps_copies).
  bool keeps_copies() const;

  // Returns null unless `peers` is enabled.
  PieceSource* find_peers() const;
  RemoteStatistics get_statistics() const;

  Remote remote;
  std::shared_ptr<HostStore> host_store;  // May be null.
  std::shared_ptr<PieceSource> peers;     // May be null.
};

}  // namespace weir::client
