#include "replication/model/backups.h"

namespace weir::replication {
namespace {

constexpr Table<proto::BackupRecord> kLastBackup{TableId::last_backup};

}  // namespace

std::optional<proto::BackupRecord> find_last_backup(const State& state) {
  return state.find(kLastBackup.make_key());
}

Empty RecordBackup::apply(State& state) const {
  const std::optional<proto::BackupRecord> last = find_last_backup(state);
  if (!last || last->unix_time() < backup.unix_time()) {
    state.put(kLastBackup.make_key(), backup);
  }
  return {};
}

}  // namespace weir::replication
