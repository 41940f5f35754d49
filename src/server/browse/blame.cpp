#include "server/browse/blame.h"

#include <map>

#include "git/commit.h"
#include "git/similarity.h"
#include "git/tree.h"
#include "server/browse/line_diff.h"
#include "server/browse/listings.h"
#include "server/browse/renames.h"
#include "util/text.h"

namespace weir::server {
namespace {

using graph::CommitPosition;
using nlohmann::json;

constexpr uint64_t kMaxVersionBytes = 4 * kMebibyte;
constexpr size_t kMaxSummaryBytes = 256;
// An edge fetches this many versions together, in place of one round trip for each.
constexpr size_t kPrefetchedVersionCount = 1000;
constexpr uint32_t kAddedLine = UINT32_MAX;

// A file in a commit.
struct Origin {
  CommitPosition commit = 0;
  graph::PathVersions* versions = nullptr;  // Of its path.

  auto operator<=>(const Origin&) const = default;
};

// Both count from 0.
struct Line {
  uint32_t final_index = 0;   // In the file that is blamed.
  uint32_t origin_index = 0;  // In the version of an origin.
};

struct BlamedLine {
  Origin origin;
  uint32_t origin_index = 0;
};

// Files and links have separate histories, whatever their content.
bool is_same_type(uint32_t left_mode, uint32_t right_mode) {
  constexpr uint32_t kTypeMask = 0170000;
  return (left_mode & kTypeMask) == (right_mode & kTypeMask);
}

uint32_t count_lines(ByteView content) {
  const bool has_open_line = !content.empty() && !content.ends_with('\n');
  return static_cast<uint32_t>(std::ranges::count(content, '\n')) + (has_open_line ? 1 : 0);
}

// Git compares without the whole lines in the common 1 KiB blocks at the end, which decides where
// an ambiguous hunk is.
size_t measure_ignored_tail(ByteView left, ByteView right) {
  const auto common_size = static_cast<size_t>(
      std::mismatch(left.rbegin(), left.rend(), right.rbegin(), right.rend()).first -
      left.rbegin());
  const ByteView blocks = left.substr(left.size() - (common_size / kKibibyte * kKibibyte));
  const size_t line_end = blocks.find('\n');
  return line_end == ByteView::npos ? 0 : blocks.size() - line_end - 1;
}

// Returns, for each line of `new_content`, its index in `old_content`, or kAddedLine.
std::vector<uint32_t> map_lines(ByteView old_content, ByteView new_content) {
  const size_t line_count = count_lines(new_content);
  const size_t tail_size = measure_ignored_tail(old_content, new_content);
  old_content.remove_suffix(tail_size);
  new_content.remove_suffix(tail_size);
  std::vector<uint32_t> old_indexes;
  old_indexes.reserve(line_count);
  uint32_t old_index = 0;
  const auto add_common_lines = [&](size_t end) {
    while (old_indexes.size() < end) {
      old_indexes.push_back(old_index++);
    }
  };
  for (const DiffHunk& hunk : compare_lines(old_content, new_content, 0)) {
    add_common_lines(hunk.new_count == 0 ? hunk.new_start : hunk.new_start - 1);
    old_indexes.insert(old_indexes.end(), hunk.new_count, kAddedLine);
    old_index += hunk.old_count;
  }
  add_common_lines(line_count);
  return old_indexes;
}

// Passes lines from commits to their parents, children first, until each stays with one commit.
class BlameWalk {
 public:
  explicit BlameWalk(const RevisionReader& revision)
      : revision_(revision),
        graph_(revision.get_history().get_graph()),
        start_(revision.get_commit_position()) {}

  // The result points into this object.
  std::vector<BlamedLine> blame_lines(std::string_view path, uint32_t line_count) {
    if (revision_.is_on_edge()) {
      prefetch_versions(path);
    }
    std::vector<Line> lines(line_count);
    for (uint32_t index = 0; index < line_count; ++index) {
      lines[index] = {index, index};
    }
    pass_lines({start_, &get_versions(path)}, std::move(lines));
    std::vector<BlamedLine> result(line_count);
    while (!suspects_.empty()) {
      auto suspect = suspects_.extract(std::prev(suspects_.end()));
      for (const Line& line : pass_to_parents(suspect.key(), std::move(suspect.mapped()))) {
        result[line.final_index] = {suspect.key(), line.origin_index};
      }
    }
    return result;
  }

