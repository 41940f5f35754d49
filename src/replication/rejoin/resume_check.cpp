#include "replication/rejoin/resume_check.h"

namespace weir::replication {

std::string find_resume_refusal(const LocalEvidence& local, const ResumeEvidence& evidence,
                                const VoterReports& poll) {
  if (local.is_joining) {
    return "its etcd member was being replaced, and has not caught up";
  }
  if (local.report.position.index == 0) {
    return "its disk has no log";
  }
  if (local.is_disk_suspect) {
    return "its etcd member has damaged data, or was removed from the cluster";
  }
  if (local.history.has_log_of_earlier_history || local.history.is_log_history_unknown ||
      evidence.has_record_of_later_history) {
    return "the cluster has been recovered, and its log is not known to be from after that";
  }
  if (!evidence.later_edge_name.empty()) {
    return "the cluster has been recovered, since edge " + evidence.later_edge_name +
           " is in a later history than its log";
  }
  if (local.is_behind_marker) {
    return "its log is behind its continuity marker, so the disk is an old image";
  }
  if (evidence.lacks_recorded_entry) {
    return "its log lacks an entry that its position file or membership file records, so the disk "
           "is an old image";
  }
  if (evidence.lacks_applied_entry) {
    return "its etcd directory lacks the last entry of its stored state, so it is an old copy";
  }
  if (evidence.is_membership_file_copy) {
    return "its membership file is a copy, so the machine has been restored or moved";
  }
  // Each majority of current disks has every committed entry.
  if (poll.reports.size() + 1 < poll.majority) {
    return "";
  }
  if (lacks_committed_entry(local.report, poll)) {
    return "no voter that answers has all committed log entries, so one of their disks is an old "
           "image";
  }
  return local.history.rollback_evidence;
}

}  // namespace weir::replication
