#include "client/store/pack_merge.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/store/pack_users.h"
#include "client/store/pack_writer.h"
#include "client/store/tree_versions.h"
#include "git/delta.h"
#include "git/hasher.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Dropping a duplicate base joins two delta chains, so depth needs its own bound.
constexpr uint32_t kMaxMergedDeltaDepth = 1000;
constexpr uint32_t kMaxTreeDeltaDepth = 32;
// A larger pack has been through a merge, or holds the server's own deltas.
constexpr uint64_t kMaxDeltifiedPackBytes = kMebibyte;

uint64_t get_pack_size(const PackPointer& pack) {
  return pack->get_data().size();
}

// Bounds the packs that PackMergeOptions::min_age exempts.
constexpr size_t kMaxRecentPackCount = 128;

void exclude_leased_packs(PackList& packs, const LeasedObjects& leases) {
  std::erase_if(packs, [&](const PackPointer& pack) { return leases.is_pack_leased(*pack); });
}

void exclude_recent_packs(PackList& packs, Milliseconds min_age) {
  std::vector<std::pair<std::chrono::nanoseconds, PackPointer>> recent_packs;
  for (const PackPointer& pack : packs) {
    std::error_code removed;
    const auto time = last_write_time(pack->get_path(), removed);
    if (const auto now = std::chrono::file_clock::now();
        !removed && std::chrono::abs(now - time) < min_age) {
      recent_packs.emplace_back(now - time, pack);
    }
  }
  std::ranges::sort(recent_packs);
  recent_packs.resize(std::min(recent_packs.size(), kMaxRecentPackCount));
  for (const auto& [age, pack] : recent_packs) {
    std::erase(packs, pack);
  }
}

void exclude_exempt_packs(PackList& packs, const PackMergeOptions& options) {
  std::ranges::sort(packs, std::greater<>(), get_pack_size);
  PackList eligible_packs;
  size_t exempt_count = 0;
  for (PackPointer& pack : packs) {
    if (exempt_count < options.max_exempt_pack_count && options.is_exempt(*pack)) {
      ++exempt_count;
    } else {
      eligible_packs.push_back(std::move(pack));
    }
  }
  packs = std::move(eligible_packs);
}

// Takes the smallest packs: enough to halve the count, then each that is not much larger than the
// result, so that the remaining sizes grow geometrically.
PackList select_packs(const ObjectStore& store, const PackMergeOptions& options) {
  PackList packs = store.get_packs();
  // Git stores the remote helper's empty pack again, under the same name, at every fetch.
  std::erase_if(packs, [&](const PackPointer& pack) {
    return !pack->is_promisor() || pack->get_index().get_entry_count() == 0 ||
           get_pack_size(pack) >= options.large_pack_bytes ||
           pack->get_path().parent_path() != store.get_directory() / "pack" ||
           exists(Path(pack->get_path()).replace_extension(".keep"));
  });
  if (options.is_exempt) {
    exclude_exempt_packs(packs, options);
  }
  exclude_recent_packs(packs, options.min_age);
  exclude_leased_packs(packs, LeasedObjects(store));
  if (packs.size() <= options.max_small_pack_count) {
    return {};
  }
  std::ranges::sort(packs, {}, get_pack_size);
  const size_t min_count = packs.size() - options.max_small_pack_count / 2;
  uint64_t merged_size = 0;
  size_t count = 0;
  while (count < packs.size() &&
         (count < min_count || get_pack_size(packs[count]) <= merged_size)) {
    merged_size += get_pack_size(packs[count++]);
  }
  packs.resize(count);
  return packs;
}

std::vector<git::PackIndexEntry> list_entries_by_offset(const git::PackIndex& index) {
  index.verify_checksum();
  std::vector<git::PackIndexEntry> entries;
  entries.reserve(index.get_entry_count());
  for (uint32_t position = 0; position < index.get_entry_count(); ++position) {
    entries.push_back(
        {index.get_id(position), index.get_crc(position), index.get_offset(position)});
  }
  std::ranges::sort(entries, {}, &git::PackIndexEntry::offset);
  return entries;
}

class PackMerger {
 public:
  explicit PackMerger(const ObjectStore& store)
      : store_(store), blob_writer_(store), history_writer_(store) {}

  // Each push arrives self-contained, so a client that follows small pushes gets every version of a
  // directory whole. This adds those trees as deltas on the previous one. Call it first.
  void add_whole_trees(const PackList& packs) {
    std::vector<git::ObjectId> commits;
    absl::flat_hash_set<git::ObjectId> whole_trees;
    for (const PackPointer& pack : packs) {
      for (const git::PackIndexEntry& entry : list_entries_by_offset(pack->get_index())) {
        const git::EntryType type =
            git::parse_entry_header(store_.get_algorithm(), pack->get_data_from(entry.offset)).type;
        if (type == git::EntryType::commit) {
          commits.push_back(entry.id);
        } else if (type == git::EntryType::tree) {
          whole_trees.insert(entry.id);
        }
      }
    }
    absl::flat_hash_map<std::string, TreeBase> bases;  // By path.
    visit_tree_versions(store_, commits,
                        [&](std::string_view path, const git::ObjectId& id, ByteView content) {
                          if (whole_trees.erase(id) > 0) {
                            add_tree(id, content, bases[std::string(path)]);
                          }
                        });
  }

