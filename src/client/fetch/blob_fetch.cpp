// A fetch has three steps. The checkout's slices deliver most blobs, unless they include too many
// unrequested ones. Whatever is still pending is then requested by id, so a plan is only an
// optimisation. Large blobs stream.

#include "client/fetch/blob_fetch.h"

#include <algorithm>
#include <random>

#include "client/fetch/record_receiver.h"
#include "client/fetch/stored_blobs.h"
#include "client/fetch/workers.h"
#include "client/large_files/download.h"
#include "util/text.h"
#include "wire/protocol.h"
#include "wire/swarm.h"

namespace weir::client {
namespace {

// Enough to hide round trips on few cores. Past the maximum, file creation no longer scales.
constexpr size_t kMinThreadCount = 8;
constexpr size_t kMaxThreadCount = 16;
// Fewer blobs are requested by id at once, which saves the plan's round trip.
constexpr size_t kMinBlobsForPlan = 128;
// A plan that has more than this many blobs for each requested one is not followed.
constexpr uint64_t kMaxPlanExcessFactor = 2;
constexpr size_t kMaxRepeatedBlobDivisor = 32;
// Bytes from other hosts cost the cluster nothing.
constexpr uint64_t kMaxSharedPlanExcessFactor = 8;
constexpr Milliseconds kSharedPlanStallTimeout = std::chrono::seconds(4);
// Hosts share a batch only if all of them choose the same boundaries.
constexpr size_t kSharedBatchSize = 256;
constexpr size_t kMinBatchSize = 64;
constexpr size_t kMaxBatchSize = 1024;
// Compression and deltas make this a few megabytes, and a request by id knows only the count.
constexpr uint64_t kMaxSmallTransferContentBytes = 64 * kMebibyte;
constexpr size_t kMaxSmallTransferBlobCount = 1024;
constexpr size_t kMaxNamedMissingObjects = 5;

bool is_absence(const Error& error) {
  return error.get_code() == ErrorCode::not_found || error.get_code() == ErrorCode::expired;
}

class BlobFetch {
 public:
  // `store` may be null.
  BlobFetch(Remote& remote, const ObjectStore* store, const BaseReader& read_base,
            const BlobRequest& request, BlobConsumer& consumer, TransferProgress& progress)
      : remote_(remote),
        transfer_remote_(remote),
        store_(store),
        request_(request),
        consumer_(consumer),
        progress_(progress),
        allows_deltas_(read_base != nullptr),
        thread_count_(request.thread_count != 0
                          ? request.thread_count
                          : std::clamp(get_core_count(), kMinThreadCount, kMaxThreadCount)),
        requested_(request.blobs),
        packs_(store ? std::make_unique<BlobPacks>(*store, requested_, request.bypasses_cache)
                     : nullptr),
        receiver_(requested_, packs_.get(), read_base, consumer, progress),
        large_blobs_(remote, store, progress) {}

  BlobFetchResult run() {
    if (request_.uses_only_host_store) {
      return fetch_stored_large_blobs();
    }
    progress_.add_expected(TransferPhase::blobs, requested_.get_distinct_count());
    if (requested_.get_distinct_count() >= kMinBlobsForPlan) {
      remote_.discover_nodes();
      if (request_.checkout && (!request_.has_many_moves || remote_.find_tracker_affinity())) {
        fetch_planned_slices();
      }
    }
    fetch_pending_by_id();
    fetch_in_parallel({});
    if (packs_) {
      packs_->commit();
    }
    BlobFetchResult result = receiver_.get_totals();
    result.missing = requested_.take_missing();
    return result;
  }

 private:
  using Buffers = RecordReceiver::Buffers;

  BlobFetchResult fetch_stored_large_blobs() {
    HostStore* host_store = remote_.get_host_store();
    for (const size_t index : host_store ? requested_.list_pending() : std::vector<size_t>()) {
      const git::ObjectId& id = requested_.get_blob(index).id;
      if (const std::optional<git::Manifest> manifest =
              host_store->get_chunks().find_manifest(id)) {
        requested_.resolve_as_large(index, manifest->compute_blob_size());
        progress_.add_expected(TransferPhase::blobs, 1);
      }
    }
    try {
      fetch_in_parallel({});
    } catch (const Error& error) {
      // A damaged manifest can give a wrong size. The cluster then tells the right one.
      if (error.get_code() != ErrorCode::corruption) {
        throw;
      }
    }
    return receiver_.get_totals();
  }

