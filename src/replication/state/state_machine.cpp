#include "replication/state/state_machine.h"

#include "replication/state/command.h"

namespace weir::replication {
namespace {

// Both tables sort by base sequence first, so expired requests are at the front.
constexpr Table<Outcome> kOutcomes{TableId::request_outcomes};
constexpr Table<Bytes> kParts{TableId::request_parts};

Outcome execute_command(State& state, ByteView encoded_command, Sequence base_sequence) {
  const State initial_state = state;
  try {
    Outcome outcome{.value = apply_command(state, encoded_command)};
    const VoterChanges previous = get_voter_changes(initial_state);
    if (base_sequence < previous.last_sequence &&
        get_voter_changes(state).count != previous.count) {
      throw Error(ErrorCode::conflict,
                  "another change of the voters took effect at the same time; repeat this one");
    }
    return outcome;
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::internal) {
      throw;
    }
    state = initial_state;
    return {.error_code = std::string(to_string(error.get_code())), .value = error.what()};
  }
}

// Stores `part`. If it was the last one missing, erases the request's parts and returns them
// joined.
std::optional<Bytes> collect_part(State& state, const RequestPart& part) {
  if (part.part_count == 1) {
    return part.data;
  }
  const Key<Bytes> prefix = kParts.make_key(part.request_id.base_sequence, part.request_id.nonce);
  state.put(kParts.make_key(part.request_id.base_sequence, part.request_id.nonce, part.index),
            part.data);
  if (state.count_prefix(prefix.bytes) < part.part_count) {
    return std::nullopt;
  }
  Bytes encoded_command;
  state.scan(prefix, [&](ByteView /*key*/, const Bytes& data) { encoded_command += data; });
  state.erase_prefix(prefix.bytes);
  return encoded_command;
}

}  // namespace

const Bytes& Outcome::get_result() const {
  if (!error_code.empty()) {
    throw Error(parse_error_code(error_code).value_or(ErrorCode::internal), "{}", value);
  }
  return value;
}

std::vector<RequestPart> split_request(const RequestId& request_id, ByteView encoded_command) {
  const uint64_t part_count = (encoded_command.size() + kMaxPartBytes - 1) / kMaxPartBytes;
  std::vector<RequestPart> parts;
  parts.reserve(part_count);
  for (uint64_t index = 0; index < part_count; ++index) {
    parts.push_back({request_id, index, part_count,
                     Bytes(encoded_command.substr(index * kMaxPartBytes, kMaxPartBytes))});
  }
  return parts;
}

Bytes encode_entry(uint64_t nonce, const std::vector<RequestPart>& parts) {
  Bytes payload;
  Encoder encoder(payload);
  encoder.write_fixed(nonce);
  write_value(encoder, parts);
  return wrap_in_envelope(payload);
}

std::vector<RequestPart> decode_entry(ByteView entry) {
  Decoder decoder(unwrap_envelope(entry, "log entry"), "log entry");
  decoder.read_fixed<uint64_t>();
  return deserialize<std::vector<RequestPart>>(decoder.get_remaining());
}

void apply_entry(State& state, ByteView entry) {
  const Sequence sequence = state.get_position().sequence + 1;
  const Sequence min_base_sequence = sequence - std::min(sequence, kRequestWindow);
  for (const RequestPart& part : decode_entry(entry)) {
    const RequestId& id = part.request_id;
    if (id.base_sequence < min_base_sequence || find_outcome(state, id)) {
      continue;
    }
    if (const std::optional<Bytes> encoded_command = collect_part(state, part)) {
      const Outcome outcome = execute_command(state, *encoded_command, id.base_sequence);
      state.put(kOutcomes.make_key(id.base_sequence, id.nonce), outcome);
    }
  }
  state.erase_range(kOutcomes.make_key().bytes, kOutcomes.make_key(min_base_sequence).bytes);
  state.erase_range(kParts.make_key().bytes, kParts.make_key(min_base_sequence).bytes);
  state.set_position({sequence, compute_checksum(entry)});
}

std::optional<Outcome> find_outcome(const State& state, const RequestId& request_id) {
  return state.find(kOutcomes.make_key(request_id.base_sequence, request_id.nonce));
}

}  // namespace weir::replication
