#include "client/virtual/mount_switch.h"

#include "client/location/nested_mounts.h"
#include "client/store/paths.h"
#include "client/virtual/mount_client.h"
#include "client/virtual/mount_process.h"
#include "client/virtual/output_directories.h"
#include "client/workspace/checkout/nested_repositories.h"
#include "client/workspace/checkout/preparation.h"
#include "git/hasher.h"
#include "git/tree_diff.h"
#include "platform/file_system.h"
#include "platform/linux/system_call.h"
#include "util/algorithm.h"
#include "util/retry.h"
#include "util/schema.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Each further attempt is for files that changed during the previous one.
constexpr int kMaxSwitchAttempts = 5;

void throw_if_conflicts(std::vector<std::string> lines) {
  if (!lines.empty()) {
    sort_and_deduplicate(lines);
    refuse_to_overwrite(format_list(lines));
  }
}

}  // namespace

MountSwitch::MountSwitch(LocalRepository& repository, ObjectFetcher& fetcher,
                         const CheckoutIntent& intent, const proto::CheckoutState& mounted,
                         SelectedTree old_tree, SelectedTree new_tree)
    : repository_(repository),
      fetcher_(fetcher),
      intent_(intent),
      old_tree_(std::move(old_tree)),
      new_tree_(std::move(new_tree)),
      comparison_(compare_trees(trees_, "", old_tree_, new_tree_)),
      converted_(directory_, fetcher, new_tree_, comparison_.attribute_files) {
  if (!directory_.supports_links) {
    throw Error(ErrorCode::invalid_input, "a virtual workspace needs core.symlinks=true");
  }
  describe_switch();
  converted_.add_changed_files(old_tree_);
  apply_attribute_changes(mounted);
  converted_.write_files(paths_.incoming, request_);
}

proto::SwitchResponse MountSwitch::run(const CheckoutOptions& options) {
  request_.set_releases_local_files(options.min_released_bytes && !intent_.is_forced);
  flush_mapped_files(repository_.get_directory().work_tree);
  check_no_mount_changed();
  carry_index();
  RetrySchedule schedule({.max_attempt_count = kMaxSwitchAttempts});
  while (true) {
    repository_.get_directory().check_not_moved();
    auto response = parse_message<proto::SwitchResponse>(
        call_mount_process(paths_.git_dir, kSwitchTreeMethod, request_.SerializeAsString()));
    if (response.undecided().empty()) {
      return response;
    }
    if (!schedule.wait_for_next_attempt()) {
      throw Error(ErrorCode::conflict, "nothing was changed, because {} keeps changing",
                  quote_text(response.undecided(0).change().path()));
    }
    if (request_.releases_local_files()) {
      decide_releases(response, *options.min_released_bytes);
    }
    decide_paths(response, options.clean_mode);
  }
}

CheckoutResult MountSwitch::get_result() const {
  uint64_t released_bytes = 0;
  for (const auto& [path, size] : released_sizes_) {
    released_bytes += size;
  }
  return {intent_.old_head,
          intent_.new_head,
          intent_.sparse,
          comparison_.written_count,
          comparison_.removed_count,
          converted_.get_written_count(),
          released_bytes};
}

// The mount would hide the files that the switch writes below it.
void MountSwitch::check_no_mount_changed() const {
  const NestedMounts mounts(repository_.get_directory().work_tree);
  for (const std::string& path : mounts.get_paths()) {
    const auto find_subtree = [&](const SelectedTree& tree) {
      const auto entry = tree.cone.get_coverage(path) != git::Coverage::none
                             ? PathResolver(trees_, tree.id).find_entry(path)
                             : std::nullopt;
      return entry && entry->mode == git::kModeTree ? entry : std::nullopt;
    };
    if (find_subtree(old_tree_) != find_subtree(new_tree_)) {
      mounts.check_none_at_or_below(path);
    }
  }
}

