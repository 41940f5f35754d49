// The files of a workspace, and the headers that a client reads from a response's body.

#include "client/store/loose_objects.h"
#include "client/store/packed_refs.h"
#include "client/store/promise_ledger.h"
#include "client/transport/node_file.h"
#include "client/workspace/checkout/intent.h"
#include "client/workspace/history/refspec.h"
#include "client/workspace/index/directory_listing.h"
#include "client/workspace/index/file_monitor_extension.h"
#include "client/workspace/index/index.h"
#include "fuzz_target.h"
#include "git/attributes/attribute_file.h"
#include "git/compression.h"
#include "git/hasher.h"
#include "git/tree.h"
#include "net/delayed_response.h"

namespace weir::fuzz {
namespace {

using namespace client;
using namespace std::string_literals;

// The input lacks the trailing hash.
void run_index(ByteView input) {
  const Bytes file = Bytes(input) + Bytes(git::hash_bytes(kAlgorithm, input).get_bytes());
  Index::decode(file, kAlgorithm).encode(kAlgorithm);
  const EncodedIndex index = EncodedIndex::parse(file, kAlgorithm);
  CallbackSink sink([](ByteView /*content*/) {});
  index.write(sink);
  merge_listings(kAlgorithm, "", index.records, "", "");
}

// The input is the tree of a sparse directory entry.
void run_sparse_directory(ByteView input) {
  std::pmr::monotonic_buffer_resource memory;
  const std::vector<IndexRecord> records = expand_sparse_directory(kAlgorithm, "a/", input, memory);
  merge_listings(kAlgorithm, "a/", records, input, "");
}

void run_file_monitor_extension(ByteView input) {
  constexpr size_t kEntryCount = 200;
  if (const auto state = decode_file_monitor_extension(input, kEntryCount)) {
    const Bytes encoded = encode_file_monitor_extension(state->token, state->is_dirty);
    const auto decoded = decode_file_monitor_extension(encoded, kEntryCount);
    check_property(decoded && decoded->is_dirty == state->is_dirty);
  }
}

Bytes make_index_input(const IndexFormat& format) {
  const git::ObjectId id = get_sample_id();
  const Index index{
      .entries = {{"a/b", id},
                  {.path = "c/", .id = id, .mode = git::kModeTree, .skips_worktree = true}},
      .cache_tree = {"", id, 2, {{"a", id, 1}}}};
  const Bytes file = index.encode(kAlgorithm, format);
  return file.substr(0, file.size() - git::get_hash_size(kAlgorithm));
}

void run_packed_refs(ByteView input) {
  const PackedRefs refs({.common_dir = write_temporary_file("packed-refs", input).parent_path()});
  refs.find("refs/heads/b");
  refs.for_each("refs/", [](std::string_view /*name*/, const git::ObjectId& /*id*/) {});
  refs.apply({{"refs/heads/b", get_sample_id()}});
}

// The input is inflated.
void run_loose_object(ByteView input) {
  Bytes file;
  git::append_deflated(file, input, git::kNoCompression);
  LooseObject(File::open(write_temporary_file("object", file), OpenMode::read)).read_object();
}

void run_promises(ByteView input) {
  const Path path = write_temporary_file("weir/promises", input);
  read_promises({.common_dir = path.parent_path().parent_path()});
}

// A selection must survive its storage in info/sparse-checkout.
void run_profile(ByteView input) {
  const Selection selection = Selection::parse(input, "profile");
  const SparseState state{selection, selection.directories};
  check_property(SparseState::parse_sparse_checkout(state.to_sparse_checkout()) == state);
}

void run_node_file(ByteView input) {
  const Path path = write_temporary_file("nodes", input);
  read_cluster_file(path, "http://a");
  read_node_file(path, "http://a");
}

void run_delayed_header(ByteView input) {
  MemorySource source(input);
  net::DelayedHeader::read(source, std::chrono::hours(1), [](uint64_t /*position*/) {});
}

}  // namespace

std::vector<FuzzTarget> list_client_targets() {
  const git::ObjectId id = get_sample_id();
  const Selection selection = Selection::parse("%include art\na/b\n", "profile");
  const SparseState sparse{selection, selection.directories};
  return {
      {"refspec", Refspec::parse, {"+refs/heads/*:refs/remotes/a/*", "^refs/a/*", "a:tags/b"}},
      {"git-index",
       run_index,
       {make_index_input({}), make_index_input({.compresses_paths = true,
                                                .has_end_of_entries = true,
                                                .has_offset_table = true,
                                                .file_monitor_token = "token"})}},
      {"sparse-directory",
       run_sparse_directory,
       {git::build_tree({{git::kModeFile, "b", id}, {git::kModeTree, "c", id}})}},
      {"file-monitor-extension",
       run_file_monitor_extension,
       {encode_file_monitor_extension("token", {false, true})}},
      {"packed-refs",
       run_packed_refs,
       {fmt::format("# pack-refs with: peeled sorted \n{0} refs/heads/a\n{0} refs/tags/b\n^{0}\n",
                    id)}},
      {"loose-object", run_loose_object, {"blob 2\0ab"s}},
      {"promises", run_promises, {fmt::format("weir-promises 1\no\trefs/a\t{}\t1\ttree:0\n", id)}},
      {"attributes",
       [](ByteView input) { git::AttributeFile::parse(input, false); },
       {"[attr]m a -b\n\"a\\040b\" text eol=crlf !c m\n"}},
      {"profile",
       run_profile,
       {"# note\r\n%include art\r\na\\b\r\n",
        "\xff\xfe"
        "a\0\n\0"s}},
      {"sparse-checkout", SparseState::parse_sparse_checkout, {sparse.to_sparse_checkout()}},
      {"node-file",
       run_node_file,
       {"weir-nodes 1 http://a\nhttp://b\nnear http://b\ntime 1\nhistory 1\nsite s\n"
        "site-failure 1\nsite-node http://b\n",
        "weir-clusters 2\nhttp://a http://b http://c\n"}},
      {"delayed-header", run_delayed_header, {"\nqueued 2\n200\nA: b\n\n"}},
      make_codec_target("checkout-intent",
                        CheckoutIntent{.new_head = {"refs/heads/a", id}, .sparse = sparse}),
  };
}

}  // namespace weir::fuzz
