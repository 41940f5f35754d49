#include "platform/pinned_directory.h"

#include "platform/file_system.h"
#include "platform/process.h"

namespace weir {

PinnedDirectory::PinnedDirectory(const Path& path)
    : descriptor_(open_directory_reference(path)), path_(get_path_for_descendants(descriptor_)) {}

Path PinnedDirectory::read_location() const {
  return std::filesystem::read_symlink(path_);
}

}  // namespace weir
