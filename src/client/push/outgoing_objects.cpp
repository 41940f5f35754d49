#include "client/push/outgoing_objects.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>

#include "client/large_files/upload.h"
#include "git/chunking/chunk.h"
#include "git/commit.h"
#include "git/delta.h"
#include "git/pack_stream.h"
#include "git/tree.h"
#include "platform/ordered_stages.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

using git::ObjectId;
using git::ObjectType;
using IdSet = absl::flat_hash_set<ObjectId>;

// Each query about commits looks four times as far back as the one before.
constexpr size_t kFirstCommitQuerySize = 16;
constexpr size_t kMaxCommitQuerySize = 65536;
// Below these limits, objects that the cluster already has cost less than a query about them.
constexpr size_t kMaxGuessedCommitCount = 16;
constexpr size_t kMaxGuessedObjectCount = 256;
constexpr uint64_t kMaxGuessedBytes = 256 * kKibibyte;
// A fetch moves a remote-tracking ref past the base of the local commits.
constexpr size_t kKnownAncestorCount = 200;
constexpr size_t kMaxPackThreadCount = 16;
// A handoff between threads costs as much as encoding a small object.
constexpr uint64_t kContentBytesPerTask = 2 * kMebibyte;
constexpr size_t kMaxChainDepth = 1000;
static_assert(kMaxChainDepth < git::kMaxDeltaDepth);

struct CommitLinks {
  ObjectId tree;
  absl::InlinedVector<ObjectId, 2> parents;
};

class OutgoingWalk {
 public:
  // The walk ends once it has `max_candidate_count` candidates.
  OutgoingWalk(const ObjectStore& store, std::span<const ObjectId> tips,
               size_t max_candidate_count = SIZE_MAX)
      : store_(store), max_candidate_count_(max_candidate_count) {
    for (const ObjectId& tip : tips) {
      add_tip(tip);
    }
  }

  IdSet find_new_commits(Remote& remote) {
    IdSet queried;
    IdSet new_commits;
    std::vector<ObjectId> frontier = tip_commits_;
    for (size_t size = kFirstCommitQuerySize; !frontier.empty();
         size = std::min(4 * size, kMaxCommitQuerySize)) {
      const std::vector<ObjectId> query = walk_ancestors(frontier, size, queried);
      frontier.clear();
      for (const ObjectId& id : find_missing_ids(remote, query)) {
        if (const CommitLinks* links = find_commit(id)) {
          new_commits.insert(id);
          std::ranges::copy_if(links->parents, std::back_inserter(frontier),
                               [&](const ObjectId& parent) { return !queried.contains(parent); });
        }
      }
    }
    return new_commits;
  }

  // Returns nullopt unless each line of history soon reaches a known commit.
  std::optional<IdSet> guess_new_commits(const std::vector<ObjectId>& known_commits) {
    IdSet known;
    walk_ancestors(known_commits, kKnownAncestorCount, known);
    IdSet new_commits;
    for (std::vector<ObjectId> stack = tip_commits_; !stack.empty();) {
      const ObjectId id = stack.back();
      stack.pop_back();
      if (known.contains(id) || !new_commits.insert(id).second) {
        continue;
      }
      const CommitLinks* links = find_commit(id);
      if (links == nullptr || links->parents.empty() ||
          new_commits.size() > kMaxGuessedCommitCount) {
        return std::nullopt;
      }
      stack.insert(stack.end(), links->parents.begin(), links->parents.end());
    }
    return new_commits;
  }

  // Returns the objects that the tips and `new_commits` add, some of which the cluster may have.
  std::vector<OutgoingObject> take_candidates(const IdSet& new_commits) {
    for (const ObjectId& id : sort_parents_first(tip_commits_, new_commits)) {
      add_commit(id);
    }
    return std::move(candidates_);
  }

  std::map<ObjectId, std::string> take_absent_paths() { return std::move(absent_paths_); }

 private:
  void add_tip(ObjectId id) {
    while (const std::optional<git::ObjectHeader> header = store_.try_read_header(id)) {
      if (header->type == ObjectType::commit) {
        tip_commits_.push_back(id);
      } else if (header->type == ObjectType::tree) {
        add_tree(id, {}, "", 0);
      } else if (add_candidate(id, std::nullopt) && header->type == ObjectType::tag) {
        id = git::parse_tag(store_.get_algorithm(), store_.read(id, ObjectType::tag)).target;
        continue;
      }
      return;
    }
  }