  void fetch_planned_slices() {
    const std::optional<uint64_t> tracker = remote_.find_tracker_affinity();
    std::vector<RemoteRequest> slices = request_plan(tracker);
    const std::unique_ptr<Prefetch> prefetch = remote_.prefetch(slices);
    if (!prefetch) {
      // Neighbouring slices share a node and a directory, and the fleet asks for the same ones.
      std::ranges::shuffle(slices, std::minstd_rand(std::random_device()()));
    }
    fetch_in_parallel(slices);
  }

  // Returns the requests for the plan's slices, and resolves its large blobs.
  std::vector<RemoteRequest> request_plan(std::optional<uint64_t> tracker) {
    wire::CheckoutRequest checkout = *request_.checkout;
    checkout.allows_deltas &= allows_deltas_;
    const Bytes body = checkout.encode();
    wire::CheckoutPlan plan;
    try {
      plan = tracker ? wire::CheckoutPlan::decode(remote_.call_tracker(
                           wire::kSharedPlanEndpoint, body, *tracker, kSharedPlanStallTimeout))
                     : remote_.download_message<wire::CheckoutPlan>(
                           {.endpoint = std::string(wire::kCheckoutPlanEndpoint), .body = body});
    } catch (const Error& error) {
      // The cluster does not know the trees of a local commit, but may know their blobs.
      if (!is_absence(error) && error.get_code() != ErrorCode::limit_exceeded) {
        throw;
      }
    }
    for (const wire::LargeBlob& blob : plan.large_blobs) {
      if (const std::optional<size_t> index = requested_.find_pending(blob.id)) {
        requested_.resolve_as_large(*index, blob.size);
      }
    }
    const uint64_t excess_factor = tracker ? kMaxSharedPlanExcessFactor : kMaxPlanExcessFactor;
    if (plan.count_blobs() > excess_factor * request_.blobs.size()) {
      return {};
    }
    std::vector<RemoteRequest> slices;
    slices.reserve(plan.slices.size());
    // A group leaves its bases to the request. Other hosts get a slice by its key alone.
    net::Headers headers;
    if (!tracker && std::ranges::any_of(request_.blobs, [](const RequestedBlob& blob) {
          return blob.base_id.has_value();
        })) {
      headers.set(wire::kDeltaGroupsHeader, "1");
    }
    uint64_t content_bytes = 0;
    for (const wire::CheckoutSlice& slice : plan.slices) {
      content_bytes += slice.content_bytes;
      slices.push_back(
          {.endpoint = fmt::format("{}/{}", wire::kCheckoutSliceEndpoint, encode_hex(slice.key)),
           .affinity = slice.affinity,
           .headers = headers,
           .is_shared = tracker.has_value()});
    }
    transfer_remote_ = remote_.for_transfer(content_bytes <= kMaxSmallTransferContentBytes);
    return slices;
  }

  // Fetches the large blobs that are known by now, which take longest, and then `slices`.
  void fetch_in_parallel(const std::vector<RemoteRequest>& slices) {
    const std::vector<RequestedBlobs::LargeBlob> large_blobs = requested_.take_large_blobs();
    // One thread receives at a time. More than one for each core would only add their buffers.
    const size_t thread_count = transfer_remote_.uses_one_connection()
                                    ? std::min(thread_count_, large_blobs.size() + get_core_count())
                                    : thread_count_;
    run_on_workers<Buffers>(large_blobs.size() + slices.size(), thread_count,
                            [&](size_t task, Buffers& buffers) {
                              if (task < large_blobs.size()) {
                                fetch_large(large_blobs[task]);
                              } else {
                                fetch_slice(slices[task - large_blobs.size()], buffers);
                              }
                            });
  }

  void fetch_slice(const RemoteRequest& request, Buffers& buffers) {
    bool is_receiving = false;
    try {
      transfer_remote_.download(request, buffers.message, [&](ByteView message) {
        is_receiving = true;
        receiver_.receive(message, buffers);
        is_receiving = false;
      });
    } catch (const Error& error) {
      // A slice whose trees have expired leaves its blobs pending.
      if (is_receiving || !is_absence(error)) {
        throw;
      }
    }
  }

  void fetch_large(const RequestedBlobs::LargeBlob& blob) {
    const git::ObjectId& id = requested_.get_blob(blob.index).id;
    try {
      large_blobs_.download(
          {.blob = {.id = id, .size = blob.size},
           .base_id = requested_.get_blob(blob.index).base_id,
           .open_base_file = [&] { return consumer_.open_base_file(blob.index); },
           .open_stream = [&] { return consumer_.open_stream(blob.index, blob.size); }});
      receiver_.count_blob(blob.size);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::expired) {
        throw;
      }
      requested_.add_missing({.id = id, .is_expired = true});
    }
  }

