#include "storage/segment/segment_store.h"

#include <spdlog/spdlog.h>

#include "platform/threads.h"
#include "storage/segment/entry_check.h"
#include "storage/segment/suffix_replacement.h"
#include "util/error.h"

namespace weir::storage {
namespace {

constexpr std::string_view kStagedPrefix = "staged-";
constexpr size_t kSegmentsPerThread = 8;
constexpr size_t kMinPruneThreshold = 1024;

void check_entries(const File& file, const EntryTable& table, SegmentPart part) {
  if (const std::vector<EntryIndex> indexes = find_damaged_entries(file, table, part);
      !indexes.empty()) {
    throw Error(ErrorCode::corruption, "segment {}: the {} bytes at offset {} are damaged",
                table.get_info().id, table.get_stored_size(indexes.front()),
                table.get_offset(indexes.front()));
  }
}

// Returns whether the blob bytes at `whole_path` are intact too.
bool overwrite_tail(const Path& whole_path, const Path& tail_path, const EntryTable& table) {
  replace_file_suffix(whole_path, table.get_info().tail_offset, [&](Sink& output) {
    File tail = File::open(tail_path, OpenMode::read);
    copy_stream(tail, output);
  });
  try {
    check_entries(File::open(whole_path, OpenMode::read), table, SegmentPart::whole);
    return true;
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
    return false;
  }
}

}  // namespace

StagedSegmentFile::StagedSegmentFile(const Path& directory)
    : file_(File::create_unique(directory, kStagedPrefix)) {}

StagedSegmentFile::~StagedSegmentFile() {
  if (!is_released_) {
    std::error_code ignored;
    std::filesystem::remove(file_.get_path(), ignored);
  }
}

void StagedSegmentFile::write(ByteView data) {
  file_.write(data);
  writeback_.add_written_bytes(file_, data.size());
}

Path StagedSegmentFile::release() {
  is_released_ = true;
  return file_.get_path();
}

SegmentStore::SegmentStore(const Path& directory, git::HashAlgorithm algorithm,
                           std::shared_ptr<StorageCaches> caches,
                           std::shared_ptr<RemoteRangeReader> remote_reader,
                           DuplicateFinder find_duplicates)
    : algorithm_(algorithm),
      table_copies_(directory),
      environment_(std::make_shared<SegmentEnvironment>(SegmentEnvironment{
          directory, std::move(caches),
          remote_reader ? table_copies_.wrap_reader(std::move(remote_reader)) : nullptr,
          std::move(find_duplicates)})) {
  create_directories_durably(directory);
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    if (file.path().filename().string().starts_with(kStagedPrefix)) {
      std::filesystem::remove(file.path());
    }
    environment_->damaged->load_marker(file.path());
  }
  // A reader may have found damage in a staged or removed file.
  for (const SegmentId& id : environment_->damaged->list_ids()) {
    if (!exists(get_path(id, SegmentPart::whole)) && !exists(get_path(id, SegmentPart::tail))) {
      environment_->damaged->remove(id);
    }
  }
}

std::vector<StoredSegment> SegmentStore::list_segments() const {
  absl::flat_hash_map<SegmentId, SegmentPart> parts;
  for (const auto& file : std::filesystem::directory_iterator(get_directory())) {
    const std::optional<SegmentId> id = SegmentId::try_parse_hex(file.path().stem().string());
    if (id && Path(file.path()) == environment_->get_path(*id, SegmentPart::whole)) {
      parts[*id] = SegmentPart::whole;
    } else if (id && Path(file.path()) == environment_->get_path(*id, SegmentPart::tail)) {
      parts.try_emplace(*id, SegmentPart::tail);
    }
  }
  std::vector<StoredSegment> segments;
  segments.reserve(parts.size());
  for (const auto& [id, part] : parts) {
    segments.push_back({id, part});
  }
  return segments;
}

SegmentPointer SegmentStore::find_segment(const SegmentId& id) {
  if (SegmentPointer segment = find_open_segment(id)) {
    return segment;
  }
  const std::scoped_lock lock(get_file_mutex(id));
  if (is_being_removed(id)) {
    return find_open_segment(id);
  }
  for (const SegmentPart part : {SegmentPart::whole, SegmentPart::tail}) {
    const Path path = environment_->get_path(id, part);
    if (const std::optional<File> file = File::open_if_exists(path, OpenMode::read)) {
      return register_segment(std::make_shared<Segment>(
          environment_, read_or_restore_table(*file, id, part), path, part));
    }
  }
  return nullptr;
}

std::vector<SegmentPointer> SegmentStore::find_segments(std::span<const SegmentId> ids) {
  std::vector<SegmentPointer> segments(ids.size());
  // Starting a thread costs more than opening a few small segments.
  const size_t thread_count = std::min(get_core_count(), 1 + (ids.size() / kSegmentsPerThread));
  run_on_threads(ids.size(), thread_count, [&](size_t index) {
    try {
      segments[index] = find_segment(ids[index]);
    } catch (const Error& error) {
      spdlog::warn("cannot open segment {}: {}", ids[index], error.what());
    }
  });
  return segments;
}

