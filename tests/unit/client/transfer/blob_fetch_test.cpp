#include "client/fetch/blob_fetch.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "client/fetch/blob_transfer.h"
#include "client/fetch/staged_fetch.h"
#include "client/store/pack_writer.h"
#include "client/transfer/fake_node.h"
#include "git/chunking/blob_chunker.h"
#include "git/chunking/chunk.h"
#include "git/delta.h"
#include "platform/file_system.h"
#include "support/error_matchers.h"
#include "wire/large_files.h"

namespace weir::client {
namespace {

constexpr git::HashAlgorithm kAlgorithm = git::HashAlgorithm::sha256;

git::ObjectId hash_blob(ByteView content) {
  return git::hash_object(kAlgorithm, git::ObjectType::blob, content);
}

Bytes make_text(int seed) {
  Bytes text;
  for (int line = 0; line < 200; ++line) {
    text += fmt::format("line {} of file {}\n", line * 7919 % 1000, seed);
  }
  return text;
}

class RecordingConsumer final : public BlobConsumer {
 public:
  void consume(size_t index, ByteView content) override {
    const std::scoped_lock lock(mutex_);
    EXPECT_TRUE(contents.emplace(index, content).second) << "index " << index << " repeats";
  }

  std::unique_ptr<BlobStream> open_stream(size_t index, uint64_t) override {
    return std::make_unique<Stream>(*this, index);
  }

  std::optional<ByteView> read_base(size_t, const git::ObjectId& base_id, Bytes&) override {
    const auto base = base_contents.find(base_id);
    return base == base_contents.end() ? std::nullopt : std::optional<ByteView>(base->second);
  }

  bool has_base(size_t index, uint64_t) override { return !lost_bases.contains(index); }

  std::set<size_t> lost_bases;
  std::map<size_t, Bytes> contents;
  std::map<git::ObjectId, Bytes> base_contents;  // Stand for checked-out files.

 private:
  struct Stream final : BlobStream {
    Stream(RecordingConsumer& consumer, size_t index) : consumer(consumer), index(index) {}
    void write(ByteView data) override { content.append(data); }
    void commit() override { consumer.consume(index, content); }

    RecordingConsumer& consumer;
    size_t index;
    Bytes content;
  };

  std::mutex mutex_;
};

class BlobFetchTest : public testing::Test {
 protected:
  git::ObjectId add_remote_blob(const Bytes& content) {
    return remote_blobs_.emplace(hash_blob(content), content).first->first;
  }

  git::ObjectId add_shared_blob(const Bytes& content) {
    PackWriter writer(store_);
    writer.append_object(hash_blob(content), git::ObjectType::blob, content);
    writer.commit();
    return add_remote_blob(content);
  }

  Bytes encode_record(const wire::RequestedObject& object, bool is_damaged) const {
    wire::Record record{.id = object.id};
    Bytes entry;
    const auto blob = remote_blobs_.find(object.id);
    if (blob == remote_blobs_.end()) {
      record.kind =
          object.id == expired_id_ ? wire::RecordKind::expired : wire::RecordKind::unknown;
    } else if (blob->second.size() >= wire::kLargeBlobBytes) {
      record = {.kind = wire::RecordKind::large_blob, .id = object.id, .size = blob->second.size()};
    } else if (const Bytes content = blob->second + (is_damaged ? "!" : ""); object.base_id) {
      git::append_ref_delta_entry(
          entry, *object.base_id,
          git::encode_delta(remote_blobs_.at(*object.base_id), content, content.size()).value());
    } else {
      git::append_object_entry(entry, git::ObjectType::blob, content);
    }
    record.entry = entry;
    Bytes encoded;
    wire::append_record(encoded, record);
    return encoded;
  }

  Bytes encode_manifest(const git::ObjectId& id) const {
    const std::scoped_lock lock(chunks_mutex_);
    git::BlobChunker chunker(kAlgorithm, remote_blobs_.at(id).size(), [&](auto chunks) {
      for (const git::ChunkView& chunk : chunks) {
        remote_chunks_.emplace(chunk.id, chunk.content);
      }
    });
    chunker.write(remote_blobs_.at(id));
    return wire::BlobList{kAlgorithm, {chunker.finish()}}.encode();
  }

  Bytes encode_chunks(const std::vector<git::ObjectId>& ids, bool is_damaged) const {
    const std::scoped_lock lock(chunks_mutex_);
    Bytes stream(wire::kChunkStreamHeader);
    for (const git::ObjectId& id : ids) {
      Bytes content = remote_chunks_.at(id);
      content.back() ^= is_damaged ? 1 : 0;
      Bytes encoded;
      git::append_encoded_chunk(encoded, content);
      stream += wire::ChunkHeader{static_cast<uint32_t>(content.size()),
                                  static_cast<uint32_t>(encoded.size())}
                    .encode() +
                encoded;
    }
    return stream;
  }

