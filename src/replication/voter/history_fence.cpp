#include "replication/voter/history_fence.h"

#include <algorithm>

#include "platform/threads.h"
#include "replication/etcd/etcd_process.h"
#include "replication/etcd/workarounds/wal_reader.h"
#include "replication/model/history.h"
#include "replication/rejoin/membership_file.h"
#include "util/text.h"

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kClusterIdTimeout{1};
constexpr std::chrono::seconds kAnnouncementTimeout{1};
constexpr std::string_view kForkEvidence = "fork";

Path get_join_record_path(const ReplicaOptions& options) {
  return get_etcd_directory(options) / "recovery-count";
}

Path get_known_recovery_path(const ReplicaOptions& options) {
  return options.data_directory / "known-recovery";
}

bool is_successor(const Membership& membership, const Membership& own) {
  const std::vector<Member> own_voters = own.list_voters();
  return count_recoveries(membership) > count_recoveries(own) &&
         std::ranges::any_of(membership.list_voters(), [&](const Member& voter) {
           return std::ranges::count(own_voters, voter.url, &Member::url) > 0;
         });
}

// Returns nullopt if the membership file is absent or unreadable.
std::optional<Membership> read_recorded_membership(const ReplicaOptions& options) {
  try {
    const std::optional<MembershipRecord> record = MembershipFile(options).read();
    return record ? std::optional(record->membership) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

HistoryFence::HistoryFence(const ReplicaOptions& options, const AppliedState& applied_state,
                           VoterClient& peers, std::function<bool()> is_trusted,
                           std::function<uint64_t()> get_cluster_id)
    : options_(options),
      applied_state_(applied_state),
      peers_(peers),
      is_trusted_(std::move(is_trusted)),
      get_cluster_id_(std::move(get_cluster_id)),
      marker_path_(get_etcd_directory(options) / "superseded"),
      evidence_(read_file_if_exists(marker_path_)) {
  // Releases 0.4.0 and 0.5.0 wrote this file for a recovery that they took for a replacement.
  const Path suspension_path = get_etcd_directory(options) / "suspended";
  if (std::filesystem::exists(suspension_path)) {
    publish_file(suspension_path, marker_path_);
    evidence_ = read_file_if_exists(marker_path_);
  }
}

// A voter whose state lists no other hears of a recovery only in this way.
void HistoryFence::inspect_announced_membership() {
  inspect_membership(peers_.get_membership(), "an announced membership");
}

void HistoryFence::inspect_voters(const std::stop_token& stop_token) {
  inspect_announced_membership();
  const Membership own = get_membership(*applied_state_.get());
  std::vector<Member> voters = own.list_voters();
  std::erase_if(voters, [&](const Member& voter) { return voter.name == options_.self.name; });
  std::vector<std::optional<VoterStatus>> statuses = peers_.read_statuses(voters, stop_token);
  // After a crash, a voter's stored membership may be from before this voter was added.
  std::ranges::sort(statuses, std::greater{}, [](const std::optional<VoterStatus>& status) {
    return status ? status->membership.version : 0;
  });
  for (const std::optional<VoterStatus>& status : statuses) {
    if (!status) {
      continue;
    }
    const Member& voter = *own.find_member(status->report.name);
    inspect_membership(status->membership, "voter " + voter.name);
    if (status->report.has_quorum && voter.phase == MemberPhase::active &&
        count_recoveries(own) > 0 &&
        count_recoveries(status->membership) == count_recoveries(own) &&
        is_in_other_etcd_cluster(voter, stop_token)) {
      record_evidence("voter " + voter.name);
    }
  }
}

void HistoryFence::announce_replacement(const std::stop_token& stop_token) {
  const StatePtr state = applied_state_.get();
  const AnnounceReplacementCall call{get_first_history_id(*state).value, get_membership(*state)};
  std::vector<std::string> urls = list_replaced_voter_urls(*state);
  std::erase_if(urls, [&](const std::string& url) {
    return std::ranges::count(call.membership.members, url, &Member::url) > 0;
  });
  const Deadline deadline = get_deadline_after(kAnnouncementTimeout);
  run_on_threads(urls.size(), std::max<size_t>(urls.size(), 1), [&](size_t index) {
    peers_.try_call({.name = urls[index], .url = urls[index]}, call, deadline, stop_token);
  });
}

void HistoryFence::inspect_replacement(const AnnounceReplacementCall& call) {
  const StatePtr state = applied_state_.get();
  if (call.first_history_id != get_first_history_id(*state).value) {
    return;
  }
  Membership membership = call.membership;
  for (const Member& voter : get_membership(*state).list_voters()) {
    membership.members.push_back({.url = voter.url});
  }
  inspect_membership(membership, "the announcement of the recovered cluster");
}

bool HistoryFence::is_in_other_etcd_cluster(const Member& voter,
                                            const std::stop_token& stop_token) const {
  const uint64_t own_id = get_cluster_id_();
  const uint64_t other_id =
      peers_.try_call(voter, ReadClusterIdCall{}, get_deadline_after(kClusterIdTimeout), stop_token)
          .value_or(0);
  return own_id != 0 && other_id != 0 && other_id != own_id;
}

bool HistoryFence::has_log_of_earlier_history(const Membership& membership) const {
  return is_successor(membership, get_membership(*applied_state_.get())) &&
         !WalReader(get_etcd_directory(options_)).refresh().is_empty() &&
         read_log_recovery_number() < count_recoveries(membership);
}

uint64_t HistoryFence::read_log_recovery_number() const {
  const Bytes join_record = read_file_if_exists(get_join_record_path(options_)).value_or("");
  return std::max(count_recoveries(get_membership(*applied_state_.get())),
                  parse_unsigned(join_record).value_or(0));
}

void HistoryFence::inspect_membership(const Membership& membership, std::string_view source) {
  // Read first: a replacement writes its join record before its member is trusted.
  const bool is_trusted = is_trusted_();
  if (!has_log_of_earlier_history(membership)) {
    return;
  }
  // The voters that reach only this one then find it in its status.
  Membership without_replaced_voters = membership;
  std::erase_if(without_replaced_voters.members,
                [](const Member& member) { return member.name.empty(); });
  // A claim that a clone has inherited lists no member.
  const bool has_members = !without_replaced_voters.members.empty();
  if (has_members) {
    peers_.learn_membership(without_replaced_voters);
  }
  // The file may show that this voter was added to that history after `membership`.
  if (const std::optional<Membership> recorded = read_recorded_membership(options_);
      has_members && recorded && count_recoveries(*recorded) == count_recoveries(membership)) {
    peers_.learn_membership(*recorded);
  }
  const Membership latest = peers_.get_membership();
  const Member* listed = latest.find_member(options_.self.name);
  const bool is_current = has_members || count_recoveries(latest) >= count_recoveries(membership);
  if (!is_trusted && is_current && listed != nullptr &&
      has_same_addresses(*listed, options_.self)) {
    return;
  }
  record_evidence(source);
  if (const Path path = get_known_recovery_path(options_); !std::filesystem::exists(path)) {
    write_file_atomically(path, std::to_string(count_recoveries(membership)));
  }
}

std::string HistoryFence::find_later_recovery(uint64_t recovery_number) const {
  const Path path = get_known_recovery_path(options_);
  if (parse_unsigned(read_file_if_exists(path).value_or("")).value_or(0) <= recovery_number ||
      !WalReader(get_etcd_directory(options_)).refresh().is_empty()) {
    return "";
  }
  return fmt::format(
      "the voters that answer are from before a recovery, which {} records. Run `weir admin member "
      "add` on the recovered cluster. If that cluster has been given up, delete the file",
      quote_text(path.string()));
}

void HistoryFence::forget_later_recovery() const {
  std::filesystem::remove(get_known_recovery_path(options_));
}

void HistoryFence::record_evidence(std::string_view source) {
  const std::scoped_lock lock(mutex_);
  if (!evidence_) {
    evidence_ = source;
    write_file_atomically(marker_path_, source);
  }
}

void HistoryFence::record_fork() {
  record_evidence(kForkEvidence);
}

bool HistoryFence::has_forked() const {
  const std::scoped_lock lock(mutex_);
  return evidence_ == kForkEvidence;
}

void HistoryFence::record_join(const Membership& membership) const {
  write_file_atomically(get_join_record_path(options_),
                        std::to_string(count_recoveries(membership)));
}

void HistoryFence::check_not_superseded() const {
  const std::scoped_lock lock(mutex_);
  if (evidence_ == kForkEvidence) {
    throw Error(ErrorCode::unavailable,
                "voter {} has started alone from an empty or old disk, and its cluster has other "
                "voters. They lack what it has accepted since. Stop it, move {} aside, list them "
                "in its configuration, and start it",
                options_.self.name, quote_text(options_.data_directory.string()));
  }
  if (evidence_) {
    throw Error(ErrorCode::unavailable,
                "'weir-server recover' has replaced the cluster of voter {}, as {} shows. If "
                "that was not intended, as after a restore of its disk image, delete nothing, and "
                "see 'Old voters' in the manual. Otherwise stop this voter, delete {}, start it, "
                "and run 'weir admin member add' on the recovered cluster",
                options_.self.name, escape_text(*evidence_),
                quote_text(get_etcd_directory(options_).string()));
  }
}

}  // namespace weir::replication
