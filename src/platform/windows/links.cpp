#include "platform/links.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "platform/file_system.h"
#include "platform/random.h"
#include "platform/windows/entry.h"

namespace weir {
namespace {

constexpr size_t kMaxLabelBytes = 4 * kKibibyte;

// A target on another machine is not examined, since Windows would send it the user's credentials.
bool is_link_to_directory(const Path& target, const Path& path) {
  return !target.string().starts_with('/') && !target.string().starts_with('\\') &&
         try_get_entry_type(path.parent_path() / target) == FileType::directory;
}

}  // namespace

void create_hard_link(const Path& source, const Path& path) {
  check_call(try_create_hard_link(source, path), "create", path);
}

uint64_t count_hard_links(const Path& path) {
  return try_get_file_status(path).value_or(FileStatus()).link_count;
}

bool try_create_hard_link(const Path& source, const Path& path) {
  return ::CreateHardLinkW(to_extended_path(path).c_str(), to_extended_path(source).c_str(),
                           nullptr);
}

bool try_link_open_file(const File& source, const Path& path) {
  if (!try_create_hard_link(read_final_path(get_handle(source)), path)) {
    return false;
  }
  // Another file may have taken the name meanwhile.
  const bool is_same_file = is_file_at(source, path);
  if (!is_same_file) {
    try_remove_file(path);
  }
  return is_same_file;
}

bool try_create_symbolic_link(const Path& target, const Path& path) {
  std::wstring system_target = to_utf16(target.string());
  std::ranges::replace(system_target, L'/', L'\\');
  const DWORD type = is_link_to_directory(target, path) ? SYMBOLIC_LINK_FLAG_DIRECTORY : 0;
  // Wine reports success and creates nothing.
  return ::CreateSymbolicLinkW(to_extended_path(path).c_str(), system_target.c_str(),
                               type | SYMBOLIC_LINK_FLAG_ALLOW_UNPRIVILEGED_CREATE) != 0 &&
         try_get_entry_type(path) == FileType::link;
}

std::optional<std::string> try_read_symbolic_link(const Path& path) {
  const FileDescriptor entry = try_open_entry(path, 0);
  const HANDLE handle = to_handle(entry.get());
  return entry.is_open() && read_entry_type(handle) == FileType::link ? try_read_link_target(handle)
                                                                      : std::nullopt;
}

bool try_reflink_file(const File& /*source*/, const File& /*destination*/) {
  return false;
}

std::optional<File> try_create_unnamed_file(const Path& /*directory*/,
                                            Permissions /*permissions*/) {
  return std::nullopt;
}

// Git ignores names that start with a dot or end in ".lock", also among its refs.
LabelResult create_label(const Path& path, const std::string& text) {
  const Path staged_path = path.parent_path() / (generate_unique_name(".weir-") + ".lock");
  FileDescriptor descriptor =
      try_open_path(staged_path, GENERIC_WRITE | DELETE, CREATE_NEW, FILE_ATTRIBUTE_NORMAL);
  if (!descriptor.is_open()) {
    check_call(is_last_error_absence(), "create", path);
    return LabelResult::parent_missing;
  }
  File file(std::move(descriptor), path);
  absl::Cleanup remove_staged_file = [&] { try_delete_entry(get_handle(file)); };
  file.write(text);
  file.sync();  // An empty lock would pass for Git's after a power loss.
  if (try_rename_entry(get_handle(file), nullptr, to_extended_path(path), /*replaces=*/false)) {
    std::move(remove_staged_file).Cancel();
    return LabelResult::created;
  }
  // The last two stand for an entry whose removal is pending.
  const DWORD code = ::GetLastError();
  check_call(
      code == ERROR_ALREADY_EXISTS || code == ERROR_ACCESS_DENIED || code == ERROR_DELETE_PENDING,
      "create", path);
  return LabelResult::exists;
}

std::optional<std::string> read_label(const Path& path) {
  const FileDescriptor entry = try_open_entry(path, GENERIC_READ);
  std::string text(kMaxLabelBytes, '\0');
  DWORD size = 0;
  return entry.is_open() &&
                 ::ReadFile(to_handle(entry.get()), text.data(), kMaxLabelBytes, &size, nullptr)
             ? std::optional(text.substr(0, size))
             : std::nullopt;
}

}  // namespace weir
