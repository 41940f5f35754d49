// Fetches blobs in parallel, verifies them, stores them and hands their content to the caller.

#pragma once

#include <functional>
#include <memory>

#include "client/large_files/blob_stream.h"
#include "client/sources/fetch_context.h"
#include "client/transport/progress.h"
#include "wire/checkout.h"
#include "wire/records.h"

namespace weir::client {

class ObjectStore;

using wire::RequestedObject;

struct BlobRequest {
  // The blobs that the client lacks. An id may repeat; it is delivered once, under its first index.
  std::vector<RequestedObject> blobs;
  // The checkout that `blobs` were computed from, if any. It lets the server answer with bundles.
  // It never changes the result.
  std::optional<wire::CheckoutRequest> checkout;
  // The commits of its trees, if they are known. Other clients then get the same bundles.
  std::optional<git::ObjectId> base_commit;
  std::optional<git::ObjectId> target_commit;
  // Whether the bundles of `checkout` would hold many moved files. A bundle has bases only at the
  // same path, so the blobs are then requested by id, unless other hosts supply the bundles.
  bool has_many_moves = false;
  // Whether other hosts request exactly these blobs in this order, as for all small files of one
  // directory. They are then taken from those hosts, at the cost of a request to the tracker.
  bool is_shared = false;
  size_t thread_count = 0;  // 0 selects a count from the number of cores.
  // If set, the blobs that the host store lacks are neither fetched nor reported as missing.
  bool uses_only_host_store = false;
  // Set it if the stored blobs will not be read soon. Their packs then bypass the page cache.
  bool bypasses_cache = false;
  // For a temporary file of the entries that are not applied at once. Unset keeps them in memory.
  std::optional<Path> spool_directory;
};

// The methods are called on many threads at once. `index` refers to BlobRequest::blobs.
// An exception from one of them ends the fetch and reaches its caller.
class BlobConsumer {
 public:
  virtual ~BlobConsumer() = default;

  // Receives a verified blob. `content` is valid during the call only.
  virtual void consume(size_t /*index*/, ByteView /*content*/) {}
  // Returns the content of the base of a delta if it is cheaper to get than from the store, as from
  // a checked-out file. The result may point into `buffer`.
  virtual std::optional<ByteView> read_base(size_t /*index*/, const git::ObjectId& /*base_id*/,
                                            Bytes& /*buffer*/) {
    return std::nullopt;
  }
  // Announces that this thread is about to call read_base() for `indexes`.
  virtual void prefetch_bases(std::span<const size_t> /*indexes*/) {}
  // The same for staged blobs. This thread calls close_bases() before any other gets these blobs.
  virtual void open_bases(std::span<const size_t> indexes) { prefetch_bases(indexes); }
  virtual void close_bases() {}
  // Ends the use of this thread's last result of read_base() for a downloaded delta, if any.
  virtual void release_base() {}
  // Called instead of consume() for a blob that `delta` built from the result of read_base().
  virtual void consume_delta(size_t index, ByteView content, ByteView /*delta*/) {
    consume(index, content);
  }
  // Called instead of consume() for a large blob. Null means that the content is not needed.
  virtual std::unique_ptr<BlobStream> open_stream(size_t /*index*/, uint64_t /*size*/) {
    return nullptr;
  }
  // Opens the checked-out file of a large blob's base, whose unchanged chunks are then not fetched.
  virtual std::optional<File> open_base_file(size_t /*index*/) { return std::nullopt; }
  // Whether that file is expected to be unedited. A wrong answer costs only time.
  virtual bool trusts_base_file(size_t /*index*/) { return false; }

  // For a StagedFetch: whether read_base() is expected to return the base that the request names,
  // with `size` bytes.
  virtual bool has_base(size_t /*index*/, uint64_t /*size*/) { return false; }
  // For a StagedFetch: every byte of a small blob has arrived. `size` is not verified yet.
  virtual void expect_blob(size_t /*index*/, uint64_t /*size*/) {}
};

// An object that the cluster cannot supply.
struct MissingObject {
  git::ObjectId id;
  bool is_expired = false;  // False if it was never pushed.
};

struct BlobFetchResult {
  uint64_t blob_count = 0;
  uint64_t delta_count = 0;  // How many of the blobs travelled as deltas.
  uint64_t content_bytes = 0;
  // A missing blob does not fail the others. Every blob that is not listed here was delivered.
  std::vector<MissingObject> missing;
};

// Fetches into `store`, which also supplies the delta bases. When this returns, the blobs are
// durable and visible in `store`. An id may also name a tree, which is stored without its
// subtrees. A commit or a tag is only delivered: once stored, it would be taken as proof of its
// history, by Git and by the next fetch.
BlobFetchResult download_objects(FetchContext& context, ObjectStore& store,
                                 const BlobRequest& request, BlobConsumer& consumer,
                                 TransferProgress& progress);

// Thread-safe. Returns the content of a base blob, which may point into `buffer`, or nullopt if the
// blob is absent.
using BaseReader = std::function<std::optional<ByteView>(const git::ObjectId& id, Bytes& buffer)>;

// `store` must outlive the result.
BaseReader create_base_reader(const ObjectStore& store);

// Fetches and verifies without storing anything. With an empty `read_base`, no delta is requested.
BlobFetchResult stream_objects(FetchContext& context, const BaseReader& read_base,
                               const BlobRequest& request, BlobConsumer& consumer,
                               TransferProgress& progress);

// Throws expired or not_found, naming the first objects, unless `missing` is empty.
void throw_if_missing(const std::vector<MissingObject>& missing);

}  // namespace weir::client
