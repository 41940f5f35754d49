#include "bench/engine/loads/storm/assignments.h"

#include <set>

namespace weir::bench {
namespace {

constexpr double kBaseAgeSkew = 2;
constexpr double kProfileSkew = 2;
// The first of three nodes gets 48% of the agents.
constexpr double kNodeSkew = 1.5;

}  // namespace

std::vector<Assignment> draw_assignments(const Scenario& scenario, const StormOptions& options) {
  const std::vector<git::SparseProfile> profiles =
      scenario.source.read_profiles(scenario.target, options.profile_prefix);
  const size_t base_count =
      std::max(options.base_count, 2 * options.client_count / profiles.size());
  const std::vector<git::ObjectId> bases =
      scenario.source.list_first_parents(scenario.old_tip, base_count);
  if (bases.size() * profiles.size() < options.client_count) {
    throw Error(ErrorCode::invalid_input, "{} bases and {} profiles give fewer than {} clients",
                bases.size(), profiles.size(), options.client_count);
  }
  Random random(options.seed);
  std::set<std::pair<size_t, size_t>> used_pairs;
  std::vector<Assignment> assignments;
  while (assignments.size() < options.client_count) {
    const size_t base = random.draw_skewed_index(bases.size(), kBaseAgeSkew);
    const size_t profile = random.draw_skewed_index(profiles.size(), kProfileSkew);
    const size_t node = random.draw_skewed_index(scenario.deployment.get_node_count(), kNodeSkew);
    if (used_pairs.emplace(base, profile).second) {
      assignments.push_back(
          {scenario.deployment.get_repository_url(node), bases[base], profiles[profile]});
    }
  }
  return assignments;
}

}  // namespace weir::bench
