#include "cli/weir/progress_bars.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "util/text.h"

namespace weir::cli {
namespace {

constexpr Milliseconds kRedrawInterval{100};
// A node repeats a position each second.
constexpr std::chrono::seconds kQueuePositionLifetime{2};
constexpr std::chrono::seconds kFirstQueueWarningDelay{10};
constexpr std::chrono::seconds kQueueWarningInterval{30};
constexpr uint64_t kBarWidth = 24;
// The bars are drawn with line wrapping off, so each takes one row on a terminal of any width.
constexpr std::string_view kDisableWrapping = "\x1b[?7l";
constexpr std::string_view kEnableWrapping = "\x1b[?7h";

}  // namespace

std::string ProgressBars::Bar::format_line() const {
  const uint64_t expected = expected_count;
  const uint64_t finished = std::min(finished_count.load(), expected);
  const std::string filled(kBarWidth * finished / expected, '=');
  const std::string amounts =
      counts_bytes ? fmt::format("{}/{}", format_byte_count(finished), format_byte_count(expected))
                   : fmt::format("{}/{}, {}", finished, expected, format_byte_count(byte_count));
  return fmt::format("{}{:<8} [{:<{}}] {:>3}% {}{}\n", kDisableWrapping, label, filled, kBarWidth,
                     100 * finished / expected, amounts, kEnableWrapping);
}

ProgressBars::ProgressBars(bool draws_bars) : draws_bars_(draws_bars) {
  if (draws_bars) {
    redraw_task_.emplace("progress", kRedrawInterval, [this](const std::stop_token&) { draw(""); });
  }
}

void ProgressBars::add_expected(client::TransferPhase phase, uint64_t object_count) {
  get_bar(phase).expected_count += object_count;
}

void ProgressBars::add_received(client::TransferPhase phase, uint64_t object_count,
                                uint64_t byte_count) {
  get_bar(phase).finished_count += object_count;
  get_bar(phase).byte_count += byte_count;
}

void ProgressBars::add_expected_content(uint64_t byte_count) {
  content_.expected_count += byte_count;
}

void ProgressBars::add_finished_content(uint64_t byte_count) {
  content_.finished_count += byte_count;
}

void ProgressBars::add_expected_files(uint64_t file_count) {
  files_.expected_count += file_count;
}

void ProgressBars::add_finished_files(uint64_t file_count, uint64_t byte_count) {
  files_.finished_count += file_count;
  files_.byte_count += byte_count;
}

void ProgressBars::finish_phase(std::string_view name) {
  phase_seconds_[std::string(name)] += get_seconds_since(std::exchange(phase_start_, Clock::now()));
}

void ProgressBars::report_queue_position(uint64_t position) {
  const Clock::time_point now = Clock::now();
  std::unique_lock lock(mutex_);
  if (now >= std::exchange(queue_position_expiry_, now + kQueuePositionLifetime)) {
    queue_warning_time_ = std::max(queue_warning_time_, now + kFirstQueueWarningDelay);
  }
  queue_position_ = position;
  if (!draws_bars_ && now >= queue_warning_time_) {
    queue_warning_time_ = now + kQueueWarningInterval;
    lock.unlock();
    warn(fmt::format("the server is busy; waiting at position {} of its queue", position));
  }
}

void ProgressBars::warn(std::string_view message) {
  draw(fmt::format("weir: warning: {}\n", message));
}

void ProgressBars::finish() {
  if (redraw_task_) {
    redraw_task_.reset();
    queue_position_expiry_ = {};
    draw("");
  }
}

ProgressBars::Bar& ProgressBars::get_bar(client::TransferPhase phase) {
  if (phase == client::TransferPhase::upload) {
    return upload_;
  }
  return phase == client::TransferPhase::history ? history_ : blobs_;
}

void ProgressBars::draw(std::string_view text) {
  const std::scoped_lock lock(mutex_);
  std::string output;
  if (drawn_line_count_ > 0) {
    output = fmt::format("\x1b[{}F\x1b[J", drawn_line_count_);  // Moves up and erases.
  }
  output.append(text);
  drawn_line_count_ = 0;
  for (const Bar* bar : {&history_, &blobs_, &upload_, &content_, &files_}) {
    if (draws_bars_ && bar->expected_count > 0) {
      output += bar->format_line();
      ++drawn_line_count_;
    }
  }
  if (draws_bars_ && Clock::now() < queue_position_expiry_) {
    output += fmt::format("{}Queued   at position {}{}\n", kDisableWrapping, queue_position_,
                          kEnableWrapping);
    ++drawn_line_count_;
  }
  std::fwrite(output.data(), 1, output.size(), stderr);
}

}  // namespace weir::cli
