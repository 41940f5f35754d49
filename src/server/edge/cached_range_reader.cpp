#include "server/edge/cached_range_reader.h"

#include "server/peer/segment_protocol.h"

namespace weir::server {
namespace {

// A shorter read is one small file, whose neighbours are other files.
constexpr uint64_t kMinSequentialReadBytes = 128 * kKibibyte;
constexpr uint64_t kMaxReadAheadBytes = 16 * kMebibyte;
// Read-ahead wastes at most this fraction of a run, at its end.
constexpr uint64_t kReadAheadDivisor = 4;

}  // namespace

// A miss that follows a cached run is taken for a sequential read. The window grows along a large
// file or a pack, stays closed for scattered reads, and needs no state for each reader.
void CachedRangeReader::read_range(const storage::SegmentId& id, uint64_t offset,
                                   MutableByteView buffer, absl::FunctionRef<bool()> is_intact) {
  const SegmentAddress segment{repository_id_, id};
  const SegmentRange range{offset, buffer.size()};
  if (range.length <= kMaxRangeBytes && !cache_.try_read(segment, offset, buffer)) {
    const uint64_t run_bytes =
        range.length < kMinSequentialReadBytes
            ? 0
            : cache_.measure_cached_run(segment, offset, kReadAheadDivisor * kMaxReadAheadBytes);
    const SegmentRange read_ahead{range.get_end(), run_bytes / kReadAheadDivisor};
    std::vector<Bytes> values;
    try {
      values = cache_.read_through(segment, {&range, 1}, read_ahead);
    } catch (const Error&) {
      if (read_ahead.length == 0) {
        throw;
      }
      // The bytes ahead may belong to a lost entry, which this read does not need.
      values = cache_.read_through(segment, {&range, 1});
    }
    // A value that is too short fails the checksum.
    values.front().copy(buffer.data(), range.length);
  }
  if (range.length <= kMaxRangeBytes && is_intact()) {
    return;
  }
  // The damage may be here, on the edge that filled this one, or on the voter that filled that.
  voters_.read_range(id, offset, buffer, is_intact);
  cache_.store(segment, offset, {buffer.data(), buffer.size()});
}

}  // namespace weir::server
