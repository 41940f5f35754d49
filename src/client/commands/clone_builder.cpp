#include "client/commands/clone_builder.h"

#include <fmt/ranges.h>

#include "client/commands/concurrent_checkout.h"
#include "client/commands/fetch.h"
#include "client/commands/git_tuning.h"
#include "client/commands/sync_checkout.h"
#include "client/commands/workspace_lock.h"
#include "client/fetch/checked_fetch.h"
#include "client/following/follow_client.h"
#include "client/host_store/host_store.h"
#include "client/promises/pins.h"
#include "client/remote_helper/setup.h"
#include "client/store/lock_file.h"
#include "client/store/promisor_objects.h"
#include "client/store/staged_file.h"
#include "client/virtual/state/layout.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/history/tracking.h"
#include "git/filter.h"
#include "git/ref_name.h"
#include "platform/file_system.h"
#include "platform/process.h"
#include "util/text.h"

namespace weir::client {
namespace {

// In the Git directory until the clone is complete. It holds describe_clone().
constexpr std::string_view kUnfinishedMarker = "weir-unfinished-clone";

// Two clones with the same description produce the same workspace, so one can finish the other.
std::string describe_clone(const CloneOptions& options) {
  std::string text = fmt::format(
      "weir clone 2\n{}\n{}\n{}\n{}\n{}\n{}", options.url, options.depth, options.filter,
      options.branch.value_or(""), options.revision.value_or(""),
      SparseState{options.selection, options.selection.directories}.to_sparse_checkout());
  for (const auto& [key, values] : options.settings) {
    text += fmt::format("\n{}={}", key, fmt::join(values, ","));
  }
  return options.has_sparse_index
             ? fmt::format("{}\nsparse index: {}", text, *options.has_sparse_index)
             : text;
}

// Otherwise the history brings blobs of the checkout, which must not be downloaded twice.
bool omits_blobs(const std::string& filter_spec) {
  if (filter_spec.empty()) {
    return false;
  }
  const git::ObjectFilter filter = git::ObjectFilter::parse(filter_spec);
  return !filter.keeps_blob_size(0) || !filter.keeps_depth(1);
}

std::string get_new_remote_name(const Config& user_config) {
  return user_config.get_string("clone.defaultRemoteName")
      .value_or(std::string(kDefaultRemoteName));
}

}  // namespace

CloneBuilder::CloneBuilder(const CloneOptions& options, const Config& user_config,
                           Progress& progress)
    : options_(options), user_config_(user_config), progress_(progress) {
  if (!options_.filter.empty() &&
      !git::ObjectFilter::parse(options_.filter).keeps_type(git::ObjectType::commit)) {
    throw Error(ErrorCode::invalid_input, "filter {} leaves out commits, which a workspace needs",
                quote_text(options_.filter));
  }
  if (!options_.follow_patterns.empty()) {
    check_follow_settings(options_.follow_patterns, get_new_remote_name(user_config_),
                          HostStore::open(user_config_, options_.url).get());
  }
}

// The repository precedes the first request, since it selects the user's conditional settings. So
// its object format and its branch are provisional.
void CloneBuilder::create_repository(const Path& work_tree) {
  const GitDirectory directory =
      GitDirectory::create(work_tree, git::HashAlgorithm::sha1, "refs/heads/main");
  const SharedPermissions permissions(directory.common_dir, get_sharing_rule(user_config_));
  const std::string remote_name = get_new_remote_name(user_config_);
  git::check_ref_name(fmt::format("refs/remotes/{}/HEAD", remote_name));
  const auto get_key = [&](std::string_view name) {
    return fmt::format("remote.{}.{}", remote_name, name);
  };
  std::vector<ConfigChange> settings = {
      {get_key("url"), {options_.url}},
      {get_key("fetch"), {fmt::format("+refs/heads/*:refs/remotes/{}/*", remote_name)}},
      {get_key("promisor"), {"true"}},
  };
  if (!options_.filter.empty()) {
    settings.push_back({get_key("partialclonefilter"), {options_.filter}});
  }
  std::ranges::move(get_workspace_settings(user_config_, remote_name),
                    std::back_inserter(settings));
  // Weir merges packs itself. At Git's default of 50, `git gc --auto` would rewrite all of them.
  settings.push_back({"gc.autoPackLimit", {"200"}});
  std::ranges::copy(options_.settings, std::back_inserter(settings));
  update_config(directory, settings);
  configure_index_format(directory, options_, user_config_);
  write_file_atomically(directory.git_dir / kUnfinishedMarker, describe_clone(options_));
  is_new_ = true;
}

void CloneBuilder::populate(const Path& work_tree, WorkTreeKind kind) {
  const Path git_dir = work_tree / ".git";
  // Git decides whether a repository that was already there can be trusted.
  GitDirectory directory =
      is_new_ ? GitDirectory{work_tree, git_dir, git_dir} : GitDirectory::open(work_tree);
  while (!try_populate(directory, kind)) {
    directory.algorithm = listing_.algorithm;
    update_config(directory,
                  {{"core.repositoryFormatVersion", {"1"}},
                   {"extensions.objectFormat", {std::string(to_string(directory.algorithm))}}});
  }
}

bool CloneBuilder::try_populate(const GitDirectory& directory, WorkTreeKind kind) {
  LocalRepository repository(directory);
  ObjectFetcher fetcher(repository, progress_);
  const WorkspaceLock lock(repository, fetcher);
  if (!is_new_) {
    remove_abandoned_git_locks(directory);  // A killed run may have reached the submodules.
  }
  list_refs(fetcher);
  if (listing_.algorithm != directory.algorithm) {
    return false;
  }
  result_.flush_marker = std::make_shared<FlushMarker>(
      directory, FlushMarker::Options{.skips_flush = options_.skips_flush && !options_.is_virtual,
                                      .weir_program = get_weir_program_path()});
  retry_if_expired(fetcher, [&](bool is_retry) {
    if (is_retry) {
      list_refs(fetcher);
    }
    result_.checkout = fetch_and_check_out(repository, fetcher, kind);
  });
  result_.flush_marker->finish();
  record_pin_renewal(directory, listing_.retention);
  result_.statistics += fetcher.get_remote_statistics();
  return true;
}

CheckoutResult CloneBuilder::fetch_and_check_out(LocalRepository& repository,
                                                 ObjectFetcher& fetcher, WorkTreeKind kind) {
  choose_target();
  if (kind == WorkTreeKind::destination) {
    check_head_not_switched(repository, fetcher);
  }
  if (!repository.read_head().commit) {
    repository.get_refs().set_symbolic("HEAD", branch_.value_or(listing_.head_target), "");
  }
  const std::string& remote_name = repository.get_remote_name();
  std::vector<ConfigChange> settings;
  if (branch_) {
    settings = get_upstream_settings(repository.get_config(), remote_name, *branch_);
  }
  if (!options_.follow_patterns.empty()) {
    settings.push_back({std::string(kFollowKey), options_.follow_patterns});
  }
  if (options_.depth != 0) {
    std::ranges::move(get_shallow_settings(remote_name), std::back_inserter(settings));
  }
  update_config(repository.get_directory(), settings);
  if (options_.is_virtual) {  // The files come with the mount.
    fetch_refs(repository, fetcher);
    return {.new_head = target_ ? Head{branch_, peel_to_commit(repository, fetcher, *target_)}
                                : repository.read_head()};
  }
  const bool is_disposable = kind == WorkTreeKind::staging && !repository.read_head().commit;
  if (is_disposable) {
    discard_concurrent_checkout(repository);
  }
  if (!is_disposable || !target_ || options_.depth != 0 || !omits_blobs(options_.filter) ||
      checks_fetched_objects(repository.get_config())) {
    fetch_refs(repository, fetcher);
    return check_out_target(repository, fetcher, kind);
  }
  ConcurrentCheckoutResult result = check_out_during_fetch(
      repository.get_directory(), {branch_, target_}, options_.selection,
      result_.flush_marker->get_mode(), progress_,
      [this](LocalRepository& history_repository, ObjectFetcher& history_fetcher) {
        fetch_refs(history_repository, history_fetcher);
      });
  result_.statistics += result.statistics;
  repository.get_objects().refresh();
  return result.checkout ? std::move(*result.checkout)
                         : check_out_target(repository, fetcher, kind);
}

// A clone whose submodules have failed stays resumable while its user works in it.
void CloneBuilder::check_head_not_switched(LocalRepository& repository,
                                           ObjectFetcher& fetcher) const {
  const Head head = repository.read_head();
  if (head.commit && target_ &&
      (head.branch != branch_ ||
       (!branch_ && head.commit != peel_to_commit(repository, fetcher, *target_)))) {
    throw Error(ErrorCode::conflict,
                "{} already exists, and has another revision checked out; run 'weir sync' in it",
                quote_text(options_.destination.string()));
  }
}

void CloneBuilder::fetch_refs(LocalRepository& repository, ObjectFetcher& fetcher) const {
  FetchScope scope{.commit = options_.revision ? target_ : std::nullopt, .depth = options_.depth};
  if (options_.depth != 0) {
    scope.ref_names =
        options_.revision ? std::vector<std::string>() : std::vector{get_single_ref()};
  }
  fetch_listed_refs(repository, fetcher, scope, listing_, listing_time_);
  const auto head_ref = find_tracking_ref(read_refspecs(repository), listing_.head_target);
  if (head_ref && repository.get_refs().resolve(*head_ref)) {
    repository.get_refs().set_symbolic(
        fmt::format("refs/remotes/{}/HEAD", repository.get_remote_name()), *head_ref, "weir clone");
  }
}

std::string CloneBuilder::get_single_ref() const {
  return branch_.value_or(options_.branch ? std::string(kTagPrefix) + *options_.branch
                                          : listing_.head_target);
}

// As in Git, a shallow clone follows one ref. This process keeps the wide refspec that it has read.
std::vector<ConfigChange> CloneBuilder::get_shallow_settings(const std::string& remote_name) const {
  const std::string source = get_single_ref();
  const std::string destination =
      source.starts_with(kBranchPrefix)
          ? fmt::format("refs/remotes/{}/{}", remote_name, source.substr(kBranchPrefix.size()))
          : source;
  return {
      {fmt::format("remote.{}.fetch", remote_name), {fmt::format("+{}:{}", source, destination)}},
      {"weir.depth", {std::to_string(options_.depth)}}};
}

CheckoutResult CloneBuilder::check_out_target(LocalRepository& repository, ObjectFetcher& fetcher,
                                              WorkTreeKind kind) const {
  if (target_ && !repository.read_head().commit) {
    return check_out(repository, fetcher,
                     {{branch_, peel_to_commit(repository, fetcher, *target_)}},
                     {.selection = options_.selection,
                      .flush_mode = result_.flush_marker->get_mode(),
                      .is_private = kind == WorkTreeKind::staging});
  }
  // The first checkout has written the selection, and the user may have changed it since.
  // The tag may have moved since an interrupted clone, or the name may mean another ref now.
  const Head head = repository.read_head();
  if (target_ && (!branch_ || head.branch != branch_)) {
    const Head target{branch_, peel_to_commit(repository, fetcher, *target_)};
    if (head != target) {
      return check_out(repository, fetcher,
                       {target, branch_ ? repository.get_refs().resolve(*branch_) : std::nullopt},
                       {});
    }
  }
  // The branch may have been rewritten since an interrupted clone checked it out.
  if (target_ && branch_ && head.branch == branch_ &&
      PromisorObjects(repository.get_objects()).contains(*head.commit)) {
    return check_out(repository, fetcher,
                     {{branch_, peel_to_commit(repository, fetcher, *target_)}, head.commit}, {});
  }
  if (target_ && branch_) {
    return sync_checkout(repository, fetcher,
                         {.fetches_refs = false});  // The branch may have moved.
  }
  return {.new_head = repository.read_head()};
}

void CloneBuilder::list_refs(ObjectFetcher& fetcher) {
  listing_time_ = get_unix_time();
  Remote& remote = fetcher.get_remote();
  if (options_.depth == 0) {
    listing_ = remote.list_refs({{std::string(kBranchPrefix), std::string(kTagPrefix)}});
    return;
  }
  // The listing names the default branch, so a wrong guess costs a second request.
  const std::string name = options_.branch.value_or("main");
  const std::string branch = std::string(kBranchPrefix) + name;
  listing_ = remote.list_refs({{branch, std::string(kTagPrefix) + name}});
  if (!options_.branch && !options_.revision && listing_.head_target != branch) {
    listing_ = remote.list_refs({{listing_.head_target}});
  }
}

void CloneBuilder::choose_target() {
  target_.reset();
  if (options_.revision) {
    if (!git::ObjectId::try_parse_hex(*options_.revision)) {
      throw Error(ErrorCode::invalid_input,
                  "--revision {} is not a full commit id; for a branch or a tag, use --branch",
                  quote_text(*options_.revision));
    }
    target_ = git::ObjectId::parse_hex(listing_.algorithm, *options_.revision);
    return;
  }
  const std::string name = options_.branch.value_or("");
  branch_ = options_.branch ? std::string(kBranchPrefix) + name : listing_.head_target;
  const wire::Ref* ref = listing_.find(*branch_);
  if (ref == nullptr && options_.branch) {
    branch_.reset();
    ref = listing_.find(std::string(kTagPrefix) + name);
  }
  if (ref != nullptr) {
    target_ = ref->peeled_id.value_or(ref->id);
  } else if (options_.branch || options_.selection != Selection()) {
    throw Error(ErrorCode::not_found, "the remote has no branch or tag {}",
                quote_text(branch_.value_or(name)));
  } else {
    progress_.warn(fmt::format("nothing is checked out, because the remote has no {} yet",
                               quote_text(*branch_)));
  }
}

bool holds_unfinished_clone(const Path& git_dir, const CloneOptions& options) {
  return read_file_if_exists(git_dir / kUnfinishedMarker) == describe_clone(options);
}

void mark_clone_finished(const Path& git_dir) {
  remove_file(git_dir / kUnfinishedMarker);
}

void check_clone_checked_out(const LocalRepository& repository) {
  if (exists(repository.get_directory().git_dir / kUnfinishedMarker) &&
      !repository.read_head().commit) {
    throw Error(ErrorCode::conflict,
                "the clone was interrupted; repeat that 'weir clone', or give this sync both a "
                "revision and a profile or --full");
  }
}

void check_clone_mountable(const GitDirectory& directory) {
  if (directory.git_dir == directory.work_tree / ".git" &&
      exists(directory.git_dir / kUnfinishedMarker) && is_virtual_workspace(directory)) {
    throw Error(ErrorCode::corruption,
                "the clone was interrupted; repeat that 'weir clone', or delete {} and clone again",
                quote_text(directory.work_tree.string()));
  }
}

}  // namespace weir::client
