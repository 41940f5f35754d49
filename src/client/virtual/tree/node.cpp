#include "client/virtual/tree/node.h"

#include <algorithm>

#include "client/virtual/state/messages.h"
#include "git/tree.h"
#include "util/path_text.h"

namespace weir::client {

FileTime to_file_time(const timespec& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / kNanosecondsPerSecond - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kNanosecondsPerSecond +
         time.tv_nsec;
}

timespec to_timespec(FileTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(std::chrono::nanoseconds(time));
  return {.tv_sec = seconds.count(), .tv_nsec = time - seconds.count() * kNanosecondsPerSecond};
}

FileTime get_file_clock_time() {
  timespec time{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return to_file_time(time);
}

void RequestedNames::add_name(std::string_view name) {
  // A build asks for ever new temporary names.
  constexpr size_t kMaxHashCount = 4096;
  if (hashes_.size() == kMaxHashCount) {
    add_all_names();
  } else if (!has_all_names_) {
    hashes_.insert(compute_checksum(name));
  }
}

void RequestedNames::add_all_names() {
  has_all_names_ = true;
  hashes_ = absl::flat_hash_set<uint32_t>();
}

bool RequestedNames::contains(std::string_view name) const {
  return has_all_names_ || hashes_.contains(static_cast<uint32_t>(compute_checksum(name)));
}

FileTime DirectoryContent::get_source_time(std::string_view name) const {
  if (source_times.empty()) {
    return source_time;
  }
  const auto time = source_times.find(absl::string_view(name.data(), name.size()));
  return time == source_times.end() ? source_time : time->second;
}

uint32_t VirtualNode::get_git_mode() const {
  if (S_ISLNK(mode)) {
    return git::kModeSymlink;
  }
  return (mode & S_IXUSR) != 0 ? git::kModeExecutable : git::kModeFile;
}

std::optional<std::string> VirtualNode::get_path() const {
  if (links.empty()) {
    return is_removed() ? std::nullopt : std::optional<std::string>("");
  }
  const std::optional<std::string> parent = links.front().directory->get_path();
  return parent ? std::optional(join_path(*parent, links.front().name)) : std::nullopt;
}

proto::NodeRecord VirtualNode::to_record() const {
  proto::NodeRecord record;
  record.set_id(id);
  record.set_inode_key(inode_key);
  record.set_mode(mode);
  record.set_object_id(encode_id(object_id));
  record.set_size(size);
  record.set_modification_time(modification_time);
  record.set_change_time(change_time);
  record.set_link_target(link_target);
  record.set_source_time(directory ? directory->source_time : 0);
  return record;
}

uint64_t derive_inode_key(uint64_t directory_inode_key, std::string_view name, FileTime time) {
  // InodeNumbers needs an odd key. Saved indexes have the low half of this hash.
  return compute_checksum(name, directory_inode_key ^ static_cast<uint64_t>(time)) >> 1 | 1;
}

}  // namespace weir::client
