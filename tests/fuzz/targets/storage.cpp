// A whole push, and the files that a node reads back: segments and the history index.

#include "fuzz_target.h"
#include "git/delta.h"
#include "git/delta_resolver.h"
#include "graph/index/index_block.h"
#include "graph/index/path_block.h"
#include "graph/object_selection.h"
#include "storage/ingest/ingested_pack.h"
#include "support/object_fixture.h"

namespace weir::fuzz {
namespace {

using namespace git;
using namespace storage;

constexpr std::string_view kBlob = "the quick brown fox jumps over the lazy dog, twice over";
constexpr std::string_view kPerson = "A <a@example.com> 1700000000 +0100";

// Mutation rarely keeps a zlib stream valid, so an input is a list of entry headers, each followed
// by its inflated data. A header states the size of the data.
struct PackInput {
  Bytes entries;
  uint32_t entry_count = 0;

  explicit PackInput(ByteView input) {
    for (; !input.empty(); ++entry_count) {
      const EntryHeader header = parse_entry_header(kAlgorithm, input);
      const ByteView data = input.substr(header.encoded_size, header.inflated_size);
      entries += input.substr(0, header.encoded_size);
      append_deflated(entries, data, kNoCompression);
      input.remove_prefix(header.encoded_size + data.size());
    }
  }

