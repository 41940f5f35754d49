#include "client/commands/fetch.h"

#include <algorithm>
#include <set>

#include "client/commands/fetch_settings.h"
#include "client/fetch/checked_fetch.h"
#include "client/store/git_writes.h"
#include "client/store/promise_ledger.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/history/fetch_plan.h"
#include "client/workspace/history/special_refs.h"
#include "client/workspace/history/tracking.h"
#include "client/workspace/history/unstorable_refs.h"
#include "git/object_walk.h"
#include "util/algorithm.h"
#include "util/suggestion.h"
#include "util/text.h"

namespace weir::client {
namespace {

std::optional<git::ObjectId> find_id(const IdsByName& ids, const std::string& name) {
  const auto entry = ids.find(name);
  return entry == ids.end() ? std::nullopt : std::optional(entry->second);
}

// One attempt. The local refs are read before the remote's and updated by compare-and-swap, so a
// concurrent `git fetch` is never undone.
class FetchAttempt {
 public:
  FetchAttempt(LocalRepository& repository, ObjectFetcher& fetcher, const FetchScope& scope)
      : repository_(repository),
        fetcher_(fetcher),
        refs_(repository.get_refs()),
        scope_(scope),
        rules_(read_fetch_rules(repository, scope.ref_names)) {
    read_local_refs();
  }

  wire::RefList list_remote_refs() const {
    const wire::RefsRequest request{rules_.list_remote_prefixes()};
    return request.prefixes.empty() ? wire::RefList{.algorithm = repository_.get_algorithm()}
                                    : fetcher_.list_remote_refs(request);
  }

  void fetch_objects(const wire::RefList& listing, int64_t listing_time) {
    plan_ = plan_fetch(rules_, listing, local_ids_);
    skip_unstorable_refs(listing);
    compare_refs();
    check_branches_unused();
    list_named_refs(listing);
    result_.retention = listing.retention;
    result_.object_count = fetch_commits();
    reject_forced_updates();
    expiry_time_ = listing_time + listing.retention.count();
    record_promises();
  }

  // Returns false, with nothing changed, if another process has changed one of the refs.
  bool try_update_refs(std::string_view reflog_message) {
    check_branches_unused();  // Stock Git may have run during the download.
    flush_git_writes(repository_.get_directory());
    try {
      update_unblocked_refs(reflog_message);
    } catch (const Error& error) {
      const auto is_unchanged = [&](const RefChange& change) {
        return refs_.resolve(change.name) == change.old_id;
      };
      if (error.get_code() != ErrorCode::conflict ||
          std::ranges::all_of(result_.changes, is_unchanged)) {
        throw;
      }
      return false;
    }
    if (!old_tag_promises_.empty()) {
      old_tag_promises_.clear();
      record_promises();
    }
    return true;
  }

  void write_special_refs(const wire::RefList& listing) const {
    std::vector<const wire::Ref*> refs(plan_.refs.size());
    std::ranges::transform(plan_.refs, refs.begin(), &FetchedRef::source);
    if (!scope_.ref_names) {
      write_fetch_head(repository_, refs, get_merged_name());
      update_remote_head(listing);
    } else if (!refs.empty()) {
      write_fetch_head(repository_, {refs.data(), 1}, refs.front()->name);
    }
  }

  FetchResult finish() {
    if (result_.object_count > 0) {
      fetcher_.merge_packs();
    }
    return std::move(result_);
  }

 private:
  void skip_unstorable_refs(const wire::RefList& listing) {
    const std::vector<std::string> problems =
        clear_unstorable_refs(plan_, refs_, listing.head_target);
    if (problems.empty()) {
      return;
    }
    const std::string message =
        "Windows cannot store these refs; rename them on another system:" + format_list(problems);
    if (scope_.ref_names) {
      throw Error(ErrorCode::invalid_input, "{}", message);
    }
    fetcher_.get_progress().warn(message);
  }

  void update_refs(std::string_view reflog_message) const {
    const git::ObjectId zero_id(repository_.get_algorithm());
    std::vector<LocalRefUpdate> updates;
    updates.reserve(result_.changes.size());
    for (const RefChange& change : result_.changes) {
      updates.push_back(
          {change.name, change.new_id.value_or(zero_id), change.old_id.value_or(zero_id)});
    }
    refs_.update(updates, reflog_message);
  }

