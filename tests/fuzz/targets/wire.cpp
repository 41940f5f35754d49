// The messages of the native protocol, and the backup stream.

#include "fuzz_target.h"
#include "git/hasher.h"
#include "git/pack_format.h"
#include "git/tree.h"
#include "wire/backup_stream.h"
#include "wire/bundles.h"
#include "wire/checkout.h"
#include "wire/delta_group.h"
#include "wire/large_files.h"
#include "wire/prefetch.h"
#include "wire/promises.h"
#include "wire/records.h"
#include "wire/refs.h"
#include "wire/tree_edits.h"

namespace weir::fuzz {
namespace {

using namespace wire;

void run_records(ByteView input) {
  RecordReader reader(input);
  Bytes buffer;
  while (const std::optional<Record> record = reader.read_next()) {
    if (record->kind == RecordKind::delta_group) {
      decode_delta_group(*record, buffer);
    }
  }
}

// Every id names a tree of one file and one directory.
std::shared_ptr<const Bytes> read_sample_tree(const git::ObjectId& id) {
  const uint32_t mode = id == get_sample_id() ? git::kModeExecutable : git::kModeFile;
  return std::make_shared<const Bytes>(
      git::build_tree({{mode, "file", id}, {git::kModeTree, "directory", id}}));
}

void run_tree_edits(ByteView input) {
  apply_tree_edits(input, kAlgorithm, read_sample_tree, [](const EditedTree& tree) {
    check_property(git::hash_object(kAlgorithm, git::ObjectType::tree, tree.content) == tree.id);
  });
}

Bytes make_tree_edits() {
  const auto content = read_sample_tree(get_sample_id());
  const git::ObjectId id = git::hash_object(kAlgorithm, git::ObjectType::tree, *content);
  Bytes message = encode_tree_edits_header(kAlgorithm);
  const git::ObjectId base_id = git::hash_object(kAlgorithm, git::ObjectType::tree, "base");
  message += encode_tree_ids(base_id, id);
  message += compute_tree_edits(kAlgorithm, *read_sample_tree(base_id), *content).bytes;
  return message;
}

void run_chunk_stream(ByteView input) {
  MemorySource source(input);
  ChunkStreamReader reader(source);
  for (Bytes encoded; reader.read_chunk(encoded);) {
  }
}

void run_backup_stream(ByteView input) {
  MemorySource source(input);
  BackupStreamReader reader(source);
  CallbackSink sink([](ByteView /*content*/) {});
  const Path name = reader.read_file_name();
  check_property(name == name.filename() && name != "." && name != "..");
  reader.read_file_content(sink);
}

Bytes make_records() {
  Bytes message = encode_records_header(kAlgorithm);
  append_record(message, {RecordKind::entry, get_sample_id(), "entry"});
  append_record(message, {RecordKind::large_blob, get_sample_id(), {}, kGibibyte});
  Bytes entry;
  git::append_ref_delta_entry(entry, get_sample_id(), "delta");
  Bytes delta_record;
  append_record(delta_record, {RecordKind::entry, get_sample_id(), entry});
  return message + group_deltas(kAlgorithm, delta_record);
}

Bytes make_backup_stream() {
  Bytes stream;
  MemorySink sink(stream);
  BackupStreamWriter(sink).write_file("a.state", [](Sink& output) { output.write("content"); });
  return stream;
}

}  // namespace

std::vector<FuzzTarget> list_wire_targets() {
  const git::ObjectId id = get_sample_id();
  return {
      make_codec_target("refs-request", RefsRequest{.prefixes = {"refs/heads/"}}),
      make_codec_target(
          "ref-list",
          RefList{.version = 1, .head_target = "refs/heads/a", .refs = {{"refs/heads/a", id, id}}}),
      make_codec_target("node-list", NodeList{{"https://a:1"}}),
      make_codec_target("history-request", HistoryRequest{.wants = {id}, .haves = {id}}),
      make_codec_target("history-plan", HistoryPlan{.slices = {{"key"}}, .large_blobs = {{id}}}),
      make_codec_target("checkout-request", CheckoutRequest{id, id, {{"a/b"}}}),
      make_codec_target("bundle-request", BundleRequest{{id, id, {{"a/b"}}}, id, id, 10, 1}),
      make_codec_target("bundle-plan", BundlePlan{{{"key", 1, 2, "inlined"}}, {{id, 100}}}),
      make_codec_target("objects-request", ObjectsRequest{.objects = {{id, id}}}),
      make_codec_target("id-list", IdList{.ids = {id}}),
      make_codec_target("blob-list", BlobList{.blobs = {{id, {{{id, 100}}}}}}),
      make_codec_target("prefetch-request", PrefetchRequest{.wants = {id}, .previous_id = id}),
      make_codec_target("prefetch-plan", PrefetchPlan{.want_types = {git::ObjectType::blob},
                                                      .predicted_blobs = {{id}}}),
      make_codec_target("survey-request", SurveyRequest{.tips = {id}, .blobs = {id}}),
      make_codec_target("survey", Survey{.blobs = {{100, true}}}),
      make_codec_target("pin-request", PinRequest{.ids = {id}}),
      make_codec_target("pin-response", PinResponse{.expired_ids = {id}}),
      {"blob-prefix", decode_blob_prefix, {encode_blob_prefix({id, 100, {{id, 100}}})}},
      {"tree-edits", run_tree_edits, {make_tree_edits()}},
      {"tree-piece",
       [](ByteView input) { return decompress_tree_edits(input, kMebibyte); },
       {compress_tree_edits(make_tree_edits())}},
      {"records", run_records, {make_records()}},
      {"chunk-stream",
       run_chunk_stream,
       {fmt::format("{}{}data", kChunkStreamHeader, ChunkHeader{4, 4}.encode())}},
      {"backup-stream", run_backup_stream, {make_backup_stream()}},
  };
}

}  // namespace weir::fuzz
