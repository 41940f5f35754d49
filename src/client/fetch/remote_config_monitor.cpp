#include "client/fetch/remote_config_monitor.h"

#include <algorithm>

#include "platform/file_status.h"

namespace weir::client {

RemoteConfigMonitor::RemoteConfigMonitor(const LocalRepository& repository)
    : directory_(repository.get_directory()), settings_(list_settings(repository.get_config())) {}

bool RemoteConfigMonitor::has_file_changed() {
  const std::optional<FileStatus> status = try_get_file_status(directory_.common_dir / "config");
  if (!status) {
    return false;
  }
  const std::pair version(status->id.inode, status->change_time);
  return std::exchange(file_version_, version) != version;
}

std::unique_ptr<LocalRepository> RemoteConfigMonitor::open_if_changed() {
  Config config = Config::load(directory_);
  const Settings settings = list_settings(config);
  if (std::exchange(settings_, settings) == settings) {
    return nullptr;
  }
  return std::make_unique<LocalRepository>(directory_, std::move(config));
}

RemoteConfigMonitor::Settings RemoteConfigMonitor::list_settings(const Config& config) {
  const std::string remote = fmt::format("remote.{}.", choose_remote_name(config));
  Settings settings;
  for (const std::string& prefix : std::vector<std::string>{
           remote + "url", remote + "proxy", "url.", "http.", "credential.", "weir.cluster"}) {
    std::ranges::copy(config.list(prefix), std::back_inserter(settings));
  }
  return settings;
}

}  // namespace weir::client