  void add_pack(const Pack& pack) {
    const std::vector<git::PackIndexEntry> entries = list_entries_by_offset(pack.get_index());
    for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
      if (copies_.contains(entry->id)) {
        continue;
      }
      const uint64_t end = entry + 1 != entries.end() ? entry[1].offset : pack.get_data().size();
      const ByteView bytes = pack.get_data_from(entry->offset).substr(0, end - entry->offset);
      if (git::compute_entry_crc(bytes) != entry->crc) {
        throw Error(ErrorCode::corruption, "object {} in {} does not match its CRC", entry->id,
                    quote_text(pack.get_path().string()));
      }
      git::EntryHeader header = git::parse_entry_header(store_.get_algorithm(), bytes);
      if (header.type == git::EntryType::offset_delta) {
        header.base_id =
            std::ranges::lower_bound(entries.begin(), entry, entry->offset - header.base_distance,
                                     {}, &git::PackIndexEntry::offset)
                ->id;
      }
      add_entry(entry->id, header, bytes.substr(header.encoded_size));
    }
  }

  std::array<std::optional<Path>, 2> commit() {
    return {history_writer_.commit(), blob_writer_.commit()};
  }

 private:
  struct Copy {
    PackWriter* writer = nullptr;
    uint64_t offset = 0;
    uint32_t depth = 0;
  };

  struct TreeBase {
    Copy copy;
    Bytes content;
  };

  // Makes the tree the new `base`.
  void add_tree(const git::ObjectId& id, ByteView content, TreeBase& base) {
    if (git::hash_object(store_.get_algorithm(), git::ObjectType::tree, content) != id) {
      throw Error(ErrorCode::corruption, "tree {} does not match its id", id);
    }
    Copy copy = start_family(git::ObjectType::tree);
    Bytes entry;
    const bool has_base = base.copy.writer != nullptr && base.copy.depth < kMaxTreeDeltaDepth;
    if (const auto delta = has_base ? git::encode_delta(base.content, content, content.size() / 2)
                                    : std::nullopt) {
      copy.depth = base.copy.depth + 1;
      git::append_offset_delta_entry(entry, copy.offset - base.copy.offset, *delta,
                                     git::kNoCompression);
    } else {
      git::append_object_entry(entry, git::ObjectType::tree, content, git::kFastCompression);
    }
    copy.writer->append_streamed_entry([&](Sink& output) {
      output.write(entry);
      return id;
    });
    copies_[id] = copy;
    base = {copy, Bytes(content)};
  }

  Copy start_family(git::ObjectType type) {
    PackWriter& writer = type == git::ObjectType::blob ? blob_writer_ : history_writer_;
    return {&writer, writer.get_size(), 0};
  }

  // A delta stays one only if its base has been copied, which rules out cycles.
  void add_entry(const git::ObjectId& id, git::EntryHeader header, ByteView stream) {
    if (!header.is_delta()) {
      copy_entry(id, start_family(header.get_object_type()), header, stream);
      return;
    }
    const auto base = copies_.find(header.base_id);
    if (base == copies_.end() || base->second.depth >= kMaxMergedDeltaDepth) {
      const git::Object object = store_.try_read(id).value();
      const Copy& copy = copies_[id] = start_family(object.type);
      copy.writer->append_object(id, object.type, object.data);
      return;
    }
    const Copy copy{base->second.writer, base->second.writer->get_size(), base->second.depth + 1};
    header.type = git::EntryType::offset_delta;
    header.base_distance = copy.offset - base->second.offset;
    copy_entry(id, copy, header, stream);
  }

  void copy_entry(const git::ObjectId& id, const Copy& copy, const git::EntryHeader& header,
                  ByteView stream) {
    copies_[id] = copy;
    Bytes header_bytes;
    git::append_entry_header(header_bytes, header);
    copy.writer->append_streamed_entry([&](Sink& output) {
      output.write(header_bytes);
      output.write(stream);
      return id;
    });
  }

  const ObjectStore& store_;
  PackWriter blob_writer_;
  PackWriter history_writer_;
  absl::flat_hash_map<git::ObjectId, Copy> copies_;
};

}  // namespace

File exclude_pack_merges(const ObjectStore& store) {
  return lock_directory(store.get_directory(), LockMode::exclusive);
}

size_t merge_small_packs(const ObjectStore& store, const PackMergeOptions& options) {
  if (store.get_packs().size() <= options.max_small_pack_count) {
    return 0;
  }
  const auto merge_lock = File::open_if_exists(store.get_directory(), OpenMode::directory_lock);
  if (!merge_lock || !merge_lock->try_lock()) {
    return 0;
  }
  store.refresh();
  PackList packs = select_packs(store, options);
  if (packs.empty()) {
    return 0;
  }
  PackMerger merger(store);
  PackList small_packs = packs;
  std::erase_if(small_packs, [](const PackPointer& pack) {
    return get_pack_size(pack) > kMaxDeltifiedPackBytes;
  });
  merger.add_whole_trees(small_packs);
  for (const PackPointer& pack : packs) {
    merger.add_pack(*pack);
  }
  const auto new_paths = merger.commit();

  // A new pack has the name of an old one if their bytes are equal.
  std::erase_if(packs, [&](const PackPointer& pack) {
    return std::ranges::count(new_paths, pack->get_path());
  });
  const LeasedObjects leases(store);
  exclude_leased_packs(packs, leases);
  for (const PackPointer& pack : packs) {
    remove_pack_files(pack->get_path());
  }
  store.refresh();
  return packs.size();
}

}  // namespace weir::client
