#include "replication/rejoin/position_file.h"

#include <spdlog/spdlog.h>

#include "replication/log/log.h"
#include "util/file.h"
#include "util/text.h"

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kUpdateInterval{1};

Path get_position_path(const ReplicaOptions& options) {
  return options.membership_file.empty() ? "" : options.membership_file.string() + ".position";
}

}  // namespace

PositionFile::PositionFile(const ReplicaOptions& options, const AppliedState& applied_state)
    : path_(get_position_path(options)),
      applied_state_(applied_state),
      initial_record_(read_record()) {
  update_task_.emplace("position file", kUpdateInterval, [this](const auto&) { update_record(); });
}

PositionFile::~PositionFile() {
  update_task_.reset();
  update_record();
}

void PositionFile::check_head(const LogPosition& head) {
  if (is_contradicted_by_record(head)) {
    is_rolled_back_ = true;
    throw_rollback_error(ErrorCode::conflict);
  }
}

// It does not set `is_rolled_back_`, since one member's head may be wrong.
void PositionFile::check_member_head(const LogPosition& head) const {
  if (is_contradicted_by_record(head) || has_later_history()) {
    throw_rollback_error(ErrorCode::unavailable);
  }
}

bool PositionFile::has_later_history() const {
  if (initial_record_.recovery_number == 0 || is_later_history_dismissed_) {
    return false;
  }
  const StatePtr state = applied_state_.get();
  return initial_record_.first_history_id == get_first_history_id(*state) &&
         initial_record_.recovery_number > count_recoveries(get_membership(*state));
}

void PositionFile::remove_file(const ReplicaOptions& options) {
  if (const Path path = get_position_path(options); std::filesystem::exists(path)) {
    std::filesystem::remove(path);
  }
}

bool PositionFile::is_contradicted_by_record(const LogPosition& head) const {
  return initial_record_.history_id != HistoryId{} &&
         initial_record_.history_id == get_history_id(*applied_state_.get()) &&
         (is_rolled_back_ || has_diverged(initial_record_.position, head));
}

void PositionFile::throw_rollback_error(ErrorCode code) const {
  const Error error(code,
                    "the log was rolled back: it lacks entry {}, which this voter has served. "
                    "Restore the newest disks, or declare the loss with `weir-server recover`; the "
                    "evidence is {}",
                    initial_record_.position.sequence, quote_text(path_.string()));
  if (!has_logged_rollback_.exchange(true)) {
    spdlog::error("{}", error.what());
  }
  throw Error(error);
}

PositionFile::Record PositionFile::read_record() const {
  try {
    if (const auto content = path_.empty() ? std::nullopt : read_file_if_exists(path_)) {
      return deserialize<Record>(unwrap_envelope(*content, "position file"));
    }
  } catch (const Error& error) {
    spdlog::warn("ignoring {}: {}", quote_text(path_.string()), error.what());
  }
  return {};
}

void PositionFile::update_record() {
  const StatePtr state = applied_state_.get();
  const Record record{get_history_id(*state), state->get_position(), get_first_history_id(*state),
                      count_recoveries(get_membership(*state))};
  const bool is_later =
      record.history_id != stored_record_.history_id ||
      (record.position.sequence > stored_record_.position.sequence && !is_rolled_back_);
  if (path_.empty() || record.history_id == HistoryId{} || !is_later || has_later_history()) {
    return;
  }
  try {
    write_file_atomically(path_, wrap_in_envelope(serialize(record)));
    stored_record_ = record;
  } catch (const std::exception& error) {
    if (!std::exchange(has_reported_failure_, true)) {
      spdlog::warn("cannot record the log position; set membership_file to a writable path: {}",
                   error.what());
    }
  }
}

}  // namespace weir::replication
