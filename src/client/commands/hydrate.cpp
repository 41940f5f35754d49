#include "client/commands/hydrate.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "client/commands/hydration_marks.h"
#include "client/promises/absent_blobs.h"
#include "client/promises/expiring_bases.h"
#include "client/promises/former_names.h"
#include "client/promises/local_work.h"
#include "client/promises/survey.h"
#include "client/store/paths.h"
#include "client/store/promisor_objects.h"
#include "client/workspace/checkout/checkout_blobs.h"
#include "client/workspace/history/divergence.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/history/tracking.h"
#include "client/workspace/sparse/profiles.h"
#include "git/commit.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Turns revisions into the pairs of trees whose differences hold their blobs.
class TreePairs {
 public:
  TreePairs(LocalRepository& repository, ObjectFetcher& fetcher)
      : repository_(repository), fetcher_(fetcher) {}

  void add_revision(std::string_view revision) {
    const size_t separator = revision.find("..");
    if (separator == std::string_view::npos) {
      add_snapshot(resolve_commit(revision));
      return;
    }
    const git::ObjectId start = resolve_commit(revision.substr(0, separator));
    if (revision.substr(separator).starts_with("...")) {
      add_both_sides(start, resolve_commit(revision.substr(separator + 3)));
      return;
    }
    const git::ObjectId end = resolve_commit(revision.substr(separator + 2));
    add_snapshot(end);
    add_commits(find_divergence(repository_.get_objects(), {&end, 1}, {&start, 1}).only_left);
  }

  void add_offline_work() {
    for (const auto& [name, commit] : list_local_work(repository_, true)) {
      add_snapshot(commit);
      const auto upstream =
          name.starts_with(kBranchPrefix) ? resolve_upstream(repository_, name) : std::nullopt;
      if (upstream) {
        add_both_sides(commit, *upstream);
      }
    }
    // A file that was renamed in a mount keeps the blob of the commit that it came from.
    const Bytes mounted_commits =
        read_file_if_exists(repository_.get_directory().git_dir / kMountedCommitsFile).value_or("");
    for (const std::string_view line : split_trimmed_lines(mounted_commits)) {
      if (const auto id = git::ObjectId::try_parse_hex(line);
          id && repository_.get_objects().contains(*id)) {
        add_snapshot(*id);
      }
    }
  }

  // Every parent is covered too, so one of them is base enough for a commit. The difference between
  // a merge and its other parents is often most of the tree.
  void add_history() {
    for (const git::ObjectId& id :
         drop_cut_commits(find_divergence(repository_.get_objects(), snapshots_, {}).only_left)) {
      const auto [tree, parents] = read_commit(id);
      CommitTrees& commit = history_.emplace_back(CommitTrees{tree});
      for (const git::ObjectId& parent : parents) {
        commit.parent_trees.push_back(read_commit_tree(repository_, fetcher_, parent));
      }
      pairs_.push_back({parents.empty() ? git::ObjectId(repository_.get_algorithm())
                                        : commit.parent_trees.front(),
                        tree});
    }
  }

  // The commits whose files are all covered.
  const std::vector<git::ObjectId>& get_snapshots() const { return snapshots_; }

  // The commits of add_history().
  const std::vector<CommitTrees>& get_history() const { return history_; }

  // Fetches the trees if the filter has left them out.
  std::vector<RootTreePair> finish() {
    if (!repository_.has_all_trees() && !pairs_.empty()) {
      std::vector<git::ObjectId> trees;
      for (const RootTreePair& pair : pairs_) {
        trees.insert(trees.end(), {pair.old_tree, pair.new_tree});
      }
      // A tree that was made here has all its subtrees or shares them with its parent's.
      const PromisorObjects promisor_objects(repository_.get_objects());
      std::erase_if(trees, [&](const git::ObjectId& id) {
        return id.is_zero() ||
               (repository_.get_objects().contains(id) && !promisor_objects.contains(id));
      });
      fetcher_.fetch_trees(std::move(trees));
    }
    return std::move(pairs_);
  }

 private:
  git::ObjectId resolve_commit(std::string_view revision) {
    return peel_to_commit(
        repository_, fetcher_,
        resolve_revision(repository_, fetcher_, revision.empty() ? "HEAD" : revision));
  }

