#include "util/buffer_pool.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

constexpr size_t kBufferBytes = 1000;

TEST(BufferPoolTest, KeepsReturnedBuffersUpToItsLimitAndEmptiesThem) {
  BufferPool pool(kBufferBytes * 3 / 2);
  for (int round = 0; round < 3; ++round) {
    const std::shared_ptr<Bytes> first = pool.take_buffer();
    const std::shared_ptr<Bytes> second = pool.take_buffer();
    EXPECT_EQ(*first, "");
    EXPECT_EQ(first->capacity() >= kBufferBytes, round > 0);
    EXPECT_LT(second->capacity(), kBufferBytes);
    first->assign(kBufferBytes, 'a');
    second->assign(kBufferBytes, 'b');
  }
}

TEST(BufferPoolTest, BufferOutlivesItsPool) {
  const std::shared_ptr<Bytes> buffer = BufferPool(kBufferBytes).take_buffer();
  buffer->assign("content");
  EXPECT_EQ(*buffer, "content");
}

}  // namespace
}  // namespace weir
