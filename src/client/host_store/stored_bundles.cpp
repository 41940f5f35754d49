#include "client/host_store/stored_bundles.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

#include "util/codec.h"
#include "util/retry.h"
#include "wire/records.h"

namespace weir::client {
namespace {

constexpr uint64_t kFirstLevelBucketCount = 2048;
constexpr uint64_t kMaxBundleBytes = (1 << 24) - 1;
constexpr Milliseconds kLockTimeout{100};
constexpr Milliseconds kLockPollInterval{1};

uint64_t get_tag(const git::ObjectId& id) {
  return load_big_endian<uint64_t>(id.get_bytes().data()) >> 24;
}

uint64_t get_bucket_index(size_t level, uint64_t tag) {
  return tag % (kFirstLevelBucketCount << (4 * level));
}

Path get_bundle_name(uint64_t number) {
  return fmt::format("bundles/{:010x}", number);
}

uint64_t choose_bundle_number() {
  return load_big_endian<uint64_t>(generate_random_bytes(sizeof(uint64_t)).data()) >> 24;
}

}  // namespace

std::optional<Bytes> StoredBundles::read_entry(const git::ObjectId& id, size_t max_size) {
  const std::optional<Slot> slot = find_slot(get_tag(id));
  if (slot && (!last_bundle_ || last_bundle_number_ != slot->bundle_number)) {
    last_bundle_number_ = slot->bundle_number;
    last_bundle_ = directory_.try_open_file(get_bundle_name(last_bundle_number_), O_RDONLY);
  }
  if (!slot || !last_bundle_) {
    return std::nullopt;
  }
  Bytes entry(std::min<size_t>(slot->size, max_size), '\0');
  try {
    last_bundle_->read_at(slot->offset, entry);
  } catch (const Error&) {
    return std::nullopt;
  }
  return entry;
}

bool StoredBundles::add_bundle(ByteView records) {
  const uint64_t number = choose_bundle_number();
  if (records.size() > std::min(kMaxBundleBytes, directory_.get_options().max_bytes / 2) ||
      !directory_.add_file(get_bundle_name(number), records)) {
    return false;
  }
  const File* first_level = open_level(0, /*is_writable=*/true);
  if (first_level == nullptr) {
    return false;
  }
  // Two writers of one bucket would lose a slot. A stopped one only delays the others.
  const int descriptor = first_level->get_descriptor();
  poll_until([&] { return ::flock(descriptor, LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK; },
             kLockTimeout, kLockPollInterval);
  const absl::Cleanup unlock = [&] { ::flock(descriptor, LOCK_UN); };
  try {
    wire::RecordReader reader(records);
    while (const std::optional<wire::Record> record = reader.read_next()) {
      if (!record->entry.empty()) {
        insert_slot({get_tag(record->id), record->entry.size(), number,
                     static_cast<uint64_t>(record->entry.data() - records.data())});
      }
    }
  } catch (const Error&) {
    return false;
  }
  return true;
}

const File* StoredBundles::open_level(size_t level, bool is_writable) {
  std::optional<File>& file = levels_.at(level);
  if (!file) {
    file = directory_.try_open_file(fmt::format("bundle-index-v1-{}", level),
                                    is_writable ? O_RDWR | O_CREAT : O_RDWR);
  }
  return file ? &*file : nullptr;
}

// The file is sparse, and what lies past its end is empty too.
StoredBundles::Bucket StoredBundles::read_bucket(size_t level, uint64_t tag) {
  const File* file = open_level(level, /*is_writable=*/false);
  const auto offset = static_cast<off_t>(get_bucket_index(level, tag) * sizeof(Bucket));
  Bucket bucket{};
  const bool is_read = file != nullptr && ::pread(file->get_descriptor(), bucket.data(),
                                                  sizeof(bucket), offset) == sizeof(bucket);
  return is_read ? bucket : Bucket{};
}

std::optional<StoredBundles::Slot> StoredBundles::find_slot(uint64_t tag) {
  for (size_t level = 0; level < kLevelCount; ++level) {
    for (const Slot& slot : read_bucket(level, tag)) {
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

// Eviction leaves the table alone. The slot of an evicted bundle goes when it overflows.
void StoredBundles::insert_slot(Slot slot) {
  for (size_t level = 0; level < kLevelCount; ++level) {
    const File* file = open_level(level, /*is_writable=*/true);
    if (file == nullptr) {
      throw Error(ErrorCode::io_failure, "cannot open level {} of the bundle index", level);
    }
    const uint64_t tag = slot.tag;
    Bucket bucket = read_bucket(level, tag);
    for (Slot& other : bucket) {
      std::swap(slot, other);
      if (slot.size == 0 || slot.tag == tag) {
        break;
      }
    }
    file->write_at(get_bucket_index(level, tag) * sizeof(Bucket),
                   {reinterpret_cast<const char*>(bucket.data()), sizeof(bucket)});
    if (slot.size == 0 || slot.tag == tag ||
        !directory_.has_file(get_bundle_name(slot.bundle_number))) {
      return;
    }
  }
}

}  // namespace weir::client