SegmentPointer SegmentStore::install(const SegmentId& id, SegmentPart part, Source& input,
                                     bool allows_damaged_entries) {
  StagedSegmentFile staged(get_directory());
  copy_stream(input, staged);
  EntryTable table = read_table(staged.get_file(), id, part);
  if (!allows_damaged_entries) {
    check_entries(staged.get_file(), table, part);
  }
  const bool is_damaged_tail = allows_damaged_entries && part == SegmentPart::tail &&
                               !find_damaged_entries(staged.get_file(), table, part).empty();
  staged.get_file().sync();

  const std::scoped_lock lock(get_file_mutex(id));
  if (is_damaged_tail && get_file_size(id) > 0) {
    throw Error(ErrorCode::corruption,
                "segment {}: a tail with damaged entries cannot replace the local file", id);
  }
  SegmentPointer segment;
  try {
    segment = find_segment(id);
  } catch (const Error& error) {
    spdlog::warn("repairing segment {}: {}", id, error.what());
  }
  if (!segment) {
    segment = install_new_file(staged.get_file(), std::move(table), part);
  } else {
    set_removed(id, false);
    if (part == SegmentPart::whole || segment->get_local_part() == SegmentPart::tail) {
      segment->replace_file(staged.get_file().get_path(), part);
    }
  }
  if (is_damaged_tail) {
    environment_->damaged->add(id);
  }
  return segment;
}

void SegmentStore::install_intact_entries(Segment& segment) {
  StagedSegmentFile staged(get_directory());
  const bool is_complete = segment.write_intact_entries(SegmentPart::whole, staged);
  staged.get_file().sync();
  const std::scoped_lock lock(get_file_mutex(segment.get_id()));
  if (!is_being_removed(segment.get_id()) && segment.get_local_part() == SegmentPart::tail) {
    segment.replace_file(staged.get_file().get_path(), SegmentPart::whole, is_complete);
  }
}

void SegmentStore::recheck_damage(const Segment& segment) {
  const SegmentId& id = segment.get_id();
  if (!environment_->damaged->contains(id)) {
    return;
  }
  const std::scoped_lock lock(get_file_mutex(id));
  const SegmentPart part = segment.get_local_part();
  if (const std::optional<File> file = File::open_if_exists(get_path(id, part), OpenMode::read)) {
    check_entries(*file, read_table(*file, id, part), part);
    file->sync();  // A repair in place is not synced.
    sync_directory(get_directory());
    environment_->damaged->remove(id);
  }
}

SegmentPointer SegmentStore::try_evict(const SegmentId& id, absl::FunctionRef<bool()> may_evict) {
  SegmentPointer segment = find_segment(id);
  if (!segment || segment->get_local_part() == SegmentPart::tail) {
    return nullptr;
  }
  StagedSegmentFile staged(get_directory());
  segment->write_part(SegmentPart::tail, staged);
  staged.get_file().sync();
  const std::scoped_lock lock(get_file_mutex(id));
  if (is_being_removed(id) || !may_evict()) {
    return nullptr;
  }
  segment->replace_file(staged.get_file().get_path(), SegmentPart::tail);
  return segment;
}

SegmentPointer SegmentStore::install_new_file(const File& staged, EntryTable table,
                                              SegmentPart part) {
  const SegmentId id = table.get_info().id;
  const Path whole_path = environment_->get_path(id, SegmentPart::whole);
  bool is_intact = true;
  if (part == SegmentPart::tail && !is_being_removed(id) && exists(whole_path)) {
    is_intact = overwrite_tail(whole_path, staged.get_path(), table);
    part = SegmentPart::whole;
  } else {
    publish_file(staged.get_path(), environment_->get_path(id, part));
    sync_directory(get_directory());
  }
  if (part == SegmentPart::whole) {
    std::filesystem::remove(environment_->get_path(id, SegmentPart::tail));
  }
  const auto segment = std::make_shared<Segment>(environment_, std::move(table),
                                                 environment_->get_path(id, part), part);
  is_intact ? environment_->damaged->remove(id) : environment_->damaged->add(id);
  return register_segment(segment);
}

Bytes SegmentStore::read_unchecked_range(const SegmentId& id, uint64_t offset, uint64_t size) {
  const auto make_buffer = [&](uint64_t segment_size) {
    offset = std::min(offset, segment_size);
    return Bytes(std::min(size, segment_size - offset), '\0');
  };
  if (const SegmentPointer segment = find_open_segment(id)) {
    Bytes buffer = make_buffer(segment->get_info().size);
    segment->read_local_range(offset, buffer);
    return buffer;
  }
  const std::optional<File> file =
      File::open_if_exists(environment_->get_path(id, SegmentPart::whole), OpenMode::read);
  if (!file) {
    throw Error(ErrorCode::not_found, "segment {} is not whole on this node", id);
  }
  Bytes buffer = make_buffer(file->get_size());
  file->read_at(offset, buffer);
  return buffer;
}

