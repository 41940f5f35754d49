#include "client/fetch/followed_history.h"

#include <algorithm>

#include "client/host_store/host_store.h"
#include "client/store/object_copier.h"
#include "client/store/promisor_objects.h"
#include "client/store/shallow_file.h"
#include "git/object_walk.h"
#include "git/tree.h"
#include "platform/file_system.h"
#include "platform/threads.h"
#include "util/algorithm.h"
#include "util/codec.h"

namespace weir::client {
namespace {

constexpr std::string_view kTipsFileName = "tips";
constexpr size_t kTreesPerTask = 256;

// Reads the commits in turn, and then the trees of each depth in parallel.
class HistoryWalk {
 public:
  HistoryWalk(const ObjectStore& followed, const proto::FollowedTips& tips,
              LocalRepository& repository, std::span<const git::ObjectId> haves, bool has_trees)
      : followed_(followed),
        stored_(repository.get_objects()),
        haves_(haves),
        boundary_(tips.boundary().begin(), tips.boundary().end()),
        is_shallow_(repository.is_shallow()),
        has_trees_(has_trees),
        has_blobs_(tips.filter() != "blob:none") {}

  FollowedHistory::ReachedObjects run(std::span<const git::ObjectId> roots) {
    for (const git::ObjectId& id : roots) {
      const ObjectStore& store = followed_.contains(id) ? followed_ : stored_;
      if (const auto header = store.contains(id) ? store.try_read_header(id) : std::nullopt) {
        add_object(id, header->type);
      }
    }
    while (!commits_.empty()) {
      const git::ObjectId id = commits_.back();
      commits_.pop_back();
      add_commit_references(id);
    }
    while (has_trees_ && !trees_.empty()) {
      add_tree_references(std::exchange(trees_, {}));
    }
    return std::move(reached_);
  }

 private:
  void add_object(const git::ObjectId& id, git::ObjectType type) {
    if (reached_.ids.contains(id)) {
      return;
    }
    if (followed_.contains(id) && !promisor_objects_.contains(id)) {
      reached_.ids.insert(id);
      if (type == git::ObjectType::commit || type == git::ObjectType::tree) {
        (type == git::ObjectType::commit ? commits_ : trees_).push_back(id);
      }
    } else if (type != git::ObjectType::blob && !is_stored(id, type)) {
      throw Error(ErrorCode::corruption, "followed history refers to the absent object {}", id);
    }
  }

  bool is_stored(const git::ObjectId& id, git::ObjectType type) const {
    if (!stored_.contains(id)) {
      return id == git::get_empty_tree_id(id.get_algorithm());
    }
    // `git gc` forgets where the history of an unreachable commit is cut off.
    return type != git::ObjectType::commit || !is_shallow_ || std::ranges::count(haves_, id) > 0 ||
           std::ranges::any_of(haves_, [&](const git::ObjectId& have) {
             const git::PeeledObject tip = git::peel_tags(stored_, have);
             return tip.type == git::ObjectType::commit && git::is_ancestor(stored_, id, tip.id);
           });
  }

  void add_commit_references(const git::ObjectId& id) {
    const bool is_boundary = boundary_.contains(id.get_bytes());
    bool lacks_parent = false;
    visit_references(id, git::ObjectType::commit, [&](const auto& child, git::ObjectType type) {
      if (type == git::ObjectType::commit && is_boundary) {
        lacks_parent |= !stored_.contains(child);
      } else if (type == git::ObjectType::commit || has_trees_) {
        add_object(child, type);
      }
    });
    if (lacks_parent) {
      reached_.boundary.push_back(id);
    }
  }

  void add_tree_references(const std::vector<git::ObjectId>& trees) {
    using References = absl::flat_hash_set<std::pair<git::ObjectId, git::ObjectType>>;
    std::vector<std::vector<References::value_type>> children((trees.size() + kTreesPerTask - 1) /
                                                              kTreesPerTask);
    run_on_threads(children.size(), choose_thread_count(children.size(), 1), [&](size_t task) {
      References distinct;  // Successive versions of a directory share most entries.
      const size_t end = std::min(trees.size(), (task + 1) * kTreesPerTask);
      for (size_t index = task * kTreesPerTask; index < end; ++index) {
        visit_references(trees[index], git::ObjectType::tree, [&](const auto& id, auto type) {
          if ((has_blobs_ || type != git::ObjectType::blob) && distinct.emplace(id, type).second) {
            children[task].emplace_back(id, type);
          }
        });
      }
    });
    for (const auto& task_children : children) {
      for (const auto& [id, type] : task_children) {
        add_object(id, type);
      }
    }
  }

