// Git's formats.

#include "fuzz_target.h"
#include "git/chunking/chunk.h"
#include "git/chunking/manifest.h"
#include "git/commit.h"
#include "git/compression.h"
#include "git/delta.h"
#include "git/filter.h"
#include "git/object_check.h"
#include "git/object_walk.h"
#include "git/pack_index.h"
#include "git/patterns.h"
#include "git/pkt_line.h"
#include "git/ref_name.h"
#include "git/tree_diff.h"

namespace weir::fuzz {
namespace {

using namespace git;
using namespace std::string_literals;

// A valid input may state a larger result, whose allocation would only slow the fuzzer down.
constexpr uint64_t kMaxResultBytes = kMebibyte;
constexpr std::string_view kPerson = "A <a@example.com> 1700000000 +0100";
constexpr std::string_view kDeltaBase = "the quick brown fox jumps over the lazy dog, twice over";

FuzzTarget make_object_target(ObjectType type, Bytes seed) {
  const auto run = [type](ByteView input) {
    for_each_reference(kAlgorithm, type, input, [](const ObjectId&, ObjectType) {});
    if (type == ObjectType::commit) {
      parse_commit(kAlgorithm, input).get_commit_time();
    }
    check_object(get_sample_id(), type, input);
  };
  return {std::string(to_string(type)), run, {std::move(seed)}};
}

void run_tree_diff(ByteView input) {
  diff_tree_entries(kAlgorithm, input.substr(0, input.size() / 2), input.substr(input.size() / 2),
                    [](const TreeEntry* old_entry, const TreeEntry* new_entry) {
                      check_property(!old_entry || !new_entry || *old_entry != *new_entry);
                    });
}

void run_delta(ByteView input) {
  if (parse_delta_sizes(input).result_size <= kMaxResultBytes) {
    const Bytes result = apply_delta(kDeltaBase, input);
    const Bytes target = "prefix" + result;
    const Bytes second = encode_delta(result, target, SIZE_MAX).value();
    check_property(apply_delta(kDeltaBase, compose_deltas(input, second)) == target);
  }
}

void run_delta_encoder(ByteView input) {
  const auto [base, target] = split_arguments(input);
  if (const std::optional<Bytes> delta = encode_delta(base, target, kMaxResultBytes)) {
    check_property(apply_delta(base, *delta) == target);
  }
}

// What the streaming inflater accepts at a push, the one-shot inflater must read back later.
void run_inflate(ByteView input) {
  static Bytes buffer(kMaxResultBytes, '\0');
  ByteView remaining = input;
  Inflater inflater;
  const size_t size = inflater.inflate(remaining, buffer);
  if (!inflater.is_finished()) {
    return;
  }
  bool is_equal = false;
  try {
    size_t stream_size = 0;
    is_equal = inflate_bytes(input, size, &stream_size) == ByteView(buffer).substr(0, size) &&
               stream_size == input.size() - remaining.size();
  } catch (const Error&) {
    is_equal = false;
  }
  check_property(is_equal);
}

// Stock Git receives an accepted chunk inside a zlib stream, which must then be valid.
void run_chunk(ByteView input) {
  Decoder decoder(input, "chunk input");
  Bytes content(decoder.read_fixed<uint8_t>(), '\0');
  if (!try_decode_chunk(decoder.get_remaining(), content)) {
    return;
  }
  Bytes reference;
  append_deflated(reference, content);
  const auto adler32 = load_big_endian<uint32_t>(&reference[reference.size() - sizeof(uint32_t)]);
  const Bytes stream = fmt::format("{}{}{}", kZlibStreamHeader, decoder.get_remaining(),
                                   encode_zlib_stream_trailer(adler32));
  ByteView remaining = stream;
  Bytes inflated(content.size() + 1, '\0');
  Inflater inflater;
  try {
    inflated.resize(inflater.inflate(remaining, inflated));
  } catch (const Error&) {
    check_property(false);
  }
  check_property(inflater.is_finished() && remaining.empty() && inflated == content);
}

void run_manifest(ByteView input) {
  const Manifest manifest = Manifest::decode(kAlgorithm, input);
  check_property(Manifest::decode(kAlgorithm, manifest.encode()) == manifest);
}

void run_pack_index(ByteView input) {
  const PackIndex index(kAlgorithm, input);
  index.find_position(get_sample_id());
  for (uint32_t position = 0; position < index.get_entry_count(); ++position) {
    index.find_position(index.get_id(position));
    index.get_crc(position);
    index.get_offset(position);
  }
}

void run_sideband(ByteView input) {
  MemorySource source(input);
  PacketReader reader(source);
  SidebandSource data(reader);
  read_all(data, kMaxResultBytes, "sideband data");
}

void run_filter(ByteView input) {
  const ObjectFilter filter = ObjectFilter::parse(input);
  if (const std::string spec = filter.to_spec(); !spec.empty()) {
    check_property(ObjectFilter::parse(spec).sparse_expressions == filter.sparse_expressions);
  }
}

void run_patterns(ByteView input) {
  const auto [patterns, path] = split_arguments(input);
  PatternList::parse(patterns).selects_file(path);
}

Bytes make_pack_index() {
  std::vector<PackIndexEntry> entries = {{get_sample_id(), 1, 12},
                                         {get_empty_tree_id(kAlgorithm), 2, 8 * kGibibyte}};
  Bytes index;
  MemorySink sink(index);
  write_pack_index(sink, entries, get_sample_id());
  return index;
}

}  // namespace

std::vector<FuzzTarget> list_git_targets() {
  const ObjectId id = get_sample_id();
  const Bytes tree =
      build_tree({{kModeFile, "a.c", id}, {kModeTree, "a", id}, {kModeSymlink, ".gitx~1", id}});
  Bytes deflated;
  append_deflated(deflated, fmt::format("{0}{0}", kDeltaBase));
  Bytes chunk(1, static_cast<char>(kDeltaBase.size()));
  append_encoded_chunk(chunk, kDeltaBase);
  return {
      make_object_target(ObjectType::commit, build_commit({id, {id}, kPerson, kPerson, "m\n"})),
      make_object_target(ObjectType::tag, build_tag({id, ObjectType::tree, "v1", kPerson, "m\n"})),
      make_object_target(ObjectType::tree, tree),
      {"tree-diff", run_tree_diff, {tree + tree}},
      {"delta", run_delta, {*encode_delta(kDeltaBase, Bytes(kDeltaBase) + "!", kMaxResultBytes)}},
      {"delta-encoder", run_delta_encoder, {fmt::format("{0}{1}x{0}{0}", kDeltaBase, '\0')}},
      {"inflate", run_inflate, {deflated}},
      {"chunk", run_chunk, {chunk}},
      {"manifest", run_manifest, {Manifest{{{id, 100}}}.encode()}},
      {"pack-index", run_pack_index, {make_pack_index()}},
      {"sideband", run_sideband, {"0006\2p0009\1PACK0000"}},
      {"filter", run_filter, {"combine:blob:limit=1k+tree:3+object:type=blob+sparse:oid=a%3Ab"}},
      {"patterns", run_patterns, {"/a/**/[[:alpha:]x-z]?*.c\n!b\\ /\0a/b/cd.c"s}},
      {"ref-name", check_ref_name, {"refs/heads/main"}},
  };
}

}  // namespace weir::fuzz