void SegmentStore::remove(const SegmentId& id) {
  const std::scoped_lock lock(get_file_mutex(id));
  const SegmentPointer segment = set_removed(id, true);
  environment_->damaged->remove(id);
  table_copies_.remove_copy(id);
  for (const SegmentPart part : {SegmentPart::whole, SegmentPart::tail}) {
    if (!segment || segment->get_local_part() != part) {
      std::filesystem::remove(environment_->get_path(id, part));
    }
  }
}

void SegmentStore::save_table_copy(const Segment& segment) {
  const std::scoped_lock lock(get_file_mutex(segment.get_id()));
  if (!is_being_removed(segment.get_id())) {
    table_copies_.save_copy(segment.get_table());
  }
}

void SegmentStore::evict_tail(const SegmentId& id) {
  const std::scoped_lock lock(get_file_mutex(id));
  // The mark keeps the scrubber from taking the missing file for damage.
  set_removed(id, true);
  std::filesystem::remove(get_path(id, SegmentPart::tail));
}

bool SegmentStore::has_whole_file(const SegmentId& id) {
  const std::scoped_lock lock(get_file_mutex(id));
  const SegmentPointer segment = find_open_segment(id);
  std::error_code ignored;
  return !is_being_removed(id) && !environment_->damaged->contains(id) &&
         (!segment || segment->is_fully_stored()) &&
         std::filesystem::exists(environment_->get_path(id, SegmentPart::whole), ignored);
}

uint64_t SegmentStore::get_file_size(const SegmentId& id) const {
  uint64_t total_bytes = 0;
  for (const SegmentPart part : {SegmentPart::whole, SegmentPart::tail}) {
    std::error_code error;
    const uint64_t size = std::filesystem::file_size(environment_->get_path(id, part), error);
    total_bytes += error ? 0 : size;
  }
  return total_bytes;
}

SegmentPointer SegmentStore::adopt(StagedSegmentFile& file, EntryTable table) {
  return register_segment(std::make_shared<Segment>(environment_, std::move(table), file.release(),
                                                    SegmentPart::whole));
}

std::recursive_mutex& SegmentStore::get_file_mutex(const SegmentId& id) {
  return file_mutexes_[absl::HashOf(id) % file_mutexes_.size()];
}

SegmentPointer SegmentStore::set_removed(const SegmentId& id, bool is_removed) {
  SegmentPointer segment = find_open_segment(id);
  if (segment) {
    segment->set_removed(is_removed);
    const std::scoped_lock lock(mutex_);
    open_segments_.at(id).is_removed = is_removed;
  }
  return segment;
}

bool SegmentStore::is_being_removed(const SegmentId& id) {
  const std::scoped_lock lock(mutex_);
  const auto position = open_segments_.find(id);
  return position != open_segments_.end() && position->second.is_removed;
}

SegmentPointer SegmentStore::find_open_segment(const SegmentId& id) {
  const std::scoped_lock lock(mutex_);
  const auto position = open_segments_.find(id);
  return position == open_segments_.end() ? nullptr : position->second.segment.lock();
}

SegmentPointer SegmentStore::register_segment(SegmentPointer segment) {
  const std::scoped_lock lock(mutex_);
  if (open_segments_.size() >= prune_threshold_) {
    absl::erase_if(open_segments_, [](const auto& item) { return item.second.segment.expired(); });
    prune_threshold_ = std::max(kMinPruneThreshold, 2 * open_segments_.size());
  }
  OpenSegment& registered = open_segments_[segment->get_id()];
  if (SegmentPointer existing = registered.segment.lock()) {
    return existing;
  }
  registered = {segment};
  return segment;
}

EntryTable SegmentStore::read_or_restore_table(const File& file, const SegmentId& id,
                                               SegmentPart part) const {
  try {
    return read_table(file, id, part);
  } catch (const Error& error) {
    if (!table_copies_.try_restore_table(id, file.get_path(), part)) {
      throw;
    }
    ++environment_->caches->damaged_read_count;
    ++environment_->caches->repaired_range_count;
    spdlog::warn("the table of segment {} was restored from its copy: {}", id, error.what());
  }
  return read_table(file, id, part);
}

EntryTable SegmentStore::read_table(const File& file, const SegmentId& id, SegmentPart part) const {
  EntryTable table = EntryTable::read(file, part);
  const SegmentInfo& info = table.get_info();
  if (info.id != id || info.algorithm != algorithm_) {
    throw Error(ErrorCode::corruption, "expected the {} segment {}, but found the {} segment {}",
                git::to_string(algorithm_), id, git::to_string(info.algorithm), info.id);
  }
  return table;
}

}  // namespace weir::storage
