// Writes the stream of one backup (docs/internals/backup.md).

#pragma once

#include "server/repository/registry.h"

namespace weir::server {

struct BackupStreamOptions {
  bool accepts_damage = false;
  bool has_cluster_records = false;  // A client of release 0.5.0 would delete their file.
  std::string sign_in_settings;      // For the manifest, unless it is empty.
};

// Sends a snapshot of every repository at one log position, without the files that the caller
// holds. `file_list` has a line "NAME SIZE" for each of those.
//
// If a segment becomes unreadable because it has left the catalog, the snapshot moves to a later
// position. Any other unreadable part is named in the manifest with `accepts_damage`, and
// otherwise throws. `open_output` is called once, after the first position is pinned.
void send_backup_stream(RepositoryRegistry& repositories, std::string_view file_list,
                        const BackupStreamOptions& options, absl::FunctionRef<Sink&()> open_output);

}  // namespace weir::server
