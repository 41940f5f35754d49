#include "util/buffer_pool.h"

#include <list>
#include <mutex>

namespace weir {

struct BufferPool::State {
  explicit State(uint64_t max_unused_bytes) : free_capacity_bytes(max_unused_bytes) {}

  std::mutex mutex;
  std::list<Bytes> unused_buffers;  // Most recently used first.
  uint64_t free_capacity_bytes;
};

struct BufferPool::Lease {
  explicit Lease(std::shared_ptr<State> pool_state) : state(std::move(pool_state)) {
    const std::scoped_lock lock(state->mutex);
    if (state->unused_buffers.empty()) {
      node.emplace_back();
      return;
    }
    node.splice(node.begin(), state->unused_buffers, state->unused_buffers.begin());
    state->free_capacity_bytes += node.front().capacity();
    node.front().clear();
  }

  Lease(Lease&&) = delete;

  ~Lease() {
    const std::scoped_lock lock(state->mutex);
    if (node.front().capacity() <= state->free_capacity_bytes) {
      state->free_capacity_bytes -= node.front().capacity();
      state->unused_buffers.splice(state->unused_buffers.begin(), node);
    }
  }

  const std::shared_ptr<State> state;
  std::list<Bytes> node;  // Has the buffer, so that the destructor allocates nothing.
};

BufferPool::BufferPool(uint64_t max_unused_bytes)
    : state_(std::make_shared<State>(max_unused_bytes)) {}

std::shared_ptr<Bytes> BufferPool::take_buffer() {
  const auto lease = std::make_shared<Lease>(state_);
  return {lease, &lease->node.front()};
}

}  // namespace weir
