#include "client/virtual/content/path_batches.h"

#include <map>

#include "client/store/paths.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// A read waits for its whole batch, and a smaller one needs more round trips.
constexpr uint64_t kBatchContentBytes = 2 * kMebibyte;
constexpr size_t kBatchBlobCount = 1024;

}  // namespace

PathBatches::PathBatches(TreeCatalog& catalog, BlobGroupCache& groups,
                         const git::ObjectId& root_tree, const std::vector<std::string>& paths)
    : catalog_(catalog),
      groups_(groups),
      root_tree_(root_tree),
      has_peers_(groups.has_peers()),
      free_bytes_(groups.get_capacity_bytes()) {
  absl::flat_hash_map<std::string_view, size_t> indexes;
  for (const std::string_view path : paths) {
    const std::string_view prefix = get_parent_prefix(path);
    const auto [index, is_new] = indexes.try_emplace(prefix, directories_.size());
    if (is_new) {
      directories_.push_back({prefix});
    }
    directories_[index->second].names.push_back(path.substr(prefix.size()));
  }
}

std::vector<RequestedObject> PathBatches::take_batch() {
  std::vector<RequestedObject> batch;
  uint64_t content_bytes = 0;
  while (content_bytes < kBatchContentBytes && batch.size() < kBatchBlobCount &&
         (batch.empty() || !has_peers_)) {
    if (!parts_.empty()) {
      const PendingPart& part = parts_.front();
      batch.insert(batch.end(), part.blobs.begin(), part.blobs.end());
      content_bytes += part.content_bytes;
      parts_.pop_front();
    } else if (!directories_.empty()) {
      add_directory(directories_.front());
      directories_.pop_front();
    } else {
      break;
    }
  }
  return batch;
}

void PathBatches::add_directory(const ListedDirectory& directory) {
  const BlobGroupDirectory version{catalog_.resolve_directory(root_tree_, directory.prefix),
                                   std::string(directory.prefix)};
  const std::shared_ptr<const BlobGroupLayout> layout = groups_.find_layout(version.tree);
  const SizesPointer sizes = catalog_.find_sizes(version.tree);
  if (!layout || !sizes) {
    return;  // It is outside the profile.
  }
  const ListingPointer listing = catalog_.get_listing(version.tree);
  std::map<uint32_t, BlobGroupLayout::Part> listed_parts;
  for (const std::string_view name : directory.names) {
    const ListedEntry* entry = listing->find(name);
    const uint64_t size = entry != nullptr && entry->is_blob() ? sizes->at(entry->blob_index) : 0;
    if (size >= wire::kLargeBlobBytes && try_reserve(size)) {
      large_blobs_.push_back(entry->id);
    } else if (size > 0 && size < wire::kLargeBlobBytes) {
      BlobGroupLayout::Part& part = listed_parts[layout->part_indexes.at(entry->id)];
      part.key += entry->id.get_bytes();
      part.content_bytes += size;
    }
  }
  for (const auto& [index, listed] : listed_parts) {
    const BlobGroupLayout::Part& whole = layout->parts[index];
    const BlobGroupLayout::Part& part =
        has_peers_ || 2 * listed.key.size() >= whole.key.size() ? whole : listed;
    if (!try_reserve(part.content_bytes)) {
      continue;
    }
    std::vector<RequestedObject> blobs = groups_.list_absent_blobs(part.key, version);
    const uint64_t id_bytes = blobs.size() * git::get_hash_size(catalog_.get_algorithm());
    parts_.push_back({std::move(blobs), part.content_bytes * id_bytes / part.key.size()});
  }
}

bool PathBatches::try_reserve(uint64_t byte_count) {
  const bool fits = byte_count <= free_bytes_;
  free_bytes_ -= fits ? byte_count : 0;
  return fits;
}

}  // namespace weir::client
