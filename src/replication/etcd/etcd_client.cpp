#include "replication/etcd/etcd_client.h"

#include "replication/etcd/gateway.h"
#include "replication/etcd/workarounds/wal_reader.h"
#include "util/text.h"

namespace weir::replication {
namespace {

// The head and the origin are adjacent, so that one range read returns both.
constexpr std::string_view kEntryKey = "weir/entry";
constexpr std::string_view kHeadKey = "weir/head";
constexpr std::string_view kOriginKey = "weir/origin";
constexpr std::string_view kEndKey = "weir/~";

constexpr uint64_t kEmptyStoreRevision = 1;
constexpr std::chrono::seconds kControlTimeout{2};
constexpr std::chrono::minutes kDefragmentationTimeout{5};

Json make_put(std::string_view key, ByteView value) {
  return {{"key", encode_base64(key)}, {"value", encode_base64(value)}};
}

Json make_bounds_request() {
  return {{"key", encode_base64(kHeadKey)}, {"range_end", encode_base64(kEndKey)}};
}

Json make_member_request(uint64_t member_id) {
  return {{"ID", std::to_string(member_id)}};
}

uint64_t get_raft_term(const Json& response) {
  return get_integer_field(get_field(response, "header"), "raft_term");
}

std::vector<EtcdMember> parse_members(const Json& response) {
  std::vector<EtcdMember> members;
  for (const Json& member : get_field(response, "members")) {
    for (const Json& peer_url : get_field(member, "peerURLs")) {
      members.push_back({.id = get_integer_field(member, "ID"),
                         .peer_url = peer_url.get<std::string>(),
                         .is_learner = get_field(member, "isLearner") == true});
    }
  }
  return members;
}

bool is_intact(ByteView entry) {
  try {
    unwrap_envelope(entry, "log entry");
    return true;
  } catch (const Error& error) {
    return error.get_code() != ErrorCode::corruption;
  }
}

// Returns the entries in one message of a watch, and advances `next_revision` past them.
std::vector<Bytes> parse_watch_result(const Json& result, uint64_t& next_revision) {
  if (get_integer_field(result, "compact_revision") != 0) {
    throw Error(ErrorCode::expired, "etcd revision {} has been compacted", next_revision);
  }
  if (get_field(result, "canceled") == true) {
    throw Error(ErrorCode::unavailable, "etcd has canceled the watch of the log");
  }
  std::vector<Bytes> entries;
  for (const Json& event : get_field(result, "events")) {
    const Json& pair = get_field(event, "kv");
    const uint64_t revision = get_integer_field(pair, "mod_revision");
    // etcd 3.4.23 repeats a watch's events after it has installed a snapshot (etcd-io/etcd#15275).
    if (revision < next_revision) {
      continue;
    }
    if (revision != next_revision++) {
      throw Error(ErrorCode::corruption, "the log has a gap: expected etcd revision {} but got {}",
                  next_revision - 1, revision);
    }
    entries.push_back(get_bytes_field(pair, "value"));
  }
  return entries;
}

}  // namespace

// The log holds the entries after `origin`, up to `head`.
struct EtcdClient::Bounds {
  // `response` answers a read of the range from kHeadKey to kEndKey.
  static Bounds parse(const Json& response);

  LogPosition origin;
  uint64_t origin_revision = kEmptyStoreRevision;
  LogPosition head;

