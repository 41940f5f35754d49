#include "storage/ingest/ingest_chunked.h"

#include "git/chunking/blob_chunker.h"
#include "test_repository.h"

namespace weir::storage {
namespace {

class ChunkedIngest : public testing::Test {
 protected:
  ChunkedIngest() {
    git::BlobChunker chunker(git::HashAlgorithm::sha1, content.size(), [&](auto views) {
      for (const git::ChunkView& view : views) {
        chunks.emplace_back(view.content);
      }
    });
    chunker.write(content);
    blob = chunker.finish();
  }

  // Returns the number of new segments.
  size_t commit(const IngestedPack& pack) {
    repository.database.add_segments(pack.get_segments());
    return pack.get_segments().size();
  }

  size_t upload_chunks(size_t count) {
    size_t index = 0;
    const auto read_chunk = [&](Bytes& chunk) {
      chunk = index < count ? chunks[index] : "";
      return index++ < count;
    };
    return commit(
        ingest_chunks(repository.store, repository.database.open_reader(), read_chunk, {}));
  }

  size_t upload_blob(const git::ChunkedBlob& uploaded, const IngestOptions& options = {}) {
    return commit(ingest_manifests(repository.store, repository.database.open_reader(),
                                   {&uploaded, 1}, options));
  }

  TestRepository repository;
  const Bytes content = generate_incompressible(1, 5 * kMebibyte);
  std::vector<Bytes> chunks;
  git::ChunkedBlob blob;
};

TEST_F(ChunkedIngest, AcceptsABlobOnceAllItsChunksExist) {
  upload_chunks(chunks.size() - 1);
  EXPECT_THAT([&] { upload_blob(blob); }, ThrowsError(ErrorCode::conflict, "not been uploaded"));
  EXPECT_EQ(upload_chunks(chunks.size()), 1);
  EXPECT_FALSE(repository.database.open_reader().find(blob.manifest.chunks[0].id));
  EXPECT_EQ(upload_blob(blob), 1);
  EXPECT_TRUE(repository.read(blob.id) == content);
  EXPECT_EQ(upload_chunks(chunks.size()), 0);
  EXPECT_EQ(upload_blob(blob), 0);
}

TEST_F(ChunkedIngest, RejectsAManifestThatMisdescribesItsBlob) {
  upload_chunks(chunks.size());
  std::vector<git::ChunkedBlob> wrong_blobs(5, blob);
  wrong_blobs[0].id = blob.manifest.chunks[0].id;
  wrong_blobs[1].manifest.adler32 ^= 1;
  std::swap(wrong_blobs[2].manifest.chunks[0], wrong_blobs[2].manifest.chunks[1]);
  ++wrong_blobs[3].manifest.chunks[0].size;
  wrong_blobs[4].manifest.chunks.resize(1);
  for (const git::ChunkedBlob& wrong_blob : wrong_blobs) {
    EXPECT_THAT([&] { upload_blob(wrong_blob); }, ThrowsError(ErrorCode::invalid_input));
  }
  EXPECT_THAT([&] { upload_blob(blob, {.limits = {.max_blob_bytes = content.size() - 1}}); },
              ThrowsError(ErrorCode::limit_exceeded));
}

TEST_F(ChunkedIngest, RecognisesAnExistingBlobThatIsNotChunked) {
  TestPack pack;
  pack.add_blob(content);
  repository.push(pack, {.max_unchunked_blob_bytes = content.size()});
  upload_chunks(chunks.size());
  EXPECT_EQ(upload_blob(blob), 0);
}

}  // namespace
}  // namespace weir::storage