  // Answers at most 50 objects at a time. A damaged node sends well-formed but wrong content.
  FakeNode::Answer make_answer(bool is_damaged = false) const {
    return [=, this](std::string_view endpoint, ByteView body, net::Response&) {
      Bytes message;
      if (endpoint.starts_with(wire::kManifestEndpoint)) {
        return encode_manifest(
            git::ObjectId::parse_hex(kAlgorithm, endpoint.substr(endpoint.find('/') + 1)));
      }
      if (endpoint == wire::kChunksEndpoint) {
        return encode_chunks(wire::IdList::decode(body).ids, is_damaged);
      }
      if (endpoint != wire::kObjectsEndpoint) {
        throw Error(ErrorCode::not_found, "the tree is unknown");
      }
      message = wire::encode_records_header(kAlgorithm);
      const auto objects = wire::ObjectsRequest::decode(body).objects;
      for (size_t index = 0; index < std::min<size_t>(objects.size(), 50); ++index) {
        message += encode_record(objects[index], is_damaged);
      }
      return message;
    };
  }

  BlobFetchResult fetch(const FakeNode& node, const BlobRequest& request) {
    FetchContext context{Remote(node.get_url(), make_direct_options())};
    context.remote.discover_nodes();
    consumer_.contents.clear();
    return download_objects(context, store_, request, consumer_, progress_);
  }

  void expect_delivered_and_stored(const BlobRequest& request) {
    const ObjectStore reopened(store_.get_directory(), kAlgorithm);
    ASSERT_EQ(consumer_.contents.size(), request.blobs.size());
    for (const auto& [index, content] : consumer_.contents) {
      EXPECT_EQ(hash_blob(content), request.blobs[index].id);
      EXPECT_TRUE(reopened.read(request.blobs[index].id, git::ObjectType::blob) == content);
    }
  }

