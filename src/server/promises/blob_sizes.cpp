#include "server/promises/blob_sizes.h"

#include "git/tree.h"
#include "util/schema.h"
#include "wire/promised_objects.h"
#include "wire/promised_objects.pb.h"

namespace weir::server {
namespace {

// A response ends after the tree that exceeds this.
constexpr size_t kMaxResponseSizeCount = 1'000'000;
// A process in a mount waits for a request of this size.
constexpr size_t kMaxSmallRequestIds = 256;

}  // namespace

Bytes BlobSizeService::answer(Repository& repository, AdmissionController& admission,
                              ByteView request) {
  const auto query = parse_message<wire::proto::SizesRequest>(request);
  const auto trees = wire::split_ids(repository.get_algorithm(), query.tree_ids());
  const auto blobs = wire::split_ids(repository.get_algorithm(), query.blob_ids());
  std::vector<git::ObjectId> ids = trees;
  ids.insert(ids.end(), blobs.begin(), blobs.end());
  const storage::ObjectReader reader = repository.open_reader(ids);
  const auto ticket =
      admission.admit(ids.size() <= kMaxSmallRequestIds ? CostClass::small : CostClass::bulk);

  wire::proto::SizesResponse response;
  size_t size_count = 0;
  for (size_t index = 0; index < trees.size() && size_count < kMaxResponseSizeCount; ++index) {
    wire::proto::TreeSizes& answer = *response.add_trees();
    if (const auto sizes = find_tree_sizes(repository.get_id(), reader, trees[index])) {
      answer.set_is_known(true);
      answer.mutable_sizes()->Add(sizes->begin(), sizes->end());
      size_count += sizes->size();
    }
  }
  for (const std::optional<storage::Ordinal>& blob : reader.find_all(blobs)) {
    response.add_blob_sizes(blob ? static_cast<int64_t>(reader.get_size(*blob)) : -1);
  }
  return wire::encode_sizes_response(std::move(response));
}

std::shared_ptr<const std::vector<uint64_t>> BlobSizeService::find_tree_sizes(
    replication::RepositoryId repository, const storage::ObjectReader& reader,
    const git::ObjectId& tree) {
  if (auto cached = tree_sizes_.find({repository, tree})) {
    return cached;
  }
  const std::optional<storage::Ordinal> ordinal = reader.find(tree);
  if (!ordinal || reader.get_type(*ordinal) != git::ObjectType::tree) {
    return nullptr;
  }
  const storage::ContentPointer content = reader.read_content(*ordinal);
  std::vector<git::ObjectId> blobs;
  for (const git::TreeEntry& entry : git::TreeView(reader.get_algorithm(), *content)) {
    if (entry.is_blob()) {
      blobs.push_back(entry.id);
    }
  }
  auto sizes = std::make_shared<std::vector<uint64_t>>();
  sizes->reserve(blobs.size());
  for (const std::optional<storage::Ordinal>& blob : reader.find_all(blobs)) {
    if (!blob) {
      return nullptr;
    }
    sizes->push_back(reader.get_size(*blob));
  }
  tree_sizes_.insert({repository, tree}, sizes, sizes->size() * sizeof(uint64_t));
  return sizes;
}

}  // namespace weir::server
