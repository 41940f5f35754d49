#include "client/remote_helper/progress_line.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "util/text.h"

namespace weir::client {
namespace {

constexpr Milliseconds kInitialDelay{500};
constexpr Milliseconds kRedrawInterval{200};

}  // namespace

void ProgressLine::add_expected(TransferPhase /*phase*/, uint64_t object_count) {
  const std::scoped_lock lock(mutex_);
  expected_count_ += object_count;
  next_draw_time_ = std::min(next_draw_time_, get_deadline_after(kInitialDelay));
}

void ProgressLine::add_received(TransferPhase /*phase*/, uint64_t object_count,
                                uint64_t byte_count) {
  if (!is_enabled_) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  finished_count_ += object_count;
  byte_count_ += byte_count;
  if (Clock::now() >= next_draw_time_) {
    next_draw_time_ = get_deadline_after(kRedrawInterval);
    is_drawn_ = true;
    draw("   \r");
  }
}

void ProgressLine::warn(std::string_view message) {
  fmt::print(stderr, "weir: warning: {}\n", message);
}

void ProgressLine::finish() {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_drawn_, false)) {
    draw("   \n");
  }
  expected_count_ = finished_count_ = byte_count_ = 0;
  next_draw_time_ = Deadline::max();
}

void ProgressLine::draw(std::string_view ending) const {
  fmt::print(stderr, "Transferring objects: {}/{}, {}{}",
             std::min(finished_count_, expected_count_), expected_count_,
             format_byte_count(byte_count_), ending);
}

}  // namespace weir::client