  void visit_references(const git::ObjectId& id, git::ObjectType type,
                        git::ReferenceVisitor visit) const {
    const std::optional<git::Object> object = followed_.try_read(id);
    if (!object || object->type != type) {
      throw Error(ErrorCode::corruption, "the followed {} {} is gone", git::to_string(type), id);
    }
    git::for_each_reference(id.get_algorithm(), type, object->data, visit);
  }

  const ObjectStore& followed_;
  const ObjectStore& stored_;
  const PromisorObjects promisor_objects_{stored_};
  const std::span<const git::ObjectId> haves_;
  const absl::flat_hash_set<ByteView> boundary_;
  const bool is_shallow_;
  const bool has_trees_;
  const bool has_blobs_;
  std::vector<git::ObjectId> commits_;  // These two are reached, and not read yet.
  std::vector<git::ObjectId> trees_;
  FollowedHistory::ReachedObjects reached_;
};

}  // namespace

Path get_followed_root(HostStore& host_store) {
  return host_store.get_directory().get_path("followed-2");
}

Path get_followed_directory(HostStore& host_store, LocalRepository& repository) {
  const Path& git_dir = repository.get_directory().git_dir;
  const FileId id = get_file_status(open_directory_reference(git_dir)).id;
  return get_followed_root(host_store) / fmt::format("{:x}-{:x}", id.device, id.inode);
}

void write_checked_file(const Path& path, ByteView content) {
  Bytes bytes;
  Encoder(bytes).write_fixed(compute_checksum(content));
  StagedFile file(path.parent_path());
  file.get_file().write(bytes.append(content));
  file.rename_to(path);
}

std::optional<Bytes> read_checked_file(const Path& path) {
  const Bytes bytes = read_file_if_exists(path).value_or("");
  if (bytes.size() < sizeof(uint64_t)) {
    return std::nullopt;
  }
  Bytes content = bytes.substr(sizeof(uint64_t));
  const bool is_intact = load_big_endian<uint64_t>(bytes.data()) == compute_checksum(content);
  return is_intact ? std::optional(std::move(content)) : std::nullopt;
}

uint64_t compute_pack_checksum(const Pack& pack) {
  return compute_checksum(pack.get_pack_file(), compute_checksum(pack.get_index_file()));
}

FollowedHistory::FollowedHistory(const Path& followed_directory, LocalRepository& repository)
    : repository_(repository),
      objects_(followed_directory / "history", repository.get_algorithm()),
      tips_(parse_message<proto::FollowedTips>(
          read_checked_file(objects_.get_directory() / kTipsFileName).value_or(""))) {
  if (tips_.filter() != repository.get_filter() ||
      (!tips_.boundary().empty() && !repository.is_shallow())) {
    tips_.Clear();
    tips_.set_filter(repository.get_filter());
  }
  auto& tips = *tips_.mutable_tips();
  const PromisorObjects promisor_objects(repository.get_objects());
  const auto unusable = std::ranges::remove_if(tips, [&](const proto::FollowedTips::Tip& tip) {
    const git::ObjectId id = git::ObjectId::from_bytes(tip.commit());
    return !objects_.contains(id) || promisor_objects.contains(id);
  });
  tips.erase(unusable.begin(), unusable.end());
}

void FollowedHistory::write_tips() const {
  create_directories(objects_.get_directory());
  write_checked_file(objects_.get_directory() / kTipsFileName, tips_.SerializeAsString());
}

PackPointer FollowedHistory::find_pack(const proto::FollowedTips::Pack& record) const {
  const PackList packs = objects_.get_packs();
  const auto pack = std::ranges::find(packs, record.name(), [](const PackPointer& candidate) {
    return candidate->get_path().filename().string();
  });
  return pack == packs.end() ? nullptr : *pack;
}

wire::HistoryRequest FollowedHistory::extend_request(wire::HistoryRequest request) const {
  for (const proto::FollowedTips::Tip& tip : tips_.tips()) {
    request.haves.push_back(git::ObjectId::from_bytes(tip.commit()));
  }
  sort_and_deduplicate(request.haves);
  if (request.shallow) {
    std::ranges::transform(tips_.boundary(), std::back_inserter(request.shallow->boundary),
                           git::ObjectId::from_bytes);
  }
  return request;
}

FollowedHistory::ReachedObjects FollowedHistory::find_reached_objects(
    std::span<const git::ObjectId> roots, std::span<const git::ObjectId> haves) const {
  return HistoryWalk(objects_, tips_, repository_, haves, repository_.has_all_trees()).run(roots);
}

std::vector<Path> FollowedHistory::copy_objects(absl::flat_hash_set<git::ObjectId> ids,
                                                const ObjectStore& destination) const {
  ObjectCopier copier(objects_, destination);
  std::vector<Path> paths;
  for (const PackPointer& pack : objects_.get_packs()) {
    const git::PackIndex& index = pack->get_index();
    absl::flat_hash_set<git::ObjectId> excluded;
    for (uint32_t position = 0; position < index.get_entry_count(); ++position) {
      if (ids.erase(index.get_id(position)) == 0) {
        excluded.insert(index.get_id(position));
      }
    }
    if (excluded.empty() && find_sole_large_blob(*pack)) {
      ObjectCopier blob_copier(objects_, destination);
      blob_copier.copy_pack(*pack, {});
      std::ranges::copy(blob_copier.commit(), std::back_inserter(paths));
    } else if (excluded.size() < index.get_entry_count()) {
      copier.copy_pack(*pack, excluded);
    }
  }
  if (!ids.empty()) {
    throw Error(ErrorCode::corruption, "{} followed objects were evicted", ids.size());
  }
  std::ranges::copy(copier.commit(), std::back_inserter(paths));
  return paths;
}

std::vector<git::ObjectId> FollowedHistory::link_reached_packs(
    std::span<const git::ObjectId> roots, std::span<const git::ObjectId> haves) const {
  const ObjectStore& stored = repository_.get_objects();
  const PromisorObjects promisor_objects(stored);
  const ReachedObjects commits =
      HistoryWalk(objects_, tips_, repository_, haves, /*has_trees=*/false).run(roots);
  PackList packs;
  std::vector<git::ObjectId> linked_tips;
  for (const proto::FollowedTips::Pack& record : tips_.packs()) {
    std::vector<git::ObjectId> new_tips;
    std::ranges::transform(record.tips(), std::back_inserter(new_tips), git::ObjectId::from_bytes);
    std::erase_if(new_tips, [&](const git::ObjectId& id) { return promisor_objects.contains(id); });
    if (!std::ranges::all_of(new_tips, [&](const auto& id) { return commits.ids.contains(id); })) {
      break;
    }
    if (new_tips.empty()) {
      continue;
    }
    const PackPointer& pack = packs.emplace_back(find_pack(record));
    if (!pack || !can_link_pack(*pack, stored) ||
        compute_pack_checksum(*pack) != record.checksum()) {
      return {};
    }
    linked_tips.insert(linked_tips.begin(), new_tips.rbegin(), new_tips.rend());
  }
  for (const PackPointer& pack : packs) {
    if (!try_link_pack(*pack, stored)) {
      throw Error(ErrorCode::io_failure, "cannot link {}", pack->get_path().string());
    }
  }
  return linked_tips;
}

void FollowedHistory::import_objects(std::span<const git::ObjectId> roots,
                                     std::span<const git::ObjectId> haves) const {
  std::vector<git::ObjectId> new_haves;
  if (repository_.has_all_trees() && tips_.boundary().empty()) {
    new_haves = link_reached_packs(roots, haves);
  }
  new_haves.insert(new_haves.end(), haves.begin(), haves.end());
  ReachedObjects reached = find_reached_objects(roots, new_haves);
  update_shallow_boundary(repository_.get_directory(), reached.boundary, {});
  copy_objects(std::move(reached.ids), repository_.get_objects());
}

}  // namespace weir::client