  Bytes read_version(const git::ObjectId& blob, std::string_view path) const {
    if (const uint64_t size = revision_.get_blob_info(blob).size; size > kMaxVersionBytes) {
      throw Error(ErrorCode::limit_exceeded, "a version of {} has {}; the limit of a blame is {}",
                  quote_text(path), format_byte_count(size), format_byte_count(kMaxVersionBytes));
    }
    return revision_.get_objects().read(blob, git::ObjectType::blob);
  }

 private:
  struct ParentVersion {
    Origin origin;
    git::ObjectId blob;
  };

  // Returns the lines that no parent has.
  std::vector<Line> pass_to_parents(const Origin& origin, std::vector<Line> lines) {
    if (!origin.versions->may_change(origin.commit)) {
      pass_lines(skip_unchanged_commits(origin), std::move(lines));
      return {};
    }
    const git::PathEntry version = origin.versions->read_entry(origin.commit).value();
    const std::vector<ParentVersion> parents = list_parent_versions(origin, version);
    if (!parents.empty() && parents.front().blob == version.id) {
      pass_lines(parents.front().origin, std::move(lines));
      return {};
    }
    const Bytes content = read_version(version.id, origin.versions->get_path());
    for (const ParentVersion& parent : parents) {
      const std::vector<uint32_t> old_indexes =
          map_lines(read_version(parent.blob, parent.origin.versions->get_path()), content);
      std::vector<Line> passed;
      std::vector<Line> kept;
      for (const Line& line : lines) {
        if (const uint32_t old_index = old_indexes.at(line.origin_index); old_index == kAddedLine) {
          kept.push_back(line);
        } else {
          passed.push_back({line.final_index, old_index});
        }
      }
      pass_lines(parent.origin, std::move(passed));
      lines = std::move(kept);
    }
    return lines;
  }

  // It stops at the newest other suspect, so that two never walk the same commits.
  Origin skip_unchanged_commits(Origin origin) const {
    const CommitPosition limit = suspects_.empty() ? 0 : suspects_.rbegin()->first.commit;
    do {
      origin.commit = graph_.get_record(origin.commit).parents.front();
    } while (origin.commit > limit && !origin.versions->may_change(origin.commit));
    return origin;
  }

  // If a parent has the same content, the result is only that one. Otherwise it has the distinct
  // versions in the order of the parents. The same path has priority over a rename.
  std::vector<ParentVersion> list_parent_versions(const Origin& origin,
                                                  const git::PathEntry& version) {
    const std::span<const CommitPosition> parents = graph_.get_record(origin.commit).parents;
    std::map<size_t, ParentVersion> by_parent_index;
    for (const bool is_rename_pass : {false, true}) {
      for (size_t index = 0; index < parents.size(); ++index) {
        Origin parent{parents[index], origin.versions};
        if (is_rename_pass && !move_to_rename_source(origin, version, parent)) {
          continue;
        }
        const auto old_version = parent.versions->read_entry(parent.commit);
        if (!old_version || !is_same_type(old_version->mode, version.mode)) {
          continue;
        }
        if (old_version->id == version.id) {
          return {{parent, version.id}};
        }
        by_parent_index[index] = {parent, old_version->id};
      }
    }
    std::vector<ParentVersion> versions;
    for (const auto& [index, parent] : by_parent_index) {
      if (std::ranges::count(versions, parent.blob, &ParentVersion::blob) == 0) {
        versions.push_back(parent);
      }
    }
    return versions;
  }

  // Returns false if `parent` has a file at the path of `origin`, or none that was renamed to it.
  bool move_to_rename_source(const Origin& origin, const git::PathEntry& version, Origin& parent) {
    if (const auto old_version = parent.versions->read_entry(parent.commit);
        old_version && old_version->mode != git::kModeTree) {
      return false;
    }
    const std::optional<graph::PathSource> source =
        find_path_source(revision_, parent.commit, origin.commit, origin.versions->get_path(),
                         version, /*finds_copies=*/false);
    if (source) {
      parent.versions = &get_versions(source->path);
    }
    return source.has_value();
  }