// As for real files, a tree past the limits or with an unsafe name gets a sparse index, or is
// refused if the user has turned that off. `comparison_` covers only the part in the profile.
bool MountSwitch::select_sparse_index() {
  if (uses_sparse_index(repository_, intent_.changes_sparse_state)) {
    return true;
  }
  if (intent_.sparse == SparseState()) {
    return false;
  }
  try {
    git::diff_trees(trees_, old_tree_.id, new_tree_.id,
                    [](const git::TreeChange& /*change*/) { return true; });
    compare_trees(trees_, "", {old_tree_.id}, {new_tree_.id});  // It checks the names.
    return false;
  } catch (const Error& error) {
    const bool is_refused = error.get_code() == ErrorCode::limit_exceeded ||
                            error.get_code() == ErrorCode::invalid_input;
    if (!is_refused ||
        !can_enable_sparse_index(repository_.get_config(), intent_.changes_sparse_state)) {
      throw;
    }
    enable_sparse_index(repository_.get_directory(), error.what(), fetcher_.get_progress());
    return true;
  }
}

void MountSwitch::describe_switch() {
  *request_.mutable_old_selection() = old_tree_.encode();
  request_.set_is_forced(intent_.is_forced);
  proto::CheckoutState& checkout = *request_.mutable_checkout();
  *checkout.mutable_selection() = new_tree_.encode();
  checkout.set_uses_sparse_index(select_sparse_index());
  checkout.set_head_move(intent_.encode());
  for (const git::ObjectId& id : comparison_.new_trees) {
    request_.add_new_tree_ids(encode_id(id));
  }
  for (const git::ObjectId& id : comparison_.ignore_files) {
    request_.add_control_file_ids(encode_id(id));
  }
}

// A forced switch converts the unchanged files whose attributes may have changed. As in Git,
// another switch leaves them, so the next forced one has to look at every file.
void MountSwitch::apply_attribute_changes(const proto::CheckoutState& mounted) {
  uint64_t checksum = directory_.attribute_settings.compute_checksum();
  for (const std::string& driver : directory_.filters.get_smudging_drivers()) {
    checksum = compute_checksum(driver, checksum);
  }
  const bool was_current =
      SelectedTree::decode(mounted.selection()).id == old_tree_.id &&
      (old_tree_.id.is_zero() || mounted.attribute_settings_checksum() == checksum);
  const std::vector<std::string> paths =
      was_current ? comparison_.attribute_change_paths : std::vector<std::string>{""};
  request_.set_changes_attributes(!comparison_.attribute_change_paths.empty() ||
                                  (intent_.is_forced && !was_current));
  if (!intent_.is_forced && !paths.empty()) {
    return;
  }
  for (const std::string& path : paths) {
    converted_.add_path(path);
  }
  request_.mutable_checkout()->set_attribute_settings_checksum(checksum);
}

void MountSwitch::carry_index() {
  const PlanOptions options{.head_tree = old_tree_.id,
                            .target_tree = new_tree_.id,
                            .profile = new_tree_.cone,
                            .reapplies_profile = intent_.changes_sparse_state || intent_.is_forced,
                            .is_sparse = is_sparse_checkout_enabled(repository_.get_config()),
                            .is_forced = intent_.is_forced,
                            .is_present = [this](std::string_view path) {
                              return directory_.root.get_status_below(path).has_value();
                            }};
  std::vector<std::string> conflicts =
      carry_index_overlay(trees_, read_overlay(), options, request_);
  for (std::string& line : conflicts) {
    line = escape_text(line) + " (staged change)";
  }
  throw_if_conflicts(std::move(conflicts));
  for (proto::PathChange& change : *request_.mutable_index_changes()) {
    const std::optional<git::PathEntry> file = decode_version(change.new_file());
    if (!file || file->mode == git::kModeGitlink) {
      continue;
    }
    // A staged version that enters the cone.
    if (file != new_paths_.find_leaf(change.path())) {
      fetcher_.fetch_object(file->id);
      change.set_new_size(repository_.get_objects().try_read_header(file->id).value().size);
    }
    if (S_ISREG(file->mode)) {
      converted_.add_file(change.path(), file->id);
    }
  }
  converted_.write_files(paths_.incoming, request_);
}

