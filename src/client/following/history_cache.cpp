#include "client/following/history_cache.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/fetch/haves.h"
#include "client/fetch/history_fetch.h"
#include "client/fetch/object_fetcher.h"
#include "client/host_store/stored_packs.h"
#include "client/store/pack_merge.h"
#include "client/store/promisor_objects.h"
#include "git/commit.h"
#include "util/algorithm.h"

namespace weir::client {
namespace {

namespace fs = std::filesystem;

uint64_t measure_increment(const HistoryIncrement& increment) {
  uint64_t byte_count = 0;
  for (const PackPointer& pack : increment.packs) {
    byte_count += pack->get_data().size();
  }
  return byte_count;
}

// The parents that the commits of `increment` have outside it.
std::vector<git::ObjectId> find_prerequisites(const HistoryIncrement& increment,
                                              const ObjectStore& objects) {
  std::vector<git::ObjectId> prerequisites;
  std::vector<git::ObjectId> pending = increment.tips;
  absl::flat_hash_set<git::ObjectId> visited;
  while (!pending.empty()) {
    const Bytes content = objects.read(pending.back(), git::ObjectType::commit);
    pending.pop_back();
    for (const git::ObjectId& id : git::parse_commit(objects.get_algorithm(), content).parents) {
      if (visited.insert(id).second) {
        (increment.contains(id) ? pending : prerequisites).push_back(id);
      }
    }
  }
  return prerequisites;
}

// Ends the use of `directory` as a view, and returns its own packs.
PackList detach_from_alternates(const ObjectStore& objects) {
  fs::remove_all(objects.get_directory() / "info");
  objects.refresh();
  return objects.get_packs();
}

}  // namespace

HistoryCache::HistoryCache(Path followed_directory, LocalRepository& repository)
    : directory_(std::move(followed_directory)),
      repository_(repository),
      haves_(list_haves(repository)) {
  load_increments();
}

void HistoryCache::load_increments() {
  history_.emplace(directory_, repository_, haves_);
  view_.emplace(create_scratch_directory("view"), repository_.get_algorithm());
}

Path HistoryCache::create_scratch_directory(std::string_view name) const {
  Path directory = directory_ / kScratchDirectoryName / name;
  fs::remove_all(directory);
  std::vector<Path> alternates = {repository_.get_objects().get_directory()};
  std::ranges::transform(history_->get_increments(), std::back_inserter(alternates),
                         &HistoryIncrement::directory);
  write_alternates(directory, alternates);
  return directory;
}

bool HistoryCache::has_history(const git::ObjectId& tip) const {
  return history_->find_increment(tip) || PromisorObjects(repository_.get_objects()).contains(tip);
}

void HistoryCache::fetch_history(FetchContext& context, const git::ObjectId& tip,
                                 TransferProgress& progress) {
  const wire::HistoryRequest request =
      history_->extend_request({.algorithm = repository_.get_algorithm(),
                                .wants = {tip},
                                .haves = haves_,
                                .filter = repository_.get_filter(),
                                .shallow = make_shallow_request(repository_, {})});
  ObjectStore objects(create_scratch_directory("incoming"), request.algorithm);
  wire::BoundaryChange change;
  download_reachable_objects(context, objects, request, progress,
                             {.accept_plan = [&](const wire::HistoryPlan& plan) {
                               change = plan.boundary_change.value_or(wire::BoundaryChange());
                             }});
  if (objects.find_type(tip) != git::ObjectType::commit) {
    return;
  }
  HistoryIncrement increment{.directory = objects.get_directory(),
                             .packs = detach_from_alternates(objects),
                             .tips = {tip},
                             .boundary = change.added,
                             .filter = request.filter,
                             .unix_time = get_unix_time()};
  // The parents that come for an earlier boundary commit are never imported.
  std::ranges::copy(change.removed, std::back_inserter(increment.boundary));
  // A node leaves out the trees that a boundary commit shares with any have.
  increment.prerequisites =
      increment.boundary.empty() ? find_prerequisites(increment, objects) : request.haves;
  publish_increment(increment);
  load_increments();
}

void HistoryCache::publish_increment(const HistoryIncrement& increment) const {
  increment.write_record();
  const Path destination = get_next_increment_directory(directory_);
  fs::create_directories(destination.parent_path());
  publish_file(increment.directory, destination);
}

void HistoryCache::compact_increments(std::span<const git::ObjectId> tips, int64_t min_unix_time) {
  const std::vector<HistoryIncrement>& increments = history_->get_increments();
  const PromisorObjects promisor_objects(repository_.get_objects());
  std::vector<bool> is_needed(increments.size());
  const auto mark_needed = [&](const git::ObjectId& id) {
    if (const auto index = history_->find_increment(id); index && !promisor_objects.contains(id)) {
      is_needed[*index] = true;
    }
  };
  std::ranges::for_each(tips, mark_needed);
  std::vector<HistoryIncrement> kept;
  for (size_t index = increments.size(); index-- > 0;) {
    if (is_needed[index] || increments[index].unix_time >= min_unix_time) {
      std::ranges::for_each(increments[index].prerequisites, mark_needed);
      kept.insert(kept.begin(), increments[index]);
    }
  }
  for (const Path& directory : list_increment_directories(directory_)) {
    if (std::ranges::count(kept, directory, &HistoryIncrement::directory) == 0) {
      fs::remove_all(directory);
    }
  }
  if (kept.size() > kMaxIncrementCount) {
    // It takes the newest two, and each earlier one that is not much larger than the result. So
    // sizes fall geometrically, and a large branch keeps an increment of its own.
    size_t begin = kept.size();
    for (uint64_t byte_count = 0;
         begin > 0 &&
         (begin >= kMaxIncrementCount || measure_increment(kept[begin - 1]) <= 2 * byte_count);) {
      byte_count += measure_increment(kept[--begin]);
    }
    merge_increments(std::span(kept).subspan(begin));
  }
  load_increments();
}

// `increments` are the newest, so their union can take the last position.
void HistoryCache::merge_increments(std::span<const HistoryIncrement> increments) const {
  const ObjectStore objects(directory_ / kScratchDirectoryName / "merged",
                            repository_.get_algorithm());
  fs::remove_all(objects.get_directory());
  fs::create_directories(objects.get_directory() / "pack");
  HistoryIncrement merged{.directory = objects.get_directory(),
                          .filter = increments.back().filter,
                          .unix_time = increments.back().unix_time};
  for (const HistoryIncrement& increment : increments) {
    increment.verify_packs();
    for (const git::ObjectId& id : increment.prerequisites) {
      if (!merged.contains(id)) {
        merged.prerequisites.push_back(id);
      } else if (increment.boundary.empty()) {
        std::erase(merged.tips, id);  // A later tip reaches it.
      }
    }
    std::ranges::copy(increment.tips, std::back_inserter(merged.tips));
    std::ranges::copy(increment.boundary, std::back_inserter(merged.boundary));
    for (const PackPointer& pack : increment.packs) {
      if (!try_link_pack(*pack, objects)) {
        throw Error(ErrorCode::io_failure, "followed history was evicted during its merge");
      }
      merged.packs.push_back(pack);
    }
  }
  sort_and_deduplicate(merged.prerequisites);
  objects.refresh();
  merge_small_packs(objects, {.max_small_pack_count = 1});
  merged.packs = objects.get_packs();
  publish_increment(merged);
  for (const HistoryIncrement& increment : increments) {
    fs::remove_all(increment.directory);
  }
}

void write_alternates(const Path& directory, std::span<const Path> directories) {
  std::string lines;
  for (const Path& alternate : directories) {
    lines += alternate.string() + '\n';
  }
  fs::create_directories(directory / "info");
  write_file(directory / "info" / "alternates", lines);
}

}  // namespace weir::client