  void pass_lines(const Origin& origin, std::vector<Line> lines) {
    if (lines.empty()) {
      return;
    }
    if (const auto [suspect, is_new] = suspects_.try_emplace(origin); is_new) {
      suspect->second = std::move(lines);
    } else {
      suspect->second.insert(suspect->second.end(), lines.begin(), lines.end());
    }
  }

  graph::PathVersions& get_versions(std::string_view path) {
    const std::string key(path);
    graph::PathIndex& index = revision_.get_history().get_path_index();
    return versions_.try_emplace(key, revision_.get_reader(), graph_, index, key, start_)
        .first->second;
  }

  void prefetch_versions(std::string_view path) const {
    graph::PathLog log(revision_.get_reader(), graph_, revision_.get_history().get_path_index(),
                       {.start = start_, .path = std::string(path)});
    std::vector<git::ObjectId> blobs;
    for (; blobs.size() < kPrefetchedVersionCount && log.peek_entry() != nullptr; log.pop_entry()) {
      const graph::PathVersions::Entry& version = log.peek_entry()->version;
      if (version && is_same_type(version->mode, git::kModeFile) &&
          revision_.get_blob_info(version->id).size <= kMaxVersionBytes) {
        blobs.push_back(version->id);
      }
    }
    revision_.prefetch_blobs(blobs);
  }

  const RevisionReader& revision_;
  const graph::CommitGraph& graph_;
  const CommitPosition start_;
  std::map<std::string, graph::PathVersions> versions_;  // By path.
  std::map<Origin, std::vector<Line>> suspects_;  // The lines that each origin may have added.
};

json summarize_commit(const git::ObjectSource& objects, const git::ObjectId& id) {
  const Bytes content = objects.read(id, git::ObjectType::commit);
  const git::Commit commit = git::parse_commit(objects.get_algorithm(), content);
  const auto decode_text = std::bind_front(decode_commit_text, ByteView(content));
  const std::string summary = decode_text(commit.message.substr(0, commit.message.find('\n')));
  return {{"author", describe_person(decode_text(commit.author.substr(0, kKibibyte)))},
          {"committer", describe_person(decode_text(commit.committer.substr(0, kKibibyte)))},
          {"summary", summary.substr(0, kMaxSummaryBytes)}};
}

}  // namespace

json describe_blame(const RevisionReader& revision, std::string_view path) {
  const git::PathEntry file = revision.get_entry(path);
  if (file.mode == git::kModeTree || file.mode == git::kModeGitlink || path.ends_with('/')) {
    throw Error(ErrorCode::not_found, "{} is not a file", quote_text(path));
  }
  BlameWalk walk(revision);
  const Bytes content = walk.read_version(file.id, path);
  if (git::is_binary_content(content)) {
    throw Error(ErrorCode::invalid_input, "{} is a binary file, and has no lines to blame",
                quote_text(path));
  }
  const std::vector<BlamedLine> lines = walk.blame_lines(path, count_lines(content));
  json ranges = json::array();
  json commits = json::object();
  for (size_t start = 0, end = 0; start < lines.size(); start = end) {
    const BlamedLine& first = lines[start];
    while (end < lines.size() && lines[end].origin == first.origin &&
           lines[end].origin_index == first.origin_index + (end - start)) {
      ++end;
    }
    const git::ObjectId commit = revision.get_reader().get_id(
        revision.get_history().get_graph().get_record(first.origin.commit).commit);
    ranges.push_back({{"start", start + 1},
                      {"count", end - start},
                      {"commit", commit.to_hex()},
                      {"path", first.origin.versions->get_path()},
                      {"original_start", first.origin_index + 1}});
    if (json& summary = commits[commit.to_hex()]; summary.is_null()) {
      summary = summarize_commit(revision.get_objects(), commit);
    }
  }
  return {{"revision", revision.get_id().to_hex()},
          {"path", path},
          {"blob", file.id.to_hex()},
          {"ranges", std::move(ranges)},
          {"commits", std::move(commits)}};
}

}  // namespace weir::server
