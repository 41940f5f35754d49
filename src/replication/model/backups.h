// The newest complete backup of the cluster, for its status.

#pragma once

#include "replication/model/backups.pb.h"
#include "replication/state/command.h"

namespace weir::replication {

// Returns nullopt if none has been recorded.
std::optional<proto::BackupRecord> find_last_backup(const State& state);

// The submitter's client has stored a snapshot that lacks nothing. Below format level 4, an older
// one changes nothing. From then on it replaces the record, which a wrong clock may have written.
struct RecordBackup {
  static constexpr std::string_view kName = "record_backup";
  static constexpr FormatLevel kFormatLevel = 3;

  proto::BackupRecord backup;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.backup); }
};

}  // namespace weir::replication
