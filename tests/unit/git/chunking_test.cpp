#include <set>

#include "git/chunking/blob_chunker.h"
#include "git/chunking/chunk.h"
#include "git/compression.h"
#include "support/error_matchers.h"
#include "support/random_content.h"

namespace weir::git {
namespace {

ChunkedBlob chunk_blob(ByteView content, size_t write_size, Bytes& encoded_chunks) {
  BlobChunker chunker(HashAlgorithm::sha1, content.size(), [&](std::span<const ChunkView> chunks) {
    for (const ChunkView& chunk : chunks) {
      append_encoded_chunk(encoded_chunks, chunk.content);
    }
  });
  for (size_t offset = 0; offset < content.size(); offset += write_size) {
    chunker.write(content.substr(offset, write_size));
  }
  return chunker.finish();
}

Manifest compute_manifest(ByteView content, size_t write_size = kMebibyte) {
  Bytes ignored;
  return chunk_blob(content, write_size, ignored).manifest;
}

TEST(Chunking, JoinedChunksAreAZlibStreamOfTheBlob) {
  for (const Bytes& content :
       {Bytes(), Bytes("a"), Bytes(16 * kMebibyte, '\0'),
        generate_text(1, 9 * kMebibyte) + generate_incompressible(2, 9 * kMebibyte)}) {
    Bytes stream(kZlibStreamHeader);
    const ChunkedBlob blob = chunk_blob(content, 70'001, stream);
    stream += encode_zlib_stream_trailer(blob.manifest.adler32);
    EXPECT_EQ(blob.id, hash_object(HashAlgorithm::sha1, ObjectType::blob, content));
    EXPECT_EQ(blob.manifest.compute_blob_size(), content.size());
    EXPECT_TRUE(inflate_bytes(stream, content.size()) == content);
    EXPECT_EQ(Manifest::decode(HashAlgorithm::sha1, blob.manifest.encode()), blob.manifest);
  }
}

TEST(Chunking, BoundariesDependOnContentAlone) {
  const Bytes content = generate_incompressible(1, 30 * kMebibyte);
  const Manifest original = compute_manifest(content);
  EXPECT_EQ(compute_manifest(content, 4099), original);

  std::set<ObjectId> new_ids;
  for (const ChunkReference& chunk : compute_manifest("inserted" + content).chunks) {
    new_ids.insert(chunk.id);
  }
  for (const ChunkReference& chunk : original.chunks) {
    new_ids.erase(chunk.id);
  }
  EXPECT_EQ(new_ids.size(), 1);
}

TEST(Chunking, DecodingRejectsAWrongSizeAndTrailingBytes) {
  const Bytes content = generate_text(1, 50'000);
  Bytes encoded;
  append_encoded_chunk(encoded, content);
  EXPECT_LT(encoded.size(), content.size() * 2 / 3);
  Bytes decoded(content.size(), '\0');
  EXPECT_TRUE(try_decode_chunk(encoded, decoded));
  EXPECT_EQ(decoded, content);
  EXPECT_FALSE(try_decode_chunk(encoded + "x", decoded));
  decoded.pop_back();
  EXPECT_FALSE(try_decode_chunk(encoded, decoded));
}

TEST(Chunking, AnUncompressedChunkDecodesOnlyWhole) {
  const Bytes content = generate_incompressible(1, 150'000);
  Bytes encoded;
  append_encoded_chunk(encoded, content);
  ASSERT_GT(encoded.size(), content.size());
  Bytes decoded(content.size(), '\0');
  EXPECT_TRUE(try_decode_chunk(encoded, decoded));
  EXPECT_TRUE(decoded == content);
  EXPECT_FALSE(try_decode_chunk(encoded + "x", decoded));
  EXPECT_FALSE(try_decode_chunk(ByteView(encoded).substr(0, encoded.size() - 1), decoded));
  decoded.pop_back();
  EXPECT_FALSE(try_decode_chunk(encoded, decoded));
}

TEST(Chunking, AChunkNeverHasTheIdOfAnObject) {
  EXPECT_NE(compute_chunk_id(HashAlgorithm::sha256, ByteView("blob 1\0a", 8)),
            hash_object(HashAlgorithm::sha256, ObjectType::blob, "a"));
}

TEST(Chunking, ManifestRejectsAnOversizedChunk) {
  const Manifest manifest{{{ObjectId(), kMaxChunkBytes + 1}}};
  EXPECT_THAT([&] { Manifest::decode(HashAlgorithm::sha1, manifest.encode()); },
              ThrowsError(ErrorCode::corruption, "chunk size"));
}

}  // namespace
}  // namespace weir::git
