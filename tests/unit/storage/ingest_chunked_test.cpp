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
    return commit(ingest_manifests(repository.store, repository.database.open_reader(), verifier,
                                   {&uploaded, 1}, options));
  }

  void hash_prefix(const git::BlobPrefix& prefix) {
    verifier.hash_prefix(repository.database.open_reader(), prefix);
  }

  git::BlobPrefix get_prefix(size_t chunk_count) const {
    git::BlobPrefix prefix{blob.id, content.size(), blob.manifest.chunks};
    prefix.chunks.resize(chunk_count);
    return prefix;
  }

  TestRepository repository;
  BlobVerifier verifier;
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

TEST_F(ChunkedIngest, ContinuesFromAHashedPrefix) {
  upload_chunks(2);
  hash_prefix(get_prefix(1));
  hash_prefix(get_prefix(2));
  EXPECT_THAT([&] { hash_prefix(get_prefix(3)); },
              ThrowsError(ErrorCode::conflict, "not been uploaded"));

  // With the first chunks unreadable, only the remembered state can give the blob's id.
  for (const auto& file : std::filesystem::directory_iterator(repository.store.get_directory())) {
    std::filesystem::resize_file(file.path(), 0);
  }
  upload_chunks(chunks.size());
  EXPECT_EQ(upload_blob(blob), 1);
}

TEST_F(ChunkedIngest, AWrongPrefixDoesNotAffectTheBlob) {
  upload_chunks(chunks.size());
  std::vector<git::BlobPrefix> wrong_prefixes(3, get_prefix(2));
  std::swap(wrong_prefixes[0].chunks[0], wrong_prefixes[0].chunks[1]);
  ++wrong_prefixes[1].blob_size;
  wrong_prefixes[2] = get_prefix(chunks.size());
  wrong_prefixes[2].chunks.push_back(blob.manifest.chunks[0]);
  wrong_prefixes[2].blob_size += chunks[0].size();
  for (const git::BlobPrefix& wrong_prefix : wrong_prefixes) {
    hash_prefix(wrong_prefix);
    EXPECT_NO_THROW(upload_blob(blob));
  }
  EXPECT_THAT([&] { hash_prefix({blob.id, 1, blob.manifest.chunks}); },
              ThrowsError(ErrorCode::invalid_input, "its chunks have"));
}

TEST_F(ChunkedIngest, RejectsAWrongManifestAfterAHashedPrefix) {
  upload_chunks(chunks.size());
  hash_prefix(get_prefix(2));
  git::ChunkedBlob wrong_blob = blob;
  std::swap(wrong_blob.manifest.chunks[0], wrong_blob.manifest.chunks[1]);
  EXPECT_THAT([&] { upload_blob(wrong_blob); }, ThrowsError(ErrorCode::invalid_input));
}

TEST_F(ChunkedIngest, RefusesTooManyBytesOfBlobsBeforeItReadsAChunk) {
  const std::vector blobs(2, blob);
  const IngestOptions options{
      .limits = {.max_blob_bytes = content.size(), .inflation_allowance_bytes = 0}};
  EXPECT_THAT(
      [&] {
        ingest_manifests(repository.store, repository.database.open_reader(), verifier, blobs,
                         options);
      },
      ThrowsError(ErrorCode::limit_exceeded, "one request"));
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
