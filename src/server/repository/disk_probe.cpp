#include "server/repository/disk_probe.h"

#include <spdlog/spdlog.h>

#include "util/error.h"

namespace weir::server {
namespace {

constexpr std::chrono::seconds kProbeInterval{1};
constexpr std::chrono::seconds kProbeTimeout{5};

}  // namespace

DiskProbe::DiskProbe(Path directory)
    : directory_(std::move(directory)),
      task_("disk probe", kProbeInterval, [this](const auto&) { run_probe(); }) {}

bool DiskProbe::is_stalled() {
  is_requested_ = true;
  return Clock::now() >= probe_deadline_.load();
}

void DiskProbe::run_probe() {
  if (!is_requested_.exchange(false)) {
    return;
  }
  probe_deadline_ = get_deadline_after(kProbeTimeout);
  try {
    File file = File::create_anonymous(directory_);
    file.write("probe");
    file.sync();
  } catch (const std::exception& error) {
    // A disk that returns errors does not hang, and its other writers report them.
    spdlog::debug("the disk probe failed: {}", error.what());
  }
  probe_deadline_ = Deadline::max();
}

}  // namespace weir::server
