#pragma once

#include "util/bytes.h"

namespace weir {

// Returns `count` bytes from the system's cryptographic random generator.
Bytes generate_random_bytes(size_t count);

// Returns 64 bits from the same generator.
uint64_t generate_nonce();

// Returns `prefix` followed by 16 random hexadecimal digits.
std::string generate_unique_name(std::string_view prefix);

}  // namespace weir
