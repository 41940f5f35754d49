#include "client/fetch/reference_check.h"

#include <absl/numeric/int128.h>

#include <algorithm>

#include "git/filter.h"
#include "git/object_walk.h"
#include "git/tree_diff.h"
#include "platform/huge_pages.h"
#include "platform/random.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

constexpr uint64_t kMaxObjectCount = uint64_t{1} << 32;
constexpr size_t kPrefetchDistance = 16;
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
  advise_huge_pages(slots_.get(), slot_count_ * sizeof(uint64_t));
}

template <typename GetId, typename Visit>
void ReferenceCheck::visit_fingerprints(size_t count, GetId get_id, Visit visit) const {
  std::array<uint64_t, kPrefetchDistance> fingerprints{};
  for (size_t index = 0; index < count + kPrefetchDistance; ++index) {
    uint64_t& fingerprint = fingerprints[index % kPrefetchDistance];
    if (index >= kPrefetchDistance) {
      visit(index - kPrefetchDistance, fingerprint);
    }
    if (index < count) {
      fingerprint = std::max<uint64_t>(compute_checksum(get_id(index), seed_), 1);
      __builtin_prefetch(slots_.get() + get_first_slot(fingerprint));
    }
  }
}

void ReferenceCheck::add_objects(std::span<const git::PackIndexEntry> objects,
                                 ByteView references) {
  visit_fingerprints(
      objects.size(), [&](size_t index) { return objects[index].id.get_bytes(); },
      [&](size_t, uint64_t fingerprint) {
        // The exchange fails if another thread has taken the slot since the search.
        for (uint64_t found = 0; found != fingerprint;) {
          found = 0;
          if (find_slot(fingerprint).compare_exchange_strong(found, fingerprint)) {
            break;
          }
        }
      });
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

std::vector<git::ObjectId> ReferenceCheck::list_unmatched() const {
  std::vector<git::ObjectId> ids;
  for (const Bytes& references : unmatched_) {
    visit_unmatched(references, [&](ByteView id) { ids.emplace_back(algorithm_, id.data()); });
  }
  return ids;
}

size_t ReferenceCheck::get_first_slot(uint64_t fingerprint) const {
  return absl::Uint128High64(absl::uint128(fingerprint) * slot_count_);
}

std::atomic_ref<uint64_t> ReferenceCheck::find_slot(uint64_t fingerprint) const {
  for (size_t index = get_first_slot(fingerprint);;
       index = index + 1 == slot_count_ ? 0 : index + 1) {
    const std::atomic_ref slot(slots_.get()[index]);
    if (const uint64_t found = slot.load(); found == fingerprint || found == 0) {
      return slot;
    }
  }
}

void ReferenceCheck::visit_unmatched(ByteView ids, absl::FunctionRef<void(ByteView)> visit) const {
  const size_t id_size = git::get_hash_size(algorithm_);
  const auto get_id = [&](size_t index) { return ids.substr(index * id_size, id_size); };
  visit_fingerprints(ids.size() / id_size, get_id, [&](size_t index, uint64_t fingerprint) {
    if (find_slot(fingerprint).load() != fingerprint) {
      visit(get_id(index));
    }
  });
}

}  // namespace weir::client
