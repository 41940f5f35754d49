#include "client/fetch/reference_check.h"

#include <algorithm>

#include "git/filter.h"
#include "git/object_walk.h"
#include "git/tree_diff.h"
#include "util/threads.h"

namespace weir::client {
namespace {

constexpr uint64_t kMaxObjectCount = uint64_t{1} << 32;
constexpr size_t kPrefetchDistance = 8;
constexpr size_t kObjectsPerThread = 8192;

// The table is at most three quarters full, so every probe sequence ends.
size_t compute_slot_count(uint64_t object_count) {
  if (object_count > kMaxObjectCount) {
    throw Error(ErrorCode::limit_exceeded, "the fetch has {} objects; the limit is {}",
                object_count, kMaxObjectCount);
  }
  return object_count + object_count / 3 + 1;
}

}  // namespace

RequiredTypes RequiredTypes::for_request(const wire::HistoryRequest& request) {
  const git::ObjectFilter filter =
      request.filter.empty() ? git::ObjectFilter() : git::ObjectFilter::parse(request.filter);
  return {.commits = filter.keeps_type(git::ObjectType::commit),
          .trees = filter.keeps_type(git::ObjectType::tree) && !filter.tree_depth_limit,
          .blobs = filter.keeps_everything() && request.haves.empty()};
}

bool RequiredTypes::includes(git::ObjectType type) const {
  if (type == git::ObjectType::blob) {
    return blobs;
  }
  return type == git::ObjectType::tree ? trees : commits;
}

void append_references(Bytes& ids, const git::ResolvedObject& object, RequiredTypes required) {
  const git::HashAlgorithm algorithm = object.id.get_algorithm();
  const auto append = [&](const git::ObjectId& id, git::ObjectType type) {
    if (required.includes(type)) {
      ids.append(id.get_bytes());
    }
  };
  if (object.type == git::ObjectType::tree && object.header.is_delta()) {
    git::diff_tree_entries(
        algorithm, object.base_content, object.content,
        [&](const git::TreeEntry*, const git::TreeEntry* entry) {
          if (entry != nullptr && !entry->is_gitlink()) {
            append(entry->id, entry->is_tree() ? git::ObjectType::tree : git::ObjectType::blob);
          }
        });
  } else if (object.type != git::ObjectType::blob) {
    git::for_each_reference(algorithm, object.type, object.content, append);
  }
}

ReferenceCheck::ReferenceCheck(git::HashAlgorithm algorithm, uint64_t max_object_count)
    : algorithm_(algorithm),
      seed_(compute_checksum(generate_random_bytes(sizeof(seed_)))),
      slot_count_(compute_slot_count(max_object_count)),
      slots_(static_cast<uint64_t*>(std::calloc(slot_count_, sizeof(uint64_t)))) {
  if (!slots_) {
    throw std::bad_alloc();
  }
}

void ReferenceCheck::add_objects(std::span<const git::PackIndexEntry> objects,
                                 ByteView references) {
  for (size_t index = 0; index < objects.size(); ++index) {
    if (index + kPrefetchDistance < objects.size()) {
      prefetch_slot(objects[index + kPrefetchDistance].id.get_bytes());
    }
    const uint64_t fingerprint = compute_fingerprint(objects[index].id.get_bytes());
    size_t slot = get_first_slot(fingerprint);
    for (uint64_t found = 0;
         !get_slot(slot).compare_exchange_strong(found, fingerprint) && found != fingerprint;
         found = 0) {
      slot = slot + 1 == slot_count_ ? 0 : slot + 1;
    }
  }
  Bytes unmatched;
  visit_unmatched(references, [&](ByteView id) { unmatched.append(id); });
  unmatched.shrink_to_fit();
  const std::scoped_lock lock(mutex_);
  unmatched_.push_back(std::move(unmatched));
}

std::optional<git::ObjectId> ReferenceCheck::find_absent(const ObjectStore& store) const {
  const git::ObjectId empty_tree = git::get_empty_tree_id(algorithm_);
  std::atomic<bool> is_found = false;
  std::optional<git::ObjectId> absent_id;
  const size_t thread_count = choose_thread_count(slot_count_, kObjectsPerThread);
  run_on_threads(unmatched_.size(), thread_count, [&](size_t index) {
    visit_unmatched(unmatched_[index], [&](ByteView bytes) {
      const git::ObjectId id(algorithm_, bytes.data());
      if (!is_found && id != empty_tree && !store.contains(id) && !store.try_read_header(id) &&
          !is_found.exchange(true)) {
        absent_id = id;
      }
    });
  });
  return absent_id;
}

uint64_t ReferenceCheck::compute_fingerprint(ByteView id) const {
  return std::max<uint64_t>(compute_checksum(id, seed_), 1);
}

size_t ReferenceCheck::get_first_slot(uint64_t fingerprint) const {
  return fingerprint % slot_count_;
}

void ReferenceCheck::prefetch_slot(ByteView id) const {
  __builtin_prefetch(slots_.get() + get_first_slot(compute_fingerprint(id)));
}

void ReferenceCheck::visit_unmatched(ByteView ids, absl::FunctionRef<void(ByteView)> visit) const {
  const size_t id_size = git::get_hash_size(algorithm_);
  for (; !ids.empty(); ids.remove_prefix(id_size)) {
    if (ids.size() > kPrefetchDistance * id_size) {
      prefetch_slot(ids.substr(kPrefetchDistance * id_size, id_size));
    }
    const uint64_t fingerprint = compute_fingerprint(ids.substr(0, id_size));
    size_t slot = get_first_slot(fingerprint);
    uint64_t found = 0;
    while ((found = get_slot(slot).load()) != fingerprint && found != 0) {
      slot = slot + 1 == slot_count_ ? 0 : slot + 1;
    }
    if (found == 0) {
      visit(ids.substr(0, id_size));
    }
  }
}

}  // namespace weir::client
