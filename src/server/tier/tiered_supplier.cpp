#include "server/tier/tiered_supplier.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "server/tier/segment_objects.h"

namespace weir::server {
namespace {

using replication::RepositoryId;
using storage::SegmentId;

// Returns the entries that overlap the bytes [begin, end), which are below the table.
storage::EntryRange find_covering_entries(const storage::EntryTable& table, uint64_t begin,
                                          uint64_t end) {
  const auto indexes = std::views::iota(storage::EntryIndex{0}, table.get_info().history.end);
  const auto count_starts_below = [&](uint64_t offset) {
    const auto starts_below = [&](storage::EntryIndex index) {
      return table.get_offset(index) < offset;
    };
    return static_cast<storage::EntryIndex>(std::ranges::partition_point(indexes, starts_below) -
                                            indexes.begin());
  };
  return {count_starts_below(begin + 1) - 1, count_starts_below(end)};
}

}  // namespace

class TieredSupplier::RangeReader final : public storage::RemoteRangeReader {
 public:
  RangeReader(TieredSupplier& supplier, RepositoryId repository_id)
      : supplier_(supplier),
        repository_id_(repository_id),
        peers_(supplier.peers_.make_range_reader(repository_id)) {}

  void read_range(const SegmentId& id, uint64_t offset, MutableByteView buffer,
                  absl::FunctionRef<bool()> is_intact) override {
    supplier_.read_store_or_peers(
        repository_id_, id,
        [&](const std::string& key, const proto::OffloadedSegment& record) {
          supplier_.reader_.read_range(key, record.size_bytes(), offset, buffer, is_intact);
        },
        [&] { peers_->read_range(id, offset, buffer, is_intact); });
  }

  void read_durable_range(const SegmentId& id, uint64_t offset, MutableByteView buffer,
                          absl::FunctionRef<bool()> is_intact) override {
    const auto read_store = [&](const std::string& key, const proto::OffloadedSegment& /*record*/) {
      if (!supplier_.reader_.try_read_uncached(key, offset, buffer, is_intact)) {
        throw Error(ErrorCode::corruption, "object {} has wrong bytes at offset {}", key, offset);
      }
    };
    if (!supplier_.try_read_store(*supplier_.log_.get_state(), repository_id_, id, read_store)) {
      peers_->read_range(id, offset, buffer, is_intact);
    }
  }

 private:
  TieredSupplier& supplier_;
  const RepositoryId repository_id_;
  const std::shared_ptr<storage::RemoteRangeReader> peers_;
};

storage::SegmentPointer TieredSupplier::fetch_segment(RepositoryId repository_id,
                                                      storage::SegmentStore& store,
                                                      const SegmentId& id,
                                                      storage::SegmentPart part) {
  storage::SegmentPointer segment;
  const auto read_store = [&](const std::string& key, const proto::OffloadedSegment& record) {
    const uint64_t offset = part == storage::SegmentPart::tail ? record.tail_offset() : 0;
    segment =
        store.install(id, part, *bucket_.open_object(key, offset, record.size_bytes() - offset));
  };
  try {
    read_store_or_peers(repository_id, id, read_store,
                        [&] { segment = peers_.fetch_segment(repository_id, store, id, part); });
    return segment;
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) {
      throw;
    }
    segment = try_fetch_unrecorded_object(repository_id, store, id);
    if (segment) {
      return segment;
    }
    segment = store.find_segment(id);
    if (error.get_code() != ErrorCode::corruption || !segment) {
      throw;
    }
  }
  // No source has all of it, but each entry may be intact in some cache.
  CheckedSegmentSource entries(*segment);
  return store.install(id, storage::SegmentPart::whole, entries);
}

storage::SegmentPointer TieredSupplier::try_fetch_unrecorded_object(RepositoryId repository_id,
                                                                    storage::SegmentStore& store,
                                                                    const SegmentId& id) {
  const replication::StatePtr state = log_.get_state();
  if (replication::get_tier(*state).round() == 0) {
    return nullptr;
  }
  const auto record = replication::find_offloaded_segment(*state, repository_id, id.get_bytes());
  const std::string recorded_key = record ? make_object_key(*state, record->upload()) : "";
  const auto try_request = [](absl::FunctionRef<void()> request) {
    try {
      request();
    } catch (const Error& error) {
      spdlog::debug("the search for an unrecorded object failed: {}", error.what());
    }
  };
  std::vector<std::string> keys;
  try_request([&] {
    for (const std::string& key_prefix : list_key_prefixes(*state)) {
      bucket_.list_objects(make_segment_key_prefix(key_prefix, repository_id, id.get_bytes()),
                           [&](std::string_view key) { keys.emplace_back(key); });
    }
  });
  std::erase(keys, recorded_key);
  storage::SegmentPointer segment;
  for (size_t index = 0; index < keys.size() && !segment; ++index) {
    try_request([&] {
      segment = store.install(id, storage::SegmentPart::whole,
                              *bucket_.open_object(keys[index], 0, Bucket::kMaxObjectBytes));
    });
  }
  return segment;
}

