#pragma once

#include "platform/file.h"

namespace weir::server {

// The [object_store] table of a voter's configuration (docs/operators/object-store.md).
struct TierOptions {
  // Smaller segments are always merged.
  static constexpr uint64_t kMinSegmentBytesLimit = 4 * kMebibyte;
  // S3's limits for each part of a multipart upload. The second is also that of a plain one.
  static constexpr uint64_t kMinPartBytes = 5 * kMebibyte;
  static constexpr uint64_t kMaxPartBytes = 5 * kGibibyte;

  std::string url;         // Of the bucket, with no trailing slash. Empty if there is none.
  std::string key_prefix;  // Empty, or ending in a slash.
  std::string region = "us-east-1";
  std::string access_key;
  Path secret_key_file;
  Path credentials_file;  // In place of the two above.
  Path ca_file;
  // Half is for whole segments that are in the store, and half for blocks that were read from it.
  uint64_t cache_bytes = 100 * kGibibyte;
  // Compaction never merges a segment of this size, so it is uploaded only once.
  uint64_t min_segment_bytes = 128 * kMebibyte;
  // Only a larger object is uploaded in parts, since a crash leaves those behind.
  uint64_t part_bytes = kGibibyte;
  // The most that the scrub reads from the store in a day. Zero turns it off.
  uint64_t daily_scrub_bytes = 1024 * kGibibyte;
};

}  // namespace weir::server
