#include "client/virtual/fuse/process_mappings.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/sysmacros.h>

#include "platform/linux/process_info.h"
#include "util/text.h"

namespace weir::client {
namespace {

// A line of /proc/PID/maps is "RANGE PERMISSIONS OFFSET DEVICE INODE PATH".
constexpr size_t kPermissionsField = 1;
constexpr size_t kDeviceField = 3;
constexpr size_t kInodeField = 4;

}  // namespace

absl::flat_hash_set<uint64_t> list_mapped_inodes(uint64_t device) {
  const std::string device_text = fmt::format("{:02x}:{:02x}", major(device), minor(device));
  absl::flat_hash_set<uint64_t> inodes;
  for (const pid_t pid : list_process_ids()) {
    const Bytes maps = read_process_file(std::to_string(pid), "maps");
    for (const absl::string_view line : absl::StrSplit(maps, '\n')) {
      if (line.find(device_text) == absl::string_view::npos) {
        continue;
      }
      const std::vector<std::string> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
      // A mapping that is read-only now may have dirty pages from before an mprotect(2).
      if (fields.size() > kInodeField && fields[kDeviceField] == device_text &&
          fields[kPermissionsField].ends_with('s')) {
        inodes.insert(parse_unsigned(fields[kInodeField]).value_or(0));
      }
    }
  }
  return inodes;
}

}  // namespace weir::client
