#include "wire/swarm.h"

#include <algorithm>

#include "util/codec.h"
#include "util/error.h"

namespace weir::wire {
namespace {

// Signed data starts with a header: the version, the signer's public key and the signature.
constexpr ByteView kVersion = "\x01";
constexpr size_t kKeyBytes = 32;
constexpr size_t kSignatureBytes = 64;
constexpr size_t kHeaderBytes = kVersion.size() + kKeyBytes + kSignatureBytes;

constexpr std::string_view kPiecePurpose = "weir piece 1";
constexpr std::string_view kCredentialPurpose = "weir host credential 1";
// A node whose clock is further ahead than this cannot issue longer credentials.
constexpr std::chrono::seconds kMaxClockSkew{30};

Bytes make_header(const SigningKey& key, std::string_view purpose, ByteView message) {
  return fmt::format("{}{}{}", kVersion, key.get_public_key(), key.sign(purpose, message));
}

bool has_header(ByteView data) {
  return data.size() >= kHeaderBytes && data.starts_with(kVersion);
}

bool is_signed_by_node(const proto::SwarmTrust& trust, ByteView header, std::string_view purpose,
                       ByteView message) {
  const ByteView key = header.substr(kVersion.size(), kKeyBytes);
  return std::ranges::count(trust.node_keys(), key) > 0 &&
         is_signature_valid(key, purpose, message,
                            header.substr(kVersion.size() + kKeyBytes, kSignatureBytes));
}

Bytes describe_piece(uint64_t repository_id, ByteView piece_id, ByteView content_digest) {
  return fmt::format("{} {}{}", repository_id, piece_id, content_digest);
}

}  // namespace

Bytes PieceFrame::encode() const {
  Bytes bytes;
  Encoder(bytes).write_fixed(index);
  Encoder(bytes).write_fixed(size);
  return bytes;
}

std::optional<PieceFrame> PieceFrame::read(Source& source, size_t min_index, size_t piece_count) {
  Bytes bytes(kEncodedBytes, '\0');
  bytes.resize(read_fully(source, bytes));
  if (bytes.empty()) {
    return std::nullopt;
  }
  Decoder decoder(bytes, "frame of a piece", ErrorCode::corruption);
  const PieceFrame frame{.index = decoder.read_fixed<uint8_t>(),
                         .size = decoder.read_fixed<uint32_t>()};
  if (frame.index < min_index || frame.index >= piece_count ||
      frame.size > kHeaderBytes + kMaxPieceBytes) {
    decoder.fail(fmt::format("index {} or size {} is out of range", frame.index, frame.size));
  }
  return frame;
}

void PieceVerifier::write(ByteView data) {
  const ByteView header_part = data.substr(0, kHeaderBytes - header_.size());
  header_.append(header_part);
  hasher_.write(data.substr(header_part.size()));
}

bool PieceVerifier::is_valid(const proto::SwarmTrust& trust, ByteView piece_id) const {
  const git::ObjectId digest = hasher_.finish();
  return has_header(header_) &&
         is_signed_by_node(trust, header_, kPiecePurpose,
                           describe_piece(trust.repository_id(), piece_id, digest.get_bytes()));
}

Bytes compute_piece_id(std::string_view endpoint, ByteView body) {
  return compute_sha256(fmt::format("{}\n{}", endpoint, body)).substr(0, kPieceIdBytes);
}

Bytes sign_piece(const SigningKey& key, uint64_t repository_id, ByteView piece_id,
                 ByteView content) {
  return make_header(key, kPiecePurpose,
                     describe_piece(repository_id, piece_id, compute_sha256(content)));
}

ByteView get_piece_content(ByteView piece) {
  if (!has_header(piece)) {
    throw Error(ErrorCode::corruption, "a piece of {} bytes has no valid header", piece.size());
  }
  return piece.substr(kHeaderBytes);
}

Bytes sign_credential(const SigningKey& key, const proto::CredentialTerms& terms) {
  const Bytes message = terms.SerializeAsString();
  return make_header(key, kCredentialPurpose, message) + message;
}

bool is_credential_valid(const proto::SwarmTrust& trust, ByteView credential, ByteView key_digest,
                         int64_t now) {
  if (!has_header(credential) || key_digest.empty()) {
    return false;
  }
  const Bytes message(credential.substr(kHeaderBytes));
  proto::CredentialTerms terms;
  return is_signed_by_node(trust, credential, kCredentialPurpose, message) &&
         terms.ParseFromString(message) && terms.repository_id() == trust.repository_id() &&
         terms.key_digest() == key_digest && now < terms.expiry_time() &&
         terms.expiry_time() <= now + (kCredentialLifetime + kMaxClockSkew).count();
}

}  // namespace weir::wire
