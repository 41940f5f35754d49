#pragma once

#include <type_traits>

#include "replication/state/ordered_map.h"
#include "replication/state/serialization.h"
#include "replication/state/table.h"

namespace weir::replication {

// The number of a log entry. The first entry is 1, and there are no gaps.
using Sequence = uint64_t;

// Identifies a prefix of the log. No two entries have the same bytes, so two logs that agree at one
// position agree at all earlier ones.
struct LogPosition {
  Sequence sequence = 0;
  uint64_t entry_checksum = 0;

  bool operator==(const LogPosition&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.sequence, self.entry_checksum); }
};

// The replicated state after some prefix of the log: typed records in one sorted map. The headers
// in replication/model define the tables, the queries and the commands.
//
// A copy is cheap and independent of the original. Const methods are thread-safe.
class State {
 public:
  State() = default;
  explicit State(OrderedMap map) : map_(std::move(map)) {}

  template <typename Record>
  std::optional<Record> find(const Key<Record>& key) const {
    const std::optional<ByteView> value = map_.find(key.bytes);
    return value ? std::optional(deserialize<Record>(*value)) : std::nullopt;
  }

  // Calls `visitor(key_suffix, record)` in key order for the keys that start with `prefix` and are
  // not less than `first_key`. `key_suffix` is the key without `prefix`. The scan ends early if
  // `visitor` returns false; it may also return void. It must not write to this state.
  template <typename Record, typename Visitor>
  void scan(const Key<Record>& prefix, const Key<Record>& first_key, Visitor visitor) const {
    map_.scan(first_key.bytes, [&](ByteView key, ByteView value) {
      if (!key.starts_with(prefix.bytes)) {
        return false;
      }
      key.remove_prefix(prefix.bytes.size());
      if constexpr (std::is_void_v<std::invoke_result_t<Visitor, ByteView, Record>>) {
        visitor(key, deserialize<Record>(value));
        return true;
      } else {
        return visitor(key, deserialize<Record>(value));
      }
    });
  }

  template <typename Record, typename Visitor>
  void scan(const Key<Record>& prefix, Visitor visitor) const {
    scan(prefix, prefix, std::move(visitor));
  }

  // Returns the records whose keys start with `prefix`, in key order.
  template <typename Record>
  std::vector<Record> list(const Key<Record>& prefix) const {
    std::vector<Record> records;
    scan(prefix, [&](ByteView /*key*/, Record record) { records.push_back(std::move(record)); });
    return records;
  }

  template <typename Record>
  void put(Key<Record> key, const std::type_identity_t<Record>& record) {
    map_.put(std::move(key.bytes), serialize(record));
  }

  template <typename Record>
  void erase(const Key<Record>& key) {
    map_.erase(key.bytes);
  }

  size_t count_prefix(ByteView prefix) const;
  // Stores an entry that was read from get_map() of another state.
  void put_encoded(Bytes key, Bytes value) { map_.put(std::move(key), std::move(value)); }

  void erase_prefix(ByteView prefix);
  // Erases the keys from `first_key` up to, but excluding, `end_key`.
  void erase_range(ByteView first_key, ByteView end_key);

  // Returns a number greater than every number that it returned before. The first is 1.
  uint64_t allocate_id();
  uint64_t get_last_id() const;
  // Makes allocate_id() return only numbers above `id`.
  void skip_ids_through(uint64_t id);

  // The last entry that was applied.
  LogPosition get_position() const;
  void set_position(const LogPosition& position);

  const OrderedMap& get_map() const { return map_; }

 private:
  OrderedMap map_;
};

// A stale state can only understate the level.
FormatLevel get_format_level(const State& state);
// For RaiseFormatLevel.
void put_format_level(State& state, FormatLevel level);

inline constexpr FormatLevel kVoterChangeFormatLevel = 6;

// A *voter change* adds or removes a voter, changes its phase, or replaces its etcd member. They
// are counted from kVoterChangeFormatLevel on. At most one of them is committed and not published
// anywhere, since apply_entry() refuses one whose submitter had not applied the previous one.
struct VoterChanges {
  uint64_t count = 0;
  Sequence last_sequence = 0;  // Of the entry with the latest one.

  static auto get_fields(auto& self) { return std::tie(self.count, self.last_sequence); }
};

VoterChanges get_voter_changes(const State& state);
// For commands.
void record_voter_change(State& state);

// An immutable snapshot. Every read from it is consistent with every other, for as long as it is
// held, and holding it blocks nothing.
using StatePtr = std::shared_ptr<const State>;

}  // namespace weir::replication