  void add_snapshot(const git::ObjectId& commit) {
    if (std::ranges::count(snapshots_, commit) == 0) {
      snapshots_.push_back(commit);
      pairs_.push_back({git::ObjectId(repository_.get_algorithm()),
                        read_commit_tree(repository_, fetcher_, commit)});
    }
  }

  void add_both_sides(const git::ObjectId& left, const git::ObjectId& right) {
    add_snapshot(left);
    add_snapshot(right);
    const Divergence divergence =
        find_divergence(repository_.get_objects(), {&left, 1}, {&right, 1});
    add_commits(divergence.only_left);
    add_commits(divergence.only_right);
  }

  void add_commits(const std::vector<git::ObjectId>& ids) {
    for (const git::ObjectId& id : drop_cut_commits(ids)) {
      const auto [tree, parents] = read_commit(id);
      for (const git::ObjectId& parent : parents) {
        pairs_.push_back({read_commit_tree(repository_, fetcher_, parent), tree});
      }
    }
  }

  // Returns the tree and the parents.
  std::pair<git::ObjectId, std::vector<git::ObjectId>> read_commit(const git::ObjectId& id) {
    const Bytes content = FetchingReader(repository_, fetcher_).read(id, git::ObjectType::commit);
    const git::Commit commit = git::parse_commit(repository_.get_algorithm(), content);
    return {commit.tree, drop_cut_commits({commit.parents.begin(), commit.parents.end()})};
  }

  // Removes the commits beyond the boundary of a shallow clone.
  std::vector<git::ObjectId> drop_cut_commits(std::vector<git::ObjectId> ids) {
    std::erase_if(ids, [&](const git::ObjectId& id) {
      return is_shallow_ && !repository_.get_objects().contains(id);
    });
    return ids;
  }

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  const bool is_shallow_ = repository_.is_shallow();
  std::vector<git::ObjectId> snapshots_;
  std::vector<RootTreePair> pairs_;
  std::vector<CommitTrees> history_;
};

void add_revisions(TreePairs& pairs, const HydrateOptions& options) {
  for (const std::string& revision : options.revisions) {
    pairs.add_revision(revision);
  }
  if (options.revisions.empty() && options.paths.empty()) {
    pairs.add_offline_work();
  } else if (options.revisions.empty()) {
    pairs.add_revision("HEAD");
  }
  if (options.includes_history) {
    pairs.add_history();
  }
}

// The profile covers the present cone, and that of a sync to each of `commits`.
PathScope make_scope(LocalRepository& repository, ObjectFetcher& fetcher,
                     const HydrateOptions& options, std::span<const git::ObjectId> commits) {
  const SparseState sparse = read_sparse_state(repository).value_or(SparseState());
  PathScope scope{sparse.cone, options.paths};
  sort_and_deduplicate(scope.paths);
  if (scope.profile.is_full() || !scope.paths.empty()) {
    return scope;
  }
  std::vector<std::string> directories = sparse.cone.get_directories();
  directories.emplace_back(kProfileDirectory);  // An offline sync reads the profiles again.
  const FetchingReader objects(repository, fetcher);
  for (const git::ObjectId& commit : commits) {
    const ProfileCatalog catalog(objects, read_commit_tree(repository, fetcher, commit));
    const git::SparseProfile cone = catalog.resolve_or_keep(sparse);
    std::ranges::copy(cone.get_directories(), std::back_inserter(directories));
    sort_and_deduplicate(directories);
  }
  scope.profile = git::SparseProfile::from_directories(std::move(directories));
  return scope;
}

AbsentBlobs select_blobs(const ObjectStore& objects, std::span<const RootTreePair> pairs,
                         const PathScope& scope) {
  AbsentBlobs absent = find_absent_blobs(objects, pairs, scope);
  if (std::vector<std::string>& paths = absent.unmatched_paths; !paths.empty()) {
    std::ranges::transform(paths, paths.begin(), quote_text);
    throw Error(ErrorCode::not_found,
                "these are neither revisions nor paths in the selected commits:{}",
                format_list(paths));
  }
  return absent;
}

