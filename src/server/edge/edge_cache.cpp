#include "server/edge/edge_cache.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <map>

#include "server/peer/segment_protocol.h"
#include "util/blocking.h"
#include "util/codec.h"
#include "util/outage.h"

namespace weir::server {
namespace {

constexpr uint64_t kBlockBytes = DiskCache::kBlockBytes;
// 16 batches of a megabyte in a round trip are 210 MB/s at 80 ms.
constexpr size_t kMaxParallelBatchCount = 16;
constexpr uint64_t kTargetBatchBytes = kMebibyte;
constexpr uint64_t kMaxPrefetchedRunBytes = 16 * kMebibyte;
constexpr uint64_t kMaxPrefetchBytes = 256 * kMebibyte;
constexpr PeerTimeouts kCachedOnlyTimeouts{.silent = Milliseconds(500), .busy = Milliseconds(4000)};
constexpr std::chrono::seconds kMaxFillDelay{2};
constexpr size_t kValueHeaderBytes = 3 * sizeof(uint64_t);

Bytes encode_value_header(uint64_t size_bytes, uint64_t checksum) {
  Bytes header;
  Encoder encoder(header);
  encoder.write_fixed(size_bytes);
  encoder.write_fixed(checksum);
  encoder.write_fixed(compute_checksum(header));
  return header;
}

prometheus::Counter& add_fill_counter(Metrics& metrics, const std::string& source) {
  return metrics.add_counter("weir_edge_cache_filled_bytes_total",
                             "Bytes that this edge fetched into its cache", {{"source", source}});
}

std::string make_key_prefix(const SegmentAddress& segment) {
  return fmt::format("{}-{}", segment.repository_id, segment.id);
}

std::string make_block_key(std::string_view prefix, uint64_t block_index) {
  return fmt::format("{}-{}", prefix, block_index);
}

std::string make_block_key(const SegmentAddress& segment, uint64_t block_index) {
  return make_block_key(make_key_prefix(segment), block_index);
}

// Calls `visit` with the index of each block that `range` touches, and the part in that block.
void visit_blocks(SegmentRange range,
                  absl::FunctionRef<void(uint64_t index, DiskCache::Interval part)> visit) {
  for (uint64_t offset = range.offset; offset < range.get_end();) {
    const uint64_t begin = offset % kBlockBytes;
    const uint64_t length = std::min(range.get_end() - offset, kBlockBytes - begin);
    visit(offset / kBlockBytes, DiskCache::Interval(begin, begin + length));
    offset += length;
  }
}

// Returns the entries that this node lacks among `entries` and their delta bases, by segment.
std::map<const storage::Segment*, Roaring> collect_remote_entries(
    std::span<const storage::EntryLocation> entries) {
  std::map<const storage::Segment*, Roaring> indexes_by_segment;
  for (storage::EntryLocation entry : entries) {
    while (!entry.segment->is_local(entry.index) &&
           indexes_by_segment[entry.segment].addChecked(entry.index) &&
           entry.get_entry().kind == storage::EntryKind::delta) {
      entry.index = entry.get_entry().base_index;
    }
  }
  return indexes_by_segment;
}

std::vector<SegmentRange> list_runs(const storage::EntryTable& table, const Roaring& indexes) {
  std::vector<SegmentRange> runs;
  for (const storage::EntryIndex index : indexes) {
    if (runs.empty() || runs.back().get_end() != table.get_offset(index)) {
      runs.push_back({table.get_offset(index)});
    }
    runs.back().length += table.get_stored_size(index);
  }
  return runs;
}

}  // namespace

EdgeCache::EdgeCache(const Path& directory, uint64_t capacity_bytes, PeerClient& peers,
                     Metrics& metrics)
    : files_(directory, capacity_bytes),
      peers_(peers),
      hit_count_(metrics.add_counter("weir_edge_cache_hits_total",
                                     "Reads that this edge's cache answered")),
      bytes_from_edges_(add_fill_counter(metrics, "edge")),
      bytes_from_voters_(add_fill_counter(metrics, "voter")) {
  metrics.observe_gauge("weir_edge_cache_bytes", "Disk space that this edge's cache uses",
                        [this] { return files_.get_used_bytes(); });
}

bool EdgeCache::try_read(const SegmentAddress& segment, uint64_t offset, MutableByteView buffer) {
  const bool is_hit = read_blocks(make_key_prefix(segment), offset, buffer);
  hit_count_.Increment(is_hit ? 1 : 0);
  return is_hit;
}

bool EdgeCache::read_blocks(std::string_view prefix, uint64_t offset, MutableByteView buffer) {
  bool is_hit = true;
  visit_blocks({offset, buffer.size()}, [&](uint64_t index, DiskCache::Interval part) {
    is_hit = is_hit && files_.try_read(make_block_key(prefix, index), part.lower(),
                                       buffer.subspan((index * kBlockBytes) + part.lower() - offset,
                                                      length(part)));
  });
  return is_hit;
}

std::vector<Bytes> EdgeCache::read_through(const SegmentAddress& segment,
                                           std::span<const SegmentRange> ranges,
                                           SegmentRange read_ahead) {
  std::vector<SegmentRange> needed(ranges.begin(), ranges.end());
  needed.push_back(read_ahead);
  std::ranges::sort(needed, {}, &SegmentRange::offset);
  std::vector<BlockBytes> blocks;
  split_into_blocks(segment, needed, blocks);
  // A cache that is small, or on a failing disk, may have lost the bytes before they are read.
  std::mutex downloads_mutex;
  std::map<uint64_t, Bytes> downloads;
  fill_blocks(std::move(blocks), [&](uint64_t offset, ByteView value) {
    const std::scoped_lock lock(downloads_mutex);
    downloads.emplace(offset, value);
  });

  std::vector<Bytes> values;
  for (const SegmentRange& range : ranges) {
    Bytes& value = values.emplace_back();
    for (auto next = downloads.find(range.offset);
         value.size() < range.length && next != downloads.end() && !next->second.empty();
         next = downloads.find(range.offset + value.size())) {
      value.append(next->second, 0, range.length - value.size());
    }
    const SegmentRange rest{range.offset + value.size(), range.length - value.size()};
    value.resize(range.length);
    if (rest.length > 0 &&
        !try_read(segment, rest.offset, MutableByteView(value).last(rest.length))) {
      value.resize(range.length - rest.length);
      download_ranges(segment, peers_.list_voters(compute_checksum(segment.id.get_bytes())),
                      {&rest, 1}, [&](uint64_t /*offset*/, ByteView bytes) { value += bytes; });
    }
  }
  return values;
}

void EdgeCache::prefetch_entries(replication::RepositoryId repository_id,
                                 std::span<const storage::EntryLocation> entries) {
  uint64_t remaining_bytes = std::min(files_.get_capacity_bytes() / 4, kMaxPrefetchBytes);
  std::vector<BlockBytes> blocks;
  for (const auto& [segment, indexes] : collect_remote_entries(entries)) {
    std::vector<SegmentRange> runs = list_runs(segment->get_table(), indexes);
    for (SegmentRange& run : runs) {
      run.length = std::min({run.length, kMaxPrefetchedRunBytes, remaining_bytes});
      remaining_bytes -= run.length;
    }
    split_into_blocks({repository_id, segment->get_id()}, runs, blocks);
  }
  retry_during_outage([&] { fill_blocks(blocks, nullptr); });
}

uint64_t EdgeCache::measure_cached_run(const SegmentAddress& segment, uint64_t offset,
                                       uint64_t max_bytes) {
  uint64_t begin = offset;
  while (begin > 0 && offset - begin < max_bytes) {
    const uint64_t index = (begin - 1) / kBlockBytes;
    const DiskCache::ByteSet cached = files_.get_cached_bytes(make_block_key(segment, index));
    const auto run = cached.find(static_cast<uint32_t>((begin - 1) % kBlockBytes));
    if (run == cached.end()) {
      break;
    }
    begin = (index * kBlockBytes) + run->lower();
  }
  return std::min(offset - begin, max_bytes);
}

bool EdgeCache::contains(const SegmentAddress& segment, SegmentRange range) {
  bool is_cached = true;
  visit_blocks(range, [&](uint64_t index, DiskCache::Interval part) {
    is_cached = is_cached && files_.has_range(make_block_key(segment, index), part);
  });
  return is_cached;
}

uint64_t EdgeCache::count_missing_bytes(replication::RepositoryId repository_id,
                                        std::span<const storage::EntryLocation> entries) {
  std::vector<BlockBytes> blocks;
  for (const auto& [segment, indexes] : collect_remote_entries(entries)) {
    split_into_blocks({repository_id, segment->get_id()}, list_runs(segment->get_table(), indexes),
                      blocks);
  }
  uint64_t byte_count = 0;
  for (const BlockBytes& block : blocks) {
    byte_count += length(block.bytes - files_.get_cached_bytes(block.key));
  }
  return byte_count;
}

void EdgeCache::erase_segment(const SegmentAddress& segment, uint64_t size_bytes) {
  visit_blocks({0, size_bytes}, [&](uint64_t index, DiskCache::Interval /*part*/) {
    files_.erase(make_block_key(segment, index));
  });
}

// A value follows its size, its checksum and the checksum of those two.
std::optional<Bytes> EdgeCache::find_value(const std::string& key) {
  Bytes header(kValueHeaderBytes, '\0');
  if (!read_blocks(key, 0, header)) {
    return std::nullopt;
  }
  Decoder decoder(header, "cached value");
  const auto size_bytes = decoder.read_fixed<uint64_t>();
  const auto checksum = decoder.read_fixed<uint64_t>();
  if (header != encode_value_header(size_bytes, checksum)) {
    return std::nullopt;
  }
  Bytes value(size_bytes, '\0');
  const bool is_intact =
      read_blocks(key, header.size(), value) && compute_checksum(value) == checksum;
  return is_intact ? std::optional(std::move(value)) : std::nullopt;
}

void EdgeCache::store_value(const std::string& key, ByteView value) {
  write_blocks(key, 0, encode_value_header(value.size(), compute_checksum(value)));
  write_blocks(key, kValueHeaderBytes, value);
}

std::shared_ptr<void> EdgeCache::delay_fills() {
  const std::scoped_lock lock(delay_mutex_);
  return {nullptr,
          [this, position = fill_delays_.insert(get_deadline_after(kMaxFillDelay))](void*) {
            const std::scoped_lock end_lock(delay_mutex_);
            fill_delays_.erase(position);
            delay_ended_.notify_all();
          }};
}

void EdgeCache::wait_for_delays() {
  std::unique_lock lock(delay_mutex_);
  if (fill_delays_.empty()) {
    return;
  }
  const Deadline deadline = *fill_delays_.rbegin();
  delay_ended_.wait_until(lock, deadline,
                          [&] { return fill_delays_.empty() || *fill_delays_.begin() > deadline; });
}

void EdgeCache::set_removal_listener(RemovalListener listener) {
  const std::scoped_lock lock(listener_mutex_);
  removal_listener_ = std::move(listener);
}

void EdgeCache::report_removed_segments(replication::RepositoryId repository_id,
                                        std::span<const storage::SegmentPointer> segments) {
  const std::scoped_lock lock(listener_mutex_);
  for (const storage::SegmentPointer& segment : segments) {
    if (removal_listener_ && segment->get_info().tail_offset > 0) {
      removal_listener_(repository_id, segment);
    }
  }
}

void EdgeCache::store(const SegmentAddress& segment, uint64_t offset, ByteView data) {
  write_blocks(make_key_prefix(segment), offset, data);
}

void EdgeCache::write_blocks(std::string_view prefix, uint64_t offset, ByteView data) {
  visit_blocks({offset, data.size()}, [&](uint64_t index, DiskCache::Interval part) {
    files_.write(make_block_key(prefix, index), part.lower(),
                 data.substr((index * kBlockBytes) + part.lower() - offset, length(part)));
  });
}

void EdgeCache::split_into_blocks(const SegmentAddress& segment,
                                  std::span<const SegmentRange> ranges,
                                  std::vector<BlockBytes>& blocks) {
  const size_t previous_count = blocks.size();
  for (const SegmentRange& range : ranges) {
    visit_blocks(range, [&](uint64_t index, DiskCache::Interval part) {
      if (blocks.size() == previous_count || blocks.back().index != index) {
        blocks.push_back({segment, index, make_block_key(segment, index)});
      }
      blocks.back().bytes += part;
    });
  }
}

// A batch claims its blocks only when it starts, and never waits while it holds one.
void EdgeCache::fill_blocks(std::vector<BlockBytes> blocks, const ValueVisitor& visit) {
  while (true) {
    std::vector<Batch> batches = group_missing_bytes(std::exchange(blocks, {}));
    if (batches.empty()) {
      return;
    }
    const BlockingScope blocking;
    if (peers_.is_remote()) {
      wait_for_delays();  // fill_batch() leaves out the bytes that have arrived meanwhile.
    }
    run_on_threads(batches.size(), kMaxParallelBatchCount, [&](size_t index) {
      std::vector<BlockBytes> deferred = fill_batch(std::move(batches[index]), visit);
      const std::scoped_lock lock(mutex_);
      std::ranges::move(deferred, std::back_inserter(blocks));
    });
    for (const BlockBytes& block : blocks) {
      block.other_fill.get();
    }
  }
}

std::vector<EdgeCache::Batch> EdgeCache::group_missing_bytes(std::vector<BlockBytes> blocks) {
  std::vector<Batch> batches;
  std::map<std::pair<storage::SegmentId, std::string>, size_t> open_batch_indexes;
  for (BlockBytes& block : blocks) {
    block.bytes -= files_.get_cached_bytes(block.key);
    if (block.bytes.empty()) {
      continue;
    }
    std::vector<Peer> sources = list_sources(block.key);
    const std::pair group(block.segment.id, sources.empty() ? "" : sources.front().name);
    const auto [entry, is_new] = open_batch_indexes.emplace(group, batches.size());
    if (is_new) {
      batches.push_back({std::move(sources)});
    }
    Batch& batch = batches[entry->second];
    batch.byte_count += length(block.bytes);
    batch.blocks.push_back(std::move(block));
    if (batch.byte_count >= kTargetBatchBytes) {
      open_batch_indexes.erase(entry);
    }
  }
  return batches;
}

std::vector<EdgeCache::BlockBytes> EdgeCache::fill_batch(Batch batch, const ValueVisitor& visit) {
  const SegmentAddress segment = batch.blocks.front().segment;
  std::vector<BlockBytes> claimed;
  std::vector<BlockBytes> deferred;
  std::promise<void> promise;
  const std::shared_future<void> fill = promise.get_future().share();
  std::exception_ptr outage;
  const absl::Cleanup release_claims = [&] {
    const std::scoped_lock lock(mutex_);
    for (const BlockBytes& block : claimed) {
      fills_.erase(block.key);
    }
    outage ? promise.set_exception(outage) : promise.set_value();
  };
  {
    const std::scoped_lock lock(mutex_);
    for (BlockBytes& block : batch.blocks) {
      const auto [entry, is_claimed] = fills_.emplace(block.key, fill);
      block.other_fill = entry->second;
      (is_claimed ? claimed : deferred).push_back(std::move(block));
    }
  }
  std::vector<SegmentRange> ranges;
  for (const BlockBytes& block : claimed) {
    for (const DiskCache::Interval& part : block.bytes - files_.get_cached_bytes(block.key)) {
      ranges.push_back({(block.index * kBlockBytes) + part.lower(), length(part)});
    }
  }
  const auto keep_value = [&](uint64_t offset, ByteView value) {
    store(segment, offset, value);
    if (visit) {
      visit(offset, value);
    }
  };
  try {
    // An edge that is not the owner may have the bytes from a push, a merge or the owner's absence.
    if (peers_.is_remote() &&
        (batch.sources.empty() || batch.sources.front().role == replication::Role::voter)) {
      ranges = copy_from_site(segment, std::move(ranges), keep_value);
    }
    download_ranges(segment, batch.sources, ranges, keep_value);
  } catch (const Error& error) {
    // The waiters share an outage, or they would meet its timeouts one after another. Any other
    // failure may concern only bytes that they do not need.
    outage = is_outage(error) ? std::current_exception() : nullptr;
    throw;
  }
  return deferred;
}

std::vector<SegmentRange> EdgeCache::copy_from_site(const SegmentAddress& segment,
                                                    std::vector<SegmentRange> ranges,
                                                    const ValueVisitor& visit) {
  for (const Peer& edge : peers_.list_site_edges()) {
    std::vector<SegmentRange> missing;
    for (size_t begin = 0; begin < ranges.size(); begin += kMaxListedRangeCount) {
      const auto listed =
          std::span(ranges).subspan(begin, std::min(ranges.size() - begin, kMaxListedRangeCount));
      const std::string target =
          fmt::format("{}&{}=1", make_range_list_target(segment.repository_id, segment.id, listed),
                      kCachedOnlyParameter);
      Bytes body;
      std::vector<ByteView> values(listed.size());
      try {
        if (!peers_.is_suspected(edge)) {
          body =
              peers_.send(edge, peers_.make_request(edge, "GET", target, kCachedOnlyTimeouts)).body;
          values = split_range_values(body, listed);
        }
      } catch (const Error& error) {
        spdlog::debug("cannot copy cached bytes from {}: {}", edge.name, error.what());
      }
      for (size_t index = 0; index < listed.size(); ++index) {
        if (values[index].size() == listed[index].length) {
          bytes_from_edges_.Increment(static_cast<double>(values[index].size()));
          visit(listed[index].offset, values[index]);
        } else {
          missing.push_back(listed[index]);
        }
      }
    }
    ranges = std::move(missing);
  }
  return ranges;
}

void EdgeCache::download_ranges(const SegmentAddress& segment, const std::vector<Peer>& sources,
                                std::span<const SegmentRange> ranges, const ValueVisitor& visit) {
  while (!ranges.empty()) {
    const auto listed = ranges.first(std::min(ranges.size(), kMaxListedRangeCount));
    ranges = ranges.subspan(listed.size());
    const std::string target = make_range_list_target(segment.repository_id, segment.id, listed);
    Bytes body;
    std::vector<ByteView> values;
    const auto download = [&](const Peer& peer, const PeerTimeouts& timeouts) {
      body = peers_.send(peer, peers_.make_request(peer, "GET", target, timeouts)).body;
      (peer.role == replication::Role::edge ? bytes_from_edges_ : bytes_from_voters_)
          .Increment(static_cast<double>(body.size()));
      values = split_range_values(body, listed);
    };
    peers_.try_peers(sources, fmt::format("bytes of segment {}", segment.id), download);
    for (size_t index = 0; index < listed.size(); ++index) {
      visit(listed[index].offset, values[index]);
    }
  }
}

std::vector<Peer> EdgeCache::list_sources(const std::string& block_key) const {
  return peers_.list_sources(compute_checksum(block_key));
}

}  // namespace weir::server
