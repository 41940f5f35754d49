#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "client/transport/progress.h"
#include "platform/threads.h"

namespace weir::cli {

// Draws one bar for each active phase on standard error, and prints warnings above them.
class ProgressBars final : public client::Progress {
 public:
  // Without `draws_bars`, only warnings are printed.
  explicit ProgressBars(bool draws_bars);
  ~ProgressBars() override { finish(); }

  void add_expected(client::TransferPhase phase, uint64_t object_count) override;
  void add_received(client::TransferPhase phase, uint64_t object_count,
                    uint64_t byte_count) override;
  void add_expected_content(uint64_t byte_count) override;
  void add_finished_content(uint64_t byte_count) override;
  void add_expected_files(uint64_t file_count) override;
  void add_finished_files(uint64_t file_count, uint64_t byte_count) override;
  void finish_phase(std::string_view name) override;
  // Without bars, a long wait prints a warning now and then.
  void report_queue_position(uint64_t position) override;
  void warn(std::string_view message) override;

  // The wall time of each finished phase.
  const std::map<std::string, double>& get_phase_seconds() const { return phase_seconds_; }

  // Draws the final state and stops. Call it when no other thread reports progress.
  void finish();

 private:
  struct Bar {
    std::string format_line() const;

    std::string_view label;
    bool counts_bytes = false;  // Otherwise objects or files.
    std::atomic<uint64_t> expected_count = 0;
    std::atomic<uint64_t> finished_count = 0;
    std::atomic<uint64_t> byte_count = 0;
  };

  Bar& get_bar(client::TransferPhase phase);
  // Replaces the bars on the terminal, after printing `text` in their place.
  void draw(std::string_view text);

  Bar history_{"History"};
  Bar blobs_{"Contents"};
  Bar upload_{"Upload"};
  Bar content_{"Large", /*counts_bytes=*/true};
  Bar files_{"Files"};
  const bool draws_bars_;
  Clock::time_point phase_start_ = Clock::now();
  std::map<std::string, double> phase_seconds_;
  std::mutex mutex_;  // Guards the four fields below.
  size_t drawn_line_count_ = 0;
  uint64_t queue_position_ = 0;
  Deadline queue_position_expiry_;
  Deadline queue_warning_time_;
  std::optional<PeriodicTask> redraw_task_;
};

}  // namespace weir::cli
