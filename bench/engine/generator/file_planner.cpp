#include "bench/engine/generator/file_planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "bench/engine/generator/vocabulary.h"

namespace weir::bench {
namespace {

// With 100,000 text files, the most popular gets 1% of the draws and the top 1% get 16%.
constexpr double kTextPopularitySkew = 2.5;
constexpr double kArtPopularitySkew = 1.5;
constexpr double kLeafSizeSkew = 1.3;
constexpr uint64_t kMinFileBytes = 100;

constexpr auto kTextExtensions = std::to_array<std::string_view>({"cpp", "h", "cs", "lua"});
constexpr auto kArtExtensions = std::to_array<std::string_view>({"png", "fbx", "wav", "psd"});

}  // namespace

FilePlanner::FilePlanner(const Shape& shape, Random& random, Plan& plan)
    : shape_(shape),
      random_(random),
      plan_(plan),
      tree_(plan.directories),
      layout_(plan_layout(shape, random, tree_)) {
  random_.shuffle_elements(layout_.leaves);
  for (const uint32_t directory : layout_.directories) {
    text_files_.push_back(add_file(directory, FileKind::text));
  }
  while (plan_.files.size() < shape.file_count) {
    const bool is_art = random_.draw_bool(shape.art_file_fraction);
    const uint32_t file = add_file(draw_leaf(), is_art ? FileKind::art : FileKind::text);
    (is_art ? art_files_ : text_files_).push_back(file);
  }
  random_.shuffle_elements(text_files_);
  plan_profiles(layout_, random_, tree_, plan_.files);
}

std::vector<uint32_t> FilePlanner::draw_related_files() {
  const bool is_art = random_.draw_bool(shape_.art_commit_fraction) && !art_files_.empty();
  const std::vector<uint32_t>& candidates = is_art ? art_files_ : text_files_;
  const double skew = is_art ? kArtPopularitySkew : kTextPopularitySkew;
  std::vector<uint32_t> files;
  while (files.empty() || random_.draw_bool(shape_.another_file_probability)) {
    const bool is_neighbour = !files.empty() && random_.draw_bool(shape_.neighbour_probability);
    const uint32_t file = is_neighbour
                              ? draw_neighbour(files.back())
                              : candidates[random_.draw_skewed_index(candidates.size(), skew)];
    if (std::ranges::find(files, file) == files.end()) {
      files.push_back(file);
    }
  }
  return files;
}

std::vector<uint32_t> FilePlanner::draw_uniform_files(size_t count) {
  std::vector<uint32_t> files = text_files_;
  files.insert(files.end(), art_files_.begin(), art_files_.end());
  random_.shuffle_elements(files);
  files.resize(std::min(count, files.size()));
  return files;
}

uint32_t FilePlanner::get_version(uint32_t file) const {
  return tree_.get_version(locations_[file]);
}

void FilePlanner::set_version(uint32_t file, uint32_t version) {
  tree_.set_version(locations_[file], version);
}

void FilePlanner::edit_file(uint32_t file) {
  set_version(file, plan_.files[file].version_count++);
}

void FilePlanner::rename_file() {
  const uint32_t file = draw_movable_file();
  const uint32_t version = get_version(file);
  set_version(file, kNone);
  link_file(file, draw_leaf(), version);
}

void FilePlanner::move_directory() {
  const auto get_depth = [this](uint32_t directory) { return plan_.directories[directory].depth; };
  const uint32_t leaf_depth = get_depth(layout_.leaves.front());
  const auto depth =
      static_cast<uint32_t>(leaf_depth - random_.draw_index(leaf_depth - shape_.module_depth));
  const auto candidates = std::ranges::equal_range(layout_.directories, depth, {}, get_depth);
  const uint32_t directory = random_.draw_element(candidates);
  const uint32_t sibling = random_.draw_element(candidates);
  tree_.move_directory(directory, sibling, random_.draw_element(kWords));
}

void FilePlanner::replace_file() {
  uint32_t& file = draw_movable_file();
  set_version(file, kNone);
  file = add_file(draw_leaf(), FileKind::text);
}

uint32_t FilePlanner::add_file(uint32_t directory, FileKind kind) {
  const SizeDistribution& sizes = kind == FileKind::art ? shape_.art_sizes : shape_.text_sizes;
  const auto size_bytes =
      static_cast<uint64_t>(random_.draw_log_normal(sizes.median_bytes, sizes.sigma));
  const auto file = static_cast<uint32_t>(plan_.files.size());
  plan_.files.push_back({.kind = kind,
                         .seed = random_.draw_bits(),
                         .size_bytes = std::clamp(size_bytes, kMinFileBytes, sizes.max_bytes),
                         .literal = ""});
  locations_.resize(plan_.files.size());
  link_file(file, directory, 0);
  return file;
}

void FilePlanner::link_file(uint32_t file, uint32_t directory, uint32_t version) {
  const bool is_art = plan_.files[file].kind == FileKind::art;
  const std::string_view first_word = random_.draw_element(kWords);
  const std::string_view second_word = random_.draw_element(kWords);
  const std::string_view extension =
      random_.draw_element(is_art ? kArtExtensions : kTextExtensions);
  const size_t unique_number = plan_.directories[directory].entries.size();
  locations_[file] = tree_.add_file(
      directory, fmt::format("{}_{}{}.{}", first_word, second_word, unique_number, extension),
      file);
  set_version(file, version);
}

uint32_t FilePlanner::draw_leaf() {
  return layout_.leaves[random_.draw_skewed_index(layout_.leaves.size(), kLeafSizeSkew)];
}

// Returns an existing file of the same kind and directory, which may be `file` itself.
uint32_t FilePlanner::draw_neighbour(uint32_t file) {
  const PlannedEntry& entry =
      random_.draw_element(plan_.directories[locations_[file].directory].entries);
  const bool is_usable = !entry.is_directory &&
                         plan_.files[entry.child].kind == plan_.files[file].kind &&
                         get_version(entry.child) != kNone;
  return is_usable ? entry.child : file;
}

// The first file of each directory never moves. It keeps the directory from becoming empty, or
// equal to another one.
uint32_t& FilePlanner::draw_movable_file() {
  size_t rank = random_.draw_index(text_files_.size());
  while (text_files_[rank] < layout_.directories.size()) {
    rank = (rank + 1) % text_files_.size();
  }
  return text_files_[rank];
}

}  // namespace weir::bench
