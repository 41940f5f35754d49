#include "client/virtual/git/blob_table.h"

#include <algorithm>

#include "client/store/paths.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

constexpr size_t kDirectoriesPerThread = 1000;

uint8_t get_first_byte(const git::ObjectId& id) {
  return id.get_bytes().front();
}

}  // namespace

BlobTable::BlobTable(TreeCatalog& catalog, const SelectedTree& tree) : catalog_(catalog) {
  absl::flat_hash_map<std::string, uint32_t> indexes_by_prefix;
  catalog.visit_directories(
      tree, [&](const std::string& prefix, const git::ObjectId& id, const TreeListing& listing) {
        const uint32_t index = directories_.size();
        directories_.push_back(
            {id, prefix.empty() ? kNoParent
                                : indexes_by_prefix.at(std::string(get_parent_prefix(prefix)))});
        indexes_by_prefix.emplace(prefix, index);
        for (const ListedEntry& entry : listing.get_entries()) {
          if (entry.is_blob()) {
            entries_by_first_byte_[get_first_byte(entry.id)].push_back({entry.id, index});
          }
        }
      });
  run_on_threads(kByteValueCount, choose_thread_count(directories_.size(), kDirectoriesPerThread),
                 [&](size_t byte) {
                   std::ranges::sort(entries_by_first_byte_[byte], {}, &Entry::id);
                   entries_by_first_byte_[byte].shrink_to_fit();
                 });
  for (size_t byte = 0; byte < kByteValueCount; ++byte) {
    start_indexes_[byte + 1] = start_indexes_[byte] + entries_by_first_byte_[byte].size();
  }
}

std::optional<size_t> BlobTable::find_index(const git::ObjectId& id) const {
  const std::vector<Entry>& entries = entries_by_first_byte_[get_first_byte(id)];
  const auto found = std::ranges::lower_bound(entries, id, {}, &Entry::id);
  if (found == entries.end() || found->id != id) {
    return std::nullopt;
  }
  return start_indexes_[get_first_byte(id)] + (found - entries.begin());
}

MountedBlob BlobTable::get_blob(size_t index) const {
  const Entry& entry = get_entry(index);
  MountedBlob blob{entry.id};
  for (uint32_t directory = entry.directory_index; directory != kNoParent;
       directory = directories_[directory].parent_index) {
    blob.enclosing_trees.push_back(directories_[directory].tree);
  }
  const git::ObjectId& tree = blob.enclosing_trees.front();
  catalog_.fetch_sizes({tree});
  const ListingPointer listing = catalog_.get_listing(tree);
  const auto listed = std::ranges::find(listing->get_entries(), entry.id, &ListedEntry::id);
  blob.size = catalog_.find_sizes(tree)->at(listed->blob_index);
  return blob;
}

const BlobTable::Entry& BlobTable::get_entry(size_t index) const {
  const size_t byte = std::ranges::upper_bound(start_indexes_, index) - start_indexes_.begin() - 1;
  return entries_by_first_byte_.at(byte)[index - start_indexes_[byte]];
}

}  // namespace weir::client
