#include "client/workspace/files/lockable.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "client/large_files/unnamed_file.h"
#include "client/store/lock_file.h"
#include "client/store/paths.h"
#include "client/store/staged_file.h"
#include "platform/environment.h"
#include "platform/file_system.h"
#include "platform/permissions.h"
#include "util/bytes.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kHeader = "weir held locks 1\n";

Path get_record_path(const GitDirectory& directory) {
  return directory.get_weir_directory() / "held-locks";
}

// These are the switches of Git LFS, which defined the attribute.
bool is_read_only_enabled(const Config& config) {
  bool is_enabled = true;
  const auto variable = find_environment_variable("GIT_LFS_SET_LOCKABLE_READONLY");
  const bool is_disabled = variable && absl::SimpleAtob(*variable, &is_enabled) && !is_enabled;
  return !is_disabled && config.get_bool("lfs.setlockablereadonly").value_or(true);
}

// Replaces `file`, the read-only entry `name` of `directory`, with a copy that this user owns.
// Returns false, and changes nothing, if the entry has changed during the copy.
bool try_replace_with_copy(const Directory& directory, const std::string& name, File& file,
                           Permissions mode) {
  const FileStatus old_status = get_file_status(file);
  const Path directory_path = directory.get_short_path();
  const auto is_unchanged = [&] {
    const std::optional<FileStatus> status = directory.get_status(name.c_str());
    return status && is_same_file_version(old_status, *status);
  };
  // It gets a name only when it is complete, so an interrupted copy leaves nothing.
  std::shared_ptr<const File> unnamed_copy;
  if (const auto stream = open_unnamed_file(directory_path, mode, unnamed_copy)) {
    copy_stream(file, *stream);
    stream->commit();
    unnamed_copy->sync();
    if (!is_unchanged()) {
      return false;
    }
    const std::string staged_name = fmt::format("tmp_weir_{:016x}", compute_checksum(name));
    directory.remove_file(staged_name.c_str());
    if (!directory.try_link_file(*unnamed_copy, staged_name.c_str())) {
      throw Error(ErrorCode::io_failure, "cannot link a copy of {}", quote_text(name));
    }
    publish_file(directory_path / staged_name, directory_path / name);
    return true;
  }
  // The file system has no unnamed files, as NFS.
  for (const Path& path : list_stale_staged_files(directory_path)) {
    remove_file(path);
  }
  StagedFile copy(directory_path, mode);
  copy_stream(file, copy.get_file());
  copy.get_file().sync();
  if (!is_unchanged()) {
    return false;
  }
  copy.rename_to(directory_path / name);
  return true;
}

}  // namespace

LockedPathSet read_held_paths(const GitDirectory& directory) {
  const Bytes content = read_file_if_exists(get_record_path(directory)).value_or("");
  if (!content.starts_with(kHeader)) {
    return {};
  }
  return absl::StrSplit(content.substr(kHeader.size()), '\0', absl::SkipEmpty());
}

LockablePolicy::LockablePolicy(const LocalRepository& repository)
    : is_enabled_(is_read_only_enabled(repository.get_config())),
      held_paths_(read_held_paths(repository.get_directory())) {}

void record_held_locks(LocalRepository& repository, std::span<const std::string> paths,
                       bool is_held) {
  const GitDirectory& directory = repository.get_directory();
  LockSet lock(directory);
  lock.acquire(get_record_path(directory));
  LockedPathSet held_paths = read_held_paths(directory);
  for (const std::string& path : paths) {
    if (is_held) {
      held_paths.insert(path);
    } else {
      held_paths.erase(path);
    }
  }
  Bytes content(kHeader);
  for (const std::string& path : held_paths) {
    content.append(path).push_back('\0');
  }
  lock.replace_file(get_record_path(directory), content);
  apply_lockable_modes(repository, paths);
}

void apply_lockable_modes(LocalRepository& repository, std::span<const std::string> paths) {
  if (paths.empty()) {
    return;
  }
  const WorkingDirectory tree(repository);
  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  const Attributes attributes = tree.get_checkin_attributes(index);
  const LockablePolicy policy(repository);
  for (const std::string& path : paths) {
    if (const Conversion conversion = attributes.get_conversion(path); conversion.is_lockable) {
      set_read_only(tree.root, path, policy.is_read_only(path, conversion));
    }
  }
}

bool try_set_read_only(const Directory& root, std::string_view path, bool is_read_only) {
  const std::optional<Directory> directory = root.open_below(get_parent_prefix(path));
  const std::string name(get_base_name(path));
  const auto status = directory ? directory->get_status(name.c_str()) : std::nullopt;
  if (!status || !status->is_regular_file() || is_read_only == status->is_read_only()) {
    return true;
  }
  const Permissions mode =
      is_read_only ? status->permissions & ~kWritePermissions
                   : status->permissions | kOwnerWritePermission | apply_umask(kWritePermissions);
  std::optional<File> file = directory->open_file(name.c_str(), OpenMode::read);
  if (!file || try_set_permissions(*file, mode)) {
    return true;
  }
  // In a shared working tree another user may own the file.
  if (is_read_only) {
    return false;
  }
  if (!try_replace_with_copy(*directory, name, *file, mode & kExecutablePermissions)) {
    throw Error(ErrorCode::conflict, "{} has changed while it was being made writable",
                quote_text(path));
  }
  return true;
}

void set_read_only(const Directory& root, std::string_view path, bool is_read_only) {
  if (!try_set_read_only(root, path, is_read_only)) {
    throw Error(ErrorCode::io_failure, "only the owner of {} can make it read-only",
                quote_text(path));
  }
}

}  // namespace weir::client
