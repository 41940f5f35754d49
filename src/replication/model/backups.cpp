#include "replication/model/backups.h"

namespace weir::replication {
namespace {

constexpr FormatLevel kLatestRecordFormatLevel = 4;

constexpr Table<proto::BackupRecord> kLastBackup{TableId::last_backup};

}  // namespace

std::optional<proto::BackupRecord> find_last_backup(const State& state) {
  return state.find(kLastBackup.make_key());
}

Empty RecordBackup::apply(State& state) const {
  const std::optional<proto::BackupRecord> last = find_last_backup(state);
  if (get_format_level(state) >= kLatestRecordFormatLevel || !last ||
      last->unix_time() < backup.unix_time()) {
    state.put(kLastBackup.make_key(), backup);
  }
  return {};
}

}  // namespace weir::replication
