#include "replication/rejoin/position_file.h"

#include <spdlog/spdlog.h>

#include "platform/file.h"
#include "replication/log/log.h"
#include "util/text.h"

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kUpdateInterval{1};

Path get_position_path(const ReplicaOptions& options) {
  return options.membership_file.empty() ? "" : options.membership_file.string() + ".position";
}

Path get_archive_path(const Path& path, HistoryId history_id) {
  return fmt::format("{}.{}", path.string(), history_id.to_hex());
}

Path get_own_record_path(const Path& path) {
  return path.empty() ? "" : path.string() + ".own";
}

// Returns an empty record if the file is absent or unreadable.
template <typename Record>
Record read_record(const Path& path) {
  try {
    if (const auto content = path.empty() ? std::nullopt : read_file_if_exists(path)) {
      return deserialize<Record>(unwrap_envelope(*content, "position file"));
    }
  } catch (const Error& error) {
    spdlog::warn("ignoring {}: {}", quote_text(path.string()), error.what());
  }
  return {};
}

}  // namespace

PositionFile::PositionFile(const ReplicaOptions& options, const AppliedState& applied_state)
    : path_(get_position_path(options)),
      applied_state_(applied_state),
      initial_record_(read_initial_record()),
      stored_record_(read_record<Record>(path_)),
      own_record_(read_record<OwnRecord>(get_own_record_path(path_))) {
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
  const Record record = get_initial_record();
  if (record.recovery_number == 0 || is_later_history_dismissed_) {
    return false;
  }
  const StatePtr state = applied_state_.get();
  return record.first_history_id == get_first_history_id(*state) &&
         record.recovery_number > count_recoveries(get_membership(*state));
}

bool PositionFile::can_confirm_head(HistoryId history_id, const LogPosition& head) const {
  const StatePtr state = applied_state_.get();
  if (is_rolled_back_ || has_diverged(get_recorded_position(history_id), head) ||
      has_diverged(state->get_position(), head)) {
    return false;
  }
  const HistoryId state_history_id = get_history_id(*state);
  if (state_history_id == HistoryId{}) {
    return history_id != HistoryId{} && get_initial_record().history_id == history_id;
  }
  return state_history_id == history_id && !has_later_history();
}

LogPosition PositionFile::get_recorded_position(HistoryId history_id) const {
  const Record record = get_initial_record();
  return record.history_id == history_id ? record.position : LogPosition{};
}

LogPosition PositionFile::get_own_position(HistoryId history_id) {
  const std::scoped_lock lock(file_mutex_);
  return get_own_position_locked(history_id);
}

LogPosition PositionFile::get_own_position_locked(HistoryId history_id) const {
  const LogPosition recorded = get_recorded_position(history_id);
  const bool is_copy = own_record_.history_id == history_id &&
                       own_record_.position.sequence < recorded.sequence &&
                       recorded.sequence <= own_record_.copied_sequence;
  return is_copy ? own_record_.position : recorded;
}

void PositionFile::merge_position(HistoryId history_id, const LogPosition& position) {
  const std::scoped_lock file_lock(file_mutex_);
  Record record = make_record(*applied_state_.get());
  if (record.history_id != history_id || has_later_history() ||
      position.sequence <=
          std::max(record.position.sequence, get_recorded_position(history_id).sequence)) {
    return;
  }
  store_own_record({history_id, get_own_position_locked(history_id), position.sequence});
  record.position = position;
  {
    const std::scoped_lock record_lock(record_mutex_);
    initial_record_ = record;
  }
  store_record(record);
}

void PositionFile::discard_record() {
  const std::scoped_lock file_lock(file_mutex_);
  is_discarded_ = true;
  {
    const std::scoped_lock record_lock(record_mutex_);
    initial_record_ = {};
  }
  std::filesystem::remove(path_);
}

void PositionFile::remove_file(const ReplicaOptions& options) {
  if (const Path path = get_position_path(options); std::filesystem::exists(path)) {
    std::filesystem::remove(path);
  }
}

PositionFile::Record PositionFile::make_record(const State& state) {
  return {get_history_id(state), state.get_position(), get_first_history_id(state),
          count_recoveries(get_membership(state))};
}

PositionFile::Record PositionFile::get_initial_record() const {
  const std::scoped_lock lock(record_mutex_);
  return initial_record_;
}

bool PositionFile::is_contradicted_by_record(const LogPosition& head) const {
  const Record record = get_initial_record();
  return record.history_id != HistoryId{} &&
         record.history_id == get_history_id(*applied_state_.get()) &&
         (is_rolled_back_ || has_diverged(record.position, head));
}

std::string PositionFile::describe_rollback() const {
  return fmt::format(
      "the log was rolled back: it lacks entry {}, which a voter has served. Stop all voters and "
      "then restore the newest disks, or declare the loss with `weir-server recover`; the evidence "
      "is {}",
      get_initial_record().position.sequence, quote_text(path_.string()));
}

void PositionFile::throw_rollback_error(ErrorCode code) const {
  const Error error(code, "{}", describe_rollback());
  if (!has_logged_rollback_.exchange(true)) {
    spdlog::error("{}", error.what());
  }
  throw Error(error);
}

PositionFile::Record PositionFile::read_initial_record() const {
  const StatePtr state = applied_state_.get();
  const auto record = read_record<Record>(path_);
  if (record.history_id == HistoryId{} || record.first_history_id == get_first_history_id(*state)) {
    return record;
  }
  // An empty state may yet receive the history of `record`.
  const auto archived = read_record<Record>(get_archive_path(path_, get_history_id(*state)));
  return archived.history_id == HistoryId{} ? record : archived;
}

void PositionFile::update_record() {
  const std::scoped_lock lock(file_mutex_);
  Record record = make_record(*applied_state_.get());
  if (own_record_.history_id == record.history_id &&
      own_record_.position.sequence <
          std::min(record.position.sequence, own_record_.copied_sequence)) {
    store_own_record({record.history_id, record.position, own_record_.copied_sequence});
  }
  if (const LogPosition recorded = get_recorded_position(record.history_id);
      recorded.sequence > record.position.sequence) {
    record.position = recorded;
  }
  const bool is_later =
      record.history_id != stored_record_.history_id ||
      (record.position.sequence > stored_record_.position.sequence && !is_rolled_back_);
  if (record.history_id != HistoryId{} && is_later && !has_later_history()) {
    store_record(record);
  }
}

void PositionFile::store_record(const Record& record) {
  if (path_.empty() || is_discarded_) {
    return;
  }
  try {
    if (stored_record_.history_id != HistoryId{} &&
        stored_record_.first_history_id != record.first_history_id) {
      write_file_atomically(get_archive_path(path_, stored_record_.history_id),
                            wrap_in_envelope(serialize(stored_record_)));
    }
    write_file_atomically(path_, wrap_in_envelope(serialize(record)));
    stored_record_ = record;
  } catch (const std::exception& error) {
    report_write_failure(error);
  }
}

void PositionFile::store_own_record(const OwnRecord& record) {
  own_record_ = record;
  if (path_.empty() || is_discarded_) {
    return;
  }
  try {
    write_file_atomically(get_own_record_path(path_), wrap_in_envelope(serialize(record)));
  } catch (const std::exception& error) {
    report_write_failure(error);
  }
}

void PositionFile::report_write_failure(const std::exception& error) {
  if (!std::exchange(has_reported_failure_, true)) {
    spdlog::warn("cannot record the log position; set membership_file to a writable path: {}",
                 error.what());
  }
}

}  // namespace weir::replication
