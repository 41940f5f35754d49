// Segments as objects of a bucket. An object has the bytes of the whole segment, under the key
// CLUSTER/REPOSITORY/SEGMENT.ROUND. CLUSTER is the cluster id of the history that has ROUND.

#pragma once

#include "replication/model/offloaded_segments.h"
#include "server/tier/bucket.h"
#include "storage/segment/segment.h"

namespace weir::server {

// The CLUSTER/ of this history and of the earlier ones that have a round from `first_round` on.
std::vector<std::string> list_key_prefixes(const replication::State& state,
                                           uint64_t first_round = 0);
// Starts the keys of the segment's objects of all rounds under `key_prefix`.
std::string make_segment_key_prefix(std::string_view key_prefix,
                                    replication::RepositoryId repository_id, ByteView segment_id);
std::string make_object_key(const replication::State& state, const proto::Upload& upload);
// Returns nullopt unless make_object_key() gives `key` for the result.
std::optional<proto::Upload> parse_object_key(const replication::State& state,
                                              std::string_view key);

// The checked bytes of a whole segment. Those that are absent or damaged here come from elsewhere.
class CheckedSegmentSource final : public Source {
 public:
  // Starts at `offset`. `segment` must outlive the source.
  explicit CheckedSegmentSource(const storage::Segment& segment, uint64_t offset = 0)
      : segment_(segment), remaining_{0, segment.get_info().history.end}, start_offset_(offset) {}

  size_t read(MutableByteView buffer) override;

 private:
  void read_next_block();

  const storage::Segment& segment_;
  storage::EntryRange remaining_;
  const uint64_t start_offset_;
  bool has_read_table_ = false;
  Bytes block_;
  size_t block_offset_ = 0;
};

// Reads the whole object, and returns whether it exists and has exactly the bytes of `table`'s
// segment. Calls `on_progress` with the size of each block. Throws unavailable.
bool is_object_intact(
    Bucket& bucket, const std::string& key, const storage::EntryTable& table,
    absl::FunctionRef<void(uint64_t)> on_progress = [](uint64_t) {});

}  // namespace weir::server
