#include "server/edge/disk_cache.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "util/codec.h"

namespace weir::server {
namespace {

constexpr std::string_view kVersionPrefix = "2-";
constexpr size_t kListedRangeBytes = 2 * sizeof(uint32_t);
constexpr uint64_t kStatBlockBytes = 512;

void remove_file_if_possible(const Path& path) {
  std::error_code ignored;
  std::filesystem::remove(path, ignored);
}

}  // namespace

DiskCache::DiskCache(Path directory, uint64_t capacity_bytes)
    : directory_(std::move(directory)), capacity_bytes_(capacity_bytes) {
  std::filesystem::create_directories(directory_);
  std::vector<std::tuple<time_t, std::string, uint64_t>> files;
  for (const auto& file : std::filesystem::directory_iterator(directory_)) {
    const std::string name = file.path().filename();
    struct stat status{};
    if (name.starts_with(kVersionPrefix) && ::stat(file.path().c_str(), &status) == 0) {
      files.emplace_back(status.st_mtime, name.substr(kVersionPrefix.size()),
                         status.st_blocks * kStatBlockBytes);
    } else {
      remove_file_if_possible(file.path());
    }
  }
  std::ranges::sort(files);
  for (const auto& [write_time, key, cost_bytes] : files) {
    set_cost(add_block(key), cost_bytes);
  }
}

DiskCache::ByteSet DiskCache::get_cached_bytes(const std::string& key) {
  const std::scoped_lock lock(mutex_);
  const Block* block = touch_block(key);
  return block == nullptr ? ByteSet() : block->cached_bytes;
}

bool DiskCache::has_range(const std::string& key, Interval range) {
  const std::scoped_lock lock(mutex_);
  const Block* block = touch_block(key);
  return block != nullptr && contains(block->cached_bytes, range);
}

bool DiskCache::try_read(const std::string& key, uint32_t offset, MutableByteView buffer) {
  try {
    std::unique_lock lock(mutex_);
    const Block* block = touch_block(key);
    if (block == nullptr ||
        !contains(block->cached_bytes, Interval(offset, offset + buffer.size()))) {
      return false;
    }
    const File file = File::open(get_path(key), OpenMode::read);
    lock.unlock();
    file.read_at(offset, buffer);
    return true;
  } catch (const Error& error) {
    spdlog::debug("cache read failed: {}", error.what());
    erase(key);
    return false;
  }
}

void DiskCache::write(const std::string& key, uint32_t offset, ByteView data) {
  const Interval range(offset, offset + data.size());
  try {
    std::unique_lock lock(mutex_);
    Block* block = touch_block(key);
    if (block == nullptr) {
      block = &add_block(key);
      block->is_loaded = true;
    }
    const uint64_t serial_number = block->serial_number;
    const File file = File::open(get_path(key), OpenMode::write_or_create);
    lock.unlock();
    file.write_at(offset, data);

    lock.lock();
    block = touch_block(key);
    if (block == nullptr || block->serial_number != serial_number) {
      return;
    }
    Bytes record;
    Encoder encoder(record);
    encoder.write_fixed(range.lower());
    encoder.write_fixed(range.upper());
    file.write_at(kBlockBytes + (block->listed_range_count++ * kListedRangeBytes), record);
    block->cached_bytes += range;
    struct stat status{};
    ::fstat(file.get_descriptor(), &status);
    // Some file systems count a block only when they write it.
    set_cost(*block, std::max<uint64_t>(status.st_blocks * kStatBlockBytes,
                                        boost::icl::length(block->cached_bytes)));
  } catch (const Error& error) {
    spdlog::warn("cache write failed: {}", error.what());
    erase(key);
  }
}

void DiskCache::erase(const std::string& key) {
  const std::scoped_lock lock(mutex_);
  remove_block(key);
}

std::vector<std::string> DiskCache::list_keys() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> keys;
  keys.reserve(blocks_.size());
  for (const Block& block : blocks_) {
    keys.push_back(block.key);
  }
  return keys;
}

uint64_t DiskCache::get_used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return used_bytes_;
}

Path DiskCache::get_path(const std::string& key) const {
  return directory_ / (std::string(kVersionPrefix) + key);
}

DiskCache::Block* DiskCache::touch_block(const std::string& key) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) {
    return nullptr;
  }
  blocks_.splice(blocks_.begin(), blocks_, position->second);
  if (!std::exchange(blocks_.front().is_loaded, true)) {
    load_ranges(blocks_.front());
  }
  return &blocks_.front();
}

DiskCache::Block& DiskCache::add_block(const std::string& key) {
  blocks_.push_front({key, ++last_serial_number_});
  positions_.emplace(key, blocks_.begin());
  return blocks_.front();
}

void DiskCache::load_ranges(Block& block) const {
  try {
    const File file = File::open(get_path(block.key), OpenMode::read);
    const uint64_t list_bytes =
        std::clamp<uint64_t>(file.get_size(), kBlockBytes, uint64_t{2} * kBlockBytes) - kBlockBytes;
    Bytes list(list_bytes / kListedRangeBytes * kListedRangeBytes, '\0');
    file.read_at(kBlockBytes, list);
    for (Decoder decoder(list, "cached ranges"); !decoder.get_remaining().empty();) {
      const auto begin = decoder.read_fixed<uint32_t>();
      const auto end = decoder.read_fixed<uint32_t>();
      ++block.listed_range_count;
      if (begin < end && end <= kBlockBytes) {
        block.cached_bytes += Interval(begin, end);
      }
    }
  } catch (const Error& error) {
    spdlog::debug("cache read failed: {}", error.what());
  }
}

void DiskCache::set_cost(Block& block, uint64_t cost_bytes) {
  used_bytes_ += cost_bytes - std::exchange(block.cost_bytes, cost_bytes);
  while (used_bytes_ > capacity_bytes_) {
    remove_block(std::string(blocks_.back().key));
  }
}

void DiskCache::remove_block(const std::string& key) {
  if (auto position = positions_.extract(key)) {
    remove_file_if_possible(get_path(key));
    used_bytes_ -= position.mapped()->cost_bytes;
    blocks_.erase(position.mapped());
  }
}

}  // namespace weir::server
