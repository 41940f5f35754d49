// Decides whether a voter accepts `weir-server resume`, the operator's declaration that its disk is
// no old image. No I/O and no clock.
//
// An accepted declaration counts as a continuity marker (rule 1 of start_decision.h), and so ends
// at the next reboot. If it is true, the member has forgotten nothing, which is all that Raft
// assumes. A majority of such members has every committed entry, and so continues the history.
// Nothing proves a declaration true. These checks refuse those that evidence shows to be false.

#pragma once

#include "replication/rejoin/start_decision.h"

namespace weir::replication {

// From the files that the voter keeps outside its data directory, its stored state and the edges.
struct ResumeEvidence {
  bool lacks_applied_entry = false;   // etcd's files lack the last entry of the stored state.
  bool lacks_recorded_entry = false;  // The position or membership file is ahead of the log.
  bool has_record_of_later_history = false;
  bool is_membership_file_copy = false;
  std::string later_edge_name;  // Unless empty: an edge in a later history of the cluster.
};

// Returns why the declaration is refused, or an empty string. `local.history.rollback_evidence`
// is for the voters that have reported, whether or not all have.
std::string find_resume_refusal(const LocalEvidence& local, const ResumeEvidence& evidence,
                                const VoterReports& poll);

}  // namespace weir::replication
