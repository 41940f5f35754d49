#include "client/commands/editing/commit_creation.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "client/commands/editing/pending_commits.h"
#include "client/commands/editing/profile_check.h"
#include "client/commands/editing/scratch_index.h"
#include "client/commands/large_file_staging.h"
#include "client/commands/lock_queries.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/files/local_changes.h"
#include "client/workspace/history/unsubmitted_commits.h"
#include "platform/environment.h"
#include "util/algorithm.h"
#include "util/text.h"
#include "wire/locks.h"

namespace weir::client {
namespace {

std::string query_identity(ObjectFetcher& fetcher) {
  proto::LockQuery query;
  query.add_paths(".gitattributes");  // Any one path keeps the response small.
  return send_lock_message(fetcher, wire::kQueryLocksEndpoint, query.SerializeAsString()).caller();
}

// Returns the global options of a Git command that commits.
std::vector<std::string> list_identity_options(const LocalRepository& repository,
                                               ObjectFetcher& fetcher) {
  const Config& config = repository.get_config();
  std::vector<std::string> keys;
  if (!config.get_string("user.name") && !find_environment_variable("GIT_COMMITTER_NAME")) {
    keys.emplace_back("user.name");
  }
  if (!config.get_string("user.email") && !find_environment_variable("GIT_COMMITTER_EMAIL") &&
      !find_environment_variable("EMAIL")) {
    keys.emplace_back("user.email");
  }
  if (keys.empty() || config.get_bool("user.useConfigOnly") == true) {
    return {};
  }
  const std::string identity = query_identity(fetcher);
  std::vector<std::string> options;
  for (const std::string& key : keys) {
    options.insert(options.end(), {"-c", fmt::format("{}={}", key, identity)});
  }
  return options;
}

bool has_commit_hook(const Hooks& hooks) {
  return std::ranges::any_of(
      std::array{"pre-commit", "prepare-commit-msg", "commit-msg", "post-commit"},
      [&](const char* name) { return hooks.contains(name); });
}

// It examines every file, so it runs only for the sake of the hooks.
void run_git_commit(LocalRepository& repository, ObjectFetcher& fetcher,
                    const std::vector<std::string>& paths, const std::string& message,
                    bool skips_verification) {
  Bytes input;
  for (const std::string& path : paths) {
    input.append(":(literal)").append(path).push_back('\0');
  }
  GitCommand command{list_identity_options(repository, fetcher), input};
  command.shows_errors = true;
  command.arguments.insert(command.arguments.end(),
                           {"commit", "--quiet", skips_verification ? "--no-verify" : "--verify",
                            "--message=" + message});
  // --only fails if a file has become a directory, so it is given only to leave other files out.
  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  const std::set<std::string> no_files;
  if (find_local_changes(repository, fetcher, index, FileCheck::by_stat, &no_files).staged !=
      paths) {
    command.arguments.insert(command.arguments.end(),
                             {"--only", "--pathspec-from-file=-", "--pathspec-file-nul"});
  }
  if (try_run_git(repository.get_directory(), command).exit_code != 0) {
    throw Error(ErrorCode::conflict,
                "nothing was submitted: Git or a hook refused the commit, for the cause printed "
                "above");
  }
  repository.get_objects().refresh();
}

void check_in_profile(LocalRepository& repository, ObjectFetcher& fetcher,
                      const EncodedIndex& index, const std::vector<std::string>& paths) {
  const ProfileCheck profile(repository, index);
  const FetchingReader reader(repository, fetcher);
  const git::ObjectId tree = git::peel_to_tree(reader, repository.read_head().commit.value());
  for (const std::string& path : paths) {
    check_outside_sparse_directories(index, path);
    if (!profile.is_outside(path)) {
      continue;
    }
    const IndexRecord* record = index.find(path);
    if (git::find_path(reader, tree, path) || (record != nullptr && record->skips_worktree())) {
      ProfileCheck::refuse_path(path, "nothing was submitted");
    }
  }
}

IndexEdits store_working_versions(LocalRepository& repository, ObjectFetcher& fetcher,
                                  const StatusPaths& changes) {
  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  check_merged(index);
  // Every tracked file that is ignored would count as deleted.
  if (index.records.empty() && !changes.staged.empty()) {
    throw Error(ErrorCode::conflict,
                "nothing was submitted: the index is empty; 'git reset' creates it again");
  }
  std::vector<std::string> paths = changes.tracked;
  std::ranges::copy(changes.untracked, std::back_inserter(paths));
  sort_and_deduplicate(paths);
  check_in_profile(repository, fetcher, index, paths);
  IndexEdits entries;
  // After `git rm --cached`, a file that is ignored stays in the working tree.
  for (const std::string& path : changes.staged) {
    if (index.find(path) == nullptr && !std::ranges::binary_search(changes.untracked, path)) {
      entries[path] = std::nullopt;
    }
  }
  const auto is_stored = [&](const std::string& path) { return entries.contains(path); };
  std::erase_if(paths, is_stored);
  entries.merge(store_large_files(repository, index, paths, fetcher.get_progress()));
  std::erase_if(paths, is_stored);
  entries.merge(store_files(repository, index, paths));
  return entries;
}

}  // namespace

std::string clean_commit_message(std::string_view text) {
  std::string message =
      absl::StrReplaceAll(std::string(strip_byte_order_mark(text)), {{"\r\n", "\n"}});
  absl::StripAsciiWhitespace(&message);
  if (message.empty()) {
    throw Error(ErrorCode::invalid_input, "the message is empty");
  }
  return message + '\n';
}

git::ObjectId create_commit(LocalRepository& repository, ObjectFetcher& fetcher,
                            const git::ObjectId& tree, const git::ObjectId& parent,
                            const std::string& message) {
  GitCommand command{list_identity_options(repository, fetcher), message};
  command.arguments.insert(command.arguments.end(),
                           {"commit-tree", tree.to_hex(), "-p", parent.to_hex()});
  if (repository.get_config().get_bool("commit.gpgSign") == true) {
    command.arguments.emplace_back("-S");
  }
  const Bytes output = run_git(repository.get_directory(), command);
  repository.get_objects().refresh();
  return git::ObjectId::parse_hex(repository.get_algorithm(), split_trimmed_lines(output).at(0));
}

std::vector<std::string> commit_files(LocalRepository& repository, ObjectFetcher& fetcher,
                                      const StatusPaths& changes, const std::string& message,
                                      bool skips_verification) {
  if (changes.tracked.empty() && changes.untracked.empty()) {
    return {};
  }
  repository.get_reflog().prefetch_signature();
  const Head head = repository.read_head();
  IndexEdits entries = store_working_versions(repository, fetcher, changes);
  git::TreeEdits edits;
  for (const auto& [path, entry] : entries) {
    edits[path] = entry ? std::optional(git::PathEntry{entry->mode, entry->id}) : std::nullopt;
  }
  const FetchingReader reader(repository, fetcher);
  git::ObjectOverlay objects(reader);
  const git::ObjectId old_tree = git::peel_to_tree(objects, head.commit.value());
  const git::ObjectId tree = git::edit_tree(objects, old_tree, edits);
  std::vector<std::string> changed_paths;
  for (const auto& [path, version] : git::list_tree_edits(objects, old_tree, tree)) {
    changed_paths.push_back(path);
  }
  edit_index(repository, [&](const EncodedIndex& /*index*/) { return std::move(entries); });
  if (changed_paths.empty()) {
    return {};
  }
  if (has_commit_hook(repository.get_hooks())) {
    run_git_commit(repository, fetcher, changed_paths, message, skips_verification);
    record_pending_commit(repository.get_directory(), repository.read_head().commit.value());
  } else {
    store_local_objects(repository, objects);
    const git::ObjectId commit = create_commit(repository, fetcher, tree, *head.commit, message);
    record_pending_commit(repository.get_directory(), commit);
    reset_head(repository, head, commit, "commit: " + message.substr(0, message.find('\n')));
  }
  return changed_paths;
}

}  // namespace weir::client
