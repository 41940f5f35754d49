// The libFuzzer entry points. $WEIR_FUZZ_TARGET selects a target, and its seeds are written to
// $WEIR_FUZZ_CORPUS. Without a target the program lists the names.

#include <spdlog/spdlog.h>

#include "fuzz_target.h"
#include "util/error.h"

namespace {

weir::fuzz::FuzzTarget selected_target;

void write_seeds(const weir::Path& corpus_directory) {
  for (size_t index = 0; index < selected_target.seeds.size(); ++index) {
    weir::write_file(corpus_directory / fmt::format("seed-{}", index),
                     selected_target.seeds[index]);
  }
}

uint64_t compute_hash(const void* data, size_t size, uint64_t seed) {
  const weir::ByteView bytes(static_cast<const char*>(data), size);
  return selected_target.needs_hashes ? std::hash<weir::ByteView>()(bytes) ^ seed : 0;
}

}  // namespace

extern "C" {

// These replace xxHash's functions, so that a mutated input still matches its checksum and reaches
// the code behind the check.
uint64_t XXH3_64bits_withSeed(const void* data, size_t size, uint64_t seed) {
  return compute_hash(data, size, seed);
}
uint64_t XXH3_64bits_withSeed_dispatch(const void* data, size_t size, uint64_t seed) {
  return compute_hash(data, size, seed);
}

int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  spdlog::set_level(spdlog::level::off);
  const char* const name = std::getenv("WEIR_FUZZ_TARGET");
  for (weir::fuzz::FuzzTarget& target : weir::fuzz::list_all_targets()) {
    if (name == nullptr) {
      fmt::print("{}\n", target.name);
    } else if (target.name == name) {
      selected_target = std::move(target);
    }
  }
  if (name == nullptr) {
    std::exit(EXIT_SUCCESS);
  }
  if (!selected_target.run) {
    fmt::print(stderr, "WEIR_FUZZ_TARGET names the unknown target '{}'\n", name);
    std::exit(EXIT_FAILURE);
  }
  if (const char* const corpus_directory = std::getenv("WEIR_FUZZ_CORPUS")) {
    write_seeds(corpus_directory);
  }
  return 0;
}

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    selected_target.run({reinterpret_cast<const char*>(data), size});
  } catch (const weir::Error& error) {
    if (error.get_code() == weir::ErrorCode::internal) {
      throw;
    }
  }
  return 0;
}
}
