#include "client/store/object_store.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "client/store/loose_objects.h"
#include "client/store/pack_reader.h"
#include "client/store/staged_file.h"
#include "git/hasher.h"
#include "platform/file_system.h"
#include "util/error.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr uint64_t kBaseCacheBytes = 256 * kMebibyte;
constexpr int kMaxAlternateDepth = 5;
constexpr int kMaxScanAttempts = 8;
constexpr std::string_view kAlternatesFile = "info/alternates";

template <typename... Functions>
struct Overloaded : Functions... {
  using Functions::operator()...;
};
template <typename... Functions>
Overloaded(Functions...) -> Overloaded<Functions...>;

// Appends `directory` and its alternates.
void collect_directories(const Path& directory, int depth, std::vector<Path>& directories) {
  if (depth > kMaxAlternateDepth || std::ranges::count(directories, directory) > 0) {
    return;
  }
  directories.push_back(directory);
  const Bytes alternates = read_file_if_exists(directory / kAlternatesFile).value_or("");
  for (const std::string_view line : split_trimmed_lines(alternates)) {
    if (!line.empty() && !line.starts_with('#') && !line.ends_with(kVirtualAlternateSuffix)) {
      collect_directories((directory / line).lexically_normal(), depth + 1, directories);
    }
  }
}

// Returns null if a repack has removed the pack since its directory was listed. A pack that is
// fetched again gets the same name, so one that exists after a failure is suspect only at the end.
PackPointer open_pack(const Path& index_path, git::HashAlgorithm algorithm,
                      const PackList& open_packs, bool is_last_attempt) {
  const Path path = Path(index_path).replace_extension(".pack");
  for (const auto& pack : open_packs) {
    if (pack->get_path().string() == path.string()) {
      return pack;
    }
  }
  try {
    return std::make_shared<const Pack>(path, algorithm);
  } catch (const Error&) {
    if (is_last_attempt && exists(path) && exists(index_path)) {
      throw;
    }
    return nullptr;
  }
}

// Returns the packs with the most objects first. If one vanishes, its replacement may be missing
// from the listing, so the scan starts again.
PackList scan_packs(const std::vector<Path>& directories, git::HashAlgorithm algorithm,
                    const PackList& open_packs) {
  PackList packs;
  RetrySchedule schedule({.max_attempt_count = kMaxScanAttempts});
  do {
    packs.clear();
    for (const Path& directory : directories) {
      for (const Path& path : list_directory(directory / "pack")) {
        if (path.extension() == ".idx" && !path.filename().string().starts_with('.')) {
          packs.push_back(open_pack(path, algorithm, open_packs, schedule.is_last_attempt()));
        }
      }
    }
    if (std::erase(packs, nullptr) == 0) {
      break;
    }
  } while (schedule.wait_for_next_attempt());
  std::ranges::sort(packs, std::greater(), [](const auto& pack) {
    return std::pair(pack->get_index().get_entry_count(), pack.get());
  });
  return packs;
}

// zlib's checksum covers the bytes of an entry, but not the index offset that led to the entry.
void check_content_hash(const git::ObjectId& id, const git::ObjectId& actual_id) {
  if (actual_id != id) {
    throw DamagedObjectError(id, Error(ErrorCode::corruption, "it does not match its hash"));
  }
}

}  // namespace

struct ObjectStore::Snapshot {
  // Returns the element of `packs` that holds `id` and the offset in it, or null.
  std::pair<const PackPointer*, uint64_t> find_packed(const git::ObjectId& id) const {
    const auto hit = find_in_packs(packs, id);
    if (!hit) {
      return {};
    }
    const PackPointer& pack = packs[hit->first];
    return {&pack, pack->get_index().get_offset(hit->second)};
  }

  bool has_loose(const git::ObjectId& id) const {
    return std::ranges::any_of(loose_objects, [&](auto& objects) {
      return std::ranges::binary_search(objects->list(id.get_bytes().front()), id);
    });
  }

