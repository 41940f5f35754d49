// The part of a receive-pack request that precedes the pack: commands, capabilities and options.

#pragma once

#include "git/pkt_line.h"
#include "net/http.h"
#include "replication/model/update_refs.h"

namespace weir::server {

inline constexpr size_t kMaxUpdatesPerPush = 1'000'000;
inline constexpr size_t kMaxPushOptions = 1000;
// For all of the packets before the pack.
inline constexpr uint64_t kMaxPushCommandBytes = 128 * kMebibyte;
// Present if the node that forwards a push has generated its nonce, as for stock Git.
inline constexpr std::string_view kGeneratedNonceHeader = "Weir-Generated-Nonce";

struct ReceivePackRequest {
  std::vector<replication::RefUpdate> updates;  // Empty in Git's probe. The names are unchecked.
  std::vector<std::string> options;
  bool is_atomic = false;
  bool is_from_shallow_clone = false;
  bool expects_report = false;  // report-status or report-status-v2, whose reports are equal here.
  bool uses_sideband = false;

  // A push that only deletes carries no pack.
  bool has_pack() const;
};

// Returns zeros unless `headers` has both fields.
replication::PushIdentity read_push_identity(const net::Headers& headers);

// Leaves `reader` at the start of the pack. Throws invalid_input or limit_exceeded.
ReceivePackRequest read_receive_pack_request(git::PacketReader& reader,
                                             git::HashAlgorithm algorithm);

}  // namespace weir::server