  // As in Git, a new ref that cannot exist beside a local one does not hold back the others.
  void update_unblocked_refs(std::string_view reflog_message) {
    try {
      update_refs(reflog_message);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::conflict || !reject_blocked_refs()) {
        throw;
      }
      update_refs(reflog_message);
    }
  }

  // Returns whether there was any.
  bool reject_blocked_refs() {
    std::set<std::string> deleted_names;
    for (const RefChange& change : result_.changes) {
      if (!change.new_id) {
        deleted_names.insert(change.name);
      }
    }
    const auto reject_if_blocked = [&](const RefChange& change) {
      for (const LocalRef& other :
           change.old_id ? std::vector<LocalRef>() : refs_.list_blocking_refs(change.name)) {
        if (!deleted_names.contains(other.name)) {
          fetcher_.get_progress().warn(
              fmt::format("cannot create {} while {} exists; rename or delete the second",
                          quote_text(change.name), quote_text(other.name)));
          result_.rejected_names.push_back(change.name);
          return true;
        }
      }
      return false;
    };
    return std::erase_if(result_.changes, reject_if_blocked) > 0;
  }

  void read_local_refs() {
    if (scope_.ref_names) {
      for (const std::string& remote_name : *scope_.ref_names) {
        for (const std::string& name : rules_.list_destinations(remote_name)) {
          if (const std::optional<git::ObjectId> id = refs_.resolve(name)) {
            local_ids_.emplace(name, *id);
          }
        }
      }
      return;
    }
    std::vector<std::string> prefixes = {std::string(kTagPrefix)};
    for (const Refspec& refspec : rules_.refspecs) {
      if (!refspec.destination.empty()) {
        prefixes.push_back(refspec.get_destination_prefix());
      }
    }
    for (const std::string& prefix : prefixes) {
      for (LocalRef& ref : refs_.list(prefix)) {
        local_ids_.emplace(std::move(ref.name), ref.id);
      }
    }
  }

  void list_named_refs(const wire::RefList& listing) {
    for (const std::string& name : scope_.ref_names.value_or(std::vector<std::string>())) {
      if (const wire::Ref* ref = listing.find(name)) {
        result_.named_refs.push_back(*ref);
      }
    }
  }

  void compare_refs() {
    for (const std::string& name : plan_.pruned_names) {
      result_.changes.push_back({name, local_ids_.at(name), std::nullopt});
    }
    for (const FetchedRef& ref : plan_.refs) {
      const git::ObjectId& id = ref.source->id;
      const std::optional<git::ObjectId> old_id = find_id(local_ids_, ref.local_name);
      const bool is_forced = ref.is_forced || scope_.is_forced;
      const bool is_tag = ref.local_name.starts_with(kTagPrefix);
      if (old_id && old_id != id && is_tag) {
        if (const Promise* promise = find_tag_promise(ref, *old_id)) {
          old_tag_promises_.push_back(*promise);
        } else if (!is_forced) {
          fetcher_.get_progress().warn(
              fmt::format("keeping the local tag {}, which differs from the remote's",
                          quote_text(ref.local_name)));
          continue;
        }
      }
      promised_refs_.push_back(ref.source);
      result_.current_tips.push_back(id);
      if (old_id == id) {
        continue;
      }
      request_.wants.push_back(id);
      if (!ref.local_name.empty() && !is_symbolic(ref.local_name)) {
        result_.changes.push_back({ref.local_name, old_id, id});
        if (!old_id && scope_.ref_names &&
            (scope_.is_forced || ref.local_name.starts_with("refs/remotes/"))) {
          prune_blocking_refs(ref.local_name);
        }
        if (old_id && !is_forced && !is_tag) {
          unforced_changes_.push_back(result_.changes.back());
        }
      }
    }
    std::ranges::sort(result_.changes, {}, &RefChange::name);
  }

  // The remote has the ref, so it no longer has those that cannot exist beside it.
  void prune_blocking_refs(const std::string& name) {
    for (LocalRef& other : refs_.list_blocking_refs(name)) {
      if (std::ranges::count(plan_.pruned_names, other.name) == 0) {
        result_.changes.push_back({std::move(other.name), other.id, std::nullopt});
      }
    }
  }

  // The remote may have a branch named HEAD.
  bool is_symbolic(const std::string& name) const {
    return name.ends_with("/HEAD") && refs_.read_symbolic(name);
  }

