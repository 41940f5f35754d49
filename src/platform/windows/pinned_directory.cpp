#include "platform/pinned_directory.h"

#include "platform/windows/system_call.h"

namespace weir {
namespace {

// A share mode counts only for a handle with a right to the content.
File open_without_delete_sharing(const Path& path) {
  FileDescriptor descriptor = adopt_handle(::CreateFileW(
      to_extended_path(path).c_str(), FILE_TRAVERSE, FILE_SHARE_READ | FILE_SHARE_WRITE, nullptr,
      OPEN_EXISTING, FILE_FLAG_BACKUP_SEMANTICS, nullptr));
  check_call(descriptor.is_open(), "open", path);
  return {std::move(descriptor), path};
}

}  // namespace

PinnedDirectory::PinnedDirectory(const Path& path)
    : descriptor_(open_without_delete_sharing(path)),
      path_(read_final_path(get_handle(descriptor_))) {}

Path PinnedDirectory::read_location() const {
  return path_;
}

}  // namespace weir
