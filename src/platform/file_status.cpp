#include "platform/file_status.h"

namespace weir {

FileType try_get_entry_type(const Path& path) {
  return try_get_entry_status(path).value_or(FileStatus()).type;
}

bool is_same_file_version(const FileStatus& left, const FileStatus& right) {
  return left.id.inode == right.id.inode && left.type == right.type &&
         left.permissions == right.permissions && left.size == right.size &&
         left.modification_time == right.modification_time;
}

}  // namespace weir