  std::vector<Path> directories;
  PackList packs;
  std::vector<std::shared_ptr<const LooseObjects>> loose_objects;  // One for each directory.
};

ObjectStore::ObjectStore(Path directory, git::HashAlgorithm algorithm, Path alternate)
    : directory_(std::move(directory)),
      alternate_(std::move(alternate)),
      algorithm_(algorithm),
      pack_reader_(std::make_unique<PackReader>(algorithm, kBaseCacheBytes)) {
  for (Slot& slot : slots_) {
    slot.snapshot = std::make_shared<const Snapshot>();
  }
  refresh();
}

ObjectStore::~ObjectStore() = default;

void ObjectStore::limit_base_cache(uint64_t byte_count) {
  pack_reader_ = std::make_unique<PackReader>(algorithm_, byte_count);
}

void ObjectStore::clear_base_cache() const {
  pack_reader_->clear_base_cache();
}

std::shared_ptr<const ObjectStore::Snapshot> ObjectStore::get_snapshot() const {
  static std::atomic<size_t> thread_count = 0;
  thread_local const size_t thread_index = thread_count++;
  Slot& slot = slots_[thread_index % slots_.size()];
  const std::scoped_lock lock(slot.mutex);
  return slot.snapshot;
}

bool ObjectStore::contains(const git::ObjectId& id) const {
  const auto snapshot = get_snapshot();
  return find_in_packs(snapshot->packs, id) || snapshot->has_loose(id);
}

// One pack at a time, so that its index stays in the processor's cache.
std::vector<bool> ObjectStore::contains_each(std::span<const git::ObjectId> ids) const {
  const auto snapshot = get_snapshot();
  std::vector<bool> is_found(ids.size());
  for (const PackPointer& pack : snapshot->packs) {
    for (size_t index = 0; index < ids.size(); ++index) {
      is_found[index] = is_found[index] || pack->get_index().find_position(ids[index]);
    }
  }
  for (size_t index = 0; index < ids.size(); ++index) {
    is_found[index] = is_found[index] || snapshot->has_loose(ids[index]);
  }
  return is_found;
}

std::optional<PackedLocation> ObjectStore::find_packed(const git::ObjectId& id) const {
  const auto snapshot = get_snapshot();
  const auto [pack, offset] = snapshot->find_packed(id);
  return pack != nullptr ? std::optional(PackedLocation{*pack, offset}) : std::nullopt;
}

template <typename Read>
bool ObjectStore::read_stored(const git::ObjectId& id, Read read) const {
  std::shared_ptr<const Snapshot> snapshot = get_snapshot();
  const auto read_packed = [&] {
    const auto [pack, offset] = snapshot->find_packed(id);
    if (pack != nullptr) {
      read(**pack, offset);
    }
    return pack != nullptr;
  };
  const auto read_loose = [&](const auto& objects) {
    const std::optional<LooseObject> object = objects->open(id);
    if (object) {
      read(*object);
    }
    return object.has_value();
  };
  try {
    if (read_packed() || std::ranges::any_of(snapshot->loose_objects, read_loose)) {
      return true;
    }
    rescan(false);
    snapshot = get_snapshot();
    return read_packed();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::invalid_input && error.get_code() != ErrorCode::corruption) {
      throw;
    }
    throw DamagedObjectError(id, error);
  }
}

std::optional<git::Object> ObjectStore::try_read(const git::ObjectId& id) const {
  std::optional<git::Object> result;
  read_stored(id, Overloaded{
                      [&](const Pack& pack, uint64_t offset) {
                        result = pack_reader_->read_object(pack, offset);
                      },
                      [&](const LooseObject& object) { result = object.read_object(); },
                  });
  if (result) {
    check_content_hash(id, git::hash_object(algorithm_, result->type, result->data));
  }
  return result;
}

