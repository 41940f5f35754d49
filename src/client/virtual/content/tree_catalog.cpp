// A record of the sizes file is a sequence of tree ids, each with a string of varint sizes.

#include "client/virtual/content/tree_catalog.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/virtual/content/cancellation.h"
#include "git/hasher.h"
#include "platform/threads.h"
#include "util/algorithm.h"
#include "wire/promised_objects.h"
#include "wire/promised_objects.pb.h"

namespace weir::client {
namespace {

constexpr ByteView kSizesHeader = "weir sizes 1\n";
constexpr uint64_t kListingCacheBytes = 32 * kMebibyte;
constexpr uint64_t kSizesCacheBytes = 8 * kMebibyte;
// One shard, so that a directory of 300,000 files fits.
constexpr size_t kShardCount = 1;
constexpr size_t kTreesPerRequest = 2048;
constexpr size_t kParallelRequestCount = 4;
constexpr size_t kMinSurplusTreeCount = 1000;
constexpr uint64_t kPlaceholderSize = 1;

bool is_before(const git::TreeEntry& left, const git::TreeEntry& right) {
  return git::compare_tree_entries(left, right) < 0;
}

// If `check` throws corruption, another node is asked.
wire::proto::SizesResponse send_request(
    Remote& remote, const wire::proto::SizesRequest& request,
    absl::FunctionRef<void(const wire::proto::SizesResponse&)> check) {
  const Bytes body = request.SerializeAsString();
  Bytes buffer;
  wire::proto::SizesResponse response;
  remote.download(
      {.endpoint = std::string(wire::kSizesEndpoint), .body = body, .prefers_current_node = true},
      buffer, [&](ByteView bytes) {
        response = wire::decode_sizes_response(bytes);
        check(response);
      });
  return response;
}

// A wrong size fails the read of its file, except for 0: the kernel never reads an empty file.
void check_stated_size(const git::ObjectId& id, uint64_t size) {
  if (size == 0 && id != git::hash_object(id.get_algorithm(), git::ObjectType::blob, "")) {
    throw Error(ErrorCode::corruption, "the server states the size 0 for blob {}", id);
  }
}

void check_size_count(size_t count, size_t expected_count) {
  if (count != expected_count) {
    throw Error(ErrorCode::corruption, "the response has {} sizes, expected {}", count,
                expected_count);
  }
}

void check_stated_sizes(const TreeListing& listing, const wire::proto::TreeSizes& answer) {
  check_size_count(answer.sizes().size(), listing.get_blob_count());
  for (const ListedEntry& entry : listing.get_entries()) {
    if (entry.is_blob()) {
      check_stated_size(entry.id, answer.sizes(static_cast<int>(entry.blob_index)));
    }
  }
}

void append_sizes_entry(Bytes& record, const git::ObjectId& tree, ByteView encoded_sizes) {
  record += tree.get_bytes();
  Encoder(record).write_string(encoded_sizes);
}

}  // namespace

// Only 256 blobs have that size.
bool is_placeholder_size(const git::ObjectId& id, uint64_t size) {
  if (size != kPlaceholderSize || id.is_zero()) {
    return false;
  }
  static const absl::flat_hash_set<git::ObjectId> one_byte_blobs = [] {
    absl::flat_hash_set<git::ObjectId> ids;
    for (const auto algorithm : {git::HashAlgorithm::sha1, git::HashAlgorithm::sha256}) {
      for (int value = 0; value <= UINT8_MAX; ++value) {
        ids.insert(
            git::hash_object(algorithm, git::ObjectType::blob, Bytes(1, static_cast<char>(value))));
      }
    }
    return ids;
  }();
  return !one_byte_blobs.contains(id);
}

TreeListing::TreeListing(git::HashAlgorithm algorithm, Bytes content)
    : content_(std::move(content)) {
  for (const git::TreeEntry& entry : git::TreeView(algorithm, content_)) {
    entries_.push_back({entry, entry.is_blob() ? blob_count_++ : 0});
  }
  if (!std::ranges::is_sorted(entries_, is_before)) {
    std::ranges::sort(entries_, is_before);
  }
}

const ListedEntry* TreeListing::find(std::string_view name) const {
  for (const uint32_t mode : {git::kModeFile, git::kModeTree}) {
    const auto entry =
        std::lower_bound(entries_.begin(), entries_.end(), git::TreeEntry{mode, name}, is_before);
    if (entry != entries_.end() && entry->name == name) {
      return &*entry;
    }
  }
  return nullptr;
}

TreeCatalog::TreeCatalog(const ObjectStore& objects, ObjectFetcher& fetcher, StateStorage& storage)
    : objects_(objects),
      fetcher_(fetcher),
      listings_(kListingCacheBytes, kShardCount),
      decoded_sizes_(kSizesCacheBytes, kShardCount),
      sizes_file_(storage, "sizes") {
  sizes_file_.load_cache(kSizesHeader, [this](ByteView record) { load_record(record); });
}

ListingPointer TreeCatalog::get_listing(const git::ObjectId& tree) {
  ListingPointer listing = listings_.find(tree);
  if (!listing) {
    listing = read_listing(tree);
    listings_.insert(tree, listing, std::min(listing->get_memory_bytes(), kListingCacheBytes / 2));
  }
  return listing;
}

ListingPointer TreeCatalog::read_listing(const git::ObjectId& tree) const {
  const bool is_empty = tree.is_zero() || tree == git::get_empty_tree_id(get_algorithm());
  return std::make_shared<const TreeListing>(
      get_algorithm(),
      is_empty ? Bytes() : TreeFetchingReader(fetcher_).read(tree, git::ObjectType::tree));
}

git::ObjectId TreeCatalog::resolve_directory(git::ObjectId tree, std::string_view prefix) {
  for (size_t end = 0; !prefix.empty() && !tree.is_zero(); prefix.remove_prefix(end + 1)) {
    end = prefix.find('/');
    const ListingPointer listing = get_listing(tree);
    const ListedEntry* entry = listing->find(prefix.substr(0, end));
    tree = entry != nullptr && entry->is_tree() ? entry->id : git::ObjectId();
  }
  return tree;
}

std::optional<ResolvedFile> TreeCatalog::resolve_file(git::ObjectId tree, std::string_view path) {
  const size_t name_start = path.rfind('/') + 1;
  tree = resolve_directory(tree, path.substr(0, name_start));
  const ListingPointer listing = get_listing(tree);
  const ListedEntry* entry = listing->find(path.substr(name_start));
  return entry != nullptr && entry->is_blob()
             ? std::optional(ResolvedFile{entry->id, tree, entry->blob_index})
             : std::nullopt;
}

SizesPointer TreeCatalog::find_sizes(const git::ObjectId& tree) {
  if (SizesPointer cached = decoded_sizes_.find(tree)) {
    return cached;
  }
  auto sizes = std::make_shared<BlobSizes>();
  if (!tree.is_zero()) {
    const std::shared_lock lock(mutex_);
    const auto encoded = encoded_sizes_.find(tree);
    if (encoded == encoded_sizes_.end()) {
      return nullptr;
    }
    for (Decoder decoder(encoded->second, "blob sizes"); !decoder.is_at_end();) {
      sizes->push_back(decoder.read_varint());
    }
  }
  decoded_sizes_.insert(tree, sizes, sizes->size() * sizeof(uint64_t));
  return sizes;
}

void TreeCatalog::fetch_sizes(std::vector<git::ObjectId> trees) {
  run_cancellably(std::bind_front(&TreeCatalog::fetch_absent_sizes, this, std::move(trees)));
}

void TreeCatalog::fetch_absent_sizes(std::vector<git::ObjectId> trees) {
  std::unique_lock bulk_lock(bulk_fetch_mutex_, std::defer_lock);
  if (trees.size() > 1) {
    bulk_lock.lock();
  }
  {
    const std::scoped_lock lock(mutex_);
    used_tree_count_ = std::max(used_tree_count_, trees.size());
    absl::flat_hash_set<git::ObjectId> seen;
    std::erase_if(trees, [&](const git::ObjectId& id) {
      return id.is_zero() || encoded_sizes_.contains(id) || !seen.insert(id).second;
    });
  }
  // After `weir hydrate`, a mount needs no server. Reading the trees is worth it only if that has
  // been run, which the first few show.
  while (!trees.empty() && try_store_local_sizes(trees.back())) {
    trees.pop_back();
  }
  const size_t request_count = (trees.size() + kTreesPerRequest - 1) / kTreesPerRequest;
  run_on_threads(request_count, kParallelRequestCount, [&](size_t index) {
    auto batch = std::span(trees).subspan(index * kTreesPerRequest);
    for (batch = batch.first(std::min(batch.size(), kTreesPerRequest)); !batch.empty();) {
      batch = batch.subspan(request_sizes(batch));
    }
  });
}

void TreeCatalog::fetch_all_sizes(const SelectedTree& selection) {
  std::vector<git::ObjectId> trees;
  visit_directories(selection, [&](const std::string&, const git::ObjectId& id,
                                   const TreeListing&) { trees.push_back(id); });
  fetch_sizes(trees);
  sort_and_deduplicate(trees);
  {
    const std::scoped_lock lock(mutex_);
    used_tree_count_ = trees.size();
  }
  if (!has_surplus_sizes()) {
    return;
  }
  listings_.clear();
  decoded_sizes_.clear();
  objects_.clear_base_cache();
  const std::scoped_lock lock(mutex_);
  absl::erase_if(encoded_sizes_, [&](const auto& entry) {
    return !std::ranges::binary_search(trees, entry.first);
  });
  save_all_sizes();
}

void TreeCatalog::discard_saved_sizes(const git::ObjectId& tree) {
  const std::scoped_lock lock(mutex_);
  if (encoded_sizes_.contains(tree) && incomplete_trees_.insert(tree).second) {
    save_all_sizes();
  }
}

void TreeCatalog::save_all_sizes() {
  Bytes record;
  for (const auto& [tree, sizes] : encoded_sizes_) {
    if (!incomplete_trees_.contains(tree)) {
      append_sizes_entry(record, tree, sizes);
    }
  }
  sizes_file_.replace(kSizesHeader, {record});
}

bool TreeCatalog::has_surplus_sizes() const {
  const std::shared_lock lock(mutex_);
  return encoded_sizes_.size() > 2 * used_tree_count_ + kMinSurplusTreeCount;
}

void TreeCatalog::visit_directories(const SelectedTree& selection, DirectoryVisitor visit) const {
  std::vector<std::pair<std::string, git::ObjectId>> pending = {{"", selection.id}};
  while (!pending.empty()) {
    const auto [prefix, tree] = std::move(pending.back());
    pending.pop_back();
    const ListingPointer listing = read_listing(tree);
    visit(prefix, tree, *listing);
    for (const ListedEntry& entry : listing->get_entries()) {
      if (entry.is_tree()) {
        std::string path = prefix + std::string(entry.name);
        if (selection.cone.get_coverage(path) != git::Coverage::none) {
          pending.emplace_back(std::move(path += '/'), entry.id);
        }
      }
    }
  }
}

size_t TreeCatalog::request_sizes(std::span<const git::ObjectId> trees) {
  wire::proto::SizesRequest request;
  request.set_tree_ids(wire::join_ids(trees));
  const auto check = [&](const wire::proto::SizesResponse& received) {
    if (received.trees().empty()) {
      throw Error(ErrorCode::corruption, "the response has the sizes of no tree");
    }
    for (int index = 0; index < received.trees_size() && std::cmp_less(index, trees.size());
         ++index) {
      // Most trees have no empty file, and are not read.
      if (std::ranges::count(received.trees(index).sizes(), 0) > 0) {
        check_stated_sizes(*read_listing(trees[index]), received.trees(index));
      }
    }
  };
  const wire::proto::SizesResponse response = send_request(fetcher_.get_remote(), request, check);
  std::vector<std::pair<git::ObjectId, BlobSizes>> answers;
  for (const wire::proto::TreeSizes& answer : response.trees()) {
    if (answers.size() < trees.size()) {
      const git::ObjectId& tree = trees[answers.size()];
      answers.emplace_back(tree, answer.is_known()
                                     ? BlobSizes(answer.sizes().begin(), answer.sizes().end())
                                     : collect_sizes(tree));
    }
  }
  store_sizes(answers);
  return answers.size();
}

bool TreeCatalog::try_store_local_sizes(const git::ObjectId& tree) {
  const ListingPointer listing = read_listing(tree);
  BlobSizes sizes(listing->get_blob_count());
  for (const ListedEntry& entry : listing->get_entries()) {
    if (entry.is_blob()) {
      const std::optional<git::ObjectHeader> header = objects_.try_read_header(entry.id);
      if (!header) {
        return false;
      }
      sizes[entry.blob_index] = header->size;
    }
  }
  store_sizes({{tree, std::move(sizes)}});
  return true;
}

BlobSizes TreeCatalog::collect_sizes(const git::ObjectId& tree) {
  const ListingPointer listing = read_listing(tree);
  BlobSizes sizes(listing->get_blob_count());
  std::vector<const ListedEntry*> absent;
  objects_.refresh();
  for (const ListedEntry& entry : listing->get_entries()) {
    if (entry.is_blob() && objects_.contains(entry.id)) {
      sizes[entry.blob_index] = objects_.try_read_header(entry.id).value().size;
    } else if (entry.is_blob()) {
      absent.push_back(&entry);
    }
  }
  for (size_t start = 0; start < absent.size(); start += wire::kMaxQueriedObjects) {
    const size_t count = std::min(wire::kMaxQueriedObjects, absent.size() - start);
    std::vector<git::ObjectId> ids;
    for (const ListedEntry* entry : std::span(absent).subspan(start, count)) {
      ids.push_back(entry->id);
    }
    const std::vector<int64_t> received_sizes = request_blob_sizes(ids);
    for (size_t index = 0; index < count; ++index) {
      // A file that has expired still needs a size, at which reading it gives the error.
      const int64_t size = received_sizes[index];
      sizes[absent[start + index]->blob_index] = size < 0 ? kPlaceholderSize : size;
      if (size < 0) {
        const std::scoped_lock lock(mutex_);
        incomplete_trees_.insert(tree);
      }
    }
  }
  return sizes;
}

std::optional<uint64_t> TreeCatalog::fetch_blob_size(const git::ObjectId& id) {
  if (const std::optional<git::ObjectHeader> header = objects_.try_read_header(id)) {
    return header->size;
  }
  const int64_t size = run_cancellably([this, id] { return request_blob_sizes({id}).front(); });
  return size < 0 ? std::nullopt : std::optional<uint64_t>(size);
}

std::vector<int64_t> TreeCatalog::request_blob_sizes(const std::vector<git::ObjectId>& ids) {
  wire::proto::SizesRequest request;
  request.set_blob_ids(wire::join_ids(ids));
  const auto check = [&](const wire::proto::SizesResponse& received) {
    check_size_count(received.blob_sizes().size(), ids.size());
    for (int index = 0; index < received.blob_sizes_size(); ++index) {
      check_stated_size(ids[index], received.blob_sizes(index));
    }
  };
  const wire::proto::SizesResponse response = send_request(fetcher_.get_remote(), request, check);
  return {response.blob_sizes().begin(), response.blob_sizes().end()};
}

void TreeCatalog::store_sizes(const std::vector<std::pair<git::ObjectId, BlobSizes>>& trees) {
  std::vector<std::pair<git::ObjectId, Bytes>> entries;
  for (const auto& [tree, sizes] : trees) {
    Bytes& encoded = entries.emplace_back(tree, Bytes()).second;
    for (const uint64_t size : sizes) {
      Encoder(encoded).write_varint(size);
    }
  }
  const std::scoped_lock lock(mutex_);
  Bytes record;
  for (auto& [tree, encoded] : entries) {
    if (!incomplete_trees_.contains(tree)) {
      append_sizes_entry(record, tree, encoded);
    }
    encoded_sizes_[tree] = std::move(encoded);
  }
  if (!record.empty()) {
    sizes_file_.append_or_defer(record);
  }
}

void TreeCatalog::load_record(ByteView record) {
  for (Decoder decoder(record, "blob sizes", ErrorCode::corruption); !decoder.is_at_end();) {
    const auto tree =
        git::ObjectId::from_bytes(decoder.read_raw(git::get_hash_size(get_algorithm())));
    encoded_sizes_[tree] = decoder.read_string();
  }
}

}  // namespace weir::client