  // Returns null for an absent commit, such as one behind a shallow boundary.
  const CommitLinks* find_commit(const ObjectId& id) {
    std::unique_ptr<CommitLinks>& links = commits_[id];
    if (!links && store_.contains(id)) {
      const Bytes content = store_.read(id, ObjectType::commit);
      const git::Commit commit = git::parse_commit(store_.get_algorithm(), content);
      links = std::make_unique<CommitLinks>(CommitLinks{commit.tree, commit.parents});
    }
    return links.get();
  }

  // Returns the unvisited local commits of `starts`, and up to `extra_count` of their ancestors.
  std::vector<ObjectId> walk_ancestors(const std::vector<ObjectId>& starts, size_t extra_count,
                                       IdSet& visited) {
    std::vector<ObjectId> ids;
    std::deque<ObjectId> queue(starts.begin(), starts.end());
    for (; !queue.empty() && ids.size() < starts.size() + extra_count; queue.pop_front()) {
      const ObjectId id = queue.front();
      const CommitLinks* links = visited.insert(id).second ? find_commit(id) : nullptr;
      if (links != nullptr) {
        ids.push_back(id);
        queue.insert(queue.end(), links->parents.begin(), links->parents.end());
      }
    }
    return ids;
  }

  std::vector<ObjectId> sort_parents_first(std::vector<ObjectId> stack, IdSet unsorted) {
    std::vector<ObjectId> sorted;
    IdSet expanded;
    while (!stack.empty()) {
      const ObjectId id = stack.back();
      if (unsorted.contains(id) && expanded.insert(id).second) {
        const auto& parents = find_commit(id)->parents;
        stack.insert(stack.end(), parents.begin(), parents.end());
        continue;
      }
      stack.pop_back();
      if (unsorted.erase(id) > 0) {
        sorted.push_back(id);
      }
    }
    return sorted;
  }

  void add_commit(const ObjectId& id) {
    const CommitLinks& links = *find_commit(id);
    std::vector<ObjectId> parent_trees;
    for (const ObjectId& parent : links.parents) {
      if (const CommitLinks* parent_links = find_commit(parent)) {
        parent_trees.push_back(parent_links->tree);
      }
    }
    add_candidate(id, std::nullopt);
    add_tree(links.tree, parent_trees, "", 0);
  }

  // Adds what tree `id` has and none of `old_trees` has at the same path.
  void add_tree(const ObjectId& id, const std::vector<ObjectId>& old_trees,
                const std::string& prefix, size_t depth) {
    if (!add_changed(id, old_trees, prefix, "")) {
      return;
    }
    git::check_tree_depth(depth);
    absl::flat_hash_map<std::pair<std::string, bool>, std::vector<ObjectId>> old_versions;
    for (const ObjectId& old_tree : old_trees) {
      const Bytes content = read_tree_if_present(old_tree);
      for (const git::TreeEntry& entry : git::TreeView(store_.get_algorithm(), content)) {
        if (!entry.is_gitlink()) {
          old_versions[{std::string(entry.name), entry.is_tree()}].push_back(entry.id);
        }
      }
    }
    const Bytes content = read_tree_if_present(id);
    for (const git::TreeEntry& entry : git::TreeView(store_.get_algorithm(), content)) {
      const std::vector<ObjectId>& old_ids =
          old_versions[{std::string(entry.name), entry.is_tree()}];
      if (entry.is_tree()) {
        add_tree(entry.id, old_ids, fmt::format("{}{}/", prefix, entry.name), depth + 1);
      } else if (entry.is_blob()) {
        add_changed(entry.id, old_ids, prefix, entry.name);
      }
    }
  }

  Bytes read_tree_if_present(const ObjectId& id) const {
    return store_.contains(id) ? store_.read(id, ObjectType::tree) : Bytes();
  }

  bool add_changed(const ObjectId& id, const std::vector<ObjectId>& old_ids,
                   std::string_view prefix, std::string_view name) {
    if (std::ranges::find(old_ids, id) != old_ids.end()) {
      return false;
    }
    if (!store_.contains(id) && id != empty_tree_id_) {
      absent_paths_.try_emplace(id, fmt::format("{}{}", prefix, name));
    }
    return add_candidate(id, old_ids.empty() ? std::nullopt : std::optional(old_ids.front()));
  }

