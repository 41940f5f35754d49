#include "platform/links.h"

#include <linux/fs.h>
#include <sys/ioctl.h>

#include "platform/file_status.h"
#include "platform/linux/system_call.h"

namespace weir {

void create_hard_link(const Path& source, const Path& path) {
  call_checked("create", path, [&] { return ::link(source.c_str(), path.c_str()); });
}

uint64_t count_hard_links(const Path& path) {
  return try_get_file_status(path).value_or(FileStatus()).link_count;
}

bool try_create_hard_link(const Path& source, const Path& path) {
  return ::link(source.c_str(), path.c_str()) == 0;
}

bool try_link_open_file(const File& source, const Path& path) {
  return ::linkat(AT_FDCWD, get_descriptor_path(source.get_descriptor()).c_str(), AT_FDCWD,
                  path.c_str(), AT_SYMLINK_FOLLOW) == 0;
}

bool try_create_symbolic_link(const Path& target, const Path& path) {
  return ::symlink(target.c_str(), path.c_str()) == 0;
}

std::optional<std::string> try_read_symbolic_link(const Path& path) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::read_symlink(path, error);
  return error ? std::nullopt : std::optional(target.string());
}

bool try_reflink_file(const File& source, const File& destination) {
  return ::ioctl(destination.get_descriptor(), FICLONE, source.get_descriptor()) == 0;
}

std::optional<File> try_create_unnamed_file(const Path& directory, Permissions permissions) {
  FileDescriptor descriptor(::open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, permissions));
  return descriptor.is_open() ? std::optional(File(std::move(descriptor), directory))
                              : std::nullopt;
}

LabelResult create_label(const Path& path, const std::string& text) {
  if (try_create_symbolic_link(text, path)) {
    return LabelResult::created;
  }
  if (errno != EEXIST && errno != ENOENT) {
    throw_system_error("create", quote_text(path.string()));
  }
  return errno == EEXIST ? LabelResult::exists : LabelResult::parent_missing;
}

std::optional<std::string> read_label(const Path& path) {
  return try_read_symbolic_link(path);
}

}  // namespace weir
