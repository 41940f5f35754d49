#include "server/preload/preloader.h"

#include <spdlog/spdlog.h>

#include "git/commit.h"
#include "git/profiles/named_profiles.h"
#include "git/tree_diff.h"
#include "replication/model/refs.h"
#include "storage/chunk_reader.h"
#include "storage/stored_objects.h"
#include "util/text.h"
#include "wire/bundles.h"

namespace weir::server {
namespace {

constexpr Milliseconds kPollInterval{500};
constexpr std::chrono::hours kFullLoadInterval{24};
constexpr size_t kMaxIntermediateCommitCount = 10'000;
// A reader pins segments, so it serves only this many blobs.
constexpr size_t kBlobsPerReader = 1024;
constexpr uint64_t kMaxBatchBytes = 16 * kMebibyte;

// Lists the blobs of a profile that a move of a branch brings.
class BlobLister {
 public:
  BlobLister(const storage::ObjectReader& reader, const git::SparseProfile& profile)
      : reader_(reader), objects_(reader), profile_(profile) {}

  std::vector<git::ObjectId> list_blobs(const std::optional<git::ObjectId>& old_tip,
                                        const git::ObjectId& new_tip) {
    git::Commit commit = read_commit(new_tip);
    const git::ObjectId no_tree(reader_.get_algorithm());
    add_changes(old_tip ? read_commit(*old_tip).tree : no_tree, commit.tree, UINT64_MAX);
    for (size_t count = 0; old_tip && count < kMaxIntermediateCommitCount &&
                           !commit.parents.empty() && commit.parents.front() != old_tip;
         ++count) {
      git::Commit parent = read_commit(commit.parents.front());
      add_changes(commit.tree, parent.tree, wire::kMaxBundledBlobBytes);
      commit = std::move(parent);
    }
    return std::move(blobs_);
  }

 private:
  git::Commit read_commit(const git::ObjectId& id) const {
    return git::parse_commit(reader_.get_algorithm(), objects_.read(id, git::ObjectType::commit));
  }

  void add_changes(const git::ObjectId& old_tree, const git::ObjectId& new_tree,
                   uint64_t max_blob_bytes) {
    git::diff_trees(objects_, old_tree, new_tree, [&](const git::TreeChange& change) {
      const git::TreeEntry* entry = change.new_entry;
      if (entry == nullptr || entry->mode == git::kModeGitlink) {
        return false;
      }
      if (entry->is_tree()) {
        return profile_.get_coverage(change.path) != git::Coverage::none;
      }
      if (profile_.includes_file(change.path) &&
          reader_.get_size(reader_.get_ordinal(entry->id)) <= max_blob_bytes) {
        blobs_.push_back(entry->id);
      }
      return false;
    });
  }

  const storage::ObjectReader& reader_;
  const storage::StoredObjects objects_;
  const git::SparseProfile& profile_;
  std::vector<git::ObjectId> blobs_;
};

// Fills entries in batches, and sleeps after each for the time that the rate gives its bytes.
class PacedFiller {
 public:
  PacedFiller(EdgeCache& cache, Repository& repository, uint64_t bytes_per_second,
              prometheus::Counter& loaded_bytes, std::stop_token stop_token)
      : cache_(cache),
        repository_(repository),
        bytes_per_second_(bytes_per_second),
        loaded_bytes_(loaded_bytes),
        stop_token_(std::move(stop_token)) {}

  // Returns false if it has left blobs out, since they would evict those that it has loaded.
  bool fill_blobs(std::span<const git::ObjectId> ids) {
    while (!ids.empty() && has_space()) {
      const auto group = ids.first(std::min(ids.size(), kBlobsPerReader));
      ids = ids.subspan(group.size());
      const storage::ObjectReader reader = repository_.get_objects().open_reader();
      for (const std::optional<storage::Ordinal>& blob : reader.find_all(group)) {
        if (blob) {
          add_blob(reader, *blob);
        }
      }
      fill_batch();
    }
    return has_space();
  }

 private:
  bool has_space() const { return total_bytes_ < cache_.get_capacity_bytes() / 2; }

  void add_blob(const storage::ObjectReader& reader, storage::Ordinal blob) {
    const storage::EntryLocation entry = reader.locate(blob);
    if (entry.get_kind() != storage::EntryKind::manifest) {
      add_entry(entry);
    } else if (has_space()) {
      for (const auto& chunk :
           storage::locate_chunks(reader, storage::read_manifest(reader, blob))) {
        add_entry(chunk);
      }
    }
  }

  void add_entry(const storage::EntryLocation& entry) {
    if (!has_space()) {
      return;
    }
    const uint64_t size_bytes = entry.segment->get_table().get_stored_size(entry.index);
    total_bytes_ += size_bytes;
    batch_bytes_ += size_bytes;
    batch_.push_back(entry);
    if (batch_bytes_ >=
        std::min({bytes_per_second_ / 2, kMaxBatchBytes, cache_.get_capacity_bytes() / 8})) {
      fill_batch();
    }
  }

