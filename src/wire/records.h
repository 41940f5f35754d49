// Requests for objects by id, and the records that answer them and fill the pieces of bundles.

#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "git/object_id.h"
#include "wire/fields.h"

namespace weir::wire {

struct RequestedObject {
  git::ObjectId id;
  // A similar blob that the client holds, usually the previous version at the same path.
  std::optional<git::ObjectId> base_id;

  static auto get_fields(auto& self) { return std::tie(self.id, self.base_id); }
  bool operator==(const RequestedObject&) const = default;
};

// The response has a record for each of the first objects, at least one, until it reaches the
// server's size target. The client asks again for the rest.
struct ObjectsRequest {
  git::HashAlgorithm algorithm = git::HashAlgorithm::sha1;
  std::vector<RequestedObject> objects;  // At most kMaxObjectsPerRequest.

  static auto get_fields(auto& self) { return std::tie(self.algorithm, self.objects); }
  Bytes encode() const;
  static ObjectsRequest decode(ByteView message);
  bool operator==(const ObjectsRequest&) const = default;
};

// The values are sent.
enum class RecordKind : uint8_t {
  entry = 0,
  large_blob = 1,  // The content travels as chunks.
  expired = 2,
  unknown = 3,
  delta_group = 5,  // Only in a piece of a bundle. It has no id (delta_group.h).
};

struct Record {
  RecordKind kind = RecordKind::entry;
  git::ObjectId id;
  // For `entry`: a Git pack entry that is a whole object or a REF_DELTA. For `delta_group`: the
  // encoded group.
  ByteView entry;
  uint64_t size = 0;  // For `large_blob`.

  bool operator==(const Record&) const = default;
};

// A message is this header, then any number of records.
Bytes encode_records_header(git::HashAlgorithm algorithm);
void append_record(Bytes& message, const Record& record);

// The message must outlive the reader and its records. Malformed input throws corruption.
class RecordReader {
 public:
  explicit RecordReader(ByteView message);

  // Returns nullopt at the end.
  std::optional<Record> read_next();

 private:
  MessageDecoder decoder_;
};

}  // namespace weir::wire
