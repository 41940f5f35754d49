// WEIR_SEGMENT_SEEDS sets the number of schedules, and WEIR_FIRST_SEED the first.
// scripts/mutation-test builds it with defects that it must find.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "server/simulation/segment_simulation.h"
#include "util/text.h"

namespace weir::server::simulation {
namespace {

uint64_t read_setting(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? parse_unsigned(text).value() : default_value;
}

TEST(SegmentSimulation, LosesNothingAndFreesDeadSpace) {
  const absl::Cleanup restore_level = [level = spdlog::get_level()] { spdlog::set_level(level); };
  spdlog::set_level(spdlog::level::off);
  const uint64_t first_seed = read_setting("WEIR_FIRST_SEED", 0);
  const uint64_t seed_count = read_setting("WEIR_SEGMENT_SEEDS", 24);
  Coverage coverage;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    try {
      SegmentSimulation(seed, coverage).run();
    } catch (const Violation& violation) {
      FAIL() << "Violation with seed " << seed << ": " << violation.what();
    }
  }
  const std::pair<std::string, uint64_t> counts[] = {
      {"pushes", coverage.push_count},
      {"disk_replacements", coverage.disk_replacement_count},
      {"stale_receipts", coverage.stale_receipt_count},
      {"deleted_objects", coverage.deleted_object_count},
      {"rewritten_segments", coverage.rewritten_segment_count},
      {"evicted_bytes", coverage.evicted_byte_count},
      {"decayed_objects", coverage.decayed_object_count},
      {"store_deletions", coverage.store_deletion_count}};
  for (const auto& [name, count] : counts) {
    fmt::print("{}: {}\n", name, count);
    EXPECT_GT(count, seed_count / 8) << name;
  }
}

}  // namespace
}  // namespace weir::server::simulation
