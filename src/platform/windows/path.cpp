#include "platform/path.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "platform/file_names.h"
#include "platform/windows/system_call.h"

namespace weir {
namespace {

constexpr char kSeparators[] = "/\\";

// As in Git, the result has the case of the disk, and no junction, short name or substituted drive.
Path try_resolve(const Path& path) {
  const FileDescriptor entry = try_open_target(path, 0);
  return entry.is_open() ? read_final_path(to_handle(entry.get())) : Path();
}

Path throw_on_error(Path (*resolve)(const Path&, std::error_code&), const Path& path) {
  std::error_code error;
  Path result = resolve(path, error);
  if (error) {
    throw std::filesystem::filesystem_error("cannot resolve the path", path, error);
  }
  return result;
}

}  // namespace

Path::Path(const std::filesystem::path& system_path)
    : text_(normalize_separators(to_utf8(system_path.native()))) {}

Path::operator std::filesystem::path() const {
  return to_utf16(text_);
}

// Git too takes a path for absolute that starts with a separator and has no drive.
size_t Path::get_root_size() const {
  const bool has_drive = text_.size() > 1 && absl::ascii_isalpha(text_[0]) && text_[1] == ':';
  const size_t drive_size = has_drive ? 2 : 0;
  const size_t size = std::min(text_.find_first_not_of(kSeparators, drive_size), text_.size());
  return size == drive_size ? 0 : size;
}

Path get_current_directory() {
  return canonical(".");
}

Path canonical(const Path& path) {
  return throw_on_error(canonical, path);
}

Path canonical(const Path& path, std::error_code& error) {
  Path result = try_resolve(path);
  error.assign(result.empty() ? static_cast<int>(::GetLastError()) : 0, std::system_category());
  return result;
}

Path weakly_canonical(const Path& path) {
  return throw_on_error(weakly_canonical, path);
}

Path weakly_canonical(const Path& path, std::error_code& error) {
  Path full_path = std::filesystem::absolute(path, error);
  for (Path existing = full_path; !error; existing = existing.parent_path()) {
    if (const Path resolved = try_resolve(existing); !resolved.empty()) {
      const std::string rest = full_path.string().substr(existing.string().size());
      return rest.empty() ? resolved : resolved / rest.substr(rest.starts_with('/') ? 1 : 0);
    }
    if (!existing.has_relative_path()) {
      break;
    }
  }
  return full_path;
}

}  // namespace weir
