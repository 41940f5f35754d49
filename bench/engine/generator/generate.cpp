#include "bench/engine/generator/generate.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "bench/engine/generator/commit_writer.h"
#include "bench/engine/generator/pushing_output.h"
#include "bench/engine/generator/version_writer.h"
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
                format_byte_count(needed_bytes), quote_text(directory.string()),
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

struct WrittenRepository {
  Bytes packed_refs;
  Json summary;
};

WrittenRepository write_objects(const Plan& plan, git::HashAlgorithm algorithm, PackOutput& pack) {
  const ObjectCounts counts = count_objects(plan);
  VersionWriter versions(plan, algorithm, pack);
  const uint64_t logical_blob_bytes = versions.write_blobs();
  pack.finish_blobs();
  const uint64_t stored_blob_bytes = pack.get_size();
  Bytes packed_refs = write_commits_and_tags(plan, algorithm, versions.write_trees(), pack);
  Json summary = {{"commit_count", plan.commits.size()},
                  {"tree_count", counts.trees},
                  {"blob_count", counts.blobs},
                  {"ref_count", plan.refs.size()},
                  {"logical_blob_bytes", logical_blob_bytes},
                  {"stored_blob_bytes", stored_blob_bytes},
                  {"stored_history_bytes", pack.get_size() - stored_blob_bytes}};
  return {std::move(packed_refs), std::move(summary)};
}

RefMap parse_packed_refs(git::HashAlgorithm algorithm, std::string_view text) {
  const size_t hex_size = 2 * git::get_hash_size(algorithm);
  RefMap refs;
  for (const std::string_view line : split_trimmed_lines(text)) {
    if (line.size() > hex_size && line[hex_size] == ' ' && !line.starts_with('#')) {
      refs.emplace(line.substr(hex_size + 1),
                   git::ObjectId::parse_hex(algorithm, line.substr(0, hex_size)));
    }
  }
  return refs;
}

}  // namespace

Json generate_repository(const Shape& shape, git::HashAlgorithm algorithm, const Path& directory) {
  if (std::filesystem::exists(directory)) {
    throw Error(ErrorCode::conflict, "{} already exists", quote_text(directory.string()));
  }
  const Clock::time_point start = Clock::now();
  const Path parent = weakly_canonical(absolute(directory / ".."));
  const TemporaryDirectory staging(parent);
  const Path repository = staging.get_path() / "repository";
  const Plan plan = plan_history(shape);
  const ObjectCounts counts = count_objects(plan);
  check_free_space(plan, counts.total, parent);
  create_skeleton(repository, algorithm);

  PackFileOutput pack(repository / "objects/pack", algorithm, static_cast<uint32_t>(counts.total));
  WrittenRepository written = write_objects(plan, algorithm, pack);
  write_file(repository / "packed-refs", written.packed_refs);
  pack.finish_pack();
  publish_file(repository, directory);
  written.summary["wall_seconds"] = get_seconds_since(start);
  return written.summary;
}

Json push_generated_repository(const Shape& shape, git::HashAlgorithm algorithm,
                               const Deployment& deployment) {
  const Clock::time_point start = Clock::now();
  deployment.create_repository(algorithm);
  SmartHttpClient client(deployment.get_http_client(), deployment.get_repository_url(0));
  if (client.get_algorithm() != algorithm || !client.list_refs("refs/").empty()) {
    throw Error(ErrorCode::conflict, "{} is not an empty {} repository",
                deployment.get_repository_url(0), git::to_string(algorithm));
  }
  PushingOutput output(client);
  WrittenRepository written = write_objects(plan_history(shape), algorithm, output);
  output.finish_repository(parse_packed_refs(algorithm, written.packed_refs));
  written.summary["wall_seconds"] = get_seconds_since(start);
  return written.summary;
}

}  // namespace weir::bench
