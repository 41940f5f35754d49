#include "replication/voter/start_checks.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>

#include "replication/etcd/etcd_process.h"
#include "replication/rejoin/membership_file.h"
#include "util/text.h"

namespace weir::replication {
namespace {

Path get_owner_path(const ReplicaOptions& options) {
  return get_etcd_directory(options) / "owner";
}

// The state of a new cluster may have been saved before its first history got an id.
bool has_same_history(const MembershipRecord& record, const State& state) {
  const HistoryId history_id = get_history_id(state);
  return history_id == HistoryId{} ? count_recoveries(record.membership) == 0
                                   : history_id == record.history_id;
}

}  // namespace

std::vector<Member> list_voters_except(const Membership& membership, const Member& self) {
  std::vector<Member> voters = membership.list_voters();
  std::erase_if(voters, [&](const Member& voter) { return voter.name == self.name; });
  return voters;
}

void check_etcd_directory_owner(const ReplicaOptions& options) {
  const std::optional<Bytes> content = read_file_if_exists(get_owner_path(options));
  std::string owner;
  try {
    owner = content ? unwrap_envelope(*content, "owner file") : options.self.name;
  } catch (const Error& error) {
    spdlog::warn("deleting {}: {}", get_owner_path(options).string(), error.what());
    std::filesystem::remove(get_owner_path(options));
    return;
  }
  if (owner != options.self.name) {
    throw Error(ErrorCode::conflict,
                "{} belongs to voter {}. If it is a copy, stop this voter, delete that directory, "
                "and start it",
                quote_text(get_etcd_directory(options).string()), quote_text(owner));
  }
}

void record_etcd_directory_owner(const ReplicaOptions& options) {
  try {
    if (!std::filesystem::exists(get_owner_path(options))) {
      create_directories_durably(get_etcd_directory(options));
      std::filesystem::permissions(get_etcd_directory(options), std::filesystem::perms::owner_all);
      write_file_atomically(get_owner_path(options), wrap_in_envelope(options.self.name));
    }
  } catch (const Error& error) {
    spdlog::warn("cannot record the owner of the etcd directory: {}", error.what());
  }
}

void archive_etcd_directory(const ReplicaOptions& options) {
  const Path directory = get_etcd_directory(options);
  if (std::filesystem::exists(directory)) {
    const Path archive_directory = directory.string() + ".before-recovery";
    std::filesystem::remove_all(archive_directory);
    publish_file(directory, archive_directory);
  }
}

void check_recovery_is_recorded(const ReplicaOptions& options,
                                const Membership& stored_membership) {
  if (count_recoveries(stored_membership) == 0 ||
      !list_voters_except(stored_membership, options.self).empty()) {
    return;
  }
  const std::optional<MembershipRecord> record = MembershipFile(options).read_if_current();
  if (record && !list_voters_except(record->membership, options.self).empty() &&
      count_recoveries(stored_membership) > count_recoveries(record->membership)) {
    throw Error(ErrorCode::conflict,
                "the data in {} is from a recovery that was not run for this voter, and would stop "
                "its cluster, which {} lists. To rejoin that cluster, move the directory aside. To "
                "replace it, run 'weir-server recover' here, with that path as membership_file",
                quote_text(options.data_directory.string()),
                quote_text(options.membership_file.string()));
  }
}

std::string find_founding_refusal(const ReplicaOptions& options) {
  try {
    const std::optional<MembershipRecord> record = MembershipFile(options).read_if_current();
    if (!record || list_voters_except(record->membership, options.self).empty()) {
      return "";
    }
  } catch (const Error& error) {
    return error.what();
  }
  return fmt::format(
      "no voter has a log, but {} shows an earlier cluster. Check that {} is mounted, or stop this "
      "voter and then restore it. To found a new cluster, delete that file on each voter",
      quote_text(options.membership_file.string()), quote_text(options.data_directory.string()));
}

void ask_possible_voters(const ReplicaOptions& options, const State& state, VoterClient& peers,
                         const std::stop_token& stop_token) {
  const Membership own = peers.get_membership();
  const std::optional<MembershipRecord> record = MembershipFile(options).read_if_current();
  const std::vector<Member> configured_voters = peers.list_other_voters();
  // With a record, the configured voters are known to have left, unless it was restored too.
  std::vector<Member> voters = record ? std::vector<Member>() : configured_voters;
  if (record &&
      (record->history_id != get_history_id(state) || record->membership.version > own.version)) {
    voters = list_voters_except(record->membership, options.self);
  }
  const size_t required_count = voters.size();
  for (const Member& voter : configured_voters) {
    if (std::ranges::count(voters, voter.url, &Member::url) == 0) {
      voters.push_back(voter);
    }
  }

  const std::vector<std::optional<VoterStatus>> statuses = peers.read_statuses(voters, stop_token);
  std::vector<std::string> pending_names;
  for (size_t index = 0; index < voters.size(); ++index) {
    const std::optional<VoterStatus>& status = statuses[index];
    const bool is_recorded = record && index < required_count;
    if (status) {
      const Member* self = status->membership.find_member(options.self.name);
      if (is_recorded || (self != nullptr && self->url == options.self.url)) {
        peers.learn_membership(status->membership);
      }
    }
    // The stored state of a voter can trail its log.
    if (status ? is_recorded && status->report.has_log : index < required_count) {
      pending_names.push_back(voters[index].name);
    }
  }
  // The file is written before any voter has saved the state with that membership, so after a power
  // loss no answer may have it. The rejoin rules then compare the log positions of its voters.
  if (!pending_names.empty() && record && has_same_history(*record, state) &&
      std::ranges::all_of(std::span(statuses).first(required_count),
                          &std::optional<VoterStatus>::has_value)) {
    peers.learn_membership(record->membership);
  }
  if (peers.get_membership().version > own.version) {
    return;
  }
  if (pending_names.empty() && record && record->is_copy) {
    throw Error(ErrorCode::unavailable,
                "waiting for other voters to announce themselves: {} is a copy, so this machine "
                "may have been restored from before they were added. If the cluster has no other "
                "voter, delete that file, and list only this voter in the configuration",
                quote_text(options.membership_file.string()));
  }
  if (pending_names.empty()) {
    return;
  }
  throw Error(ErrorCode::unavailable,
              "waiting for {}: this disk shows no other voter, but {} does, so the disk may be "
              "empty or old. If they are gone for good, {}",
              fmt::join(pending_names, ", "),
              record ? quote_text(options.membership_file.string()) : "the configuration",
              record ? "delete that file, and list only this voter in the configuration"
                     : "remove them from it");
}

}  // namespace weir::replication
