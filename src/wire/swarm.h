// Pieces and credentials of the transfer between hosts. docs/internals/swarm.md describes them.
//
// A *piece* is a node's response to a request for immutable data, with the node's signature. Any
// host can check it without being able to use it, and pass it on.

#pragma once

#include <optional>

#include "git/hasher.h"
#include "util/clock.h"
#include "util/signature.h"
#include "wire/swarm.pb.h"

namespace weir::wire {

inline constexpr std::string_view kClaimEndpoint = "claim";
// Followed by an endpoint of immutable data, it returns that endpoint's response as a piece.
inline constexpr std::string_view kPiecePrefix = "piece/";

// A host serves GET kHostPiecePath/STORE_NAME?ids=PIECE_IDS&wait_ms=N, with the name and the joined
// ids in hex. It waits up to N ms for the first of the pieces. Its response has a PieceFrame for
// each one that it sends or will never have, in the order of the request.
inline constexpr std::string_view kHostPiecePath = "/weir/v1/pieces";
inline constexpr std::string_view kHostCredentialHeader = "Weir-Host-Credential";  // Base64.
inline constexpr uint32_t kHostProtocolVersion = 1;
inline constexpr Milliseconds kMaxHostWait{2000};
inline constexpr size_t kMaxPiecesPerHostRequest = 16;
// A response ends with the piece that reaches this size, so that the rest can come from elsewhere.
inline constexpr uint64_t kHostResponseTargetBytes = 4 * kMebibyte;

inline constexpr std::chrono::seconds kCredentialLifetime = std::chrono::minutes(5);
inline constexpr size_t kPieceIdBytes = 16;
inline constexpr size_t kStoreNameBytes = 16;
inline constexpr size_t kMaxPiecesPerClaim = 256;
inline constexpr size_t kMaxConnectedHostCount = 32;
inline constexpr uint64_t kMaxPieceBytes = 64 * kMebibyte;

// Precedes a piece in a host's response.
struct PieceFrame {
  static constexpr size_t kEncodedBytes = 5;

  uint8_t index = 0;  // In the request.
  uint32_t size = 0;  // Zero if the host neither has the piece nor is downloading it.

  Bytes encode() const;
  // Returns nullopt at the end of `source`. Throws corruption if the frame is truncated, its index
  // is outside [`min_index`, `piece_count`), or no piece has its size.
  static std::optional<PieceFrame> read(Source& source, size_t min_index, size_t piece_count);
};

// Checks a piece that is written to it.
class PieceVerifier final : public Sink {
 public:
  void write(ByteView data) override;
  bool is_valid(const proto::SwarmTrust& trust, ByteView piece_id) const;

 private:
  Bytes header_;
  git::Hasher hasher_{git::HashAlgorithm::sha256};
};

// `endpoint` is below kPathPrefix, and `body` is empty for a GET.
Bytes compute_piece_id(std::string_view endpoint, ByteView body);

// Returns the bytes that precede `content` in its piece.
Bytes sign_piece(const SigningKey& key, uint64_t repository_id, ByteView piece_id,
                 ByteView content);
// Checks no signature. Throws corruption if `piece` has no valid header.
ByteView get_piece_content(ByteView piece);

Bytes sign_credential(const SigningKey& key, const proto::CredentialTerms& terms);
// Whether a node in `trust` has issued `credential` for its repository and for the TLS key with
// `key_digest`, and it is current at the nodes' time `now`.
bool is_credential_valid(const proto::SwarmTrust& trust, ByteView credential, ByteView key_digest,
                         int64_t now);

}  // namespace weir::wire