  void check_branches_unused() const {
    for (const RefChange& change : result_.changes) {
      if (change.name.starts_with(kBranchPrefix) &&
          is_branch_in_use(repository_.get_directory(), change.name)) {
        throw Error(
            ErrorCode::conflict,
            "a refspec would change {}, which is checked out, or is being rebased or bisected",
            quote_text(change.name));
      }
    }
  }

  // Git records nothing about a lightweight tag that it has fetched, so that counts as local.
  const Promise* find_tag_promise(const FetchedRef& ref, const git::ObjectId& id) {
    if (!old_promises_) {
      old_promises_ = read_promises(repository_.get_directory());
      std::ranges::sort(*old_promises_, {}, &Promise::ref);
    }
    const auto promises =
        std::ranges::equal_range(*old_promises_, ref.source->name, {}, &Promise::ref);
    const auto promise = std::ranges::find(promises, id, &Promise::tip);
    return promise == promises.end() ? nullptr : &*promise;
  }

  uint64_t fetch_commits() {
    if (scope_.commit) {
      request_.wants.push_back(*scope_.commit);
    }
    request_.depth = scope_.depth;
    if (checks_fetched_objects(repository_.get_config()) && !request_.wants.empty()) {
      fetch_with_checks(repository_, fetcher_.get_remote(), request_.wants, scope_.depth);
      return request_.wants.size();
    }
    for (const auto& [name, id] : local_ids_) {
      (name.starts_with("refs/remotes/") ? request_.remote_tips : request_.local_tips)
          .push_back(id);
    }
    return fetch_moved_branches() + fetcher_.fetch_commits(request_);
  }

  // In a shallow workspace, a branch stays connected to its old value unless the fetch is forced.
  uint64_t fetch_moved_branches() {
    if (scope_.is_forced || !repository_.is_shallow()) {
      return 0;
    }
    CommitRequest moved{.remote_tips = request_.remote_tips, .local_tips = request_.local_tips};
    for (const RefChange& change : result_.changes) {
      if (change.old_id && change.new_id && !change.name.starts_with(kTagPrefix)) {
        moved.wants.push_back(*change.new_id);
        moved.bases.push_back(*change.old_id);
      }
    }
    sort_and_deduplicate(moved.wants);
    std::erase_if(request_.wants, [&](const git::ObjectId& id) {
      return std::ranges::binary_search(moved.wants, id);
    });
    std::ranges::copy(moved.wants, std::back_inserter(request_.local_tips));
    return fetcher_.fetch_commits(moved);
  }

  void reject_forced_updates() {
    const ObjectStore& objects = repository_.get_objects();
    for (const RefChange& change : unforced_changes_) {
      const git::PeeledObject old_object = git::peel_tags(objects, *change.old_id);
      const git::PeeledObject new_object = git::peel_tags(objects, *change.new_id);
      if (old_object.type == git::ObjectType::commit && new_object.type == old_object.type &&
          !git::is_ancestor(objects, old_object.id, new_object.id)) {
        result_.rejected_names.push_back(change.name);
      }
    }
    std::ranges::sort(result_.rejected_names);
    std::erase_if(result_.changes, [&](const RefChange& change) {
      return std::ranges::binary_search(result_.rejected_names, change.name);
    });
  }

  // Returns the sorted upstreams of local branches that the listing does not cover.
  std::vector<std::string> list_unlisted_upstreams() const {
    const std::vector<std::string> prefixes = rules_.list_remote_prefixes();
    std::vector<std::string> names;
    for (const LocalRef& branch : refs_.list(kBranchPrefix)) {
      const std::optional<std::string> upstream = find_upstream(repository_, branch.name);
      if (upstream && std::ranges::none_of(prefixes, [&](const std::string& prefix) {
            return upstream->starts_with(prefix);
          })) {
        names.push_back(*upstream);
      }
    }
    sort_and_deduplicate(names);
    return names;
  }

