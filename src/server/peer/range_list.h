// The peer route that reads many byte ranges of one segment (docs/internals/peer-protocol.md).

#pragma once

#include <vector>

#include "replication/state/table.h"
#include "storage/segment/segment_id.h"

namespace weir::server {

inline constexpr size_t kMaxListedRangeCount = 1000;
inline constexpr std::string_view kRangeListEndpoint = "ranges";
inline constexpr std::string_view kRangeListParameter = "list";
// If it is present, an edge fills nothing, and answers an uncached range with an empty value.
inline constexpr std::string_view kCachedOnlyParameter = "cached";

struct SegmentRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  uint64_t get_end() const { return offset + length; }
};

std::string make_range_list_target(replication::RepositoryId repository_id,
                                   const storage::SegmentId& id,
                                   std::span<const SegmentRange> ranges);

// Parses the value of kRangeListParameter. Throws invalid_input, or limit_exceeded past
// kMaxListedRangeCount ranges or kMaxRangeBytes in all.
std::vector<SegmentRange> parse_range_list(std::string_view text);

// A response has a value for each range, which is shorter than the range if the segment ends first.
void append_range_value(Bytes& response, ByteView value);
// Returns views into `response`. Throws corruption unless it answers `ranges`.
std::vector<ByteView> split_range_values(ByteView response, std::span<const SegmentRange> ranges);

}  // namespace weir::server
