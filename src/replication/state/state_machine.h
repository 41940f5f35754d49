// Applies log entries to a State. Deterministic, with no I/O.
//
// A request is one submitted command. It travels as one or more parts, and an entry is a batch of
// parts. A submitter that does not know whether an append succeeded appends the same parts again.
//
// At most once: a request's outcome stays in the state for as long as a copy of the request could
// still be executed, which is kRequestWindow entries after its base sequence. Later copies are
// dropped. The outcome is how the submitter learns its result, even across a snapshot install.

#pragma once

#include "replication/state/state.h"

namespace weir::replication {

inline constexpr Sequence kRequestWindow = 16'384;

// An entry holds at most this much part data, well below etcd's request limit of 1.5 MiB.
inline constexpr size_t kMaxEntryDataBytes = kMebibyte;
inline constexpr size_t kMaxPartBytes = kMaxEntryDataBytes / 2;

struct RequestId {
  Sequence base_sequence = 0;  // The submitter's applied sequence when it made the request.
  uint64_t nonce = 0;          // Random.

  static auto get_fields(auto& self) { return std::tie(self.base_sequence, self.nonce); }
};

struct RequestPart {
  RequestId request_id;
  uint64_t index = 0;
  uint64_t part_count = 1;
  Bytes data;

  static auto get_fields(auto& self) {
    return std::tie(self.request_id, self.index, self.part_count, self.data);
  }
};

struct Outcome {
  std::string error_code;  // Empty for success.
  Bytes value;             // The serialized result, or the error message.

  // Returns `value`, or throws the command's Error.
  const Bytes& get_result() const;

  static auto get_fields(auto& self) { return std::tie(self.error_code, self.value); }
};

std::vector<RequestPart> split_request(const RequestId& request_id, ByteView encoded_command);

// `nonce` is random for each append attempt, so that no two entries have the same bytes.
Bytes encode_entry(uint64_t nonce, const std::vector<RequestPart>& parts);
// Throws corruption or invalid_input.
std::vector<RequestPart> decode_entry(ByteView entry);

// Applies the entry that follows state.get_position(). It throws only if this program cannot read
// the entry, and `state` must then be discarded.
void apply_entry(State& state, ByteView entry);

std::optional<Outcome> find_outcome(const State& state, const RequestId& request_id);

}  // namespace weir::replication