  bool add_candidate(const ObjectId& id, const std::optional<ObjectId>& base_id) {
    const bool is_available = store_.contains(id) || id == empty_tree_id_;
    if (!is_available || candidates_.size() >= max_candidate_count_ ||
        !candidate_ids_.insert(id).second) {
      return false;
    }
    candidates_.push_back({id, base_id});
    return true;
  }

  const ObjectStore& store_;
  const size_t max_candidate_count_;
  // Git can commit it without storing it.
  const ObjectId empty_tree_id_ = git::get_empty_tree_id(store_.get_algorithm());
  absl::flat_hash_map<ObjectId, std::unique_ptr<CommitLinks>> commits_;
  std::vector<ObjectId> tip_commits_;
  IdSet candidate_ids_;
  std::vector<OutgoingObject> candidates_;
  std::map<ObjectId, std::string> absent_paths_;
};

std::optional<Bytes> try_encode_delta(const ObjectStore& store, const ObjectId& base_id,
                                      const git::Object& object) {
  const auto base = store.contains(base_id) ? store.try_read_header(base_id) : std::nullopt;
  if (!base || base->type != object.type || base->size > git::kMaxUnchunkedBlobBytes) {
    return std::nullopt;
  }
  return git::encode_delta(store.read(base_id, object.type), object.data, object.data.size() / 2);
}

// An entry whose header is not encoded yet, since that may depend on its offset.
struct CompressedEntry {
  const OutgoingObject* object = nullptr;
  git::EntryHeader header;
  Bytes zlib_stream;
};

CompressedEntry compress_entry(const ObjectStore& store, const OutgoingObject& outgoing) {
  const bool is_empty_tree = outgoing.id == git::get_empty_tree_id(store.get_algorithm());
  const std::optional<git::Object> object =
      is_empty_tree ? git::Object{ObjectType::tree} : store.try_read(outgoing.id);
  if (!object) {
    throw Error(ErrorCode::not_found, "object {} was removed during the push", outgoing.id);
  }
  const std::optional<Bytes> delta =
      outgoing.base_id ? try_encode_delta(store, *outgoing.base_id, *object) : std::nullopt;
  CompressedEntry entry{&outgoing};
  entry.header =
      delta ? git::EntryHeader{git::EntryType::ref_delta, delta->size(), 0, *outgoing.base_id}
            : git::EntryHeader{git::to_entry_type(object->type), object->data.size()};
  git::append_deflated(entry.zlib_stream, delta ? *delta : object->data);
  return entry;
}

// Returns `objects` with no base for each one whose delta chain would exceed kMaxChainDepth.
std::vector<OutgoingObject> limit_chain_depth(std::span<const OutgoingObject> objects) {
  std::vector<OutgoingObject> limited(objects.begin(), objects.end());
  absl::flat_hash_map<ObjectId, size_t> depths;
  for (OutgoingObject& object : limited) {
    const size_t depth = object.base_id ? (depths[*object.base_id] + 1) % (kMaxChainDepth + 1) : 0;
    depths[object.id] = depth;
    if (depth == 0) {
      object.base_id.reset();
    }
  }
  return limited;
}

// Returns `objects` with each chain of versions together, and otherwise in their order.
std::vector<OutgoingObject> sort_by_family(std::span<const OutgoingObject> objects) {
  absl::flat_hash_map<ObjectId, size_t> root_indexes;
  for (const OutgoingObject& object : objects) {
    const auto base = object.base_id ? root_indexes.find(*object.base_id) : root_indexes.end();
    const size_t root_index = base != root_indexes.end() ? base->second : root_indexes.size();
    root_indexes.emplace(object.id, root_index);
  }
  std::vector<OutgoingObject> sorted(objects.begin(), objects.end());
  std::ranges::stable_sort(sorted, {}, [&](const auto& object) { return root_indexes[object.id]; });
  return sorted;
}

std::vector<std::span<const OutgoingObject>> split_into_tasks(
    std::span<const OutgoingObject> objects) {
  std::vector<std::span<const OutgoingObject>> tasks;
  while (!objects.empty()) {
    size_t count = 0;
    for (uint64_t bytes = 0; count < objects.size() && bytes < kContentBytesPerTask; ++count) {
      bytes += objects[count].size;
    }
    tasks.push_back(objects.first(count));
    objects = objects.subspan(count);
  }
  return tasks;
}

}  // namespace

