#include "graph/index/change_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "util/codec.h"
#include "util/error.h"

namespace weir::graph {
namespace {

// Reading and checking a block of 64 KiB takes about 10 microseconds. A longer list has its own.
constexpr uint32_t kChangesPerBlock = 8192;

static_assert(std::has_unique_object_representations_v<Change>);

MutableByteView view_bytes(Change* changes, uint32_t count) {
  return {reinterpret_cast<char*>(changes), count * sizeof(Change)};
}

uint64_t compute_block_checksum(MutableByteView bytes) {
  return compute_checksum({bytes.data(), bytes.size()});
}

}  // namespace

ChangeListLocation ChangeStore::append(std::span<const Change> changes) {
  const auto count = static_cast<uint32_t>(changes.size());
  if (count == 0) {
    return {};
  }
  if (blocks_.empty() || count > blocks_.back().capacity - last_block_used_count_) {
    const uint32_t capacity = std::max(count, kChangesPerBlock);
    Block block{.resident = std::make_shared<Change[]>(capacity), .capacity = capacity};
    std::unique_lock lock(mutex_);
    blocks_.push_back(std::move(block));
    lock.unlock();
    last_block_used_count_ = 0;
    resident_bytes_ += capacity * sizeof(Change);
    spill_oldest_blocks();
  }
  const uint32_t offset = std::exchange(last_block_used_count_, last_block_used_count_ + count);
  std::ranges::copy(changes, blocks_.back().resident.get() + offset);
  return {static_cast<uint32_t>(blocks_.size() - 1), offset, count};
}

// The last block stays, because it is still being filled.
void ChangeStore::spill_oldest_blocks() {
  while (!options_.directory.empty() && resident_bytes_ > options_.max_resident_bytes &&
         spilled_block_count_ + 1 < blocks_.size()) {
    Block& block = blocks_[spilled_block_count_];
    const MutableByteView bytes = view_bytes(block.resident.get(), block.capacity);
    try {
      if (!file_) {
        file_ = File::create_anonymous(options_.directory);
      }
      file_->write_at(file_bytes_, {bytes.data(), bytes.size()});
    } catch (const Error& error) {
      if (!std::exchange(has_write_failed_, true)) {
        spdlog::warn("the history index stays in memory until it can be written: {}", error.what());
      }
      return;
    }
    has_write_failed_ = false;
    const Block spilled{nullptr, block.capacity, file_bytes_, compute_block_checksum(bytes)};
    file_bytes_ += bytes.size();
    resident_bytes_ -= bytes.size();
    ++spilled_block_count_;
    const std::unique_lock lock(mutex_);
    block = spilled;
  }
}

ChangeStore::ChangeArray ChangeStore::read_block(uint32_t index) const {
  std::shared_lock lock(mutex_);
  const Block block = blocks_[index];
  lock.unlock();
  if (block.resident) {
    return block.resident;
  }
  ChangeArray changes = std::make_shared_for_overwrite<Change[]>(block.capacity);
  const MutableByteView bytes = view_bytes(changes.get(), block.capacity);
  try {
    file_->read_at(block.file_offset, bytes);
    if (compute_block_checksum(bytes) != block.checksum) {
      throw Error(ErrorCode::corruption, "the checksum does not match");
    }
  } catch (const Error& error) {
    spdlog::warn("block {} of the history index in {} is unreadable until a restart: {}", index,
                 options_.directory.string(), error.what());
    return nullptr;
  }
  return changes;
}

std::optional<std::span<const Change>> ChangeReader::try_read(ChangeListLocation location) {
  if (location.count == 0) {
    return std::span<const Change>();
  }
  if (block_index_ != location.block_index) {
    block_ = store_.read_block(location.block_index);
    block_index_ = location.block_index;
  }
  if (!block_) {
    return std::nullopt;
  }
  return std::span<const Change>(block_.get() + location.offset, location.count);
}

}  // namespace weir::graph
