#include "client/fetch/blob_fetch.h"

#include <algorithm>

#include "client/fetch/blob_source.h"

namespace weir::client {
namespace {

constexpr size_t kMaxNamedMissingObjects = 5;

// Nearest first.
std::vector<std::unique_ptr<BlobSource>> create_sources(const BlobTransfer& transfer) {
  std::vector<std::unique_ptr<BlobSource>> sources;
  if (transfer.get_context().host_store && transfer.get_store() != nullptr) {
    sources.push_back(create_host_store_source());
  }
  if (transfer.get_context().host_store && transfer.is_staging()) {
    sources.push_back(create_followed_piece_source());
  }
  if (!transfer.get_request().uses_only_host_store) {
    sources.push_back(create_bundle_source());
    sources.push_back(create_id_source());
  }
  return sources;
}

}  // namespace

void fetch_from_sources(BlobTransfer& transfer) {
  if (!transfer.get_request().uses_only_host_store) {
    transfer.get_progress().add_expected(TransferPhase::blobs,
                                         transfer.get_blobs().get_distinct_count());
  }
  const std::vector<std::unique_ptr<BlobSource>> sources = create_sources(transfer);
  for (const std::unique_ptr<BlobSource>& source : sources) {
    if (transfer.get_blobs().has_pending()) {
      source->supply_blobs(transfer);
      transfer.resolve_chains();
    }
  }
  transfer.commit_blobs();
  for (const std::unique_ptr<BlobSource>& source : sources) {
    source->finish_transfer(transfer);
  }
}

BaseReader create_base_reader(const ObjectStore& store) {
  return [&store](const git::ObjectId& id, Bytes& buffer) -> std::optional<ByteView> {
    std::optional<git::Object> object = store.contains(id) ? store.try_read(id) : std::nullopt;
    if (!object) {
      return std::nullopt;
    }
    buffer = std::move(object->data);
    return buffer;
  };
}

BlobFetchResult download_objects(FetchContext& context, ObjectStore& store,
                                 const BlobRequest& request, BlobConsumer& consumer,
                                 TransferProgress& progress) {
  const BaseReader read_base = create_base_reader(store);
  BlobTransfer transfer(context, &store, read_base, request, consumer, progress);
  fetch_from_sources(transfer);
  return transfer.take_result();
}

BlobFetchResult stream_objects(FetchContext& context, const BaseReader& read_base,
                               const BlobRequest& request, BlobConsumer& consumer,
                               TransferProgress& progress) {
  BlobTransfer transfer(context, nullptr, read_base, request, consumer, progress);
  fetch_from_sources(transfer);
  return transfer.take_result();
}

void throw_if_missing(const std::vector<MissingObject>& missing) {
  if (missing.empty()) {
    return;
  }
  std::string message;
  for (size_t index = 0; index < std::min(missing.size(), kMaxNamedMissingObjects); ++index) {
    message += fmt::format("{}object {} {}", index == 0 ? "" : "; ", missing[index].id,
                           missing[index].is_expired ? "has expired" : "is unknown to the server");
  }
  if (missing.size() > kMaxNamedMissingObjects) {
    message += fmt::format("; {} more are missing", missing.size() - kMaxNamedMissingObjects);
  }
  const bool is_expired = std::ranges::any_of(missing, &MissingObject::is_expired);
  throw Error(is_expired ? ErrorCode::expired : ErrorCode::not_found, "{}", message);
}

}  // namespace weir::client
