// The libFuzzer entry points. $WEIR_FUZZ_TARGET selects a target, and its seeds are written to
// $WEIR_FUZZ_CORPUS. Without a target the program lists the names.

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

}  // namespace

extern "C" {

// These replace xxHash's functions, so that a mutated input still matches its checksum and reaches
// the code behind the check.
uint64_t XXH3_64bits_withSeed(const void* /*data*/, size_t /*size*/, uint64_t /*seed*/) {
  return 0;
}
uint64_t XXH3_64bits_withSeed_dispatch(const void* /*data*/, size_t /*size*/, uint64_t /*seed*/) {
  return 0;
}

int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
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
