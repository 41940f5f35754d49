#include "client/workspace/files/writer_snapshot.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/store/paths.h"
#include "util/process_info.h"
#include "util/text.h"

namespace weir::client {
namespace {

// A line of /proc/PID/maps is "RANGE PERMISSIONS OFFSET DEVICE INODE PATH".
constexpr size_t kInodeField = 4;
constexpr std::string_view kWritableSharedPermissions = " rw-s ";

}  // namespace

bool WriterSnapshot::has_writer(std::string_view path, const struct stat& status) const {
  std::call_once(read_flag_, [this] { read_processes(); });
  const std::string name(get_base_name(path));
  const auto [first, last] = descriptor_paths_.equal_range(name);
  return mappings_.contains(std::pair<std::string, uint64_t>(name, status.st_ino)) ||
         std::any_of(first, last, [&](const auto& descriptor) {
           struct stat open_status{};
           return ::stat(descriptor.second.c_str(), &open_status) == 0 &&
                  open_status.st_dev == status.st_dev && open_status.st_ino == status.st_ino;
         });
}

void WriterSnapshot::read_processes() const {
  for (const pid_t pid : list_process_ids()) {
    for (const WritableDescriptor& descriptor : list_writable_descriptors(pid)) {
      descriptor_paths_.emplace(descriptor.file_name, descriptor.link_path);
    }
    const Bytes maps = read_process_file(std::to_string(pid), "maps");
    for (const std::string_view line : split_trimmed_lines(maps)) {
      if (line.find(kWritableSharedPermissions) == line.find(' ')) {
        const std::vector<std::string> fields = absl::StrSplit(std::string(line), ' ');
        mappings_.emplace(get_base_name(line), parse_unsigned(fields.at(kInodeField)).value_or(0));
      }
    }
  }
}

}  // namespace weir::client
