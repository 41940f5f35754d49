#include "replication/replicated_log.h"

#include "replication/model/format_level.h"
#include "replication/model/retention.h"

namespace weir::replication {

StatePtr ReplicatedLog::read_current_state(Milliseconds timeout) {
  if (const std::optional<Error> error = find_offline_error()) {
    throw Error(*error);
  }
  return pass_read_barrier(timeout);
}

void ReplicatedLog::set_offline_error(std::optional<Error> error) {
  const std::scoped_lock lock(offline_mutex_);
  offline_error_ = std::move(error);
}

std::optional<Error> ReplicatedLog::find_offline_error() const {
  const std::scoped_lock lock(offline_mutex_);
  return offline_error_;
}

bool ReplicatedLog::has_format_level(FormatLevel level) const {
  return level == kFirstFormatLevel || get_format_level(*get_state()) >= level;
}

void ReplicatedLog::require_format_level(FormatLevel level, std::string_view operation) {
  if (!has_format_level(level) && get_format_level(*read_current_state()) < level) {
    throw Error(ErrorCode::conflict,
                "{} needs format level {}, which the cluster reaches when every member has been "
                "upgraded; `weir admin status` names the others",
                operation, level);
  }
}

Milliseconds ReplicatedLog::get_retention() const {
  const ReplicaOptions& options = get_options();
  const Milliseconds announced = get_announced_retention(*get_state());
  const bool ignores_own_setting = options.self.role == Role::edge && announced.count() > 0;
  return ignores_own_setting ? announced : std::max(announced, options.retention);
}

}  // namespace weir::replication
