#include "bench/engine/generator/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>

#include "bench/engine/generator/file_planner.h"
#include "bench/engine/random.h"
#include "util/error.h"

namespace weir::bench {
namespace {

constexpr double kStartTopicProbability = 0.1;
// Above kStartTopicProbability, so that the number of open topics stays small.
constexpr double kMergeTopicProbability = 0.12;
constexpr double kRenameProbability = 0.01;
constexpr double kReplaceProbability = 0.01;
constexpr size_t kMaxTopicCommitCount = 5;
constexpr uint32_t kReleaseCommitDivisor = 100;
// The topic's commit, a concurrent commit on main, and the merge.
constexpr uint32_t kFinalMergeCommitCount = 3;
constexpr uint32_t kAnnotatedTagInterval = 10;
constexpr int kArtScalingPassCount = 20;

struct TopicChange {
  uint32_t fork_version = kNone;
  uint32_t topic_version = kNone;
};

struct Topic {
  uint32_t tip = kNone;
  std::map<uint32_t, TopicChange> change_by_file;
};

// All branches share one working tree, which is that of main between steps. A topic's commits are
// planned in one step at the fork and then undone, and its merge applies them again.
class HistoryPlanner {
 public:
  HistoryPlanner(const Shape& shape, Plan& plan)
      : shape_(shape), plan_(plan), random_(shape.seed), files_(shape, random_, plan) {}

  void plan_commits() {
    const bool has_final_merge = shape_.final_merge_fraction > 0;
    // The last step is planned apart, so that it is always on main.
    const size_t limit = shape_.commit_count - (has_final_merge ? kFinalMergeCommitCount : 1);
    main_ = add_commit(kNone, kNone);
    while (plan_.commits.size() < limit) {
      plan_step(limit - plan_.commits.size());
    }
    add_refs();
    if (shape_.large_file_bytes > 0) {
      enlarge_art_file();
    }
    if (!shape_.ends_before_merge) {
      plan_last_commits();
    }
    plan_.refs.push_back({.name = "refs/heads/main", .commit = main_});
  }

 private:
  // Selects the art file with the fewest versions, since each version is stored whole.
  void enlarge_art_file() {
    const auto file = std::ranges::min_element(plan_.files, {}, [](const PlannedFile& candidate) {
      return candidate.kind == FileKind::art ? candidate.version_count : kNone;
    });
    if (file->kind != FileKind::art) {
      throw Error(ErrorCode::invalid_input, "--large-file needs art, and the {} files have none",
                  shape_.file_count);
    }
    file->size_bytes = shape_.large_file_bytes;
    large_file_ = static_cast<uint32_t>(file - plan_.files.begin());
  }

  void plan_last_commits() {
    if (shape_.final_merge_fraction > 0) {
      plan_final_merge();
    } else {
      edit_main();
    }
    for (PlannedFile& file : plan_.files) {
      file.chained_version_count = file.version_count;
    }
    for (uint32_t merge = 0; merge < shape_.extra_merge_count; ++merge) {
      for (uint32_t commit = 0; commit < shape_.commits_before_extra_merge; ++commit) {
        edit_main();
      }
      plan_final_merge();
    }
  }

  void plan_step(size_t max_commit_count) {
    if (is_release_due()) {
      const Topic release = draw_topic(
          std::clamp<size_t>(shape_.commit_count / kReleaseCommitDivisor, 1, max_commit_count));
      plan_.refs.push_back(
          {.name = fmt::format("refs/heads/release/{}", ++release_count_), .commit = release.tip});
    } else if (random_.draw_bool(kStartTopicProbability)) {
      open_topics_.push_back(
          draw_topic(1 + random_.draw_index(std::min(kMaxTopicCommitCount, max_commit_count))));
    } else if (!open_topics_.empty() && random_.draw_bool(kMergeTopicProbability)) {
      merge_topic(open_topics_.front());
      open_topics_.pop_front();
    } else {
      if (random_.draw_bool(kRenameProbability)) {
        files_.rename_file();
      } else if (random_.draw_bool(kReplaceProbability)) {
        files_.replace_file();
      }
      if (shape_.directory_move_probability > 0 &&
          random_.draw_bool(shape_.directory_move_probability)) {
        files_.move_directory();
      }
      edit_main();
    }
  }

  bool is_release_due() const {
    const size_t interval = shape_.commit_count / (shape_.release_branch_count + 1);
    return release_count_ < shape_.release_branch_count &&
           plan_.commits.size() >= (release_count_ + 1) * interval;
  }

