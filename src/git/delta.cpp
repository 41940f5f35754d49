#include "git/delta.h"

#include <vector>

#include "git/delta_instructions.h"
#include "util/codec.h"

namespace weir::git {
namespace {

constexpr std::string_view kFormatName = "delta";

DeltaSizes read_sizes(Decoder& decoder) {
  const uint64_t base_size = decoder.read_varint();
  return {base_size, decoder.read_varint()};
}

// Each set bit of `presence_bits` says that the byte of that rank follows; the others are zero.
uint32_t read_sparse_integer(Decoder& decoder, unsigned presence_bits) {
  uint32_t value = 0;
  for (int shift = 0; presence_bits != 0; shift += 8, presence_bits >>= 1) {
    if ((presence_bits & 1) != 0) {
      value |= uint32_t{decoder.read_fixed<uint8_t>()} << shift;
    }
  }
  return value;
}

struct DeltaInstruction {
  uint64_t size = 0;
  const char* literal = nullptr;  // Null for a copy.
  uint64_t base_offset = 0;
};

DeltaInstruction read_instruction(Decoder& decoder, uint64_t base_size) {
  constexpr uint32_t kImpliedCopySize = 0x10000;
  const auto opcode = decoder.read_fixed<uint8_t>();
  if (opcode == 0) {
    decoder.fail("opcode 0 is reserved");
  }
  if (opcode < 0x80) {
    return {.size = opcode, .literal = decoder.read_raw(opcode).data()};
  }
  const uint64_t offset = read_sparse_integer(decoder, opcode & 0x0f);
  const uint32_t encoded_size = read_sparse_integer(decoder, opcode >> 4 & 0x07);
  const uint64_t size = encoded_size == 0 ? kImpliedCopySize : encoded_size;
  if (offset + size > base_size) {
    decoder.fail("a copy reaches past the end of the base");
  }
  return {.size = size, .base_offset = offset};
}

// The total size of the visited instructions never exceeds the declared size.
template <typename Visit>
void visit_instructions(uint64_t base_size, ByteView delta, Visit visit) {
  Decoder decoder(delta, kFormatName);
  const DeltaSizes sizes = read_sizes(decoder);
  if (sizes.base_size != base_size) {
    decoder.fail(fmt::format("its base has {} bytes, not {}", base_size, sizes.base_size));
  }
  uint64_t missing_size = sizes.result_size;
  while (!decoder.is_at_end()) {
    const DeltaInstruction instruction = read_instruction(decoder, base_size);
    if (instruction.size > missing_size) {
      decoder.fail("the result is longer than declared");
    }
    missing_size -= instruction.size;
    visit(instruction);
  }
  if (missing_size != 0) {
    decoder.fail("the result is shorter than declared");
  }
}

void check_object_size(uint64_t size) {
  if (size > kMaxDeltaObjectBytes) {
    throw Error(ErrorCode::limit_exceeded, "a delta builds an object of {} bytes; the limit is {}",
                size, kMaxDeltaObjectBytes);
  }
}

// Appends the part of `instruction` that produces its `size` bytes from `offset` on.
void append_instruction(Bytes& delta, const DeltaInstruction& instruction, uint64_t offset,
                        uint64_t size) {
  if (instruction.literal != nullptr) {
    append_delta_inserts(delta, {instruction.literal + offset, size});
  } else {
    append_delta_copies(delta, instruction.base_offset + offset, size);
  }
}

}  // namespace

DeltaSizes parse_delta_sizes(ByteView delta) {
  Decoder decoder(delta, kFormatName);
  return read_sizes(decoder);
}

Bytes apply_delta(ByteView base, ByteView delta) {
  Bytes result;
  apply_delta(base, delta, result);
  return result;
}

void apply_delta(ByteView base, ByteView delta, Bytes& result) {
  const uint64_t result_size = parse_delta_sizes(delta).result_size;
  check_object_size(result_size);
  result.clear();
  result.reserve(result_size);
  visit_instructions(base.size(), delta, [&](const DeltaInstruction& instruction) {
    result.append(instruction.literal != nullptr ? instruction.literal
                                                 : base.data() + instruction.base_offset,
                  instruction.size);
  });
}

Bytes compose_deltas(ByteView first, ByteView second) {
  const DeltaSizes first_sizes = parse_delta_sizes(first);
  const uint64_t result_size = parse_delta_sizes(second).result_size;
  check_object_size(std::max({first_sizes.base_size, first_sizes.result_size, result_size}));
  std::vector<DeltaInstruction> instructions;
  std::vector<uint64_t> offsets = {0};  // In the result of `first`: of each of those, and the end.
  visit_instructions(first_sizes.base_size, first, [&](const DeltaInstruction& instruction) {
    instructions.push_back(instruction);
    offsets.push_back(offsets.back() + instruction.size);
  });

  Bytes composed;
  Encoder encoder(composed);
  encoder.write_varint(first_sizes.base_size);
  encoder.write_varint(result_size);
  visit_instructions(first_sizes.result_size, second, [&](const DeltaInstruction& instruction) {
    if (instruction.literal != nullptr) {
      append_instruction(composed, instruction, 0, instruction.size);
      return;
    }
    uint64_t position = instruction.base_offset;
    const uint64_t end = position + instruction.size;
    for (size_t index = std::ranges::upper_bound(offsets, position) - offsets.begin() - 1;
         position < end; ++index) {
      const uint64_t size = std::min(end, offsets[index + 1]) - position;
      append_instruction(composed, instructions[index], position - offsets[index], size);
      position += size;
    }
  });
  return composed;
}

}  // namespace weir::git