  Bytes encode_pack() const {
    const Bytes pack = encode_pack_header(entry_count) + entries;
    return pack + Bytes(hash_bytes(kAlgorithm, pack).get_bytes());
  }
};

Bytes make_pack_input() {
  Bytes input;
  const auto append_entry = [&](EntryHeader header, ByteView data) {
    header.inflated_size = data.size();
    append_entry_header(input, header);
    input += data;
  };
  const ObjectId blob = hash_object(kAlgorithm, ObjectType::blob, kBlob);
  const Bytes tree = build_tree({{kModeFile, "a", blob}});
  const ObjectId tree_id = hash_object(kAlgorithm, ObjectType::tree, tree);
  append_entry({EntryType::blob}, kBlob);
  append_entry({EntryType::offset_delta, 0, PackInput(input).entries.size()},
               *encode_delta(kBlob, Bytes(kBlob) + "!", kKibibyte));
  append_entry({EntryType::ref_delta, 0, 0, blob},
               *encode_delta(kBlob, fmt::format("{0}{0}", kBlob), kKibibyte));
  append_entry({EntryType::tree}, tree);
  append_entry({EntryType::commit}, build_commit({tree_id, {}, kPerson, kPerson, "m\n"}));
  append_entry({EntryType::tag}, build_tag({tree_id, ObjectType::tree, "v1", kPerson, "m\n"}));
  return input;
}

std::vector<SegmentPointer> ingest_input(ObjectFixture& repository, ByteView input) {
  const Bytes pack = PackInput(input).encode_pack();
  MemorySource source(pack);
  const IngestOptions options{
      .limits = {.max_inflation_ratio = 1, .inflation_allowance_bytes = 256 * kKibibyte},
      .max_unchunked_blob_bytes = 2 * kBlob.size() - 1};
  return ingest_pack(repository.store, repository.database.open_reader(), source, options)
      .get_segments();
}

// Every object of an accepted push must read back with its id, and its history must be walkable.
void run_push(ByteView input) {
  ObjectFixture repository;
  repository.database.add_segments(ingest_input(repository, input));
  const storage::ObjectReader reader = repository.database.open_reader();
  try {
    graph::SelectionRequest request;
    for (const ObjectType type :
         {ObjectType::commit, ObjectType::tree, ObjectType::blob, ObjectType::tag}) {
      for (const Ordinal object : reader.list_objects(type)) {
        check_property(hash_object(kAlgorithm, type, *reader.read_content(object)) ==
                       reader.get_id(object));
        request.wants.push_back(object);
      }
    }
    graph::HistoryIndex index(repository.directory.get_path() / "history-index");
    graph::select_objects(reader, index, request);
  } catch (const Error& error) {
    throw Error(ErrorCode::internal, "an accepted push is unreadable: {}", error.what());
  }
}

void run_history_slice(ByteView input) {
  resolve_run(PackInput(input).entries, {}, [](const ResolvedObject& /*object*/) {});
}

// The input is a SegmentId, then the file that a peer or a backup supplies under that id.
void run_segment(ByteView input) {
  Decoder decoder(input, "segment input");
  const SegmentId id = SegmentId::from_bytes(decoder.read_raw(SegmentId::kSize));
  MemorySource source(decoder.get_remaining());
  ObjectFixture repository;
  repository.database.add_segments({{repository.store.install(id, SegmentPart::whole, source)}});
  const storage::ObjectReader reader = repository.database.open_reader();
  CallbackSink sink([](ByteView /*content*/) {});
  for (const Ordinal object : reader.list_segment_objects(id)) {
    reader.write_content(object, sink);
  }
}

Bytes make_segment_input() {
  ObjectFixture repository;
  const SegmentPointer segment = ingest_input(repository, make_pack_input()).at(0);
  Bytes input(segment->get_id().get_bytes());
  MemorySink sink(input);
  segment->write_part(SegmentPart::whole, sink);
  return input;
}

std::shared_ptr<ObjectFixture> make_two_commits() {
  auto repository = std::make_shared<ObjectFixture>();
  const ObjectId root = repository->add_commit(repository->add_tree({{"a/b", "1"}}));
  repository->add_commit(repository->add_tree({{"a/b", "2"}, {"c", "1"}}), {root});
  return repository;
}

FuzzTarget make_index_block_target() {
  const auto repository = make_two_commits();
  const storage::ObjectReader reader = repository->open_reader();
  graph::HistoryIndex index(repository->directory.get_path() / "history-index");
  index.update(reader);
  const auto run = [repository, reader](ByteView input) {
    graph::PathTable paths;
    graph::CommitGraph commits;
    graph::IndexBlock::decode(reader, input).append_to(paths, commits);
    graph::ChangeReader change_reader = commits.open_change_reader();
    for (graph::CommitPosition position = 0; position < commits.get_count(); ++position) {
      for (const graph::Change& change :
           change_reader.read_or_skip(commits.get_record(position).changes)) {
        paths.get_text(change.path);
      }
    }
  };
  const graph::IndexBlockRange range{1, index.get_paths().get_count(), 0, 2};
  return {"index-block",
          run,
          {graph::IndexBlock::encode(reader, index.get_paths(), index.get_graph(), range)}};
}

// The input is the file that a new node copies from a voter.
FuzzTarget make_history_index_target() {
  const auto repository = make_two_commits();
  const storage::ObjectReader reader = repository->open_reader();
  const Path seed_path = repository->directory.get_path() / "seed";
  graph::HistoryIndex seed_index(repository->directory.get_path() / "history-index");
  seed_index.update(reader);
  graph::IndexFile(seed_path).save(reader, seed_index.get_paths(), seed_index.get_graph());
  const auto run = [repository, reader](ByteView input) {
    graph::HistoryIndex index(write_temporary_file("history-index", input));
    graph::SelectionRequest request;
    for (const Ordinal commit : reader.list_objects(ObjectType::commit)) {
      request.wants.push_back(commit);
    }
    graph::select_objects(reader, index, request);
    index.is_ancestor(reader, request.wants.front(), request.wants.back());
  };
  return {"history-index", run, {read_file(seed_path)}};
}

void run_path_block(ByteView input) {
  const File file = File::open(write_temporary_file("path-index", input), OpenMode::read);
  std::vector<ObjectId> commits;
  if (const auto block = graph::PathBlock::read(file, 0, kAlgorithm, commits)) {
    for (uint64_t bucket_index = 0; bucket_index < 4; ++bucket_index) {
      block->find_commits(file, bucket_index << 32);
    }
  }
}

Bytes make_path_block() {
  const std::vector<graph::CommitPathKeys> commits = {{get_sample_id(), {0, 1 << 20}}};
  return graph::PathBlock::encode(commits);
}

}  // namespace

std::vector<FuzzTarget> list_storage_targets() {
  return {
      {"push", run_push, {make_pack_input()}},
      {"history-slice", run_history_slice, {make_pack_input()}},
      {"segment", run_segment, {make_segment_input()}},
      make_index_block_target(),
      make_history_index_target(),
      {"path-block", run_path_block, {make_path_block()}},
  };
}

}  // namespace weir::fuzz
