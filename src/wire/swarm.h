// Pieces and credentials of the transfer between hosts. docs/internals/swarm.md describes them.
//
// A *piece* is a node's response to a request for immutable data, with the node's signature. Any
// host can check it without being able to use it, and pass it on.

#pragma once

#include <optional>

#include "util/clock.h"
#include "util/signature.h"
#include "wire/swarm.pb.h"

namespace weir::wire {

inline constexpr std::string_view kClaimEndpoint = "claim";
// Followed by an endpoint of immutable data, it returns that endpoint's response as a piece.
inline constexpr std::string_view kPiecePrefix = "piece/";

// A host serves GET kHostPiecePath/STORE_NAME/PIECE_ID?wait_ms=N, with both names in hex.
inline constexpr std::string_view kHostPiecePath = "/weir/v1/pieces";
inline constexpr std::string_view kHostCredentialHeader = "Weir-Host-Credential";  // Base64.
inline constexpr Milliseconds kMaxHostWait{500};
// The host lacks the piece after that time, but is still downloading. If it is not, it answers 404.
inline constexpr int kPiecePendingStatus = 204;

inline constexpr std::chrono::seconds kCredentialLifetime = std::chrono::minutes(5);
inline constexpr size_t kPieceIdBytes = 16;
inline constexpr size_t kStoreNameBytes = 16;
inline constexpr size_t kMaxPiecesPerClaim = 256;
inline constexpr size_t kMaxConnectedHostCount = 32;
inline constexpr uint64_t kMaxPieceBytes = 64 * kMebibyte;

// `endpoint` is below kPathPrefix, and `body` is empty for a GET.
Bytes compute_piece_id(std::string_view endpoint, ByteView body);

// Returns the bytes that precede `content` in its piece.
Bytes sign_piece(const SigningKey& key, uint64_t repository_id, ByteView piece_id,
                 ByteView content);
bool is_piece_valid(const proto::SwarmTrust& trust, ByteView piece_id, ByteView piece);
// Checks no signature. Throws corruption if `piece` has no valid header.
ByteView get_piece_content(ByteView piece);

Bytes sign_credential(const SigningKey& key, const proto::CredentialTerms& terms);
// Whether a node in `trust` has issued `credential` for its repository and for the TLS key with
// `key_digest`, and it is current at the nodes' time `now`.
bool is_credential_valid(const proto::SwarmTrust& trust, ByteView credential, ByteView key_digest,
                         int64_t now);

}  // namespace weir::wire
