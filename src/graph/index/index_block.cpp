#include "graph/index/index_block.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "graph/index/path_budget.h"
#include "util/codec.h"

namespace weir::graph {
namespace {

// The low bits of the varint that holds the path of a change.
constexpr uint64_t kTreeFlag = 1;
constexpr uint64_t kMovedFlag = 2;
constexpr int kFlagBits = 2;

void encode_commit(const storage::ObjectReader& reader, const CommitGraph& graph,
                   const CommitRecord& record, ChangeReader& change_reader, Encoder& encoder) {
  const std::optional<std::span<const Change>> changes = change_reader.try_read(record.changes);
  if (!changes) {
    throw Error(ErrorCode::corruption, "the changes of commit {} cannot be read",
                reader.get_id(record.commit));
  }
  const auto write_id = [&](Ordinal object) {
    encoder.write_raw(reader.get_id(object).get_bytes());
  };
  write_id(record.commit);
  write_id(record.tree);
  encoder.write_varint(static_cast<uint64_t>(record.commit_time));
  encoder.write_varint(record.has_changes ? 1 : 0);
  encoder.write_varint(record.parents.size());
  for (const CommitPosition parent : record.parents) {
    write_id(graph.get_record(parent).commit);
  }
  encoder.write_varint(changes->size());
  for (const Change& change : *changes) {
    encoder.write_varint(uint64_t{change.path} << kFlagBits | (change.is_tree ? kTreeFlag : 0) |
                         (change.is_moved ? kMovedFlag : 0));
    if (change.path != kRootPath) {
      write_id(change.object);
    }
  }
}

}  // namespace

Bytes IndexBlock::encode(const storage::ObjectReader& reader, const PathTable& paths,
                         const CommitGraph& graph, const IndexBlockRange& range) {
  Bytes payload;
  Encoder encoder(payload);
  encoder.write_varint(range.path_begin);
  encoder.write_varint(range.path_end - range.path_begin);
  for (PathId path = range.path_begin; path < range.path_end; ++path) {
    const PathTable::Entry& entry = paths.get_entry(path);
    encoder.write_varint(entry.parent);
    encoder.write_varint(entry.is_directory ? 1 : 0);
    encoder.write_string(entry.name);
  }
  encoder.write_varint(range.commit_end - range.commit_begin);
  ChangeReader change_reader = graph.open_change_reader();
  for (CommitPosition position = range.commit_begin; position < range.commit_end; ++position) {
    encode_commit(reader, graph, graph.get_record(position), change_reader, encoder);
  }
  return payload;
}

IndexBlock IndexBlock::decode(const storage::ObjectReader& reader, ByteView payload) {
  Decoder decoder(payload, "history index", ErrorCode::corruption);
  IndexBlock block;
  block.path_begin_ = static_cast<PathId>(decoder.read_varint());
  block.paths_.resize(decoder.read_count());
  PathId path = block.path_begin_;
  for (PathTable::Entry& entry : block.paths_) {
    entry.parent = static_cast<PathId>(decoder.read_varint());
    entry.is_directory = decoder.read_varint() != 0;
    entry.name = decoder.read_string();
    if (entry.parent >= path++) {
      decoder.fail("a path precedes its parent");
    }
  }
  block.stored_commit_count_ = decoder.read_count();
  for (size_t index = 0; index < block.stored_commit_count_; ++index) {
    block.decode_commit(reader, decoder);
  }
  decoder.expect_end();
  return block;
}

void IndexBlock::decode_commit(const storage::ObjectReader& reader, Decoder& decoder) {
  const git::HashAlgorithm algorithm = reader.get_algorithm();
  absl::InlinedVector<git::ObjectId, 32> ids;  // The commit, its tree, its parents and its changes.
  const auto read_id = [&] {
    return git::ObjectId(algorithm, decoder.read_raw(git::get_hash_size(algorithm)).data());
  };
  ids.push_back(read_id());
  const git::ObjectId tree_id = ids.emplace_back(read_id());
  CommitRecord record{.commit_time = static_cast<int64_t>(decoder.read_varint()),
                      .has_changes = decoder.read_varint() != 0};
  const size_t parent_count = decoder.read_count();
  std::generate_n(std::back_inserter(ids), parent_count, read_id);
  const size_t changes_begin = changes_.size();
  for (size_t count = decoder.read_count(); count > 0; --count) {
    const uint64_t field = decoder.read_varint();
    if (field >> kFlagBits >= path_begin_ + paths_.size()) {
      decoder.fail("a change names an unknown path");
    }
    const auto path = static_cast<PathId>(field >> kFlagBits);
    ids.push_back(path == kRootPath ? tree_id : read_id());
    changes_.push_back({0, path, (field & kTreeFlag) != 0, (field & kMovedFlag) != 0});
  }

  const std::vector<std::optional<Ordinal>> ordinals = reader.find_reachable(ids);
  if (!reader.find(ids.front()) ||
      !std::ranges::all_of(ordinals, &std::optional<Ordinal>::has_value)) {
    changes_.resize(changes_begin);
    return;
  }
  auto take_ordinal = [next = ordinals.begin()]() mutable { return **next++; };
  record.commit = take_ordinal();
  record.tree = take_ordinal();
  for (size_t count = parent_count; count > 0; --count) {
    parents_.push_back(take_ordinal());
  }
  for (Change& change : std::span(changes_).subspan(changes_begin)) {
    change.object = take_ordinal();
  }
  commits_.push_back({record, parents_.size(), changes_.size()});
}

void IndexBlock::append_to(PathTable& paths, CommitGraph& graph) const {
  if (paths.get_count() != path_begin_) {
    throw Error(ErrorCode::corruption, "a block starts at path {}, not at {}", path_begin_,
                paths.get_count());
  }
  for (const PathTable::Entry& entry : paths_) {
    const PathId expected = paths.get_count();
    if (paths.intern(entry.parent, entry.name, entry.is_directory) != expected) {
      throw Error(ErrorCode::corruption, "path {} is stored twice", expected);
    }
    graph.set_visited_path_count(graph.get_visited_path_count() + get_name_cost(entry.name));
  }

  size_t parents_begin = 0;
  size_t changes_begin = 0;
  std::vector<CommitPosition> parents;
  for (const StoredCommit& commit : commits_) {
    parents.clear();
    for (size_t index = parents_begin; index < commit.parents_end; ++index) {
      if (const std::optional<CommitPosition> position = graph.find_position(parents_[index])) {
        parents.push_back(*position);
      }
    }
    CommitRecord record = commit.record;
    record.parents = parents;
    if (parents.size() == commit.parents_end - parents_begin &&
        !graph.find_position(record.commit)) {
      graph.append(record,
                   std::span(changes_).subspan(changes_begin, commit.changes_end - changes_begin));
    }
    parents_begin = commit.parents_end;
    changes_begin = commit.changes_end;
  }
}

}  // namespace weir::graph
