#include "server/edge/disk_cache.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "util/codec.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kHeaderBytes = sizeof(kFormatVersion) + sizeof(uint64_t);
constexpr size_t kKeyHashBytes = 16;
constexpr uint64_t kDiskBlockBytes = 4 * kKibibyte;
constexpr std::string_view kTemporaryPrefix = "tmp-";

std::string get_file_name(ByteView key) {
  return encode_hex(compute_sha256(key).substr(0, kKeyHashBytes));
}

// The checksum depends on the key, so a file cannot pass for another.
Bytes encode_header(ByteView key, ByteView value) {
  Bytes header;
  Encoder encoder(header);
  encoder.write_fixed(kFormatVersion);
  encoder.write_fixed(compute_checksum(value, compute_checksum(key)));
  return header;
}

void remove_file_if_possible(const Path& path) {
  std::error_code ignored;
  std::filesystem::remove(path, ignored);
}

}  // namespace

DiskCache::DiskCache(Path directory, uint64_t capacity_bytes)
    : directory_(std::move(directory)), capacity_bytes_(capacity_bytes) {
  std::filesystem::create_directories(directory_);
  std::vector<std::pair<std::filesystem::file_time_type, Path>> files;
  for (const auto& file : std::filesystem::directory_iterator(directory_)) {
    files.emplace_back(file.last_write_time(), file.path());
  }
  std::ranges::sort(files);
  for (const auto& [write_time, path] : files) {
    if (path.filename().string().starts_with(kTemporaryPrefix)) {
      remove_file_if_possible(path);
    } else {
      add_entry(path.filename(), std::filesystem::file_size(path));
    }
  }
}

bool DiskCache::contains(ByteView key) const {
  const std::string file_name = get_file_name(key);
  const std::scoped_lock lock(mutex_);
  return positions_.contains(file_name);
}

std::optional<Bytes> DiskCache::find(ByteView key) {
  const std::string file_name = get_file_name(key);
  if (!touch_entry(file_name)) {
    return std::nullopt;
  }
  try {
    const File file = File::open(directory_ / file_name, O_RDONLY);
    Bytes header(kHeaderBytes, '\0');
    file.read_at(0, header);
    Bytes value(file.get_size() - kHeaderBytes, '\0');
    file.read_at(kHeaderBytes, value);
    if (header == encode_header(key, value)) {
      return value;
    }
    spdlog::warn("cache file {} does not match its checksum", file_name);
  } catch (const Error& error) {
    spdlog::debug("cache read failed: {}", error.what());
  }
  erase(key);
  return std::nullopt;
}

bool DiskCache::read_range(ByteView key, uint64_t offset, MutableByteView buffer) {
  const std::string file_name = get_file_name(key);
  if (!touch_entry(file_name)) {
    return false;
  }
  try {
    File::open(directory_ / file_name, O_RDONLY).read_at(kHeaderBytes + offset, buffer);
    return true;
  } catch (const Error&) {
    return false;
  }
}

void DiskCache::insert(ByteView key, ByteView value) {
  if (value.size() > capacity_bytes_) {
    return;
  }
  const std::string file_name = get_file_name(key);
  Path temporary_path;
  try {
    File file = File::create_unique(directory_, kTemporaryPrefix);
    temporary_path = file.get_path();
    file.write(encode_header(key, value));
    file.write(value);
    const std::scoped_lock lock(mutex_);
    remove_entry(file_name);
    rename_file(temporary_path, directory_ / file_name);
    add_entry(file_name, kHeaderBytes + value.size());
  } catch (const Error& error) {
    spdlog::warn("cache write failed: {}", error.what());
    remove_file_if_possible(temporary_path);
  }
}

void DiskCache::erase(ByteView key) {
  const std::string file_name = get_file_name(key);
  const std::scoped_lock lock(mutex_);
  remove_entry(file_name);
}

uint64_t DiskCache::get_used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return used_bytes_;
}

bool DiskCache::touch_entry(const std::string& file_name) {
  const std::scoped_lock lock(mutex_);
  const auto position = positions_.find(file_name);
  if (position == positions_.end()) {
    return false;
  }
  entries_.splice(entries_.begin(), entries_, position->second);
  return true;
}

void DiskCache::add_entry(const std::string& file_name, uint64_t file_size) {
  const uint64_t cost_bytes = (file_size + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
  entries_.push_front({file_name, cost_bytes});
  positions_.emplace(file_name, entries_.begin());
  used_bytes_ += cost_bytes;
  while (used_bytes_ > capacity_bytes_) {
    remove_entry(entries_.back().file_name);
  }
}

void DiskCache::remove_entry(const std::string& file_name) {
  if (auto position = positions_.extract(file_name)) {
    remove_file_if_possible(directory_ / file_name);
    used_bytes_ -= position.mapped()->cost_bytes;
    entries_.erase(position.mapped());
  }
}

}  // namespace weir::server