  void fetch_pending_by_id() {
    const std::vector<size_t> pending = requested_.list_pending();
    transfer_remote_ = remote_.for_transfer(pending.size() <= kMaxSmallTransferBlobCount);
    const size_t batch_size = request_.is_shared ? kSharedBatchSize
                                                 : std::clamp(pending.size() / thread_count_ + 1,
                                                              kMinBatchSize, kMaxBatchSize);
    const size_t batch_count = (pending.size() + batch_size - 1) / batch_size;
    run_on_workers<Buffers>(batch_count, thread_count_, [&](size_t batch, Buffers& buffers) {
      const size_t end = std::min(pending.size(), (batch + 1) * batch_size);
      fetch_batch({pending.begin() + batch * batch_size, pending.begin() + end}, batch_count > 1,
                  buffers);
    });
  }

  // Each response resolves the first blob or rejects its delta, so the loop ends.
  void fetch_batch(std::vector<size_t> indexes, bool is_spread, Buffers& buffers) {
    while (!indexes.empty()) {
      const wire::ObjectsRequest objects = make_objects_request(indexes);
      const Bytes body = objects.encode();
      const wire::RequestedObject& first = objects.objects.front();
      RemoteRequest request{.endpoint = std::string(wire::kObjectsEndpoint),
                            .body = body,
                            .is_shared = request_.is_shared};
      if (is_spread) {
        request.affinity = compute_checksum(first.id.get_bytes());
      }
      transfer_remote_.download(request, buffers.message, [&](ByteView message) {
        receiver_.receive(message, buffers);
        if (requested_.is_pending(indexes.front()) &&
            !(first.base_id && requested_.is_delta_rejected(indexes.front()))) {
          throw Error(ErrorCode::corruption, "the response lacks the requested object {}",
                      first.id);
        }
      });
      std::erase_if(indexes, [&](size_t index) { return !requested_.is_pending(index); });
    }
  }

  wire::ObjectsRequest make_objects_request(const std::vector<size_t>& indexes) const {
    wire::ObjectsRequest request{.algorithm =
                                     requested_.get_blob(indexes.front()).id.get_algorithm()};
    for (const size_t index : indexes) {
      wire::RequestedObject& object = request.objects.emplace_back(requested_.get_blob(index));
      if (object.base_id && (!allows_deltas_ || requested_.is_delta_rejected(index) ||
                             (store_ != nullptr && !store_->contains(*object.base_id)))) {
        object.base_id.reset();
      }
    }
    return request;
  }

  Remote& remote_;
  Remote transfer_remote_;  // For the step in progress.
  const ObjectStore* const store_;
  const BlobRequest& request_;
  BlobConsumer& consumer_;
  TransferProgress& progress_;
  const bool allows_deltas_;
  const size_t thread_count_;

  RequestedBlobs requested_;
  const std::unique_ptr<BlobPacks> packs_;
  RecordReceiver receiver_;
  LargeBlobDownloader large_blobs_;
};

}  // namespace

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

BlobFetchResult download_objects(Remote& remote, ObjectStore& store, const BlobRequest& request,
                                 BlobConsumer& consumer, TransferProgress& progress) {
  const BaseReader read_base = create_base_reader(store);
  const auto download = [&](BlobRequest part, BlobConsumer& part_consumer) {
    // The slices of a plan would repeat what the host store has supplied.
    const size_t stored_count = request.blobs.size() - part.blobs.size();
    if (stored_count > request.blobs.size() / kMaxRepeatedBlobDivisor &&
        !remote.find_tracker_affinity()) {
      part.checkout.reset();
    }
    return BlobFetch(remote, &store, read_base, part, part_consumer, progress).run();
  };
  HostStore* host_store = remote.get_host_store();
  return host_store != nullptr ? fetch_blobs_through_host_store(*host_store, store, request,
                                                                consumer, progress, download)
                               : download(request, consumer);
}

BlobFetchResult stream_objects(Remote& remote, const BaseReader& read_base,
                               const BlobRequest& request, BlobConsumer& consumer,
                               TransferProgress& progress) {
  return BlobFetch(remote, nullptr, read_base, request, consumer, progress).run();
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
