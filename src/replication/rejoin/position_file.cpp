#include "replication/rejoin/position_file.h"

#include <spdlog/spdlog.h>

#include "replication/log/log.h"
#include "util/file.h"
#include "util/text.h"

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kUpdateInterval{1};

}  // namespace

PositionFile::PositionFile(const ReplicaOptions& options, const AppliedState& applied_state)
    : path_(options.membership_file.empty() ? "" : options.membership_file.string() + ".position"),
      applied_state_(applied_state),
      initial_record_(read_record()) {
  update_task_.emplace("position file", kUpdateInterval, [this](const auto&) { update_record(); });
}

PositionFile::~PositionFile() {
  update_task_.reset();
  update_record();
}

void PositionFile::check_head(const LogPosition& head) {
  if (initial_record_.history_id == HistoryId{} ||
      initial_record_.history_id != get_history_id(*applied_state_.get())) {
    return;
  }
  const bool has_rolled_back = has_diverged(initial_record_.position, head);
  if (!has_rolled_back && !is_rolled_back_) {
    return;
  }
  const Error error(ErrorCode::conflict,
                    "the log was rolled back: it lacks entry {}, which this voter has served. "
                    "Restore the newest disks, or declare the loss with `weir-server recover`; the "
                    "evidence is {}",
                    initial_record_.position.sequence, quote_text(path_.string()));
  if (!is_rolled_back_.exchange(true)) {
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
  const Record record{get_history_id(*state), state->get_position()};
  const bool is_later =
      record.history_id != stored_record_.history_id ||
      (record.position.sequence > stored_record_.position.sequence && !is_rolled_back_);
  if (path_.empty() || record.history_id == HistoryId{} || !is_later) {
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