std::shared_ptr<storage::RemoteRangeReader> TieredSupplier::make_range_reader(
    RepositoryId repository_id) {
  return std::make_shared<RangeReader>(*this, repository_id);
}

Bytes TieredSupplier::read_range_for_peer(RepositoryId repository_id, storage::SegmentStore& store,
                                          const SegmentId& id, uint64_t offset, uint64_t length) {
  try {
    return store.read_unchecked_range(id, offset, length);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found ||
        !find_offloaded_segment(*log_.get_state(), repository_id, id.get_bytes())) {
      throw;
    }
  }
  storage::SegmentPointer segment = store.find_segment(id);
  if (!segment) {
    segment = fetch_segment(repository_id, store, id, storage::SegmentPart::tail);
  }
  return read_evicted_range(repository_id, *segment, offset, length);
}

Bytes TieredSupplier::read_evicted_range(RepositoryId repository_id,
                                         const storage::Segment& segment, uint64_t offset,
                                         uint64_t length) {
  const storage::EntryTable& table = segment.get_table();
  const storage::SegmentInfo& info = table.get_info();
  const uint64_t end = std::min(offset + length, info.size);
  const uint64_t evicted_end = std::min(end, info.tail_offset);
  if (offset >= evicted_end) {
    Bytes bytes(end - std::min(offset, end), '\0');
    segment.read_local_range(std::min(offset, end), bytes);
    return bytes;
  }
  // The check keeps wrong bytes from being served out of the cache again and again.
  const storage::EntryRange entries = find_covering_entries(table, offset, evicted_end);
  const uint64_t start = table.get_offset(entries.begin);
  Bytes bytes(table.get_stored_size(entries), '\0');
  const auto read_store = [&](const std::string& key, const proto::OffloadedSegment& /*record*/) {
    reader_.read_range(key, info.size, start, bytes,
                       [&] { return table.is_intact(entries, bytes); });
  };
  if (!try_read_store(*log_.get_state(), repository_id, info.id, read_store)) {
    throw Error(ErrorCode::not_found, "this node holds only the tail of segment {}", info.id);
  }
  bytes.erase(0, offset - start);
  bytes.resize(end - offset);
  if (evicted_end < end) {
    segment.read_local_range(evicted_end, MutableByteView(bytes).subspan(evicted_end - offset));
  }
  return bytes;
}

std::vector<proto::Upload> TieredSupplier::take_suspect_uploads() {
  const std::scoped_lock lock(mutex_);
  std::vector<proto::Upload> uploads;
  for (const Bytes& encoded : std::exchange(suspect_uploads_, {})) {
    uploads.push_back(parse_message<proto::Upload>(encoded));
  }
  return uploads;
}

bool TieredSupplier::try_read_store(const replication::State& state, RepositoryId repository_id,
                                    const SegmentId& id, StoreRead read_store) {
  const auto record = replication::find_offloaded_segment(state, repository_id, id.get_bytes());
  if (!record) {
    return false;
  }
  try {
    read_store(make_object_key(state, record->upload()), *record);
    return true;
  } catch (const Error& error) {
    const bool is_cut = dynamic_cast<const CutResponseError*>(&error) != nullptr;
    if (!is_cut && error.get_code() != ErrorCode::corruption &&
        error.get_code() != ErrorCode::not_found) {
      throw;
    }
    const std::scoped_lock lock(mutex_);
    suspect_uploads_.insert(record->upload().SerializeAsString());
    if (is_cut && record->status() != proto::OffloadedSegment::DAMAGED) {
      throw;  // It is an outage until a scrub has shown that waiting does not help.
    }
    throw Error(ErrorCode::corruption, "segment {} is damaged in the object store: {}", id,
                error.what());
  }
}

void TieredSupplier::read_store_or_peers(RepositoryId repository_id, const SegmentId& id,
                                         StoreRead read_store,
                                         absl::FunctionRef<void()> read_peers) {
  std::optional<Error> store_error;
  try {
    if (try_read_store(*log_.get_state(), repository_id, id, read_store)) {
      return;
    }
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) {
      throw;
    }
    store_error = error;
  }
  try {
    read_peers();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) {
      throw;
    }
    if (store_error) {
      throw Error(*store_error);
    }
    // The peers may have evicted the segment after an upload that this node has not applied yet.
    if (!try_read_store(*log_.read_current_state(), repository_id, id, read_store)) {
      throw;
    }
  }
}

}  // namespace weir::server
