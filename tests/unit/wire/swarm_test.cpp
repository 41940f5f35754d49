#include "wire/swarm.h"

#include <gtest/gtest.h>

#include "util/error.h"

namespace weir::wire {
namespace {

bool is_piece_valid(const proto::SwarmTrust& trust, ByteView piece_id, ByteView piece) {
  PieceVerifier verifier;
  verifier.write(piece.substr(0, piece.size() / 2));
  verifier.write(piece.substr(piece.size() / 2));
  return verifier.is_valid(trust, piece_id);
}

TEST(PieceFrameTest, AFrameOutOfOrderOrRangeIsRefused) {
  const auto read_frame = [](ByteView bytes) {
    MemorySource source(bytes);
    return PieceFrame::read(source, /*min_index=*/2, /*piece_count=*/4);
  };
  EXPECT_EQ(read_frame(PieceFrame{3, 70000}.encode()).value().size, 70000);
  EXPECT_FALSE(read_frame(""));
  EXPECT_THROW(read_frame(PieceFrame{3, 1}.encode().substr(0, 4)), Error);
  for (const PieceFrame frame : {PieceFrame{1, 1}, PieceFrame{4, 1}, PieceFrame{2, UINT32_MAX}}) {
    EXPECT_THROW(read_frame(frame.encode()), Error);
  }
}

class SwarmWireTest : public testing::Test {
 protected:
  SwarmWireTest() {
    trust_.set_repository_id(1);
    trust_.add_node_keys(key_.get_public_key());
  }

  static Bytes make_credential(const SigningKey& key, uint64_t repository_id, int64_t expiry_time) {
    proto::CredentialTerms terms;
    terms.set_repository_id(repository_id);
    terms.set_key_digest("host");
    terms.set_expiry_time(expiry_time);
    return sign_credential(key, terms);
  }

  const SigningKey key_ = SigningKey::generate();
  proto::SwarmTrust trust_;
};

TEST_F(SwarmWireTest, APieceIsBoundToItsRequestRepositoryAndBytes) {
  const Bytes id = compute_piece_id("chunks", "ids");
  const Bytes piece = sign_piece(key_, 1, id, "content") + "content";
  EXPECT_TRUE(is_piece_valid(trust_, id, piece));
  EXPECT_EQ(get_piece_content(piece), "content");
  EXPECT_FALSE(is_piece_valid(trust_, compute_piece_id("chunks", "others"), piece));
  EXPECT_FALSE(is_piece_valid(trust_, id, sign_piece(key_, 2, id, "content") + "content"));
  EXPECT_FALSE(is_piece_valid(trust_, id, sign_piece(SigningKey::generate(), 1, id, "")));
  for (size_t index = 0; index < piece.size(); ++index) {
    Bytes damaged = piece;
    damaged[index] ^= 1;
    EXPECT_FALSE(is_piece_valid(trust_, id, damaged)) << index;
    EXPECT_FALSE(is_piece_valid(trust_, id, piece.substr(0, index))) << index;
  }
}

TEST_F(SwarmWireTest, ACredentialIsBoundToItsKeyRepositoryAndFiveMinutes) {
  const Bytes credential = make_credential(key_, 1, 1300);
  EXPECT_TRUE(is_credential_valid(trust_, credential, "host", 1000));
  EXPECT_TRUE(is_credential_valid(trust_, credential, "host", 1299));
  EXPECT_FALSE(is_credential_valid(trust_, credential, "host", 1300));
  EXPECT_FALSE(is_credential_valid(trust_, credential, "host", 900)) << "issued by a wrong clock";
  EXPECT_FALSE(is_credential_valid(trust_, credential, "other host", 1000));
  EXPECT_FALSE(is_credential_valid(trust_, make_credential(key_, 2, 1300), "host", 1000));
  EXPECT_FALSE(
      is_credential_valid(trust_, make_credential(SigningKey::generate(), 1, 1300), "host", 1000));
  EXPECT_FALSE(is_credential_valid(trust_, "", "", 1000));
}

}  // namespace
}  // namespace weir::wire
