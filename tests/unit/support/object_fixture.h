#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "git/commit.h"
#include "git/hasher.h"
#include "git/pack_format.h"
#include "git/tree.h"
#include "storage/object_database.h"
#include "storage/segment/segment_writer.h"

namespace weir {

// Builds objects directly in the segments of a temporary object database.
class ObjectFixture {
 public:
  using Files = std::map<std::string, std::string>;  // Content by path.

  explicit ObjectFixture(git::HashAlgorithm algorithm = git::HashAlgorithm::sha1)
      : store(directory.get_path() / "segments", algorithm,
              std::make_shared<storage::StorageCaches>(), nullptr),
        database(algorithm) {}

  git::ObjectId add_object(git::ObjectType type, Bytes content) {
    const git::ObjectId id = git::hash_object(store.get_algorithm(), type, content);
    if (added_ids_.insert(id).second) {
      pending_.emplace_back(id, git::Object{type, std::move(content)});
    }
    return id;
  }

  git::ObjectId add_blob(Bytes content) {
    return add_object(git::ObjectType::blob, std::move(content));
  }

  git::ObjectId add_tree(const Files& files) {
    std::map<std::string, Files> directories;
    std::vector<git::TreeEntry> entries;
    for (const auto& [path, content] : files) {
      if (const size_t slash = path.find('/'); slash != std::string::npos) {
        directories[path.substr(0, slash)][path.substr(slash + 1)] = content;
      } else {
        entries.push_back({git::kModeFile, path, add_blob(content)});
      }
    }
    for (const auto& [name, children] : directories) {
      entries.push_back({git::kModeTree, name, add_tree(children)});
    }
    return add_object(git::ObjectType::tree, git::build_tree(entries));
  }

  git::ObjectId add_commit(const git::ObjectId& tree,
                           const std::vector<git::ObjectId>& parents = {}) {
    const std::string person = fmt::format("A <a@example.com> {} +0000", ++commit_count_);
    return add_object(
        git::ObjectType::commit,
        git::build_commit({tree, {parents.begin(), parents.end()}, person, person, "m\n"}));
  }

  // Writes the objects that were added since the last call as one segment.
  std::vector<storage::SegmentPointer> flush() {
    std::ranges::stable_partition(
        pending_, [](const auto& item) { return item.second.type == git::ObjectType::blob; });
    storage::SegmentWriter writer(store, {});
    for (const auto& [id, object] : std::exchange(pending_, {})) {
      Bytes entry;
      git::append_object_entry(entry, object.type, object.data);
      writer.add_entry({id, object.type, object.data.size()}, storage::EntryKind::full, entry);
    }
    const std::vector<storage::SegmentPointer> segments = writer.flush();
    database.add_segments(segments);
    return segments;
  }

  storage::ObjectReader open_reader() {
    flush();
    return database.open_reader();
  }

  TemporaryDirectory directory;
  storage::SegmentStore store;
  storage::ObjectDatabase database;

 private:
  absl::flat_hash_set<git::ObjectId> added_ids_;
  std::vector<std::pair<git::ObjectId, git::Object>> pending_;
  int commit_count_ = 0;
};

}  // namespace weir