std::optional<git::ObjectHeader> ObjectStore::try_read_header(const git::ObjectId& id) const {
  std::optional<git::ObjectHeader> result;
  read_stored(id, Overloaded{
                      [&](const Pack& pack, uint64_t offset) {
                        result = pack_reader_->read_header(pack, offset);
                      },
                      [&](const LooseObject& object) { result = object.get_header(); },
                  });
  return result;
}

void ObjectStore::read_to_sink(const git::ObjectId& id, Sink& output) const {
  git::Hasher hasher(algorithm_);
  CallbackSink hashing_output([&](ByteView data) {
    hasher.write(data);
    output.write(data);
  });
  const Overloaded read{
      [&](const Pack& pack, uint64_t offset) {
        const git::ObjectHeader header = pack_reader_->read_header(pack, offset);
        hasher = git::Hasher(algorithm_, header.type, header.size);
        pack_reader_->read_to_sink(pack, offset, hashing_output);
      },
      [&](const LooseObject& object) {
        hasher = git::Hasher(algorithm_, object.get_header().type, object.get_header().size);
        object.read_to_sink(hashing_output);
      },
  };
  if (!read_stored(id, read)) {
    throw Error(ErrorCode::not_found, "object {} is missing", id);
  }
  check_content_hash(id, hasher.finish());
}

void ObjectStore::verify_object(const git::ObjectId& id) const {
  CallbackSink discard([](ByteView) {});
  read_to_sink(id, discard);
}

std::vector<git::ObjectId> ObjectStore::find_by_prefix(std::string_view prefix,
                                                       size_t max_count) const {
  const size_t hex_size = 2 * git::get_hash_size(algorithm_);
  const std::string hex_prefix = absl::AsciiStrToLower(std::string(prefix));
  const auto first = git::ObjectId::try_parse_hex(fmt::format("{:0<{}}", hex_prefix, hex_size));
  if (!first || prefix.size() > hex_size) {
    return {};
  }
  std::set<git::ObjectId> ids;
  const auto add_if_matching = [&](const git::ObjectId& id) {
    const bool is_added = ids.size() < max_count && id.to_hex().starts_with(hex_prefix);
    if (is_added) {
      ids.insert(id);
    }
    return is_added;
  };
  for (const PackPointer& pack : get_packs()) {
    const git::PackIndex& index = pack->get_index();
    uint32_t position = index.find_lower_bound(*first);
    while (position < index.get_entry_count() && add_if_matching(index.get_id(position))) {
      ++position;
    }
  }
  std::ranges::for_each(list_loose_objects(), add_if_matching);
  return {ids.begin(), ids.end()};
}

PackList ObjectStore::get_packs() const {
  return get_snapshot()->packs;
}

std::vector<git::ObjectId> ObjectStore::list_loose_objects() const {
  std::vector<git::ObjectId> ids;
  const auto snapshot = get_snapshot();
  for (const auto& objects : snapshot->loose_objects) {
    for (int first_byte = 0; first_byte <= 0xff; ++first_byte) {
      std::ranges::copy(objects->list(first_byte), std::back_inserter(ids));
    }
  }
  return ids;
}

void ObjectStore::refresh() const {
  rescan(true);
}

void ObjectStore::rescan(bool is_loose_listing_reset) const {
  const std::scoped_lock lock(rescan_mutex_);
  const auto current = get_snapshot();
  Snapshot next;
  collect_directories(directory_, 0, next.directories);
  if (!alternate_.empty()) {
    collect_directories(alternate_, 1, next.directories);
  }
  next.packs = scan_packs(next.directories, algorithm_, current->packs);
  if (!is_loose_listing_reset && next.packs == current->packs &&
      next.directories == current->directories) {
    return;
  }
  for (const Path& directory : next.directories) {
    next.loose_objects.push_back(std::make_shared<LooseObjects>(directory, algorithm_));
  }
  for (Slot& slot : slots_) {
    auto copy = std::make_shared<const Snapshot>(next);
    const std::scoped_lock slot_lock(slot.mutex);
    slot.snapshot.swap(copy);
  }
}

}  // namespace weir::client
