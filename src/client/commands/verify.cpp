#include "client/commands/verify.h"

#include <absl/hash/hash.h>
#include <tbb/concurrent_unordered_set.h>
#include <tbb/concurrent_vector.h>
#include <tbb/parallel_for_each.h>

#include <algorithm>

#include "client/promises/local_work.h"
#include "client/promises/survey.h"
#include "client/push/other_promisors.h"
#include "client/store/paths.h"
#include "client/store/promisor_objects.h"
#include "client/store/shallow_file.h"
#include "client/virtual/mount_client.h"
#include "git/hasher.h"
#include "git/object_walk.h"
#include "util/text.h"

namespace weir::client {
namespace {

using IdSet = tbb::concurrent_unordered_set<git::ObjectId, absl::Hash<git::ObjectId>>;

class ObjectVerifier {
 public:
  explicit ObjectVerifier(const ObjectStore& objects) : objects_(objects) {}

  // Returns the number of objects.
  uint64_t check_hashes() {
    std::vector<git::ObjectId> ids = objects_.list_loose_objects();
    const PackList packs = objects_.get_packs();
    for (const PackPointer& pack : packs) {
      append_in_pack_order(*pack, ids);
    }
    tbb::parallel_for_each(packs, [this](const PackPointer& pack) {
      check_trailer(pack->get_path(), pack->get_pack_file());
      check_trailer(Path(pack->get_path()).replace_extension(".idx"), pack->get_index_file());
    });
    tbb::parallel_for_each(ids, [this](const git::ObjectId& id) { check_hash(id); });
    return ids.size();
  }

  // Blobs are promised. Absent trees are left to check_absent_trees(), except that a local object
  // must not name one if `has_all_trees`.
  // `boundary` is sorted, and has the commits whose parents are cut off.
  void check_connectivity(const std::vector<git::ObjectId>& tips,
                          const std::vector<git::ObjectId>& boundary, bool has_all_trees) {
    const PromisorObjects promisor_objects(objects_);
    tbb::parallel_for_each(tips, [&](const git::ObjectId& id, tbb::feeder<git::ObjectId>& feeder) {
      const auto follow = [&](const git::ObjectId& child, git::ObjectType type) {
        if (type == git::ObjectType::tree && !objects_.contains(child)) {
          const bool is_promised = promisor_objects.contains(id);
          if (!has_all_trees || is_promised) {
            // With `has_all_trees`, only a fetch with another filter explains the absence.
            if (is_promised) {
              promised_trees_.insert(child);
            }
            absent_trees_.insert(child);
            return;
          }
        }
        const bool is_cut_off =
            type == git::ObjectType::commit && std::ranges::binary_search(boundary, id);
        if (type != git::ObjectType::blob && !is_cut_off && !tracked_objects_.contains(child) &&
            visited_.insert(child).second) {
          feeder.add(child);
        }
      };
      if (const std::optional<git::Object> object = objects_.try_read(id)) {
        git::for_each_reference(objects_.get_algorithm(), object->type, object->data, follow);
      } else if (id != git::get_empty_tree_id(objects_.get_algorithm())) {
        problems_.push_back(fmt::format("object {} is missing", id));
      }
    });
  }

  // Call it after the check_connectivity() of the remote-tracking refs.
  void mark_visited_as_tracked() { tracked_objects_.swap(visited_); }

  // A local commit or tree may name a tree that only the server has, as outside the profile. The
  // server is asked only about those that no fetched object promises. A workspace whose filter
  // keeps all trees fetches them, except the promised ones that only another promisor remote has.
  void check_absent_trees(ObjectFetcher& fetcher) {
    const bool has_all_trees = fetcher.get_repository().has_all_trees();
    BlobRequest request;
    for (const git::ObjectId& id : absent_trees_) {
      if ((has_all_trees || !promised_trees_.contains(id)) &&
          id != git::get_empty_tree_id(objects_.get_algorithm())) {
        request.blobs.push_back({.id = id});
      }
    }
    if (request.blobs.empty()) {
      return;
    }
    BlobConsumer ignore_content;
    const bool has_other_promisors = !list_other_promisors(fetcher.get_repository()).empty();
    IdSet foreign_trees;
    for (const MissingObject& tree : fetcher.stream_objects(request, ignore_content).missing) {
      if (has_other_promisors && promised_trees_.contains(tree.id)) {
        foreign_trees.insert(tree.id);
        continue;
      }
      problems_.push_back(fmt::format("tree {}{} is missing, here and on the server", tree.id,
                                      has_all_trees ? "" : " of unpushed work"));
    }
    std::erase_if(request.blobs, [&](const auto& tree) { return foreign_trees.contains(tree.id); });
    if (has_all_trees && problems_.empty() && !request.blobs.empty()) {
      std::vector<git::ObjectId> ids(request.blobs.size());
      std::ranges::transform(request.blobs, ids.begin(), &RequestedObject::id);
      fetcher.fetch_trees(std::move(ids));
    }
  }

  // A blob that local work adds may be the server's too, as after a rename or a cherry-pick.
  // The server is asked only about the absent ones that no remote-tracking ref promises. A fetched
  // tree that only local work reaches may have expired.
  void check_local_blobs(LocalRepository& repository, ObjectFetcher& fetcher) {
    std::vector<git::ObjectId> blobs = find_local_work(repository).changed_blobs;
    std::erase_if(blobs, [&](const git::ObjectId& id) { return objects_.contains(id); });
    erase_promised_blobs(blobs);
    if (blobs.empty()) {
      return;
    }
    const wire::Survey survey = survey_blobs(repository, fetcher, {}, blobs);
    for (size_t index = 0; index < blobs.size(); ++index) {
      if (!survey.blobs[index].size) {
        problems_.push_back(fmt::format(
            "blob {} of unpushed work is missing, here and on the server", blobs[index]));
      }
    }
  }