OutgoingObjects find_outgoing_objects(Remote& remote, const ObjectStore& store,
                                      std::span<const ObjectId> tips) {
  OutgoingWalk walk(store, tips);
  const std::vector<OutgoingObject> candidates =
      walk.take_candidates(walk.find_new_commits(remote));
  std::vector<ObjectId> ids(candidates.size());
  std::ranges::transform(candidates, ids.begin(), &OutgoingObject::id);
  ids = find_missing_ids(remote, ids);
  const IdSet missing_ids(ids.begin(), ids.end());

  OutgoingObjects outgoing{.absent_paths = walk.take_absent_paths()};
  for (const OutgoingObject& candidate : candidates) {
    if (!missing_ids.contains(candidate.id)) {
      continue;
    }
    const std::optional<git::ObjectHeader> header = store.try_read_header(candidate.id);
    if (header && header->type == ObjectType::blob && header->size > git::kMaxUnchunkedBlobBytes) {
      outgoing.large_blobs.push_back({candidate.id, header->size});
    } else {
      outgoing.small_objects.push_back(
          {candidate.id, candidate.base_id, header ? header->size : 0});
    }
  }
  return outgoing;
}

std::optional<OutgoingObjects> guess_outgoing_objects(const ObjectStore& store,
                                                      std::span<const ObjectId> tips,
                                                      const std::vector<ObjectId>& known_commits) {
  OutgoingWalk walk(store, tips, kMaxGuessedObjectCount + 1);
  const std::optional<IdSet> new_commits = walk.guess_new_commits(known_commits);
  if (!new_commits || new_commits->empty()) {
    return std::nullopt;
  }
  OutgoingObjects outgoing{.small_objects = walk.take_candidates(*new_commits),
                           .absent_paths = walk.take_absent_paths()};
  uint64_t total_bytes = 0;
  for (OutgoingObject& object : outgoing.small_objects) {
    const std::optional<git::ObjectHeader> header = store.try_read_header(object.id);
    object.size = header ? header->size : 0;
    total_bytes += object.size;
  }
  if (outgoing.small_objects.size() > kMaxGuessedObjectCount || total_bytes > kMaxGuessedBytes) {
    return std::nullopt;
  }
  return outgoing;
}

void remove_cluster_bases(std::span<OutgoingObject> objects) {
  IdSet earlier_ids;
  for (OutgoingObject& object : objects) {
    if (object.base_id && !earlier_ids.contains(*object.base_id)) {
      object.base_id.reset();
    }
    earlier_ids.insert(object.id);
  }
}

void write_outgoing_pack(const ObjectStore& store, std::span<const OutgoingObject> objects,
                         Sink& output) {
  const std::vector<OutgoingObject> sorted = sort_by_family(limit_chain_depth(objects));
  const std::vector<std::span<const OutgoingObject>> tasks = split_into_tasks(sorted);
  git::PackStreamWriter pack(output, store.get_algorithm(), objects.size());
  absl::flat_hash_map<ObjectId, uint64_t> offsets;
  const auto write_entry = [&](const CompressedEntry& entry) {
    git::EntryHeader header = entry.header;
    if (const auto base = offsets.find(header.base_id); base != offsets.end()) {
      header = {git::EntryType::offset_delta, header.inflated_size,
                pack.get_offset() - base->second};
    }
    offsets.emplace(entry.object->id, pack.get_offset());
    Bytes encoded_header;
    git::append_entry_header(encoded_header, header);
    pack.write(encoded_header);
    pack.write(entry.zlib_stream);
  };
  using Entries = std::vector<CompressedEntry>;
  run_ordered_stages<Entries>(
      tasks.size(), std::min(2 * get_core_count(), kMaxPackThreadCount),
      [&](size_t index, Entries& entries) {
        entries.clear();
        for (const OutgoingObject& object : tasks[index]) {
          entries.push_back(compress_entry(store, object));
        }
      },
      {[&](const Entries& entries) { std::ranges::for_each(entries, write_entry); }});
  pack.finish();
}

}  // namespace weir::client
