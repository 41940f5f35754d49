#pragma once

#include <absl/container/flat_hash_map.h>

#include <future>
#include <set>

#include "server/edge/disk_cache.h"
#include "server/metrics/metrics.h"
#include "server/peer/peer_client.h"
#include "server/peer/range_list.h"
#include "storage/object_reader.h"

namespace weir::server {

struct SegmentAddress {
  replication::RepositoryId repository_id = 0;
  storage::SegmentId id;
};

// An edge's cache of the bytes of segments. It holds exactly the ranges that were asked for, and
// verifies none of them. Thread-safe.
//
// Each megabyte of a segment belongs to the edge of a site that ranks highest for it. A miss goes
// to that edge, and only that edge asks a voter, so the voters send each byte once however many
// edges there are. Concurrent misses share one fill. A method that fills throws unavailable if no
// node answers.
class EdgeCache {
 public:
  // `peers` must outlive the cache.
  EdgeCache(const Path& directory, uint64_t capacity_bytes, PeerClient& peers, Metrics& metrics);

  // Returns false on a miss.
  bool try_read(const SegmentAddress& segment, uint64_t offset, MutableByteView buffer);

  // Returns the bytes of each of `ranges`, fewer if the segment ends first. It also fills
  // `read_ahead`.
  std::vector<Bytes> read_through(const SegmentAddress& segment,
                                  std::span<const SegmentRange> ranges,
                                  SegmentRange read_ahead = {});

  // Fills the scattered ones of `entries`, with their delta bases, in a few round trips instead of
  // one for each. Long runs are left to read-ahead, and it takes at most a quarter of the cache.
  void prefetch_entries(replication::RepositoryId repository_id,
                        std::span<const storage::EntryLocation> entries);

  // The length of the cached run that ends at `offset`, up to `max_bytes`.
  uint64_t measure_cached_run(const SegmentAddress& segment, uint64_t offset, uint64_t max_bytes);

  bool contains(const SegmentAddress& segment, SegmentRange range);
  uint64_t get_capacity_bytes() const { return files_.get_capacity_bytes(); }
  // What a read of `entries`, with their delta bases, would fill.
  uint64_t count_missing_bytes(replication::RepositoryId repository_id,
                               std::span<const storage::EntryLocation> entries);

  // Adds bytes, or replaces those that proved to be damaged.
  void store(const SegmentAddress& segment, uint64_t offset, ByteView data);
  void erase_segment(const SegmentAddress& segment, uint64_t size_bytes);

  // Values of any size that share the cache's space, with a checksum. A key must be usable in a
  // file name.
  std::optional<Bytes> find_value(const std::string& key);
  void store_value(const std::string& key, ByteView value);

  // Announces stores that may make a fill unnecessary. On a remote edge, fills wait until the
  // result is destroyed, for at most 2 s from now. It must not outlive the cache.
  [[nodiscard]] std::shared_ptr<void> delay_fills();

  // The listener gets each of the reported segments that has blobs or chunks. It must not block.
  using RemovalListener =
      std::function<void(replication::RepositoryId, const storage::SegmentPointer&)>;
  void set_removal_listener(RemovalListener listener);
  void report_removed_segments(replication::RepositoryId repository_id,
                               std::span<const storage::SegmentPointer> segments);

 private:
  // Some bytes of one block.
  struct BlockBytes {
    SegmentAddress segment;
    uint64_t index = 0;
    std::string key;
    DiskCache::ByteSet bytes;
    std::shared_future<void> other_fill;  // Valid in a result of fill_batch().
  };
  // Blocks of one segment that have the same first source.
  struct Batch {
    std::vector<Peer> sources;
    std::vector<BlockBytes> blocks;
    uint64_t byte_count = 0;
  };
  using ValueVisitor = std::function<void(uint64_t offset, ByteView value)>;

  // `ranges` must ascend.
  static void split_into_blocks(const SegmentAddress& segment, std::span<const SegmentRange> ranges,
                                std::vector<BlockBytes>& blocks);
  // Passes what it downloads to `visit`, if that is set, from several threads.
  void fill_blocks(std::vector<BlockBytes> blocks, const ValueVisitor& visit);
  // Waits for the delays that exist now.
  void wait_for_delays();
  std::vector<Batch> group_missing_bytes(std::vector<BlockBytes> blocks);
  // Returns the blocks that another thread is filling.
  std::vector<BlockBytes> fill_batch(Batch batch, const ValueVisitor& visit);
  // Passes the ranges that another edge of the site has cached to `visit`, and returns the rest.
  std::vector<SegmentRange> copy_from_site(const SegmentAddress& segment,
                                           std::vector<SegmentRange> ranges,
                                           const ValueVisitor& visit);
  void download_ranges(const SegmentAddress& segment, const std::vector<Peer>& sources,
                       std::span<const SegmentRange> ranges, const ValueVisitor& visit);
  // These take the prefix of the keys of a segment's or a value's blocks.
  bool read_blocks(std::string_view prefix, uint64_t offset, MutableByteView buffer);
  void write_blocks(std::string_view prefix, uint64_t offset, ByteView data);
  std::vector<Peer> list_sources(const std::string& block_key) const;

  DiskCache files_;
  PeerClient& peers_;
  std::mutex delay_mutex_;  // Guards the next field.
  std::multiset<Deadline> fill_delays_;
  std::condition_variable delay_ended_;
  std::mutex listener_mutex_;  // Guards the next field, and is held during its calls.
  RemovalListener removal_listener_;
  std::mutex mutex_;                                                  // Guards `fills_`.
  absl::flat_hash_map<std::string, std::shared_future<void>> fills_;  // In progress, by block key.
  prometheus::Counter& hit_count_;
  prometheus::Counter& bytes_from_edges_;
  prometheus::Counter& bytes_from_voters_;
};

}  // namespace weir::server
