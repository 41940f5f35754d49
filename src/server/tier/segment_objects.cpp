#include "server/tier/segment_objects.h"

#include <absl/strings/str_split.h>

#include "util/text.h"

namespace weir::server {

std::vector<std::string> list_key_prefixes(const replication::State& state, uint64_t first_round) {
  const proto::Tier tier = replication::get_tier(state);
  std::vector<std::string> key_prefixes;
  for (const proto::EarlierClusterId& earlier : tier.earlier_cluster_ids()) {
    if (first_round < earlier.end_round()) {
      key_prefixes.push_back(encode_hex(earlier.cluster_id()) + "/");
    }
  }
  key_prefixes.push_back(encode_hex(tier.settings().cluster_id()) + "/");
  return key_prefixes;
}

std::string make_segment_key_prefix(std::string_view key_prefix,
                                    replication::RepositoryId repository_id, ByteView segment_id) {
  return fmt::format("{}{}/{}.", key_prefix, repository_id, encode_hex(segment_id));
}

std::string make_object_key(const replication::State& state, const proto::Upload& upload) {
  return make_segment_key_prefix(list_key_prefixes(state, upload.round()).front(),
                                 upload.repository_id(), upload.segment_id()) +
         std::to_string(upload.round());
}

std::optional<proto::Upload> parse_object_key(const replication::State& state,
                                              std::string_view key) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(key), absl::ByAnyChar("/."));
  const auto segment_id =
      parts.size() == 4 ? storage::SegmentId::try_parse_hex(parts[2]) : std::nullopt;
  if (!segment_id) {
    return std::nullopt;
  }
  proto::Upload upload;
  upload.set_repository_id(parse_unsigned(parts[1]).value_or(0));
  upload.set_segment_id(Bytes(segment_id->get_bytes()));
  upload.set_round(parse_unsigned(parts[3]).value_or(0));
  return make_object_key(state, upload) == key ? std::optional(upload) : std::nullopt;
}

size_t CheckedSegmentSource::read(MutableByteView buffer) {
  while (block_offset_ == block_.size() && !has_read_table_) {
    read_next_block();
  }
  const size_t length = block_.copy(buffer.data(), buffer.size(), block_offset_);
  block_offset_ += length;
  return length;
}

void CheckedSegmentSource::read_next_block() {
  const storage::EntryTable& table = segment_.get_table();
  const auto skip_to_start = [&](uint64_t block_start) {
    block_offset_ = start_offset_ - std::min(start_offset_, block_start);
  };
  while (remaining_.get_count() > 0) {
    const storage::EntryRange range = table.take_block(remaining_);
    remaining_.begin = range.end;
    if (table.get_offset(range.begin) + table.get_stored_size(range) > start_offset_) {
      block_.resize(table.get_stored_size(range));
      segment_.read_entries(range, block_);
      skip_to_start(table.get_offset(range.begin));
      return;
    }
  }
  block_.clear();
  MemorySink sink(block_);
  table.write(sink);
  has_read_table_ = true;
  skip_to_start(table.get_info().table_offset);
}

bool is_object_intact(Bucket& bucket, const std::string& key, const storage::EntryTable& table,
                      absl::FunctionRef<void(uint64_t)> on_progress) {
  const storage::SegmentInfo& info = table.get_info();
  std::unique_ptr<Source> object;
  try {
    object = bucket.open_object(key, 0, info.size + 1);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
    return false;
  }
  Bytes block;
  const auto read_block = [&](uint64_t size) {
    block.resize(size);
    block.resize(read_fully(*object, block));
    on_progress(block.size());
    return block.size() == size;
  };
  for (storage::EntryRange remaining{0, info.history.end}; remaining.get_count() > 0;) {
    const storage::EntryRange range = table.take_block(remaining);
    if (!read_block(table.get_stored_size(range)) || !table.is_intact(range, block)) {
      return false;
    }
    remaining.begin = range.end;
  }
  bool is_same = true;
  CallbackSink comparer([&](ByteView expected) {
    is_same = is_same && read_block(expected.size()) && block == expected;
  });
  table.write(comparer);
  return is_same && !read_block(1);
}

}  // namespace weir::server
