#include "client/fetch/blob_buffers.h"

#include <algorithm>
#include <utility>

#include "platform/threads.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr size_t kMaxLongBlobCount = 4;

}  // namespace

// Growing a buffer would fault in each page twice, and unused capacity costs only address space.
BlobBuffers::BlobBuffers() {
  for (Bytes* buffer : {&inflated, &base, &result}) {
    buffer->reserve(wire::kLargeBlobBytes);
  }
}

size_t LongBlobBuffers::get_capacity() {
  return std::min(kMaxLongBlobCount, get_core_count());
}

void LongBlobBuffers::release_unused() {
  const std::scoped_lock lock(mutex_);
  unused_.clear();
}

LongBlobBuffers::Lease::~Lease() {
  if (own_buffers_) {
    const std::scoped_lock lock(pool_.mutex_);
    pool_.unused_.push_back(std::exchange(buffers_, std::move(*own_buffers_)));
    ++pool_.available_count_;
    pool_.returned_.notify_one();
  }
}

void LongBlobBuffers::Lease::prepare_buffers(uint64_t byte_count) {
  if (own_buffers_ || byte_count < kMinBlobBytes) {
    return;
  }
  std::unique_lock lock(pool_.mutex_);
  pool_.returned_.wait(lock, [this] { return pool_.available_count_ > 0; });
  if (pool_.unused_.empty()) {
    pool_.unused_.reserve(kMaxLongBlobCount);  // So that the destructor allocates nothing.
    pool_.unused_.emplace_back();
  }
  own_buffers_ = std::exchange(buffers_, std::move(pool_.unused_.back()));
  pool_.unused_.pop_back();
  --pool_.available_count_;
}

}  // namespace weir::client
