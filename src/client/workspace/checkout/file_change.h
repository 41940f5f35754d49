#pragma once

#include "client/store/paths.h"
#include "client/workspace/index/index_record.h"
#include "platform/file.h"

namespace weir::client {

// A larger file is never overwritten in place. Replacing it costs little next to writing it.
inline constexpr uint64_t kMaxRewrittenBytes = 8 * kMebibyte;

// What inspect_working_tree() found at the path of a change.
enum class DiskState : uint8_t {
  absent,       // Nothing has to be removed.
  replaceable,  // A file or link whose content the repository has.
  rewritable,   // A replaceable plain file with one name, whose inode suits the new version.
  directory,    // A directory that holds no file once the removals are done.
  discarded,    // Anything that a forced checkout removes.
  foreign,      // The user's data, which must not be touched.
};

// A path whose file is written, replaced or removed. At least one of the records is set, and their
// indexes must outlive the change.
struct FileChange {
  std::optional<IndexRecord> old_record;  // Unset if the path is not checked out.
  std::optional<IndexRecord> new_record;  // Unset if it is not to be checked out.
  // For a removal: the mode of the entry that the new index has at the path, outside the profile,
  // or 0 if it has none.
  uint32_t skipped_mode = 0;

  // Set when the blob arrives.
  std::optional<uint64_t> new_size;  // Of the blob. check_blobs() sets it for a stored one.
  // The verified blob, or a delta that builds it from the checked-out file, if memory allows.
  std::optional<ByteView> kept_bytes;
  uint64_t blob_checksum = 0;            // compute_checksum() of the delta's result.
  std::shared_ptr<const File> new_file;  // An unnamed file with the verified blob, if it is large.
  bool is_kept_as_delta = false;

  // Set by apply_attributes().
  bool is_read_only = false;
  bool is_converted = false;  // The file's bytes may differ from the blob's.
  bool is_filtered = false;   // Git writes the file, through a filter driver.

  // Set by inspect_working_tree().
  DiskState disk_state = DiskState::absent;
  StatData disk_stat;
  bool has_new_content = false;  // The file on disk is not the old version, but equals the new one.

  // Set by the FileWriter.
  bool is_finished = false;
  bool is_rewritten = false;  // The file kept its inode.

  std::string_view get_path() const { return (new_record ? new_record : old_record)->get_path(); }
  const char* get_name() const { return get_base_name(get_path()).data(); }
  bool is_removal() const { return !new_record; }
  bool writes_blob() const { return new_record && new_record->get_mode() != git::kModeGitlink; }
  // Git would show that entry as deleted if a directory stayed at its path.
  bool has_skipped_blob() const { return skipped_mode != 0 && skipped_mode != git::kModeGitlink; }
  // For open(2), which applies the umask.
  Permissions get_new_permissions() const {
    const Permissions permissions = new_record->get_mode() == git::kModeExecutable ? 0777 : 0666;
    return is_read_only ? permissions & 0555 : permissions;
  }
};

enum class ConflictKind : uint8_t { modified, staged, untracked, in_use };

struct Conflict {
  std::string path;
  ConflictKind kind = ConflictKind::modified;

  auto operator<=>(const Conflict&) const = default;
};

}  // namespace weir::client
