#include "bench/engine/generator/layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>
#include <string_view>

#include "bench/engine/generator/vocabulary.h"

namespace weir::bench {
namespace {

// Gives 12 areas of 12 modules at 100,000 files, and 28 of 28 at 2 million.
constexpr double kUpperFanOutExponent = 0.29;

struct ProfileFamily {
  std::string_view prefix;
  int profile_count;
  double mean_module_fraction;
};

constexpr std::array<ProfileFamily, 2> kProfileFamilies{{{"team", 32, 0.03}, {"area", 8, 0.25}}};

struct NamedDirectory {
  uint32_t index;
  std::string path;
};

std::array<size_t, 4> compute_fan_outs(const Shape& shape) {
  const double leaf_count = shape.file_count / shape.files_per_leaf;
  const double upper = std::round(std::pow(leaf_count, kUpperFanOutExponent));
  const double lower = std::round(std::sqrt(leaf_count / (upper * upper)));
  const auto upper_count = static_cast<size_t>(upper);
  const auto lower_count = static_cast<size_t>(lower);
  return {upper_count, upper_count, lower_count, lower_count};
}

std::set<std::string_view> draw_directory_names(size_t count, Random& random) {
  std::set<std::string_view> names;
  while (names.size() < std::min(count, kWords.size())) {
    names.insert(random.draw_element(kWords));
  }
  return names;
}

std::string draw_profile(const std::vector<std::string>& modules, double mean_fraction,
                         Random& random) {
  const double fraction = mean_fraction * (0.5 + random.draw_fraction());
  const auto count = std::max<size_t>(
      2, static_cast<size_t>(std::lround(fraction * static_cast<double>(modules.size()))));
  std::set<std::string> selected{modules.front()};
  while (selected.size() < count) {
    selected.insert(random.draw_element(modules));
  }
  return fmt::format("{}\n", fmt::join(selected, "\n"));
}

}  // namespace

Layout plan_layout(const Shape& shape, Random& random, TreePlanner& tree) {
  Layout layout;
  layout.directories.push_back(TreePlanner::kRoot);
  std::vector<NamedDirectory> parents{{.index = TreePlanner::kRoot, .path = ""}};
  size_t depth = 0;
  for (const size_t fan_out : compute_fan_outs(shape)) {
    ++depth;
    std::vector<NamedDirectory> children;
    for (const NamedDirectory& parent : parents) {
      for (const std::string_view name : draw_directory_names(fan_out, random)) {
        const uint32_t index = tree.add_directory(parent.index, std::string(name));
        const std::string path = parent.path + std::string(name);
        children.push_back({.index = index, .path = path + "/"});
        layout.directories.push_back(index);
        if (depth == shape.module_depth) {
          layout.module_paths.push_back(path);
        }
      }
    }
    parents = std::move(children);
  }
  for (const NamedDirectory& leaf : parents) {
    layout.leaves.push_back(leaf.index);
  }
  return layout;
}

void plan_profiles(const Layout& layout, Random& random, TreePlanner& tree,
                   std::vector<PlannedFile>& files) {
  const uint32_t directory =
      tree.add_directory(tree.add_directory(TreePlanner::kRoot, ".weir"), "profiles");
  std::map<std::string, uint32_t> file_by_content;
  for (const ProfileFamily& family : kProfileFamilies) {
    for (int number = 0; number < family.profile_count; ++number) {
      const std::string content =
          draw_profile(layout.module_paths, family.mean_module_fraction, random);
      // Equal profiles share one file, so that the pack has their blob once.
      const auto [match, is_new] =
          file_by_content.try_emplace(content, static_cast<uint32_t>(files.size()));
      if (is_new) {
        files.push_back(
            {.kind = FileKind::literal, .size_bytes = content.size(), .literal = content});
      }
      const std::string name = fmt::format("{}-{:02}", family.prefix, number);
      tree.set_version(tree.add_file(directory, name, match->second), 0);
    }
  }
}

}  // namespace weir::bench