// Counts `absent` in `result`, and removes the blobs that are too large.
void measure_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                   std::optional<uint64_t> max_blob_bytes, AbsentBlobs& absent,
                   HydrateResult& result) {
  std::vector<git::ObjectId> ids;
  std::ranges::copy(absent.blobs | std::views::values, std::back_inserter(ids));
  const wire::Survey survey = survey_blobs(repository, fetcher, {}, ids);
  auto all = std::exchange(absent.blobs, {});
  for (size_t index = 0; index < all.size(); ++index) {
    const uint64_t size = survey.blobs[index].size.value_or(0);
    if (size > max_blob_bytes.value_or(UINT64_MAX)) {
      ++result.skipped_count;
    } else {
      ++result.blob_count;
      result.content_bytes += size;
      absent.blobs.push_back(std::move(all[index]));
    }
  }
}

// If a path has several versions, fetches `absent` as deltas and removes what it stored.
HydrateResult fetch_versions(LocalRepository& repository, ObjectFetcher& fetcher,
                             AbsentBlobs& absent) {
  const auto paths = absent.blobs | std::views::keys;
  if (std::ranges::adjacent_find(paths) == paths.end()) {
    return {};
  }
  std::vector<RequestedObject> blobs;
  for (const git::ObjectId& id : absent.blobs | std::views::values) {
    blobs.push_back({id});
  }
  ObjectStore& objects = repository.get_objects();
  HydrateResult result;
  for (const git::ObjectId& id : fetcher.fetch_blob_versions(blobs)) {
    ++result.blob_count;
    result.content_bytes += objects.try_read_header(id).value_or(git::ObjectHeader()).size;
  }
  std::erase_if(absent.blobs, [&](const auto& blob) { return objects.contains(blob.second); });
  return result;
}

// Adds the blobs to the counts of `result`.
void fetch_blobs(LocalRepository& repository, ObjectFetcher& fetcher, const HydrateOptions& options,
                 AbsentBlobs absent, HydrateResult& result) {
  HydrateResult measured;
  if (!absent.blobs.empty() && (options.is_dry_run || options.max_blob_bytes)) {
    measure_blobs(repository, fetcher, options.max_blob_bytes, absent, measured);
  }
  result.skipped_count += measured.skipped_count;
  if (options.is_dry_run) {
    result.blob_count += measured.blob_count;
    result.content_bytes += measured.content_bytes;
    return;
  }
  const HydrateResult versions = fetch_versions(repository, fetcher, absent);
  BlobRequest request;
  std::vector<std::string_view> paths;
  for (const auto& [path, id] : absent.blobs) {
    request.blobs.push_back({id});
    paths.push_back(path);
  }
  const BlobFetchResult fetched = fetch_named_blobs(repository, fetcher, request, paths);
  mark_blobs_hydrated(repository);
  result.blob_count += versions.blob_count + fetched.blob_count;
  result.content_bytes += versions.content_bytes + fetched.content_bytes;
}

}  // namespace

HydrateResult hydrate(LocalRepository& repository, ObjectFetcher& fetcher,
                      const HydrateOptions& options) {
  const ObjectStore& objects = repository.get_objects();
  TreePairs revisions(repository, fetcher);
  add_revisions(revisions, options);
  const std::vector<RootTreePair> pairs = revisions.finish();
  PathScope scope = make_scope(repository, fetcher, options, revisions.get_snapshots());

  HydrateResult result;
  absl::flat_hash_set<git::ObjectId> counted_ids;  // A dry run or a size limit leaves them absent.
  const auto load_blobs = [&](AbsentBlobs absent) {
    std::erase_if(absent.blobs,
                  [&](const auto& blob) { return !counted_ids.insert(blob.second).second; });
    fetch_blobs(repository, fetcher, options, std::move(absent), result);
  };
  load_blobs(select_blobs(objects, pairs, scope));
  if (scope.paths.empty() && scope.profile.is_full()) {
    return result;
  }
  absl::flat_hash_set<std::string> followed_names;
  while (true) {
    scope.paths = find_former_names(objects, revisions.get_history(), scope, load_blobs);
    std::erase_if(scope.paths,
                  [&](const std::string& name) { return !followed_names.insert(name).second; });
    if (scope.paths.empty()) {
      return result;
    }
    load_blobs(find_absent_blobs(objects, pairs, scope));
  }
}

}  // namespace weir::client