  void throw_if_damaged() {
    if (!problems_.empty()) {
      std::vector<std::string> problems(problems_.begin(), problems_.end());
      std::ranges::sort(problems);
      throw Error(ErrorCode::corruption, "the repository is damaged:{}", format_list(problems));
    }
  }

 private:
  // In this order a delta follows its base, which is then still cached.
  static void append_in_pack_order(const Pack& pack, std::vector<git::ObjectId>& ids) {
    const git::PackIndex& index = pack.get_index();
    std::vector<std::pair<uint64_t, size_t>> offsets(index.get_entry_count());
    for (size_t position = 0; position < offsets.size(); ++position) {
      offsets[position] = {index.get_offset(position), position};
    }
    std::ranges::sort(offsets);
    for (const auto& [offset, position] : offsets) {
      ids.push_back(index.get_id(position));
    }
  }

  // `blobs` is sorted.
  void erase_promised_blobs(std::vector<git::ObjectId>& blobs) const {
    if (blobs.empty()) {
      return;
    }
    const PromisorObjects promisor_objects(objects_);
    IdSet promised_blobs;
    tbb::parallel_for_each(tracked_objects_, [&](const git::ObjectId& id) {
      if (promisor_objects.contains(id) && objects_.find_type(id) == git::ObjectType::tree) {
        git::for_each_reference(objects_.get_algorithm(), git::ObjectType::tree,
                                objects_.read(id, git::ObjectType::tree),
                                [&](const git::ObjectId& child, git::ObjectType /*type*/) {
                                  if (std::ranges::binary_search(blobs, child)) {
                                    promised_blobs.insert(child);
                                  }
                                });
      }
    });
    std::erase_if(blobs, [&](const git::ObjectId& id) { return promised_blobs.contains(id); });
  }

  // `data` was mapped earlier, since `git gc` may have removed the file at `path`.
  void check_trailer(const Path& path, ByteView data) {
    const size_t body_size = data.size() - git::get_hash_size(objects_.get_algorithm());
    if (git::hash_bytes(objects_.get_algorithm(), data.substr(0, body_size)).get_bytes() !=
        data.substr(body_size)) {
      problems_.push_back(fmt::format("{} does not match its checksum", quote_text(path.string())));
    }
  }

  void check_hash(const git::ObjectId& id) {
    try {
      objects_.verify_object(id);
    } catch (const Error& error) {
      // `git gc` may have pruned it. The later checks report an absent object that is needed.
      if (error.get_code() != ErrorCode::not_found) {
        problems_.push_back(fmt::format("object {} is unreadable: {}", id, error.what()));
      }
    }
  }

  const ObjectStore& objects_;
  IdSet tracked_objects_;  // Reached by remote-tracking refs.
  IdSet visited_;          // All others.
  IdSet absent_trees_;     // Named by local objects.
  IdSet promised_trees_;   // Absent, and named by fetched objects.
  tbb::concurrent_vector<std::string> problems_;
};

std::vector<git::ObjectId> list_ref_values(const LocalRepository& repository,
                                           std::string_view prefix) {
  std::vector<git::ObjectId> tips;
  for (const LocalRef& ref : repository.get_refs().list(prefix)) {
    tips.push_back(ref.id);
  }
  return tips;
}

std::vector<git::ObjectId> list_tips(const LocalRepository& repository) {
  std::vector<git::ObjectId> tips = list_ref_values(repository, "refs/");
  if (const std::optional<git::ObjectId> head = repository.read_head().commit) {
    tips.push_back(*head);
  }
  return tips;
}

}  // namespace

VerifyResult verify(LocalRepository& repository, ObjectFetcher& fetcher) {
  ObjectVerifier verifier(repository.get_objects());
  VerifyResult result{.object_count = verifier.check_hashes()};
  verifier.throw_if_damaged();
  const std::vector<git::ObjectId> tracked_tips = list_ref_values(repository, "refs/remotes/");
  const std::vector<git::ObjectId> tips = list_tips(repository);
  const std::vector<git::ObjectId> boundary = read_shallow_boundary(repository.get_directory());
  verifier.check_connectivity(tracked_tips, boundary, repository.has_all_trees());
  verifier.throw_if_damaged();
  verifier.mark_visited_as_tracked();
  verifier.check_connectivity(tips, boundary, repository.has_all_trees());
  verifier.check_absent_trees(fetcher);
  verifier.throw_if_damaged();

  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  index.verify_checksum();
  verifier.check_local_blobs(repository, fetcher);
  verifier.throw_if_damaged();
  // In a mount, a store to a shared mapping changes the file's times only when it is written back.
  if (const auto workspace = VirtualWorkspace::find(repository.get_directory().work_tree)) {
    flush_mapped_files(workspace->work_tree);
  }
  result.changes = find_local_changes(repository, fetcher, index, FileCheck::by_content);
  if (const std::vector<std::string>& paths = result.changes.damaged; !paths.empty()) {
    throw Error(ErrorCode::corruption,
                "these files differ from the index although their size and times are unchanged; "
                "remove them and run 'git restore' on them:{}",
                format_list(paths));
  }
  return result;
}

}  // namespace weir::client
