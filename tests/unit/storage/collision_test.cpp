// No pair of Git objects with one SHA-1 is public. These tests write false ids into segments, and
// replace libgit2's verdict. journal/sha1-collisions.md has the check against real collisions.

#include <dlfcn.h>
#include <git2.h>

#include "git/chunking/blob_chunker.h"
#include "platform/threads.h"
#include "storage/ingest/collision_detection.h"
#include "storage/ingest/ingest_chunked.h"
#include "storage/ingest/pending_segments.h"
#include "storage/segment/segment_writer.h"
#include "test_repository.h"

namespace {

// An object of one of these sizes counts as half of a collision.
constexpr size_t kSmallAttackBytes = 6401;
constexpr size_t kLargeAttackBytes = 5'000'001;

// So does a large blob with this byte, if the detector is given it.
constexpr char kAttackByte = '\xff';
std::atomic<const git_odb_stream*> attacked_stream = nullptr;
std::atomic<bool> detects_attack_byte = false;

void report_collision() {
  git_error_set_str(GIT_ERROR_SHA, "SHA1 collision attack detected");
}

template <typename Function>
Function* find_original(Function* /*replacement*/, const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

int git_odb_hash(git_oid* out, const void* data, size_t len, git_object_t type) {
  if (len == kSmallAttackBytes) {
    report_collision();
    return -1;
  }
  return find_original(git_odb_hash, __func__)(out, data, len, type);
}

int git_odb_stream_write(git_odb_stream* stream, const char* buffer, size_t len) {
  if (detects_attack_byte && std::memchr(buffer, kAttackByte, len) != nullptr) {
    attacked_stream = stream;
  }
  return find_original(git_odb_stream_write, __func__)(stream, buffer, len);
}

// As in libgit2, the call succeeds all the same.
int git_odb_stream_finalize_write(git_oid* out, git_odb_stream* stream) {
  if (attacked_stream.exchange(nullptr) == stream || stream->declared_size == kLargeAttackBytes) {
    report_collision();
  }
  return find_original(git_odb_stream_finalize_write, __func__)(out, stream);
}

namespace weir::storage {
namespace {

const auto kIsRefusedAsAttack = ThrowsError(ErrorCode::invalid_input, "SHA-1 collision attack");

TEST(CollisionDetection, RefusesWholeObjectsAndDeltas) {
  for (const size_t size : {kSmallAttackBytes, kLargeAttackBytes}) {
    TestRepository repository;
    const Bytes content = generate_text(1, size);
    TestPack whole;
    whole.add_blob(content);
    EXPECT_THAT([&] { repository.push(whole); }, kIsRefusedAsAttack);
    TestPack delta;
    delta.add_blob(content + "tail");
    delta.add_blob_delta(content + "tail", content);
    EXPECT_THAT([&] { repository.push(delta); }, kIsRefusedAsAttack);
    EXPECT_THAT([&] { repository.push(whole, {.batch_bytes = 1}); }, kIsRefusedAsAttack);
    EXPECT_THAT([&] { repository.push(delta, {.batch_bytes = 1}); }, kIsRefusedAsAttack);
    EXPECT_EQ(repository.count_files(), 0);
  }
}

TEST(CollisionDetection, RefusesAChunkedUploadWhosePrefixWasHashedEarlier) {
  TestRepository repository;
  std::vector<Bytes> chunks;
  // Only the first chunk is an attack, so the detector's verdict must outlast hash_prefix().
  const Bytes blob_content = kAttackByte + generate_text(1, kLargeAttackBytes);
  git::BlobChunker chunker(git::HashAlgorithm::sha1, blob_content.size(), [&](const auto& views) {
    for (const git::ChunkView& view : views) {
      chunks.emplace_back(view.content);
    }
  });
  chunker.write(blob_content);
  const git::ChunkedBlob blob = chunker.finish();
  const ObjectReader reader = repository.database.open_reader();
  const auto read_chunk = [&](Bytes& content) {
    if (chunks.empty()) {
      return false;
    }
    content = chunks.back();
    chunks.pop_back();
    return true;
  };
  repository.database.add_segments(
      ingest_chunks(repository.store, reader, read_chunk, {}).get_segments());

  BlobVerifier verifier;
  detects_attack_byte = true;
  const git::BlobPrefix prefix{blob.id, blob_content.size(), {blob.manifest.chunks.front()}};
  verifier.hash_prefix(reader, prefix);
  EXPECT_THAT([&] { ingest_manifests(repository.store, reader, verifier, {&blob, 1}, {}); },
              kIsRefusedAsAttack);
  detects_attack_byte = false;
}

git::ObjectId hash_in_writes(ByteView content, size_t write_bytes) {
  const auto hasher = make_checking_hasher(git::HashAlgorithm::sha1, content.size());
  for (size_t offset = 0; offset < content.size(); offset += write_bytes) {
    hasher->write(content.substr(offset, write_bytes));
  }
  return hasher->finish();
}

TEST(CollisionDetection, GivesGitsIdForAnySizesOfBlobsAndWrites) {
  for (const size_t size : {0, 1, 55, 56, 57, 64, 131'072, 1'000'003}) {
    const Bytes content = generate_text(size, size);
    for (const size_t write_bytes : {999, 131'073, 2'000'000}) {
      EXPECT_EQ(hash_in_writes(content, write_bytes),
                git::hash_object(git::HashAlgorithm::sha1, git::ObjectType::blob, content));
    }
  }
}

TEST(CollisionDetection, ChecksEveryPieceOfABlob) {
  detects_attack_byte = true;
  for (size_t offset = 0; offset <= 1'000'000; offset += 62'500) {
    Bytes content(1'000'001, 'a');
    content[offset] = kAttackByte;
    EXPECT_THAT([&] { hash_in_writes(content, 700'000); }, kIsRefusedAsAttack);
  }
  detects_attack_byte = false;
}

class PendingSegmentsTest : public testing::Test {
 protected:
  // Returns a segment that has `content` under the one id of these tests.
  SegmentPointer write_twin(ByteView content, EntryKind kind = EntryKind::full) {
    Bytes entry;
    git::append_object_entry(entry, git::ObjectType::blob, content);
    SegmentWriter writer(repository.store, {.push_nonce = generate_push_nonce()});
    writer.add_entry(
        {git::hash_bytes(git::HashAlgorithm::sha1, ""), git::ObjectType::blob, content.size()},
        kind, entry);
    return writer.flush().at(0);
  }

  TestRepository repository;
  PendingSegments pending{repository.database};
};

TEST_F(PendingSegmentsTest, RefusesOtherContentUnderAPendingOrCommittedId) {
  const SegmentPointer first = write_twin("good");
  pending.admit(first);
  pending.admit(first);
  const SegmentPointer copy = write_twin("good");
  pending.admit(copy);
  pending.release(copy->get_id());

  const SegmentPointer twin = write_twin("evil");
  EXPECT_THAT([&] { pending.admit(twin); }, ThrowsError(ErrorCode::invalid_input, "collision"));
  repository.database.add_segments({&first, 1});
  EXPECT_THAT([&] { pending.admit(twin); }, ThrowsError(ErrorCode::invalid_input, "collision"));
}

TEST_F(PendingSegmentsTest, ForgetsARemovedSegment) {
  const SegmentPointer first = write_twin("good");
  pending.admit(first);
  pending.release(first->get_id());
  EXPECT_NO_THROW(pending.admit(write_twin("evil")));
}

TEST_F(PendingSegmentsTest, RefusesAnotherManifest) {
  pending.admit(write_twin("good", EntryKind::manifest));
  pending.admit(write_twin("good", EntryKind::manifest));
  EXPECT_THAT([&] { pending.admit(write_twin("evil", EntryKind::manifest)); },
              ThrowsError(ErrorCode::conflict, "other chunks"));
}

TEST_F(PendingSegmentsTest, AdmitsOneOfManyConcurrentObjectsWithTheSameId) {
  std::atomic<int> admitted_count = 0;
  run_on_threads(16, 16, [&](size_t index) {
    try {
      pending.admit(write_twin(fmt::format("twin {:2}", index)));
      ++admitted_count;
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::invalid_input);
    }
  });
  EXPECT_EQ(admitted_count, 1);
}

}  // namespace
}  // namespace weir::storage
