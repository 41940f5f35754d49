#include "server/locks/lock_service.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "git/tree_diff.h"
#include "replication/model/refs.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Lock;

constexpr std::string_view kBranchPrefix = "refs/heads/";
constexpr size_t kMaxListedEdits = 10;

void check_lock_path(const std::string& path) {
  bool is_valid = path.size() <= kMaxLockPathBytes && path.find('\0') == std::string::npos;
  for (const absl::string_view name : absl::StrSplit(path, '/')) {
    is_valid = is_valid && !name.empty() && name != "." && name != "..";
  }
  if (!is_valid) {
    throw Error(ErrorCode::invalid_input,
                "cannot lock {}: a path is relative to the repository's root, has no empty, '.' or "
                "'..' component, and has at most {} bytes",
                quote_text(path), kMaxLockPathBytes);
  }
}

// One attempt to lock, on one snapshot.
class LatestEditCheck {
 public:
  LatestEditCheck(Repository& repository, Snapshot snapshot, const LockRequest& request)
      : snapshot_(std::move(snapshot)),
        history_(snapshot_.objects, repository.get_history()),
        paths_(request.paths),
        bases_(*request.bases) {
    std::erase_if(bases_, [&](const git::ObjectId& id) { return !history_.has_commit(id); });
  }

  void check_all_branches() {
    visit_refs(
        *snapshot_.state, snapshot_.record.id, kBranchPrefix,
        [&](std::string_view name, const replication::Ref& ref) { add_branch(name, ref.value); });
    check_no_directories();
    check_branches();
  }

  void check_branches_changed_after(uint64_t last_id) {
    visit_ref_changes(*snapshot_.state, snapshot_.record.id, last_id, [&](const auto& change) {
      if (change.name.starts_with(kBranchPrefix)) {
        add_branch(change.name, change.new_value);
      }
      return true;
    });
    check_branches();
  }

 private:
  void add_branch(std::string_view name, const git::ObjectId& tip) {
    names_.emplace_back(name.substr(kBranchPrefix.size()));
    tips_.push_back(tip);
  }

  void check_no_directories() const {
    if (bases_.empty()) {
      return;
    }
    const git::ObjectId tree = git::peel_to_tree(history_, bases_.front());
    git::diff_trees(history_, git::ObjectId(history_.get_algorithm()), tree,
                    [&](const git::TreeChange& change) {
                      if (change.is_tree() && paths_.contains(change.path)) {
                        throw Error(ErrorCode::invalid_input,
                                    "cannot lock {}: it is a directory; name its files",
                                    quote_text(change.path));
                      }
                      return change.is_tree() &&
                             is_selected(paths_, change.path, /*is_directory=*/true);
                    });
  }

  // Bisects, so that naming the branch costs a few walks however many branches there are.
  const std::string& find_branch_name(const git::ObjectId& commit) const {
    std::span<const git::ObjectId> tips = tips_;
    while (tips.size() > 1) {
      const auto first_half = tips.first(tips.size() / 2);
      tips = history_.list_commits({{commit}}, first_half).empty()
                 ? first_half
                 : tips.subspan(first_half.size());
    }
    return names_[tips.data() - tips_.data()];
  }

  void check_branches() const {
    const std::vector<MissingEdit> edits = find_missing_edits(history_, paths_, tips_, bases_);
    if (edits.empty()) {
      return;
    }
    std::string list;
    for (const MissingEdit& edit :
         std::span(edits).first(std::min(edits.size(), kMaxListedEdits))) {
      list += fmt::format("\n  {} in commit {:.12} on branch {}", quote_text(edit.path),
                          edit.commit, escape_text(find_branch_name(edit.commit)));
    }
    throw Error(ErrorCode::conflict,
                "nothing was locked: your branch lacks the latest edit of {} of the files. Sync or "
                "merge first.{}",
                edits.size(), list);
  }

  const Snapshot snapshot_;
  const StoredHistory history_;
  const PathSet& paths_;
  std::vector<git::ObjectId> bases_;
  std::vector<std::string> names_;
  std::vector<git::ObjectId> tips_;  // Of each of `names_`.
};

}  // namespace

std::vector<Lock> acquire_locks(Services& services, Repository& repository,
                                const LockRequest& request, const net::Response& response) {
  std::ranges::for_each(request.paths, check_lock_path);
  const replication::AcquireLocks command{.repository_id = repository.get_id(),
                                          .paths = {request.paths.begin(), request.paths.end()},
                                          .owner = request.owner,
                                          .workspace_id = request.workspace_id,
                                          .unix_time = static_cast<uint64_t>(get_unix_time())};
  const Snapshot snapshot = repository.read_snapshot();
  if (std::vector<Lock> conflicts = command.find_conflicts(*snapshot.state); !conflicts.empty()) {
    return conflicts;
  }
  const auto ticket = services.admission.admit(CostClass::push);
  if (request.bases) {
    LatestEditCheck(repository, snapshot, request).check_all_branches();
  }
  response.check_client_connected();
  const replication::AcquireLocksResult result = services.replica.submit(command);
  if (!request.bases || !result.conflicts.empty()) {
    return result.conflicts;
  }
  // An edit may have been pushed between the check and the grant. None can be pushed after it.
  try {
    LatestEditCheck(repository, repository.read_snapshot(), request)
        .check_branches_changed_after(snapshot.state->get_last_id());
  } catch (const Error& error) {
    // After any other error the locks stay, since a repetition of the request may have confirmed
    // them.
    if (error.get_code() == ErrorCode::conflict) {
      services.replica.submit(replication::ReleaseLocks{repository.get_id(), result.new_lock_ids});
    }
    throw;
  }
  return {};
}

void release_locks(Services& services, Repository& repository, const net::Request& caller,
                   const std::vector<Lock>& locks, bool is_forced, const net::Response& response) {
  replication::ReleaseLocks command{repository.get_id()};
  size_t foreign_count = 0;
  for (const Lock& lock : locks) {
    if (lock.owner != caller.identity && !(is_forced && caller.is_administrator)) {
      throw Error(is_forced ? ErrorCode::permission_denied : ErrorCode::conflict,
                  "nothing was unlocked: {} is locked by {}; an administrator can use --force",
                  quote_text(lock.path), escape_text(lock.owner));
    }
    foreign_count += lock.owner != caller.identity ? 1 : 0;
    command.lock_ids.push_back(lock.id);
  }
  const auto ticket = services.admission.admit(CostClass::push);
  response.check_client_connected();
  services.replica.submit(command);
  if (foreign_count > 0) {
    spdlog::info("{} released {} locks of others in repository {}", quote_text(caller.identity),
                 foreign_count, repository.get_name());
  }
}

}  // namespace weir::server
