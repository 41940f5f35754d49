#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "util/error.h"
#include "util/stream.h"

namespace weir::server {

// The outage of a store that accepts each request for some bytes, and ends the response before
// them. MinIO does that for a block that fails its own checksum.
class CutResponseError final : public Error {
 public:
  explicit CutResponseError(const Error& error) : Error(error) {}
};

// The part of an object store that one cluster may use. Thread-safe. Only an absent object throws
// not_found, and an archived one throws corruption. Every other failure, a refused credential too,
// throws unavailable, as an outage (util/outage.h) if waiting may help. Nothing that it returns is
// trusted.
class Bucket {
 public:
  // The least of the limits of S3 and compatible stores. No segment comes near it.
  static constexpr uint64_t kMaxObjectBytes = 5 * kGibibyte * 1024;

  virtual ~Bucket() = default;

  // Probes the store now, and returns whether it has answered.
  virtual bool update_health() { return false; }

  // Returns an object's content from `offset` on. Each part and each retry calls it anew.
  using ContentOpener = absl::FunctionRef<std::unique_ptr<Source>(uint64_t offset)>;

  // Stores all `size_bytes` of the content, or nothing.
  virtual void put_object(const std::string& key, ContentOpener open_content,
                          uint64_t size_bytes) = 0;
  void put_bytes(const std::string& key, ByteView content) {
    const auto open_content = [&](uint64_t offset) {
      return std::make_unique<MemorySource>(content.substr(offset));
    };
    put_object(key, open_content, content.size());
  }
  // Reads from `offset`. The source has fewer than `length` bytes if the object ends first.
  virtual std::unique_ptr<Source> open_object(const std::string& key, uint64_t offset,
                                              uint64_t length) = 0;
  // An absent object is no error.
  virtual void delete_object(const std::string& key) = 0;
  // Visits the keys that start with `prefix`. It may miss an object that is being written.
  virtual void list_objects(const std::string& prefix,
                            absl::FunctionRef<void(std::string_view key)> visit) = 0;
};

}  // namespace weir::server
