#include "storage/segment/segment.h"

#include <spdlog/spdlog.h>

#include "util/codec.h"
#include "util/error.h"
#include "util/outage.h"

namespace weir::storage {
namespace {

constexpr uint32_t kMinBlockChecksumEntryCount = 256;
// A table with fewer entries would leave most of its two pages empty.
constexpr uint32_t kMinPagedEntryCount = 128;

// A source has answered with wrong bytes, and none with intact ones.
class DamagedCopyError final : public Error {
 public:
  explicit DamagedCopyError(const Error& error) : Error(error) {}
};

// Whether a read failed for its own bytes, and not because its sources are unavailable.
bool is_damage(const Error& error) {
  return error.get_code() == ErrorCode::corruption ||
         dynamic_cast<const DamagedCopyError*>(&error) != nullptr;
}

uint32_t allocate_segment_number() {
  static std::atomic<uint32_t> next_number = 0;
  return next_number++;
}

uint64_t allocate_file_key(SegmentPart part) {
  static std::atomic<uint64_t> next_number = 0;
  return (next_number++ << 1) | static_cast<uint64_t>(part);
}

}  // namespace

Path SegmentEnvironment::get_path(const SegmentId& id, SegmentPart part) const {
  return directory / (id.to_hex() + (part == SegmentPart::whole ? ".segment" : ".tail"));
}

Segment::Segment(std::shared_ptr<const SegmentEnvironment> environment, EntryTable table, Path path,
                 SegmentPart part)
    : environment_(std::move(environment)),
      table_(std::move(table)),
      number_(allocate_segment_number()),
      path_(std::move(path)),
      file_key_(allocate_file_key(part)) {
  // The chunk index opens a segment of chunks on demand, and bounds the open ones.
  if (get_info().entry_count - table_.get_chunk_count() >= kMinPagedEntryCount) {
    table_.page_out(std::bind_front(&Segment::read_table_range, this), get_caches().table_pages);
  }
}

Segment::~Segment() {
  get_caches().open_files.erase(file_key_);
  if (is_removed_ || !is_durable()) {
    std::error_code ignored;
    std::filesystem::remove(path_, ignored);
  }
}

void Segment::read_entries(EntryRange range, MutableByteView buffer) const {
  read_checked(range, buffer,
               environment_->find_duplicates ? DuplicateUse::allowed : DuplicateUse::forbidden);
}

void Segment::read_checked(EntryRange range, MutableByteView buffer,
                           DuplicateUse duplicate_use) const {
  if (buffer.empty()) {
    return;
  }
  const auto read_other_copy = [&] {
    try {
      read_remote(range, buffer, duplicate_use);
    } catch (const Error& error) {
      if (duplicate_use == DuplicateUse::forbidden || !try_read_duplicates(range, buffer)) {
        throw;
      }
    }
  };
  if (!is_local(range.begin)) {
    read_other_copy();
    return;
  }
  read_with_repair(
      table_.get_offset(range.begin), buffer,
      [&] { return is_intact(range, {buffer.data(), buffer.size()}); }, read_other_copy);
}

bool Segment::try_read_duplicates(EntryRange range, MutableByteView buffer) const {
  if (is_local(range.begin)) {
    try_read_local(table_.get_offset(range.begin), buffer);
  }
  for (EntryIndex index = range.begin; index < range.end; ++index) {
    const MutableByteView entry =
        buffer.subspan(table_.get_stored_size({range.begin, index}), table_.get_stored_size(index));
    if (!is_intact({index, index + 1}, {entry.data(), entry.size()}) &&
        !try_read_duplicate(index, entry)) {
      return false;
    }
  }
  return true;
}

bool Segment::try_read_duplicate(EntryIndex index, MutableByteView buffer) const {
  const auto try_read = [&](const Segment& other, EntryIndex other_index) {
    const auto read = [&] {
      other.read_checked({other_index, other_index + 1}, buffer, DuplicateUse::forbidden);
    };
    return &other != this && other.table_.get_stored_size(other_index) == buffer.size() &&
           other.table_.get_entry(other_index).checksum == table_.get_entry(index).checksum &&
           run_unless_unreadable(read);
  };
  bool is_read = false;
  skip_if_unreadable([&] { is_read = environment_->find_duplicates(*this, index, try_read); });
  return is_read;
}

void Segment::read_table_range(uint64_t offset, MutableByteView buffer,
                               absl::FunctionRef<bool()> is_intact) const {
  read_with_repair(offset, buffer, is_intact, [&] {
    get_remote_reader(offset, buffer.size()).read_range(get_id(), offset, buffer, is_intact);
  });
}

void Segment::read_with_repair(uint64_t offset, MutableByteView buffer,
                               absl::FunctionRef<bool()> is_intact,
                               absl::FunctionRef<void()> read_other_copy) const {
  const LocalRead result = try_read_local(offset, buffer);
  if (result == LocalRead::complete && is_intact()) {
    return;
  }
  if (result == LocalRead::failed) {
    read_other_copy();
    return;
  }
  report_damage(offset, buffer.size());
  try {
    read_other_copy();
  } catch (const Error&) {
    environment_->damaged->add(get_id());
    throw;
  }
  repair_range(offset, {buffer.data(), buffer.size()});
}

Bytes Segment::read_entry(EntryIndex index) const {
  Bytes bytes(table_.get_stored_size(index), '\0');
  read_entries({index, index + 1}, bytes);
  return bytes;
}

void Segment::read_blocks(EntryRange range,
                          absl::FunctionRef<void(EntryRange, ByteView)> visit) const {
  std::unique_ptr<char[]> buffer;  // Unlike Bytes, it is not zeroed first.
  uint64_t capacity = 0;
  while (range.begin < range.end) {
    const EntryRange block = table_.take_block(range);
    const uint64_t size = table_.get_stored_size(block);
    if (size > capacity) {
      buffer = std::make_unique_for_overwrite<char[]>(size);
      capacity = size;
    }
    read_entries(block, {buffer.get(), size});
    visit(block, {buffer.get(), size});
    range.begin = block.end;
  }
}

void Segment::read_each_entry(EntryRange range,
                              absl::FunctionRef<void(EntryIndex, ByteView)> visit) const {
  read_blocks(range, [&](EntryRange block, ByteView bytes) {
    for (EntryIndex index = block.begin; index < block.end; ++index) {
      visit(index, table_.slice_entry(block, bytes, index));
    }
  });
}

void Segment::salvage_entries(EntryRange range, MutableByteView buffer,
                              absl::FunctionRef<void(EntryIndex, const Error&)> on_lost) const {
  try {
    read_entries(range, buffer);
    return;
  } catch (const Error& error) {
    if (!is_local(range.begin) && !is_damage(error)) {
      throw;
    }
    if (range.get_count() == 1) {
      std::ranges::fill(buffer, '\0');
      on_lost(range.begin, error);
      return;
    }
  }
  const EntryIndex middle = range.begin + (range.get_count() / 2);
  const uint64_t first_size = table_.get_stored_size({range.begin, middle});
  salvage_entries({range.begin, middle}, buffer.first(first_size), on_lost);
  salvage_entries({middle, range.end}, buffer.subspan(first_size), on_lost);
}

void Segment::check_durable_copy(EntryRange range) const {
  Bytes bytes(table_.get_stored_size(range), '\0');
  if (is_local(range.begin)) {
    read_checked(range, bytes, DuplicateUse::forbidden);
    return;
  }
  const uint64_t offset = table_.get_offset(range.begin);
  get_remote_reader(offset, bytes.size()).read_durable_range(get_id(), offset, bytes, [&] {
    return is_intact(range, bytes);
  });
}

void Segment::read_local_range(uint64_t offset, MutableByteView buffer) const {
  if (offset > get_info().size || buffer.size() > get_info().size - offset) {
    throw Error(ErrorCode::invalid_input, "segment {} has {} bytes: cannot read {} at offset {}",
                get_id(), get_info().size, buffer.size(), offset);
  }
  const LocalFile local = open_local_file();
  if (offset < local.start_offset) {
    throw Error(ErrorCode::not_found, "this node holds only the tail of segment {}", get_id());
  }
  local.file->read_at(offset - local.start_offset, buffer);
}

void Segment::write_part(SegmentPart part, Sink& output) const {
  read_blocks(get_entry_range(part), [&](EntryRange, ByteView bytes) { output.write(bytes); });
  table_.write(output);
}

bool Segment::write_intact_entries(SegmentPart part, Sink& output) const {
  bool is_complete = true;
  Bytes buffer;
  for (EntryRange rest = get_entry_range(part); rest.get_count() > 0;) {
    const EntryRange block = table_.take_block(rest);
    buffer.resize(table_.get_stored_size(block));
    salvage_entries(block, buffer, [&](EntryIndex, const Error&) { is_complete = false; });
    output.write(buffer);
    rest.begin = block.end;
  }
  table_.write(output);
  return is_complete;
}

void Segment::make_durable() {
  open_local_file().file->sync();
  {
    const std::scoped_lock lock(path_mutex_);
    if (!is_durable()) {
      const Path final_path = environment_->get_path(get_id(), get_local_part());
      publish_file(path_, final_path);
      path_ = final_path;
    }
  }
  sync_directory(environment_->directory);
}

bool Segment::is_synced() const {
  const std::scoped_lock lock(path_mutex_);
  return is_durable();
}

bool Segment::is_fully_stored() const {
  return get_local_part() == SegmentPart::whole && !environment_->damaged->contains(get_id()) &&
         is_synced();
}

void Segment::scrub(absl::FunctionRef<void(uint64_t)> on_progress) const {
  // A cached descriptor would hide that the file was deleted or replaced.
  get_caches().open_files.erase(file_key_);
  std::optional<Error> loss;
  Bytes buffer;
  for (EntryRange rest = get_entry_range(get_local_part()); rest.get_count() > 0;) {
    const EntryRange block = table_.take_block(rest);
    buffer.resize(table_.get_stored_size(block));
    salvage_entries(block, buffer, [&](EntryIndex, const Error& error) {
      if (!is_damage(error)) {
        throw error;  // No other entry could be repaired either.
      }
      loss = error;
    });
    on_progress(buffer.size());
    // Entries that were evicted meanwhile would be read from the object store, into its caches.
    rest.begin = std::max(block.end, get_entry_range(get_local_part()).begin);
  }
  scrub_table();
  on_progress(get_info().size - get_info().table_offset);
  if (loss) {
    throw Error(*loss);
  }
}

void Segment::scrub_table() const {
  uint64_t offset = get_info().table_offset;
  Bytes local_bytes;
  CallbackSink comparer([&](ByteView expected) {
    local_bytes.resize(expected.size());
    const LocalRead result = try_read_local(offset, local_bytes);
    if (result == LocalRead::damaged ||
        (result == LocalRead::complete && local_bytes != expected)) {
      report_damage(offset, expected.size());
      repair_range(offset, expected);
    }
    offset += expected.size();
  });
  table_.write(comparer);
}

void Segment::replace_file(const Path& staged_path, SegmentPart part, bool is_complete) {
  const Path final_path = environment_->get_path(get_id(), part);
  if (!is_complete) {
    environment_->damaged->add_durably(get_id());
  }
  Path previous_path;
  {
    const std::scoped_lock lock(path_mutex_);
    publish_file(staged_path, final_path);
    previous_path = std::exchange(path_, final_path);
    get_caches().open_files.erase(file_key_.exchange(allocate_file_key(part)));
  }
  sync_directory(environment_->directory);
  if (is_complete) {
    environment_->damaged->remove(get_id());
  }
  if (previous_path != final_path) {
    std::filesystem::remove(previous_path);
  }
}

bool Segment::is_durable() const {
  return path_ == environment_->get_path(get_id(), get_local_part());
}

EntryRange Segment::get_entry_range(SegmentPart part) const {
  return {part == SegmentPart::whole ? 0 : get_info().history.begin, get_info().history.end};
}

Segment::LocalFile Segment::open_local_file() const {
  uint64_t key = file_key_;
  std::shared_ptr<const File> file = get_caches().open_files.find(key);
  if (!file) {
    const std::scoped_lock lock(path_mutex_);
    key = file_key_;
    file = std::make_shared<File>(File::open(path_, OpenMode::read));
    get_caches().open_files.insert(key, file, StorageCaches::kOpenFileCost);
  }
  return {std::move(file), get_info().get_start_offset(static_cast<SegmentPart>(key & 1))};
}

// Every clone reads the same blocks of small entries. One checksum of a block that has passed the
// entries' own checks proves the same, in a sixth of the time (journal/cold-clone.md).
bool Segment::is_intact(EntryRange range, ByteView stored_bytes) const {
  if (range.get_count() < kMinBlockChecksumEntryCount) {
    return table_.is_intact(range, stored_bytes);
  }
  const std::pair key(get_cache_key(range.begin), range.end);
  const uint64_t checksum = compute_checksum(stored_bytes);
  if (const auto known = get_caches().block_checksums.find(key); known && *known == checksum) {
    return true;
  }
  if (!table_.is_intact(range, stored_bytes)) {
    return false;
  }
  get_caches().block_checksums.insert(key, std::make_shared<uint64_t>(checksum), 0);
  return true;
}

Segment::LocalRead Segment::try_read_local(uint64_t offset, MutableByteView buffer) const {
  std::optional<LocalFile> local;
  try {
    local = open_local_file();
    if (offset < local->start_offset) {
      return LocalRead::failed;  // It has just been evicted.
    }
    local->file->read_at(offset - local->start_offset, buffer);
    return LocalRead::complete;
  } catch (const Error& error) {
    spdlog::warn("segment {}: {}", get_id(), error.what());
  }
  std::error_code error;
  const std::scoped_lock lock(path_mutex_);
  const bool is_absent = !std::filesystem::exists(path_, error) && !error;
  return local || is_absent ? LocalRead::damaged : LocalRead::failed;
}

void Segment::report_damage(uint64_t offset, uint64_t size) const {
  ++get_caches().damaged_read_count;
  spdlog::warn("segment {}: {} bytes at offset {} are damaged", get_id(), size, offset);
}

RemoteRangeReader& Segment::get_remote_reader(uint64_t offset, uint64_t size) const {
  if (!environment_->remote_reader) {
    throw Error(ErrorCode::corruption,
                "segment {}: {} bytes at offset {} are damaged or absent, and there is no peer",
                get_id(), size, offset);
  }
  return *environment_->remote_reader;
}

void Segment::read_remote(EntryRange range, MutableByteView buffer,
                          DuplicateUse duplicate_use) const {
  const uint64_t offset = table_.get_offset(range.begin);
  RemoteRangeReader& reader = get_remote_reader(offset, buffer.size());
  bool has_damaged_copy = false;
  const auto check_copy = [&] {
    const bool is_copy_intact = is_intact(range, {buffer.data(), buffer.size()});
    has_damaged_copy |= !is_copy_intact;
    return is_copy_intact;
  };
  try {
    retry_during_outage([&] { reader.read_range(get_id(), offset, buffer, check_copy); });
  } catch (const Error& error) {
    if (!has_damaged_copy) {
      throw;
    }
    if (range.get_count() == 1) {
      throw DamagedCopyError(error);
    }
    // Every copy may be damaged in a different entry.
    const EntryIndex middle = range.begin + (range.get_count() / 2);
    const uint64_t first_size = table_.get_stored_size({range.begin, middle});
    read_checked({range.begin, middle}, buffer.first(first_size), duplicate_use);
    read_checked({middle, range.end}, buffer.subspan(first_size), duplicate_use);
  }
}

// A repair that fails is not an error: the caller has intact bytes, and the next read tries again.
// A deleted file is created again with holes, and counts as damaged until it is replaced.
void Segment::repair_range(uint64_t offset, ByteView intact_bytes) const {
  try {
    const std::scoped_lock lock(path_mutex_);
    if (offset < get_info().get_start_offset(get_local_part())) {
      return;  // It has just been evicted.
    }
    const File file = File::open(path_, OpenMode::write_or_create);
    if (file.get_size() < get_info().size - get_info().get_start_offset(get_local_part())) {
      environment_->damaged->add(get_id());
    }
    file.write_at(offset - get_info().get_start_offset(get_local_part()), intact_bytes);
    get_caches().open_files.erase(file_key_);
    ++get_caches().repaired_range_count;
  } catch (const Error& error) {
    environment_->damaged->add(get_id());
    spdlog::warn("segment {}: cannot repair: {}", get_id(), error.what());
  }
}

}  // namespace weir::storage
