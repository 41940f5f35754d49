#include "client/workspace/files/lockable.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include "client/large_files/unnamed_file.h"
#include "client/store/lock_file.h"
#include "client/store/paths.h"
#include "client/store/staged_file.h"
#include "util/bytes.h"
#include "util/environment.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kHeader = "weir held locks 1\n";
constexpr mode_t kWritePermissions = S_IWUSR | S_IWGRP | S_IWOTH;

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

// umask(2) cannot read the mask without changing it, which other threads would see.
mode_t read_umask() {
  constexpr std::string_view kLabel = "Umask:";
  constexpr int kOctalBase = 8;
  const Bytes status = read_file_if_exists("/proc/self/status").value_or("");
  const size_t position = status.find(kLabel);
  return position == Bytes::npos
             ? S_IWGRP | S_IWOTH
             : std::strtoul(status.c_str() + position + kLabel.size(), nullptr, kOctalBase);
}

// Replaces `file`, the read-only entry `name` of `directory`, with a copy that this user owns.
// Returns false, and changes nothing, if the entry has changed during the copy.
bool try_replace_with_copy(const Directory& directory, const std::string& name, File& file,
                           mode_t mode) {
  const struct stat old_status = get_file_status(file);
  const Path directory_path = fmt::format("/proc/self/fd/{}", directory.get_descriptor());
  const auto is_unchanged = [&] {
    const std::optional<struct stat> status = directory.get_status(name.c_str());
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
    if (!try_link_unnamed_file(*unnamed_copy, directory.get_descriptor(), staged_name.c_str())) {
      throw_system_error("link a copy of", quote_text(name));
    }
    rename_file(directory_path / staged_name, directory_path / name);
    return true;
  }
  // The file system has no O_TMPFILE, as NFS.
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

  const WorkingDirectory tree(repository);
  const auto index = EncodedIndex::read(repository.get_index_path(), directory.algorithm);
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
  if (!status || !S_ISREG(status->st_mode) || is_read_only == ((status->st_mode & S_IWUSR) == 0)) {
    return true;
  }
  const mode_t mode = is_read_only ? status->st_mode & ~kWritePermissions
                                   : status->st_mode | S_IWUSR | apply_umask(kWritePermissions);
  std::optional<File> file = directory->open_file(name.c_str(), O_RDONLY);
  if (!file || ::fchmod(file->get_descriptor(), mode & ALLPERMS) == 0) {
    return true;
  }
  // In a shared working tree another user may own the file.
  if (errno != EPERM) {
    throw_system_error("change the permissions of", quote_text(path));
  }
  if (is_read_only) {
    return false;
  }
  if (!try_replace_with_copy(*directory, name, *file, mode & ACCESSPERMS)) {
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

mode_t apply_umask(mode_t permissions) {
  static const mode_t mask = read_umask();
  return permissions & ~mask;
}

}  // namespace weir::client