  TemporaryDirectory directory_;
  ObjectStore store_{directory_.get_path() / "objects", kAlgorithm};
  std::map<git::ObjectId, Bytes> remote_blobs_;
  mutable std::mutex chunks_mutex_;
  mutable std::map<git::ObjectId, Bytes> remote_chunks_;
  const git::ObjectId expired_id_ = hash_blob("expired");
  RecordingConsumer consumer_;
  TransferProgress progress_;
};

TEST_F(BlobFetchTest, BlobsArriveByIdWhenTheClusterCannotPlanTheCheckout) {
  BlobRequest request{.checkout = wire::CheckoutRequest{.target_tree = hash_blob("local tree")}};
  request.blobs.push_back({add_remote_blob("")});
  for (int seed = 0; seed < 1000; ++seed) {
    request.blobs.push_back({add_remote_blob(make_text(seed))});
  }
  EXPECT_EQ(fetch(FakeNode(make_answer()), request).blob_count, 1001);
  expect_delivered_and_stored(request);
}

TEST_F(BlobFetchTest, AMissingBlobDoesNotFailTheOthersAndARepeatArrivesOnce) {
  const git::ObjectId present = add_remote_blob("present");
  const git::ObjectId unknown = hash_blob("unknown");
  const BlobFetchResult result =
      fetch(FakeNode(make_answer()), {{{expired_id_}, {present}, {unknown}, {present}}});
  EXPECT_EQ(consumer_.contents, (std::map<size_t, Bytes>{{1, "present"}}));
  ASSERT_EQ(result.missing.size(), 2);
  EXPECT_THAT(
      [&] { throw_if_missing(result.missing); },
      ThrowsError(ErrorCode::expired, fmt::format("object {} has expired; object {} is unknown",
                                                  expired_id_, unknown)));
}

TEST_F(BlobFetchTest, DeltasAreStoredSelfContainedOverSeveralGenerations) {
  const FakeNode node(make_answer());
  Bytes content = make_text(1);
  git::ObjectId base = add_shared_blob(content);
  for (int generation = 0; generation < 3; ++generation) {
    content += "edit\n";
    const BlobRequest request{
        {{add_remote_blob(content), base}, {add_remote_blob(content + "sibling\n"), base}}};
    const PackList old_packs = store_.get_packs();
    EXPECT_EQ(fetch(node, request).delta_count, 2);
    for (const PackPointer& pack : old_packs) {
      remove_pack_files(pack->get_path());
    }
    store_.refresh();
    expect_delivered_and_stored(request);
    base = request.blobs.front().id;
  }
}

TEST_F(BlobFetchTest, ChainsOnCheckedOutBasesAreCopiedUpToTheLimit) {
  const FakeNode node(make_answer());
  Bytes content = make_text(1);
  git::ObjectId base = add_shared_blob(content);
  std::vector<uint32_t> entry_counts;
  for (int generation = 0; generation < 7; ++generation) {
    consumer_.base_contents = {{base, content}};
    content += "edit\n";
    const BlobRequest request{{{add_remote_blob(content), base}}};
    const Path old_path = store_.get_packs().at(0)->get_path();
    fetch(node, request);
    remove_pack_files(old_path);
    store_.refresh();
    expect_delivered_and_stored(request);
    entry_counts.push_back(store_.get_packs().at(0)->get_index().get_entry_count());
    base = request.blobs.front().id;
  }
  EXPECT_EQ(entry_counts, (std::vector<uint32_t>{2, 3, 4, 5, 1, 2, 3}));
}

TEST_F(BlobFetchTest, EachPackOfALargeFetchIsCompleteAndHasItsChecksum) {
  const FakeNode node(make_answer());
  // With one thread the packs end at the same entries each time. The counts give both parities,
  // so some pack ends between a base and its delta.
  for (const int whole_blob_count : {0, 1}) {
    BlobRequest request{.thread_count = 1, .bypasses_cache = true};
    std::mt19937_64 generator(whole_blob_count);
    PackWriter base_writer(store_);
    for (int index = 0; index < 200; ++index) {
      std::array<uint64_t, 16 * kKibibyte> words{};
      std::ranges::generate(words, std::ref(generator));
      const Bytes content(reinterpret_cast<const char*>(words.data()), sizeof(words));
      const git::ObjectId base = add_remote_blob(content);
      base_writer.append_object(base, git::ObjectType::blob, content, git::kNoCompression);
      const bool is_whole = index >= 100 && index < 100 + whole_blob_count;
      request.blobs.push_back(
          {add_remote_blob(content + "edit"), is_whole ? std::nullopt : std::optional(base)});
    }
    const Path base_path = base_writer.commit().value();
    fetch(node, request);
    remove_pack_files(base_path);
    store_.refresh();
    expect_delivered_and_stored(request);
    EXPECT_GE(store_.get_packs().size(), 3);
    for (const PackPointer& pack : store_.get_packs()) {
      EXPECT_EQ(git::hash_bytes(kAlgorithm, pack->get_data()),
                pack->get_index().get_pack_checksum());
      remove_pack_files(pack->get_path());
    }
    store_.refresh();
    remote_blobs_.clear();
  }
}

TEST_F(BlobFetchTest, ABlobWhoseBaseIsDamagedLocallyIsFetchedWhole) {
  const git::ObjectId base = add_remote_blob(make_text(1));
  PackWriter writer(store_);
  writer.append_object(base, git::ObjectType::blob, make_text(2));
  writer.commit();
  const BlobRequest request{{{add_remote_blob(make_text(1) + "edit\n"), base}}};
  EXPECT_EQ(fetch(FakeNode(make_answer()), request).delta_count, 0);
  expect_delivered_and_stored(request);
}

// Returns a message with `content` as a delta on `base`, or whole.
Bytes encode_piece(ByteView content, std::optional<ByteView> base = std::nullopt) {
  Bytes entry;
  if (base) {
    git::append_ref_delta_entry(entry, hash_blob(*base),
                                git::encode_delta(*base, content, content.size()).value());
  } else {
    git::append_object_entry(entry, git::ObjectType::blob, content);
  }
  Bytes message = wire::encode_records_header(kAlgorithm);
  wire::append_record(message, {.id = hash_blob(content), .entry = entry});
  return message;
}

TEST_F(BlobFetchTest, ChainedPiecesArriveInAnyOrderAndOnlyTheirResultsAreStored) {
  const Bytes base = make_text(1);
  const Bytes reverted = base + "first\n";
  const Bytes edited = "second\n" + reverted;
  const Bytes target = reverted + "third\n";
  const Bytes added = make_text(2);
  const Bytes added_target = added + "edit\n";
  const Bytes orphan = make_text(3) + "edit\n";
  const BlobRequest request{
      {{hash_blob(target), add_shared_blob(base)}, {hash_blob(added_target)}, {hash_blob(orphan)}}};
  FetchContext context{Remote("http://127.0.0.1:1/unused.git")};
  const BaseReader read_base = create_base_reader(store_);
  BlobTransfer transfer(context, &store_, read_base, request, consumer_, progress_);
  BlobTransfer::Buffers buffers;
  for (const Bytes& piece : {encode_piece(target, reverted), encode_piece(reverted, base),
                             encode_piece(edited, reverted), encode_piece(reverted, edited),
                             encode_piece(added_target, added), encode_piece(added),
                             encode_piece(orphan, make_text(3))}) {
    transfer.receive_piece(piece, buffers, {.is_chained = true});
  }
  transfer.resolve_chains();
  transfer.commit_blobs();

  EXPECT_EQ(transfer.get_blobs().list_pending(), std::vector<size_t>{2});
  EXPECT_EQ(transfer.take_result().delta_count, 1);
  expect_delivered_and_stored({{request.blobs[0], request.blobs[1]}});
  EXPECT_FALSE(store_.contains(hash_blob(reverted)));
  EXPECT_FALSE(store_.contains(hash_blob(added)));
}

TEST(EntrySpoolTest, EntriesBeyondItsMemoryGoToAFileThatEndsWithIt) {
  const TemporaryDirectory directory;
  std::optional<EntrySpool> spool(std::in_place, directory.get_path(), /*memory_bytes=*/500);
  std::map<git::ObjectId, Bytes> entries;
  EntrySpool::Batch batch;
  for (const size_t size : {100, 200, 300, 400'000, 50}) {
    const Bytes content(size, 'x');
    Bytes& entry = entries[hash_blob(content)];
    git::append_object_entry(entry, git::ObjectType::blob, content, git::kNoCompression);
    spool->add_entry({.id = hash_blob(content), .bytes = entry}, nullptr, batch);
    spool->flush_batch(batch);
  }
  EXPECT_EQ(list_directory(directory.get_path()).size(), 1);
  Bytes buffer;
  for (const auto& [id, entry] : entries) {
    const EntrySpool::Chain chain = spool->find_chain(id, [](const auto&) { return false; });
    EXPECT_TRUE(spool->read_entry(*chain.at(0), buffer).bytes == entry);
  }
  spool.reset();
  EXPECT_TRUE(list_directory(directory.get_path()).empty());
}

class StagedFetchTest : public BlobFetchTest {
 protected:
  StagedFetchTest() {
    for (int seed = 0; seed < 100; ++seed) {
      const git::ObjectId base = add_remote_blob(make_text(seed));
      consumer_.base_contents[base] = make_text(seed);
      request_.blobs.push_back({add_remote_blob(make_text(seed) + "edit\n"), base});
    }
  }

  StagedFetch stage_blobs(const FakeNode& node) {
    return {FetchContext{Remote(node.get_url(), make_direct_options())}, create_base_reader(store_),
            request_, consumer_, progress_};
  }

  void lose_base(size_t index) {
    consumer_.lost_bases.insert(index);
    consumer_.base_contents.erase(*request_.blobs[index].base_id);
  }

  void expect_delivered() {
    ASSERT_EQ(consumer_.contents.size(), request_.blobs.size());
    for (const auto& [index, content] : consumer_.contents) {
      EXPECT_EQ(hash_blob(content), request_.blobs[index].id);
    }
  }

  BlobRequest request_;
};

TEST_F(StagedFetchTest, DeliveryNeedsNoNodeEvenIfBasesWereLost) {
  std::optional<FakeNode> node(std::in_place, make_answer());
  lose_base(3);
  StagedFetch staged = stage_blobs(*node);
  lose_base(70);
  staged.check_bases();
  EXPECT_TRUE(consumer_.contents.empty());
  node.reset();
  EXPECT_EQ(staged.deliver_blobs().delta_count, 98);
  expect_delivered();
}

TEST_F(StagedFetchTest, AResultThatDoesNotMatchItsIdIsFetchedAgain) {
  const FakeNode node(make_answer());
  StagedFetch staged = stage_blobs(node);
  consumer_.base_contents.at(*request_.blobs[5].base_id).front() = '!';
  EXPECT_EQ(staged.deliver_blobs().delta_count, 99);
  expect_delivered();
}

TEST_F(BlobFetchTest, WrongContentIsReplacedFromAnotherNode) {
  const FakeNode healthy(make_answer());
  const FakeNode damaged(make_answer(true), {healthy.get_origin()});
  for (const char fill : {'a', 'b', 'c', 'd'}) {
    const BlobRequest large{{{add_remote_blob(Bytes(wire::kLargeBlobBytes + 1, fill))}}};
    fetch(damaged, large);
    expect_delivered_and_stored(large);
  }
  const BlobRequest small{{{add_remote_blob(make_text(1))}}};
  fetch(damaged, small);
  expect_delivered_and_stored(small);
}

TEST_F(BlobFetchTest, WrongContentFromEveryNodeFailsAndStoresNothing) {
  const FakeNode damaged(make_answer(true));
  for (const Bytes& content : {make_text(1), Bytes(wire::kLargeBlobBytes, 'x')}) {
    const BlobRequest request{{{add_remote_blob(content)}}};
    EXPECT_THAT([&] { fetch(damaged, request); },
                ThrowsError(ErrorCode::corruption, "do not match"));
    EXPECT_TRUE(consumer_.contents.empty());
    EXPECT_TRUE(store_.get_packs().empty());
  }
}

}  // namespace
}  // namespace weir::client
