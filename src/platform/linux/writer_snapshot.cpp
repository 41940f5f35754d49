#include "platform/writer_snapshot.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "platform/file_status.h"
#include "platform/linux/process_info.h"
#include "util/path_text.h"
#include "util/text.h"

namespace weir {
namespace {

// A line of /proc/PID/maps is "RANGE PERMISSIONS OFFSET DEVICE INODE PATH".
constexpr size_t kPermissionsField = 1;
constexpr size_t kInodeField = 4;
constexpr std::string_view kWritableSharedPermissions = "rw-s";

}  // namespace

bool WriterSnapshot::has_writer(std::string_view path, const FileStatus& status) const {
  std::call_once(read_flag_, [this] { read_processes(); });
  const std::string name(get_base_name(path));
  const auto [first, last] = descriptor_paths_.equal_range(name);
  const auto [first_mapping, last_mapping] = mappings_.equal_range({name, status.id.inode});
  return std::any_of(first_mapping, last_mapping,
                     [&](const auto& entry) { return may_map_file(entry.second, status); }) ||
         std::any_of(first, last, [&](const auto& descriptor) {
           const std::optional<FileStatus> open_status = try_get_file_status(descriptor.second);
           return open_status && open_status->id == status.id;
         });
}

// Overlay mounts of one lower layer and Btrfs snapshots share inode numbers, so the path decides.
// It is relative to the root of the process, unless that has called chroot(2).
bool WriterSnapshot::may_map_file(const Mapping& mapping, const FileStatus& status) {
  for (const std::string& root : {fmt::format("/proc/{}/root", mapping.pid), std::string()}) {
    const std::optional<FileStatus> mapped_status =
        try_get_file_status(root + mapping.path.string());
    if (mapped_status && mapped_status->id.inode == status.id.inode) {
      return mapped_status->id.device == status.id.device;
    }
  }
  return true;
}

void WriterSnapshot::read_processes() const {
  for (const pid_t pid : list_process_ids()) {
    for (const WritableDescriptor& descriptor : list_writable_descriptors(pid)) {
      descriptor_paths_.emplace(descriptor.file_name, descriptor.link_path);
    }
    const Bytes maps = read_process_file(std::to_string(pid), "maps");
    // In a path, the kernel escapes only the line feed.
    const std::vector<std::string> lines = absl::StrSplit(maps, '\n');
    for (const std::string& line : lines) {
      const size_t path_start = line.find('/');
      const std::vector<std::string> fields =
          absl::StrSplit(line.substr(0, path_start), ' ', absl::SkipEmpty());
      if (path_start != std::string::npos && fields.size() > kInodeField &&
          fields[kPermissionsField] == kWritableSharedPermissions) {
        const Path path = absl::StrReplaceAll(line.substr(path_start), {{"\\012", "\n"}});
        mappings_.emplace(
            std::pair(path.filename().string(), parse_unsigned(fields[kInodeField]).value_or(0)),
            Mapping{pid, path});
      }
    }
  }
}

}  // namespace weir
