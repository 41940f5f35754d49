#include "client/fetch/entry_spool.h"

#include <algorithm>

#include "client/fetch/verification.h"
#include "git/delta.h"
#include "git/pack_format.h"
#include "platform/mapped_pages.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// A plan has a few dozen bundles at most, and a blob has one entry in each.
constexpr size_t kMaxSearchStepCount = 128;
// Small enough that a batch is still in the core's cache when it is written.
constexpr size_t kSpoolBatchBytes = 128 * kKibibyte;
// Linux allows a process 65,530 mappings by default.
constexpr size_t kMaxMappedPieceCount = 32'768;
constexpr uint64_t kMaxResidentPieceBytes = 16 * kMebibyte;

git::DeltaSizes read_sizes(const ReceivedEntry& entry, std::optional<git::Inflater>& inflater) {
  if (entry.is_bare_delta) {
    return git::parse_delta_sizes(entry.bytes);
  }
  const git::EntryHeader header = git::parse_entry_header(entry.id.get_algorithm(), entry.bytes);
  if (!header.is_delta()) {
    return {.result_size = header.inflated_size};
  }
  if (inflater) {
    inflater->reset();
  } else {
    inflater.emplace();
  }
  std::array<char, git::kMaxDeltaHeaderBytes> prefix{};
  ByteView stream = entry.bytes.substr(header.encoded_size);
  return git::parse_delta_sizes({prefix.data(), inflater->inflate(stream, prefix)});
}

}  // namespace

void EntrySpool::add_entry(const ReceivedEntry& entry,
                           const std::shared_ptr<const MappedFile>& piece, Batch& batch) {
  const git::DeltaSizes sizes = parse_received([&] { return read_sizes(entry, batch.inflater); });
  if (sizes.result_size > wire::kMaxResponseBytes) {
    throw Error(ErrorCode::corruption, "the entry of object {} declares {} bytes; the limit is {}",
                entry.id, sizes.result_size, wire::kMaxResponseBytes);
  }
  Item item{.id = entry.id,
            .base_id = entry.base_id,
            .is_bare_delta = entry.is_bare_delta,
            .byte_count = static_cast<uint32_t>(entry.bytes.size()),
            .base_size = sizes.base_size,
            .content_size = sizes.result_size};
  // A bare delta has been inflated from its group.
  if (piece && !entry.is_bare_delta && try_keep_piece(piece)) {
    item.data = entry.bytes.data();
    item.piece = piece.get();
    batch.items.push_back(item);
    return;
  }
  if (entry.bytes.size() >= kSpoolBatchBytes) {
    add_items(entry.bytes, {&item, 1});
    return;
  }
  item.offset = batch.bytes.size();
  batch.items.push_back(item);
  batch.bytes.append(entry.bytes);
  if (batch.bytes.size() >= kSpoolBatchBytes) {
    flush_batch(batch);
  }
}

void EntrySpool::flush_batch(Batch& batch) {
  if (!batch.items.empty()) {
    add_items(batch.bytes, batch.items);
  }
  batch.bytes.clear();
  batch.items.clear();
}

bool EntrySpool::try_keep_piece(const std::shared_ptr<const MappedFile>& piece) {
  const std::scoped_lock lock(mutex_);
  if (pieces_.size() < kMaxMappedPieceCount) {
    pieces_.insert(piece);
  }
  return pieces_.contains(piece);
}

void EntrySpool::count_mapped_read(const Item& item) const {
  const std::scoped_lock lock(mutex_);
  mapped_read_bytes_ += item.byte_count;
  if (mapped_read_bytes_ > kMaxResidentPieceBytes) {
    // Another thread may still be reading an entry, so each piece is released once more next time.
    earlier_read_pieces_.insert(read_pieces_.begin(), read_pieces_.end());
    for (const MappedFile* piece : earlier_read_pieces_) {
      release_mapped_pages(piece->get_data());
    }
    earlier_read_pieces_ = std::exchange(read_pieces_, {});
    mapped_read_bytes_ = item.byte_count;
  }
  read_pieces_.insert(item.piece);
}

void EntrySpool::add_items(ByteView bytes, std::span<const Item> items) {
  std::unique_lock lock(mutex_);
  const char* data = nullptr;
  uint64_t offset = 0;
  if (!directory_ || memory_bytes_ + bytes.size() <= max_memory_bytes_) {
    memory_bytes_ += bytes.size();
    data = memory_.emplace_back(bytes).data();
  } else {
    if (!file_) {
      file_.emplace(*directory_);
    }
    offset = std::exchange(file_bytes_, file_bytes_ + bytes.size());
    lock.unlock();
    file_->get_file().write_at(offset, bytes);
    lock.lock();
  }
  for (const Item& added_item : items) {
    Item& item = items_.emplace_back(added_item);
    if (item.piece == nullptr) {
      item.offset += offset;
      item.data = data;
    }
    if (const auto [newest, is_first] = newest_items_.insert(&item); !is_first) {
      item.next_with_same_id = *newest;
      newest_items_.erase(newest);
      newest_items_.insert(&item);
    }
  }
}

EntrySpool::Chain EntrySpool::find_chain(const git::ObjectId& id, BasePredicate has_base) const {
  const std::scoped_lock lock(mutex_);
  Chain chain;
  size_t remaining_step_count = kMaxSearchStepCount;
  try_extend_chain(id, has_base, chain, remaining_step_count);
  return chain;
}

// A file that is edited and then reverted gives a blob several entries, which can form a cycle.
// NOLINTNEXTLINE(misc-no-recursion): `remaining_step_count` bounds the depth.
bool EntrySpool::try_extend_chain(const git::ObjectId& id, BasePredicate has_base, Chain& chain,
                                  size_t& remaining_step_count) const {
  const auto newest = newest_items_.find(id);
  if (newest == newest_items_.end() || std::ranges::count(chain, id, &Item::id) > 0) {
    return false;
  }
  for (const Item* item = *newest; item != nullptr && remaining_step_count > 0;
       item = item->next_with_same_id) {
    --remaining_step_count;
    chain.push_back(item);
    if (!item->base_id || has_base(*item) ||
        try_extend_chain(*item->base_id, has_base, chain, remaining_step_count)) {
      return true;
    }
    chain.pop_back();
  }
  return false;
}

ReceivedEntry EntrySpool::read_entry(const Item& item, Bytes& buffer) const {
  ReceivedEntry entry{.id = item.id, .base_id = item.base_id, .is_bare_delta = item.is_bare_delta};
  if (item.piece != nullptr) {
    count_mapped_read(item);
  }
  if (item.data != nullptr) {
    entry.bytes = {item.data + item.offset, item.byte_count};
    return entry;
  }
  buffer.resize(std::max<size_t>(buffer.size(), item.byte_count));
  file_->get_file().read_at(item.offset, {buffer.data(), item.byte_count});
  entry.bytes = {buffer.data(), item.byte_count};
  return entry;
}

}  // namespace weir::client