  // Replaces the promises of the refs in the scope.
  void record_promises() {
    const std::string& remote = repository_.get_remote_name();
    const std::string filter = repository_.get_filter();
    sort_and_deduplicate(promised_refs_);
    std::vector<Promise> current = old_tag_promises_;
    current.reserve(current.size() + promised_refs_.size());
    for (const wire::Ref* ref : promised_refs_) {
      current.push_back({remote, ref->name, ref->id, filter, expiry_time_});
    }
    if (!scope_.ref_names) {
      const std::vector<std::string> kept_names = list_unlisted_upstreams();
      update_promises(repository_.get_directory(), [&](std::vector<Promise>& promises) {
        std::erase_if(promises, [&](const Promise& promise) {
          return promise.remote == remote && !promise.ref.empty() &&
                 !std::ranges::binary_search(kept_names, promise.ref);
        });
        std::ranges::move(current, std::back_inserter(promises));
      });
    } else if (!scope_.ref_names->empty()) {
      for (const std::string& name : *scope_.ref_names) {
        if (std::ranges::count(current, name, &Promise::ref) == 0) {
          current.push_back({remote, name, git::ObjectId(repository_.get_algorithm())});
        }
      }
      replace_ref_promises(repository_.get_directory(), current);
    }
  }

  // The ref that `git merge FETCH_HEAD` takes.
  std::string get_merged_name() const {
    const std::optional<std::string> branch = repository_.read_head().branch;
    if (branch && get_branch_setting(repository_, *branch, "merge")) {
      return find_upstream(repository_, *branch).value_or("");
    }
    const bool starts_with_one_ref =
        !rules_.refspecs.empty() && !plan_.refs.empty() && !rules_.refspecs.front().is_pattern();
    return starts_with_one_ref ? plan_.refs.front().source->name : "";
  }

  void update_remote_head(const wire::RefList& listing) const {
    const std::string name = fmt::format("refs/remotes/{}/HEAD", repository_.get_remote_name());
    const std::string mode =
        repository_.get_remote_setting("followRemoteHEAD")
            .value_or(
                repository_.get_config().get_string("fetch.followRemoteHEAD").value_or("create"));
    const auto target = find_tracking_ref(read_refspecs(repository_), listing.head_target);
    if (mode != "never" && target && refs_.resolve(*target) &&
        (mode == "always" || !refs_.read_symbolic(name))) {
      refs_.set_symbolic(name, *target, "weir fetch");
    }
  }

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  const RefStore& refs_;
  const FetchScope& scope_;
  const FetchRules rules_;
  IdsByName local_ids_;
  std::optional<std::vector<Promise>> old_promises_;  // Sorted by ref. Read on first use.
  // Those of the present values of the tags that move. They stay until the tags have moved, since
  // a fetch that is repeated after an interruption would otherwise take the tags for local ones.
  std::vector<Promise> old_tag_promises_;
  int64_t expiry_time_ = 0;
  FetchPlan plan_;
  CommitRequest request_;
  std::vector<const wire::Ref*> promised_refs_;
  std::vector<RefChange> unforced_changes_;
  FetchResult result_;
};

}  // namespace

FetchResult fetch(LocalRepository& repository, ObjectFetcher& fetcher, const FetchScope& scope) {
  constexpr int kMaxRaceCount = 8;
  std::optional<FetchResult> result;
  for (int race_count = 0; !result; ++race_count) {
    if (race_count == kMaxRaceCount) {
      throw Error(ErrorCode::conflict, "another process changed the refs during each of {} fetches",
                  race_count);
    }
    retry_if_expired(fetcher, [&](bool /*is_retry*/) {
      FetchAttempt attempt(repository, fetcher, scope);
      const int64_t listing_time = get_unix_time();
      const wire::RefList listing = attempt.list_remote_refs();
      attempt.fetch_objects(listing, listing_time);
      if (attempt.try_update_refs("weir fetch")) {
        attempt.write_special_refs(listing);
        result = attempt.finish();
      }
    });
  }
  return std::move(*result);
}

FetchResult fetch_listed_refs(LocalRepository& repository, ObjectFetcher& fetcher,
                              const FetchScope& scope, const wire::RefList& listing,
                              int64_t listing_time) {
  FetchAttempt attempt(repository, fetcher, scope);
  attempt.fetch_objects(listing, listing_time);
  if (!attempt.try_update_refs("")) {
    throw Error(ErrorCode::conflict, "another process changed the refs during the clone");
  }
  return attempt.finish();
}

void retry_if_expired(ObjectFetcher& fetcher,
                      absl::FunctionRef<void(bool is_retry)> list_and_fetch) {
  fetcher.get_remote().run_operation(list_and_fetch, [](const Error& error) {
    return error.get_code() == ErrorCode::expired ? RetryAction::other_node : RetryAction::none;
  });
}

}  // namespace weir::client
