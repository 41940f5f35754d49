#include "client/swarm/piece_request.h"

#include "util/text.h"
#include "wire/swarm.h"

namespace weir::client {

PieceRequest parse_piece_request(const net::Request& request) {
  const std::string prefix = fmt::format("{}/", wire::kHostPiecePath);
  const std::optional<Bytes> store_name = request.path.starts_with(prefix)
                                              ? decode_hex(request.path.substr(prefix.size()))
                                              : std::nullopt;
  const Bytes ids = decode_hex(request.get_parameter("ids")).value_or("");
  if (!store_name || ids.empty() || ids.size() % wire::kPieceIdBytes != 0 ||
      ids.size() > wire::kMaxPiecesPerHostRequest * wire::kPieceIdBytes) {
    throw Error(ErrorCode::invalid_input, "expected the path {}STORE, and 1 to {} ids in hex",
                prefix, wire::kMaxPiecesPerHostRequest);
  }
  PieceRequest result{
      .store_name = *store_name,
      .credential = decode_base64(request.headers.find(wire::kHostCredentialHeader).value_or(""))
                        .value_or(""),
      .wait = Milliseconds(std::min<uint64_t>(request.get_unsigned_parameter("wait_ms"),
                                              wire::kMaxHostWait.count()))};
  for (size_t offset = 0; offset < ids.size(); offset += wire::kPieceIdBytes) {
    result.piece_ids.push_back(ids.substr(offset, wire::kPieceIdBytes));
  }
  return result;
}

}  // namespace weir::client
