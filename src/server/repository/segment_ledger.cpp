#include "server/repository/segment_ledger.h"

namespace weir::server {

using storage::SegmentId;

void SegmentLedger::add_file(const SegmentId& id) {
  const std::scoped_lock lock(mutex_);
  get_record(id);
}

void SegmentLedger::add_retired_file(const SegmentId& id) {
  const std::scoped_lock lock(mutex_);
  get_record(id).file.is_retired = true;
}

bool SegmentLedger::try_add_receipt(const SegmentId& id, uint64_t serial) {
  const std::scoped_lock lock(mutex_);
  Record& record = get_record(id);
  record.file.receipt_serial = std::max(record.file.receipt_serial, serial);
  return !record.is_being_removed;
}

std::vector<SegmentLedger::File> SegmentLedger::list_files() const {
  const std::scoped_lock lock(mutex_);
  std::vector<File> files;
  files.reserve(records_.size());
  for (const auto& [id, record] : records_) {
    files.push_back(record.file);
  }
  return files;
}

bool SegmentLedger::try_erase_file(const File& file) {
  const std::scoped_lock lock(mutex_);
  return is_unchanged(file) && records_.erase(file.id) > 0;
}

bool SegmentLedger::try_begin_removal(const File& file) {
  const std::scoped_lock lock(mutex_);
  if (!is_unchanged(file)) {
    return false;
  }
  get_record(file.id).is_being_removed = true;
  return true;
}

void SegmentLedger::end_removal(const SegmentId& id, bool is_removed) {
  const std::scoped_lock lock(mutex_);
  if (is_removed) {
    records_.erase(id);
  } else {
    get_record(id).is_being_removed = false;
  }
}

void SegmentLedger::add_hold(const SegmentId& id) {
  const std::scoped_lock lock(mutex_);
  ++hold_counts_[id];
}

void SegmentLedger::remove_hold(const SegmentId& id) {
  const std::scoped_lock lock(mutex_);
  if (--hold_counts_.at(id) == 0) {
    hold_counts_.erase(id);
  }
}

void SegmentLedger::add_lease(const SegmentId& id, Clock::duration duration) {
  const std::scoped_lock lock(mutex_);
  Deadline& deadline = lease_deadlines_[id];
  deadline = std::max(deadline, get_deadline_after(duration));
}

bool SegmentLedger::is_held(const SegmentId& id) const {
  const std::scoped_lock lock(mutex_);
  const auto has_lease = [&](const auto& deadlines) {
    const auto lease = deadlines.find(id);
    return lease != deadlines.end() && Clock::now() < lease->second;
  };
  return hold_counts_.contains(id) || has_lease(lease_deadlines_) || has_lease(restore_deadlines_);
}

void SegmentLedger::erase_leases(Deadline deadline) {
  const std::scoped_lock lock(mutex_);
  for (auto* deadlines : {&lease_deadlines_, &restore_deadlines_}) {
    absl::erase_if(*deadlines, [&](const auto& lease) { return lease.second <= deadline; });
  }
}

void SegmentLedger::add_restore_lease(const SegmentId& id, Clock::duration duration) {
  const std::scoped_lock lock(mutex_);
  restore_deadlines_[id] = get_deadline_after(duration);
}

bool SegmentLedger::has_restore_lease(const SegmentId& id) const {
  const std::scoped_lock lock(mutex_);
  return restore_deadlines_.contains(id);
}

void SegmentLedger::erase_restore_leases() {
  const std::scoped_lock lock(mutex_);
  restore_deadlines_.clear();
}

SegmentLedger::Record& SegmentLedger::get_record(const SegmentId& id) {
  return records_.try_emplace(id, Record{{id}}).first->second;
}

bool SegmentLedger::is_unchanged(const File& file) const {
  const auto record = records_.find(file.id);
  return record != records_.end() && record->second.file == file;
}

}  // namespace weir::server
