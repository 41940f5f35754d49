#include "platform/directory.h"

#include "platform/threads.h"
#include "util/path_text.h"

namespace weir {

std::optional<Directory> Directory::open_below(std::string_view prefix) const {
  return descend(prefix, false);
}

std::optional<Directory> Directory::create_below(std::string_view prefix) const {
  return descend(prefix, true);
}

std::optional<FileStatus> Directory::get_status_below(std::string_view path) const {
  const std::optional<Directory> parent = open_below(get_parent_prefix(path));
  return parent ? parent->get_status(std::string(get_base_name(path)).c_str()) : std::nullopt;
}

std::optional<std::string> Directory::find_non_directory(std::string_view prefix) const {
  // In a new tree, this saves a failed lookup for each level.
  if (!get_status(std::string(prefix.substr(0, prefix.find('/'))).c_str())) {
    return std::nullopt;
  }
  for (; !prefix.empty(); prefix = get_parent_prefix(prefix)) {
    if (const std::optional<Directory> parent = open_below(get_parent_prefix(prefix))) {
      const auto status = parent->get_status(std::string(get_base_name(prefix)).c_str());
      return status && !status->is_directory()
                 ? std::optional(std::string(strip_trailing_slash(prefix)))
                 : std::nullopt;
    }
  }
  return std::nullopt;
}

void Directory::sync_below(std::span<const std::string_view> prefixes) const {
  run_syncs(prefixes.size(), [&](size_t index) {
    if (const std::optional<Directory> directory = open_below(prefixes[index])) {
      directory->sync();
    }
  });
}

void run_syncs(size_t task_count, absl::FunctionRef<void(size_t)> sync) {
  constexpr size_t kSyncsPerThread = 2;
  run_on_threads(task_count, std::min(task_count / kSyncsPerThread, kMaxSyncThreadCount), sync);
}

}  // namespace weir
