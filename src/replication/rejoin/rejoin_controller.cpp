#include "replication/rejoin/rejoin_controller.h"

#include <algorithm>
#include <utility>

namespace weir::replication {
namespace {

// etcd writes the founding members as entries of term 1. Elected leaders begin with term 2.
constexpr uint64_t kBootstrapTerm = 1;

constexpr uint64_t kMaxTimeoutFactor = 30;

// Founding entries count as an empty log, so that voters can found a cluster in any order.
RaftPosition get_position(const DiskStatus& disk) {
  return disk.position.term > kBootstrapTerm && !disk.is_joining ? disk.position : RaftPosition{};
}

uint64_t get_commit_index(const DiskStatus& disk) {
  return disk.position.term > kBootstrapTerm ? std::min(disk.commit_index, disk.position.index) : 0;
}

bool has_file(const DiskStatus& disk, const Bytes& identity) {
  return std::ranges::count(disk.file_identities, identity) > 0;
}

}  // namespace

void RejoinController::begin(const DiskStatus& disk, const std::optional<ContinuityMarker>& marker,
                             bool has_applied_entries) {
  failed_assist_count_ += rejoin_state_ == RejoinState::assisting ? 1 : 0;
  disk_ = disk;
  has_quorum_ = false;
  is_disk_swapped_ = false;
  marker_position_ = marker ? marker->position : RaftPosition{};
  const bool is_continuous =
      marker && has_file(disk, marker->file_identity) && disk.position >= marker->position;
  rejoin_state_ = is_continuous && !is_disk_suspect_ ? RejoinState::trusted : RejoinState::waiting;

  // On a blank node the marker may be left from an earlier cluster in the same directory.
  const bool is_blank = disk.is_empty() && !has_applied_entries;
  known_commit_index_ = marker && !is_blank ? marker->commit_index : 0;
  known_commit_index_ = std::max<uint64_t>(known_commit_index_, has_applied_entries ? 1 : 0);
}

LocalEvidence RejoinController::get_evidence(HistoryEvidence history) const {
  return {.report = get_report(),
          .is_joining = disk_.is_joining,
          .is_disk_suspect = is_disk_suspect_,
          .is_behind_marker = disk_.position < marker_position_,
          .history = std::move(history)};
}

StartDecision RejoinController::decide(const VoterReports& poll, HistoryEvidence history) {
  StartDecision decision = decide_start(get_evidence(std::move(history)), poll);
  switch (decision.action) {
    case StartAction::claim:
      rejoin_state_ = RejoinState::claiming;
      break;
    case StartAction::start_trusted:
      rejoin_state_ = RejoinState::trusted;
      break;
    case StartAction::start_assisting:
      rejoin_state_ = RejoinState::assisting;
      target_position_ = decision.target_position;
      break;
    default:
      rejoin_state_ = RejoinState::waiting;
  }
  return decision;
}

void RejoinController::declare_disk_current() {
  rejoin_state_ = RejoinState::trusted;
  target_position_ = {};
}

void RejoinController::complete_replacement() {
  rejoin_state_ = RejoinState::assisting;
  disk_ = {.is_joining = true};
  known_commit_index_ = 0;
  marker_position_ = {};
  target_position_ = {};
  is_disk_suspect_ = false;
  is_disk_swapped_ = false;
}

void RejoinController::observe(const DiskStatus& disk, bool has_quorum) {
  if (!disk_.is_empty() && !has_file(disk, disk_.file_identities.back())) {
    is_disk_swapped_ = true;
  }
  disk_ = disk;
  has_quorum_ = has_quorum;
  if (has_quorum && disk.position >= target_position_) {
    rejoin_state_ = RejoinState::trusted;
    target_position_ = {};
    failed_assist_count_ = 0;
  }
}

bool RejoinController::should_stop(Milliseconds run_time) const {
  // The timeout grows, so that a member with much to catch up on gets enough time in the end.
  const Milliseconds timeout =
      kAssistTimeout * std::min(failed_assist_count_ + 1, kMaxTimeoutFactor);
  return is_disk_swapped_ || (rejoin_state_ == RejoinState::assisting && run_time > timeout);
}

std::optional<ContinuityMarker> RejoinController::get_marker() const {
  if (rejoin_state_ != RejoinState::trusted || disk_.is_empty() || is_disk_swapped_) {
    return std::nullopt;
  }
  return ContinuityMarker{disk_.file_identities.back(), disk_.position, get_commit_index(disk_)};
}

VoterReport RejoinController::get_report() const {
  return {.name = name_,
          .rejoin_state = rejoin_state_,
          .position = get_position(disk_),
          .has_log = !disk_.is_empty(),
          .known_commit_index = std::max(known_commit_index_, get_commit_index(disk_)),
          .has_quorum = has_quorum_,
          .failed_assist_count = failed_assist_count_};
}

}  // namespace weir::replication