  void fill_batch() {
    const Clock::time_point start_time = Clock::now();
    const uint64_t missing_bytes = cache_.count_missing_bytes(repository_.get_id(), batch_);
    cache_.prefetch_entries(repository_.get_id(), batch_);
    loaded_bytes_.Increment(static_cast<double>(missing_bytes));
    batch_.clear();
    batch_bytes_ = 0;
    const std::chrono::microseconds duration(missing_bytes * std::micro::den / bytes_per_second_);
    if (!sleep_unless_stopped(stop_token_, start_time + duration - Clock::now())) {
      throw Error(ErrorCode::unavailable, "the node is stopping");
    }
  }

  EdgeCache& cache_;
  Repository& repository_;
  const uint64_t bytes_per_second_;
  prometheus::Counter& loaded_bytes_;
  const std::stop_token stop_token_;
  std::vector<storage::EntryLocation> batch_;
  uint64_t batch_bytes_ = 0;
  uint64_t total_bytes_ = 0;
};

git::SparseProfile resolve_profiles(const storage::ObjectReader& reader, const git::ObjectId& tip,
                                    const std::vector<std::string>& names) {
  if (names.empty()) {
    return {};
  }
  const storage::StoredObjects objects(reader);
  const git::ObjectId tree =
      git::parse_commit(reader.get_algorithm(), objects.read(tip, git::ObjectType::commit)).tree;
  git::Selection selection = git::Selection::create_empty();
  selection.profile_names = names;
  return git::ProfileReader(objects, tree).resolve(selection);
}

}  // namespace

Preloader::Preloader(const PreloadOptions& options, EdgeCache& cache,
                     RepositoryRegistry& repositories, Metrics& metrics)
    : cache_(cache),
      repositories_(repositories),
      bytes_per_second_(options.bytes_per_second),
      loaded_bytes_(metrics.add_counter("weir_edge_preloaded_bytes_total",
                                        "Bytes that this edge fetched ahead of its clients")),
      load_count_(metrics.add_counter("weir_edge_preloaded_tips_total",
                                      "Tips of branches that this edge has finished preloading")),
      branches_([&] {
        std::vector<Branch> branches(options.branches.size());
        std::ranges::transform(options.branches, branches.begin(),
                               [](const PreloadedBranch& branch) { return Branch{branch}; });
        return branches;
      }()),
      task_("preload", kPollInterval, std::bind_front(&Preloader::load_branches, this)) {}

void Preloader::load_branches(const std::stop_token& stop_token) {
  for (Branch& branch : branches_) {
    try {
      if (repositories_.is_loaded() && try_load_branch(branch, stop_token)) {
        branch.problem.clear();
      }
    } catch (const Error& error) {
      if (std::exchange(branch.problem, error.what()) != error.what() &&
          !stop_token.stop_requested()) {
        spdlog::warn("cannot preload branch {} of repository {}: {}",
                     quote_text(branch.options.name), quote_text(branch.options.repository),
                     error.what());
      }
    }
  }
}

bool Preloader::try_load_branch(Branch& branch, const std::stop_token& stop_token) {
  const replication::StatePtr state = repositories_.get_replica().get_state();
  const auto record = replication::get_repository(*state, branch.options.repository);
  const auto tip = replication::find_ref(*state, record.id, "refs/heads/" + branch.options.name);
  if (!tip) {
    throw Error(ErrorCode::not_found, "the branch does not exist");
  }
  const bool is_full_load_due = Clock::now() >= branch.next_full_load_time;
  if (branch.loaded_tip == tip->value && !is_full_load_due) {
    return true;
  }
  const RepositoryPointer repository = repositories_.get_known_repository(record.id);
  if (repository->is_cold()) {
    return false;
  }
  git::SparseProfile profile;
  std::vector<git::ObjectId> blobs;
  bool is_full_load = true;
  {
    const storage::ObjectReader reader = repository->catch_up({state, record}).objects;
    profile = resolve_profiles(reader, tip->value, branch.options.profiles);
    is_full_load = is_full_load_due || profile != branch.loaded_profile || !branch.loaded_tip ||
                   !reader.find(*branch.loaded_tip);
    blobs = BlobLister(reader, profile)
                .list_blobs(is_full_load ? std::nullopt : branch.loaded_tip, tip->value);
  }
  if (!PacedFiller(cache_, *repository, bytes_per_second_, loaded_bytes_, stop_token)
           .fill_blobs(blobs)) {
    spdlog::warn(
        "branch {} of repository {} is preloaded in part: it needs over half of cache.edge_disk",
        quote_text(branch.options.name), quote_text(branch.options.repository));
  }
  branch.loaded_tip = tip->value;
  branch.loaded_profile = std::move(profile);
  if (is_full_load) {
    branch.next_full_load_time = get_deadline_after(kFullLoadInterval);
  }
  load_count_.Increment();
  return true;
}

}  // namespace weir::server
