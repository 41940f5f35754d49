// A command is the only way to change the replicated state. To add one, define a struct that
// satisfies Command in replication/model and list it in model/command_table.cpp.

#pragma once

#include "replication/state/state.h"

namespace weir::replication {

// apply() runs on every node, so it must be deterministic: no I/O, no clock, no random numbers and
// no iteration over hash tables. If it throws Error, all its writes are undone and the submitter
// receives that Error. kName is stored in the log.
template <typename Type>
concept Command = requires(const Type& command, State& state) {
  { Type::kName } -> std::convertible_to<std::string_view>;
  { serialize(command.apply(state)) };
  Type::get_fields(command);
};

// The level that a cluster needs before it may log a Type: Type::kFormatLevel, if that is declared.
// Only the commands that a cluster needs to serve reads and to raise its level declare the first.
template <Command Type>
constexpr FormatLevel get_required_format_level() {
  if constexpr (requires { Type::kFormatLevel; }) {
    return Type::kFormatLevel;
  }
  return kMinWritableFormatLevel;
}

template <Command Type>
using CommandResult = decltype(std::declval<const Type&>().apply(std::declval<State&>()));

template <Command Type>
Bytes encode_command(const Type& command) {
  Bytes bytes;
  Encoder encoder(bytes);
  encoder.write_string(Type::kName);
  write_value(encoder, command);
  return bytes;
}

// Applies the output of encode_command() and returns the serialized result. An unknown name throws
// `internal`: the command comes from a newer program, and skipping it would fork the state.
Bytes apply_command(State& state, ByteView encoded_command);

}  // namespace weir::replication