IndexOverlay MountSwitch::read_overlay() {
  const proto::MountStatus status = get_mount_status(repository_.get_directory().git_dir);
  try {
    return read_index_overlay(repository_, trees_, status, old_tree_, intent_.is_forced);
  } catch (const Error&) {
    if (intent_.is_forced) {
      return {};  // A damaged index is replaced like any other.
    }
    throw;
  }
}

// Decides the paths that the switch does not change, and removes them from `response`. The mount
// asks again about a file that is written after it has listed that file here.
void MountSwitch::decide_releases(proto::SwitchResponse& response, uint64_t min_size_bytes) {
  const WriterSnapshot writers;
  google::protobuf::RepeatedPtrField<proto::LocalPath> others;
  for (const proto::LocalPath& local : response.undecided()) {
    const std::string& path = local.change().path();
    const auto version = decode_version(local.change().new_file());
    if (!version || version != decode_version(local.change().old_file()) ||
        !local.has_local_file()) {
      *others.Add() = local;
      continue;
    }
    const auto status = local_files_.get_status(local.local_file().c_str());
    // A file that has changed since an earlier decision stays, so that the switch ends.
    if (released_sizes_.erase(path) == 0 && status && status->size >= min_size_bytes &&
        is_copy_of_blob(local, *status, version->id) && !directory_.is_in_use(path, writers)) {
      released_sizes_[path] = status->size;
      *request_.add_discarded() = local;
    } else {
      request_.add_kept_paths(path);
    }
  }
  response.mutable_undecided()->Swap(&others);
}

// Whether the local file has the bytes of the blob, and a checkout would write those too.
bool MountSwitch::is_copy_of_blob(const proto::LocalPath& local, const FileStatus& status,
                                  const git::ObjectId& id) const {
  const std::string& path = local.change().path();
  const Attributes& attributes = converted_.get_attributes();
  return has_stored_bytes({local_files_, path, local.local_file().c_str(), status}, id) &&
         (!attributes.get_conversion(path).may_change_blob() ||
          has_content(FileComparator(directory_, attributes, ContentMatch::exact), local, id));
}

// A forced switch keeps a file that is already right, so that builds need not repeat. Unless it
// cleans, it also keeps a submodule outside the profile, and deletes no repository.
void MountSwitch::decide_paths(const proto::SwitchResponse& response, CleanMode clean_mode) {
  const bool removes_untracked_files = clean_mode != CleanMode::none;
  const Attributes present_attributes(directory_.attribute_settings,
                                      [this](const std::string& path) { return read_text(path); });
  const FileComparator comparator =
      intent_.is_forced
          ? FileComparator(directory_, converted_.get_attributes(), ContentMatch::exact)
          : FileComparator(directory_, present_attributes);
  const NestedMounts mounts(repository_.get_directory().work_tree);
  std::vector<std::string> conflicts;
  for (const proto::LocalPath& local : response.undecided()) {
    const proto::PathChange& change = local.change();
    const std::string& path = change.path();
    const auto expected = decode_version(intent_.is_forced ? change.new_file() : change.old_file());
    const bool is_expected = expected && has_version(comparator, local, *expected);
    // A forced switch asks about a node with the right blob only if that needs a conversion.
    if (intent_.is_forced && ((is_expected && !local.has_blob_id()) ||
                              (!removes_untracked_files && is_sparse_submodule(local)))) {
      request_.add_kept_paths(path);
    } else if (intent_.is_forced) {
      mounts.check_none_above(path);
      mounts.check_none_at_or_below(path);
      if (try_keep_outputs_of_submodule(local, clean_mode)) {
        request_.add_kept_paths(path);
        continue;
      }
      if (!removes_untracked_files && S_ISDIR(local.mode())) {
        set_nested_repositories_aside(repository_.get_directory(), path, fetcher_.get_progress());
      }
      *request_.add_discarded() = local;
      converted_.add_path(path);
    } else if (is_expected || has_new_version(local)) {
      *request_.add_discarded() = local;
    } else {
      conflicts.push_back(escape_text(path) + (expected ? " (local edit)" : " (untracked file)"));
    }
  }
  throw_if_conflicts(std::move(conflicts));
  converted_.write_files(paths_.incoming, request_);
}

