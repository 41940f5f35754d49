#include "client/host_store/stored_blob_groups.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "platform/random.h"
#include "util/codec.h"
#include "util/retry.h"
#include "wire/records.h"

namespace weir::client {
namespace {

constexpr uint64_t kFirstLevelBucketCount = 2048;
constexpr uint64_t kMaxGroupBytes = (1 << 24) - 1;
constexpr size_t kMaxOpenGroupCount = 64;
constexpr std::chrono::seconds kMaxOpenTime{1};
constexpr Milliseconds kLockTimeout{100};
constexpr Milliseconds kLockPollInterval{1};

uint64_t get_tag(const git::ObjectId& id) {
  return load_big_endian<uint64_t>(id.get_bytes().data()) >> 24;
}

uint64_t get_bucket_index(size_t level, uint64_t tag) {
  return tag % (kFirstLevelBucketCount << (4 * level));
}

Path get_level_name(size_t level) {
  return fmt::format("bundle-index-v1-{}", level);
}

Path get_group_name(uint64_t number) {
  return fmt::format("bundles/{:010x}", number);
}

uint64_t choose_group_number() {
  return load_big_endian<uint64_t>(generate_random_bytes(sizeof(uint64_t)).data()) >> 24;
}

}  // namespace

std::optional<Bytes> StoredBlobGroups::read_entry(const git::ObjectId& id, size_t max_size) {
  const std::optional<Slot> slot = find_slot(get_tag(id));
  const FilePointer group = slot ? open_group(slot->group_number) : nullptr;
  if (!group) {
    return std::nullopt;
  }
  Bytes entry(std::min<size_t>(slot->size, max_size), '\0');
  try {
    group->read_at(slot->offset, entry);
  } catch (const Error&) {
    return std::nullopt;
  }
  return entry;
}

bool StoredBlobGroups::add_group(ByteView records) {
  const uint64_t number = choose_group_number();
  if (records.size() > std::min(kMaxGroupBytes, directory_.get_options().max_bytes / 2) ||
      !directory_.add_file(get_group_name(number), records)) {
    return false;
  }
  // A lock belongs to the open file, so each call has its own.
  Levels levels = {open_file(get_level_name(0), OpenMode::read_write_or_create)};
  if (!levels.front()) {
    return false;
  }
  // Two writers of one bucket would lose a slot. A stopped one only delays the others.
  const FilePointer locked_file = levels.front();
  const absl::Cleanup unlock = [&] { locked_file->unlock(); };
  try {
    poll_until([&] { return locked_file->try_lock(); }, kLockTimeout, kLockPollInterval);
    wire::RecordReader reader(records);
    while (const std::optional<wire::Record> record = reader.read_next()) {
      if (!record->entry.empty()) {
        insert_slot(levels, {get_tag(record->id), record->entry.size(), number,
                             static_cast<uint64_t>(record->entry.data() - records.data())});
      }
    }
  } catch (const Error&) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  levels_ = levels;
  return true;
}

void StoredBlobGroups::close_files() {
  const std::scoped_lock lock(mutex_);
  close_time_ = {};
  close_old_files();
}

StoredBlobGroups::FilePointer StoredBlobGroups::open_file(const Path& name, OpenMode mode) const {
  std::optional<File> file = directory_.try_open_file(name, mode);
  return file ? std::make_shared<const File>(std::move(*file)) : nullptr;
}

StoredBlobGroups::FilePointer StoredBlobGroups::open_level(size_t level) {
  const std::scoped_lock lock(mutex_);
  close_old_files();
  FilePointer& file = levels_.at(level);
  if (!file) {
    file = open_file(get_level_name(level), OpenMode::read);
  }
  return file;
}

StoredBlobGroups::FilePointer StoredBlobGroups::open_group(uint64_t number) {
  const std::scoped_lock lock(mutex_);
  if (groups_.size() >= kMaxOpenGroupCount) {
    groups_.clear();
  }
  FilePointer& file = groups_[number];
  if (!file) {
    file = open_file(get_group_name(number), OpenMode::read);
  }
  return file;
}

void StoredBlobGroups::close_old_files() {
  if (Clock::now() >= close_time_) {
    levels_ = {};
    groups_.clear();
    close_time_ = get_deadline_after(kMaxOpenTime);
  }
}

// The file is sparse, and what lies past its end is empty too.
StoredBlobGroups::Bucket StoredBlobGroups::read_bucket(const File* file, size_t level,
                                                       uint64_t tag) {
  Bucket bucket{};
  const MutableByteView bytes(reinterpret_cast<char*>(bucket.data()), sizeof(bucket));
  try {
    const uint64_t offset = get_bucket_index(level, tag) * sizeof(Bucket);
    return file != nullptr && file->read_available_at(offset, bytes) == bytes.size() ? bucket
                                                                                     : Bucket{};
  } catch (const Error&) {
    return {};
  }
}

std::optional<StoredBlobGroups::Slot> StoredBlobGroups::find_slot(uint64_t tag) {
  for (size_t level = 0; level < kLevelCount; ++level) {
    for (const Slot& slot : read_bucket(open_level(level).get(), level, tag)) {
      if (slot.size == 0) {
        return std::nullopt;
      }
      if (slot.tag == tag) {
        return slot;
      }
    }
  }
  return std::nullopt;
}

// Eviction does not update the table. The slot of an evicted group is freed when its bucket
// overflows.
void StoredBlobGroups::insert_slot(Levels& levels, Slot slot) const {
  for (size_t level = 0; level < kLevelCount; ++level) {
    FilePointer& file = levels.at(level);
    if (!file) {
      file = open_file(get_level_name(level), OpenMode::read_write_or_create);
    }
    if (!file) {
      throw Error(ErrorCode::io_failure, "cannot open level {} of the group index", level);
    }
    const uint64_t tag = slot.tag;
    Bucket bucket = read_bucket(file.get(), level, tag);
    for (Slot& other : bucket) {
      std::swap(slot, other);
      if (slot.size == 0 || slot.tag == tag) {
        break;
      }
    }
    file->write_at(get_bucket_index(level, tag) * sizeof(Bucket),
                   {reinterpret_cast<const char*>(bucket.data()), sizeof(bucket)});
    if (slot.size == 0 || slot.tag == tag ||
        !directory_.has_file(get_group_name(slot.group_number))) {
      return;
    }
  }
}

}  // namespace weir::client
