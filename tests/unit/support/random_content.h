// Seeded content for tests.

#pragma once

#include <random>

#include "util/bytes.h"

namespace weir {

inline Bytes generate_incompressible(uint64_t seed, size_t size) {
  std::mt19937_64 random(seed);
  Bytes bytes;
  while (bytes.size() < size) {
    const uint64_t word = random();
    bytes.append(reinterpret_cast<const char*>(&word), sizeof(word));
  }
  bytes.resize(size);
  return bytes;
}

inline Bytes generate_text(uint64_t seed, size_t size) {
  std::mt19937_64 random(seed);
  Bytes text;
  while (text.size() < size) {
    text += "value_" + std::to_string(random() % 1000) + " = " + std::to_string(random()) + ";\n";
  }
  text.resize(size);
  return text;
}

}  // namespace weir