  uint64_t to_revision(Sequence sequence) const {
    return origin_revision + (sequence - origin.sequence);
  }
};

EtcdClient::Bounds EtcdClient::Bounds::parse(const Json& response) {
  Bounds bounds;
  std::optional<uint64_t> head_checksum;
  for (const Json& pair : get_field(response, "kvs")) {
    const Bytes value = get_bytes_field(pair, "value");
    const ByteView payload = unwrap_envelope(value, "log head");
    if (get_bytes_field(pair, "key") == kOriginKey) {
      bounds.origin = deserialize<LogPosition>(payload);
      bounds.origin_revision = get_integer_field(pair, "mod_revision");
    } else {
      head_checksum = deserialize<uint64_t>(payload);
    }
  }
  // Every revision after the origin is an entry, so the store's revision is that of the head.
  const uint64_t revision = get_integer_field(get_field(response, "header"), "revision");
  bounds.head = {bounds.origin.sequence + (revision - bounds.origin_revision),
                 head_checksum.value_or(bounds.origin.entry_checksum)};
  return bounds;
}

std::string get_etcd_client_url(const ReplicaOptions& options) {
  return fmt::format("{}://127.0.0.1:{}", options.tls.has_certificate() ? "https" : "http",
                     options.etcd.client_port);
}

ByteView extract_log_entry(ByteView raft_entry_data) {
  return find_put_value(raft_entry_data, kEntryKey);
}

EtcdClient::EtcdClient(const ReplicaOptions& options)
    : url_(get_etcd_client_url(options) + "/v3/"),
      election_timeout_(options.etcd.election_timeout),
      quota_bytes_(options.etcd.quota_bytes),
      http_({.tls = options.tls}) {}

Deadline EtcdClient::get_control_deadline() const {
  return read_latency_.extend_deadline(get_deadline_after(kControlTimeout));
}

// etcd's NOSPACE alarm refuses a put after Raft has committed it, and a member that restarts after
// the alarm may apply that put. So the quota is enforced before the proposal, and nothing is
// proposed during an alarm, which a member of a release before 0.4.0 can still raise.
void EtcdClient::append(ByteView entry, Deadline deadline, const std::stop_token& stop_token) {
  deadline = read_latency_.extend_deadline(deadline);
  const EtcdStatus status = read_status(deadline, stop_token);
  if (status.has_alarm) {
    throw Error(ErrorCode::unavailable, "etcd's NOSPACE alarm is raised");
  }
  if (status.database_bytes > quota_bytes_) {
    throw Error(ErrorCode::unavailable, "etcd's database has {}, and etcd.quota is {}",
                format_byte_count(status.database_bytes), format_byte_count(quota_bytes_));
  }
  const Bytes head = wrap_in_envelope(serialize(compute_checksum(entry)));
  const Json operations = Json::array(
      {{{"request_put", make_put(kEntryKey, entry)}}, {{"request_put", make_put(kHeadKey, head)}}});
  call_gateway(http_, url_ + "kv/txn", {{"success", operations}}, deadline, stop_token);
}

// A deposed leader of etcd 3.4.23 can answer a linearizable read from its old state
// (etcd-io/etcd#20418), so this is a Raft proposal, which reads at its own position in the log.
// The deletion is never executed. It only keeps etcd from treating the transaction as a read, and
// unlike a put it is allowed during a NOSPACE alarm.
EtcdClient::Bounds EtcdClient::read_bounds(Deadline deadline, const std::stop_token& stop_token) {
  const Json transaction = {
      {"success", Json::array({{{"request_range", make_bounds_request()}}})},
      {"failure", Json::array({{{"request_delete_range", {{"key", encode_base64(kEndKey)}}}}})}};
  const Clock::time_point start = Clock::now();
  const Json result = call_gateway(http_, url_ + "kv/txn", transaction,
                                   read_latency_.extend_deadline(deadline), stop_token);
  const Json& responses = get_field(result, "responses");
  if (!responses.is_array() || responses.size() != 1) {
    throw Error(ErrorCode::unavailable, "etcd answered a transaction without its result");
  }
  read_latency_.record_success(start);
  record_read({start, get_raft_term(result)});
  return Bounds::parse(get_field(responses.front(), "response_range"));
}

void EtcdClient::record_read(const EtcdRead& read) {
  const std::scoped_lock lock(mutex_);
  last_read_ = read;
}

EtcdRead EtcdClient::get_last_read() const {
  const std::scoped_lock lock(mutex_);
  return last_read_;
}

LogPosition EtcdClient::read_head(Deadline deadline, const std::stop_token& stop_token) {
  return read_bounds(deadline, stop_token).head;
}

void EtcdClient::follow(const LogPosition& position, EntryVisitor visitor,
                        const std::stop_token& stop_token) {
  const Bounds bounds = read_bounds(get_control_deadline(), stop_token);
  if (position.sequence < bounds.origin.sequence) {
    throw Error(ErrorCode::expired, "the log begins after entry {}", bounds.origin.sequence);
  }
  check_not_diverged(position, bounds.head);

  // The watch begins with the entry at `position`, to prove that this is the same log. One watch is
  // served by one etcd process, whose history cannot change afterwards.
  bool is_verified = position.sequence == bounds.origin.sequence;
  if (is_verified) {
    check_not_diverged(position, bounds.origin);
  }
  uint64_t next_revision = bounds.to_revision(position.sequence) + (is_verified ? 1 : 0);
  const Json watch = {{"key", encode_base64(kEntryKey)},
                      {"start_revision", std::to_string(next_revision)}};
  const auto visit_result = [&](const Json& result) {
    const std::vector<Bytes> received = parse_watch_result(result, next_revision);
    std::span<const Bytes> entries = received;
    if (!is_verified && !entries.empty()) {
      // The head has its own copy of the checksum, so an idle log may end with a damaged entry.
      if (position != bounds.head || is_intact(entries.front())) {
        unwrap_envelope(entries.front(), "log entry");
        check_not_diverged(position, {position.sequence, compute_checksum(entries.front())});
      }
      entries = entries.subspan(1);
      is_verified = true;
    }
    if (!entries.empty()) {
      visitor(entries);
    }
  };
  stream_from_gateway(http_, url_ + "watch", {{"create_request", watch}}, visit_result, stop_token);
}

void EtcdClient::trim(Sequence sequence, const std::stop_token& stop_token) {
  const Deadline deadline = get_control_deadline();
  // Only the origin matters, which never changes.
  const Bounds bounds = Bounds::parse(
      call_gateway(http_, url_ + "kv/range", make_bounds_request(), deadline, stop_token));
  if (sequence > bounds.origin.sequence) {
    call_gateway(http_, url_ + "kv/compaction",
                 {{"revision", std::to_string(bounds.to_revision(sequence))}}, deadline,
                 stop_token);
  }
}

void EtcdClient::set_origin(const LogPosition& position) {
  call_gateway(http_, url_ + "kv/put", make_put(kOriginKey, wrap_in_envelope(serialize(position))),
               get_control_deadline());
}

EtcdStatus EtcdClient::read_status(const std::stop_token& stop_token) {
  return read_status(get_control_deadline(), stop_token);
}

EtcdStatus EtcdClient::read_status(Deadline deadline, const std::stop_token& stop_token) {
  const Json status =
      call_gateway(http_, url_ + "maintenance/status", Json::object(), deadline, stop_token);
  const Json& errors = get_field(status, "errors");
  const uint64_t leader_id = get_integer_field(status, "leader");
  return {.is_leader = leader_id == get_integer_field(get_field(status, "header"), "member_id"),
          .leader_id = leader_id,
          .has_alarm = !errors.empty() && errors.dump().find("NOSPACE") != std::string::npos,
          .database_bytes = get_integer_field(status, "dbSize"),
          .used_bytes = get_integer_field(status, "dbSizeInUse")};
}

void EtcdClient::defragment(const std::stop_token& stop_token) {
  call_gateway(http_, url_ + "maintenance/defragment", Json::object(),
               get_deadline_after(kDefragmentationTimeout), stop_token);
}

void EtcdClient::clear_space_alarms(const std::stop_token& stop_token) {
  const auto call = [&](const Json& request) {
    return call_gateway(http_, url_ + "maintenance/alarm", request, get_control_deadline(),
                        stop_token);
  };
  const Json response = call({{"action", "GET"}, {"alarm", "NOSPACE"}});
  for (const Json& alarm : get_field(response, "alarms")) {
    call({{"action", "DEACTIVATE"},
          {"alarm", "NOSPACE"},
          {"memberID", std::to_string(get_integer_field(alarm, "memberID"))}});
  }
}

// Raft abandons a transfer after one election timeout, and etcd does not report that.
void EtcdClient::transfer_leadership(uint64_t member_id) {
  call_gateway(http_, url_ + "maintenance/transfer-leadership",
               {{"targetID", std::to_string(member_id)}},
               get_deadline_after(election_timeout_ * 3 / 2));
}

std::vector<EtcdMember> EtcdClient::list_members() {
  return parse_members(
      call_gateway(http_, url_ + "cluster/member/list", Json::object(), get_control_deadline()));
}

std::vector<EtcdMember> EtcdClient::list_current_members(const std::stop_token& stop_token) {
  read_head(get_control_deadline(), stop_token);
  return list_members();
}

std::vector<EtcdMember> EtcdClient::add_learner(const std::string& peer_url) {
  return parse_members(call_gateway(http_, url_ + "cluster/member/add",
                                    {{"peerURLs", Json::array({peer_url})}, {"isLearner", true}},
                                    get_control_deadline()));
}

void EtcdClient::promote_member(uint64_t member_id) {
  call_gateway(http_, url_ + "cluster/member/promote", make_member_request(member_id),
               get_control_deadline());
}

void EtcdClient::remove_member(uint64_t member_id) {
  call_gateway(http_, url_ + "cluster/member/remove", make_member_request(member_id),
               get_control_deadline());
}

}  // namespace weir::replication