// If `local` is a submodule that the switch removes, this reduces it to its output directories.
// Returns whether the switch must keep the directory. A blob of the new tree replaces it.
bool MountSwitch::try_keep_outputs_of_submodule(const proto::LocalPath& local,
                                                CleanMode clean_mode) {
  const proto::PathChange& change = local.change();
  // A mount process of release 0.3.0 asks again about a directory in `kept_paths`.
  if (clean_mode == CleanMode::ignored_too || !S_ISDIR(local.mode()) ||
      change.old_file().mode() != git::kModeGitlink || decode_version(change.new_file()) ||
      std::ranges::count(request_.kept_paths(), change.path()) > 0) {
    return false;
  }
  const std::optional<git::PathEntry> entry = new_paths_.find_entry(change.path());
  const bool becomes_tree = entry && entry->mode == git::kModeTree;
  return (!entry || becomes_tree || entry->mode == git::kModeGitlink) &&
         try_remove_submodule_except_outputs(
             repository_, change.path(),
             {.keeps_repositories = clean_mode == CleanMode::none, .becomes_tree = becomes_tree},
             fetcher_.get_progress());
}

bool MountSwitch::is_sparse_submodule(const proto::LocalPath& local) {
  if (!S_ISDIR(local.mode()) || decode_version(local.change().new_file())) {
    return false;
  }
  const std::optional<git::PathEntry> entry = new_paths_.find_leaf(local.change().path());
  return entry && entry->mode == git::kModeGitlink;
}

// Whether the local file already has the target's version, so that replacing it loses nothing.
bool MountSwitch::has_new_version(const proto::LocalPath& local) {
  const proto::PathChange& change = local.change();
  const std::optional<git::PathEntry> version = decode_version(change.new_file());
  if (!version) {
    return false;
  }
  const FileComparator comparator(directory_, converted_.get_attributes());
  // A different mode counts as an edit only if both versions have the same blob.
  return change.old_file().object_id() == change.new_file().object_id()
             ? has_version(comparator, local, *version)
             : has_content(comparator, local, version->id);
}

std::optional<Bytes> MountSwitch::read_text(const std::string& path) const {
  const std::optional<FileStatus> status = directory_.root.get_status_below(path);
  return status && status->is_regular_file()
             ? read_file_if_exists(repository_.get_directory().work_tree / path)
             : std::nullopt;
}

bool MountSwitch::has_version(const FileComparator& comparator, const proto::LocalPath& local,
                              const git::PathEntry& version) const {
  return directory_.matches_mode(version.mode, to_file_status({.st_mode = local.mode()})) &&
         has_content(comparator, local, version.id);
}

// False unless `local` is a regular file or a link.
bool MountSwitch::has_content(const FileComparator& comparator, const proto::LocalPath& local,
                              const git::ObjectId& id) const {
  if (local.has_link_target()) {
    return git::hash_object(id.get_algorithm(), git::ObjectType::blob, local.link_target()) == id;
  }
  if (!local.has_local_file()) {
    return local.blob_id() == encode_id(id);
  }
  const char* name = local.local_file().c_str();
  const std::optional<FileStatus> status = local_files_.get_status(name);
  const Path storage_path = paths_.root / kLocalFileDirectoryName / name;
  return status &&
         comparator.has_content(
             {local_files_, local.change().path(), name, *status, storage_path.string()}, id);
}

}  // namespace weir::client
