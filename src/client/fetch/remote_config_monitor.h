#pragma once

#include "client/store/local_repository.h"
#include "platform/file_status.h"

namespace weir::client {

// Tells a process that runs for weeks when the settings of its remote have changed, as by `git
// remote set-url`. It reads every scope again, but only once the repository's own file has changed.
// Not thread-safe.
class RemoteConfigMonitor {
 public:
  explicit RemoteConfigMonitor(const LocalRepository& repository);

  // Returns true once for each change of the repository's own file. It costs one stat(2).
  bool has_file_changed();

  // Returns the repository with its present configuration if the remote's name, URL or connection
  // settings differ from those at the previous call, and null otherwise. It runs Git, and throws as
  // LocalRepository's constructor does.
  std::unique_ptr<LocalRepository> open_if_changed();

 private:
  using Settings = std::vector<std::pair<std::string, std::string>>;

  static Settings list_settings(const Config& config);

  const GitDirectory directory_;
  Settings settings_;
  // The inode number and ctime. Unset at first, since the file may be newer than `settings_`.
  std::optional<std::pair<uint64_t, FileTime>> file_version_;
};

}  // namespace weir::client
