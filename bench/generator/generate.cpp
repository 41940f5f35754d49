#include "bench/generator/generate.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "bench/generator/commit_writer.h"
#include "bench/generator/version_writer.h"
#include "util/clock.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::bench {
namespace {

// An upper estimate of an object's pack entry and index entry, unless it is art.
constexpr uint64_t kStoredBytesPerObject = 300;

struct ObjectCounts {
  uint64_t blobs = 0;
  uint64_t trees = 0;
  uint64_t total = 0;
};

ObjectCounts count_objects(const Plan& plan) {
  ObjectCounts counts;
  for (const PlannedFile& file : plan.files) {
    counts.blobs += file.version_count;
  }
  for (const PlannedDirectory& directory : plan.directories) {
    counts.trees += directory.version_count;
  }
  const auto tag_count = std::ranges::count_if(plan.refs, &PlannedRef::is_annotated_tag);
  counts.total = counts.blobs + counts.trees + plan.commits.size() + tag_count;
  return counts;
}

void check_free_space(const Plan& plan, uint64_t object_count, const Path& directory) {
  uint64_t needed_bytes = object_count * kStoredBytesPerObject;
  for (const PlannedFile& file : plan.files) {
    needed_bytes += file.size_bytes * (file.kind == FileKind::art ? file.version_count : 1);
  }
  const uint64_t free_bytes = std::filesystem::space(directory).available;
  if (needed_bytes > free_bytes) {
    throw Error(ErrorCode::limit_exceeded,
                "the repository needs up to {}, but {} has {} free; lower --size or --commits",
                format_byte_count(needed_bytes), quote_text(directory.native()),
                format_byte_count(free_bytes));
  }
}

void create_skeleton(const Path& directory, git::HashAlgorithm algorithm) {
  std::filesystem::create_directories(directory / "objects/pack");
  std::filesystem::create_directory(directory / "refs");
  write_file(directory / "HEAD", "ref: refs/heads/main\n");
  write_file(directory / "config", algorithm == git::HashAlgorithm::sha1
                                       ? "[core]\n\tbare = true\n\trepositoryformatversion = 0\n"
                                       : "[core]\n\tbare = true\n\trepositoryformatversion = 1\n"
                                         "[extensions]\n\tobjectformat = sha256\n");
}

}  // namespace

Json generate_repository(const Shape& shape, git::HashAlgorithm algorithm, const Path& directory) {
  if (std::filesystem::exists(directory)) {
    throw Error(ErrorCode::conflict, "{} already exists", quote_text(directory.native()));
  }
  const Clock::time_point start = Clock::now();
  const Path parent =
      std::filesystem::weakly_canonical(std::filesystem::absolute(directory / ".."));
  const TemporaryDirectory staging(parent);
  const Path repository = staging.get_path() / "repository";
  const Plan plan = plan_history(shape);
  const ObjectCounts counts = count_objects(plan);
  check_free_space(plan, counts.total, parent);
  create_skeleton(repository, algorithm);

  PackOutput pack(repository / "objects/pack", algorithm, static_cast<uint32_t>(counts.total));
  VersionWriter versions(plan, algorithm, pack);
  const uint64_t logical_blob_bytes = versions.write_blobs();
  const uint64_t stored_blob_bytes = pack.get_size();
  write_file(repository / "packed-refs",
             write_commits_and_tags(plan, algorithm, versions.write_trees(), pack));
  const uint64_t stored_history_bytes = pack.get_size() - stored_blob_bytes;
  pack.finish_pack();
  rename_file(repository, directory);

  return {{"benchmark", "generate"},
          {"seed", shape.seed},
          {"object_format", git::to_string(algorithm)},
          {"commit_count", plan.commits.size()},
          {"tree_count", counts.trees},
          {"blob_count", counts.blobs},
          {"ref_count", plan.refs.size()},
          {"logical_blob_bytes", logical_blob_bytes},
          {"stored_blob_bytes", stored_blob_bytes},
          {"stored_history_bytes", stored_history_bytes},
          {"wall_seconds", get_seconds_since(start)}};
}

}  // namespace weir::bench