  Topic draw_topic(size_t commit_count) {
    std::vector<std::vector<uint32_t>> commits(commit_count);
    std::ranges::generate(commits, [this] { return files_.draw_related_files(); });
    return plan_topic(commits);
  }

  void plan_final_merge() {
    const auto file_count =
        static_cast<size_t>(std::lround(shape_.final_merge_fraction * shape_.file_count));
    std::vector<uint32_t> files = files_.draw_uniform_files(file_count);
    if (large_file_ != kNone && std::ranges::find(files, large_file_) == files.end()) {
      files.back() = large_file_;
    }
    const Topic topic = plan_topic({files});
    edit_main();
    merge_topic(topic);
  }

  void edit_main() {
    for (const uint32_t file : files_.draw_related_files()) {
      files_.edit_file(file);
    }
    main_ = add_commit(main_, kNone);
  }

  Topic plan_topic(const std::vector<std::vector<uint32_t>>& files_by_commit) {
    Topic topic{.tip = main_, .change_by_file = {}};
    for (const std::vector<uint32_t>& files : files_by_commit) {
      for (const uint32_t file : files) {
        const TopicChange unchanged{.fork_version = files_.get_version(file)};
        TopicChange& change = topic.change_by_file.try_emplace(file, unchanged).first->second;
        files_.edit_file(file);
        change.topic_version = files_.get_version(file);
      }
      topic.tip = add_commit(topic.tip, kNone);
    }
    for (const auto& [file, change] : topic.change_by_file) {
      files_.set_version(file, change.fork_version);
    }
    return topic;
  }

  void merge_topic(const Topic& topic) {
    for (const auto& [file, change] : topic.change_by_file) {
      const uint32_t main_version = files_.get_version(file);
      if (main_version == change.fork_version) {
        files_.set_version(file, change.topic_version);
      } else if (main_version != kNone) {
        files_.edit_file(file);  // Changed on both sides: the result differs from both parents.
      }
    }
    main_ = add_commit(main_, topic.tip);
  }

  uint32_t add_commit(uint32_t first_parent, uint32_t second_parent) {
    plan_.commits.push_back({.root_version = files_.record_snapshot(),
                             .first_parent = first_parent,
                             .second_parent = second_parent});
    return static_cast<uint32_t>(plan_.commits.size() - 1);
  }

  // Tags are spread evenly over the history, and branches are concentrated on recent commits.
  void add_refs() {
    const size_t commit_count = plan_.commits.size();
    const uint32_t tag_count = shape_.ref_count / 2;
    for (uint32_t number = 0; number < tag_count; ++number) {
      plan_.refs.push_back({.name = fmt::format("refs/tags/build/{:06}", number),
                            .commit = static_cast<uint32_t>(commit_count * number / tag_count),
                            .is_annotated_tag = number % kAnnotatedTagInterval == 0});
    }
    for (uint32_t number = 0; number < shape_.ref_count - tag_count; ++number) {
      const size_t age = random_.draw_skewed_index(commit_count, 3);
      plan_.refs.push_back({.name = fmt::format("refs/heads/user/{:06}", number),
                            .commit = static_cast<uint32_t>(commit_count - 1 - age)});
    }
    for (const Topic& topic : open_topics_) {
      plan_.refs.push_back(
          {.name = fmt::format("refs/heads/topic/{}", topic.tip), .commit = topic.tip});
    }
  }

  const Shape& shape_;
  Plan& plan_;
  Random random_;
  FilePlanner files_;
  uint32_t main_ = kNone;
  uint32_t large_file_ = kNone;
  uint32_t release_count_ = 0;
  std::deque<Topic> open_topics_;
};

// Repeats the scaling because files that reach the size limit take less than their share.
void scale_art_sizes(const Shape& shape, std::vector<PlannedFile>& files) {
  for (int pass = 0; pass < kArtScalingPassCount; ++pass) {
    double total_bytes = 0;
    for (const PlannedFile& file : files) {
      total_bytes += static_cast<double>(file.size_bytes * file.version_count);
    }
    const double factor = static_cast<double>(shape.blob_bytes) / total_bytes;
    for (PlannedFile& file : files) {
      if (file.kind == FileKind::art) {
        const double scaled = std::ceil(static_cast<double>(file.size_bytes) * factor);
        file.size_bytes = std::min(static_cast<uint64_t>(scaled), shape.art_sizes.max_bytes);
      }
    }
  }
}

}  // namespace

Plan plan_history(const Shape& shape) {
  Plan plan;
  plan.seed = shape.seed;
  HistoryPlanner(shape, plan).plan_commits();
  if (shape.blob_bytes > 0) {
    scale_art_sizes(shape, plan.files);
  }
  return plan;
}

}  // namespace weir::bench
