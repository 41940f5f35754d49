#include "client/commands/large_file_staging.h"

#include "client/large_files/import.h"
#include "client/store/paths.h"
#include "client/workspace/files/file_comparison.h"
#include "git/chunking/chunk.h"
#include "util/clock.h"
#include "util/retry.h"

namespace weir::client {
namespace {

// Git compares times in whole seconds. If the file is read in a later second than its last change,
// any further edit changes its times, so the index may hold them and Git need not hash the file.
bool wait_for_reliable_status(const FileStatus& status) {
  const auto is_reliable = [&] {
    return std::max(status.modification_time, status.change_time).seconds <
           get_current_file_time().seconds;
  };
  return poll_until(is_reliable, Milliseconds(1100), Milliseconds(10));
}

bool is_large_file(const FileStatus& status) {
  return status.is_regular_file() && status.size > git::kMaxUnchunkedBlobBytes;
}

uint32_t choose_mode(const WorkingDirectory& tree, const IndexRecord* old,
                     const FileStatus& status) {
  if (tree.trusts_executable_bit) {
    return status.is_executable() ? git::kModeExecutable : git::kModeFile;
  }
  return old != nullptr ? old->get_mode() : git::kModeFile;
}

}  // namespace

bool is_plain_update(const EncodedIndex& index, std::string_view path) {
  if (const IndexRecord* old = index.find(path)) {
    return old->is_regular_file() && !old->is_unmerged() && !old->skips_worktree() &&
           !old->is_assumed_unchanged();
  }
  for (auto prefix = get_parent_prefix(path); !prefix.empty(); prefix = get_parent_prefix(prefix)) {
    if (index.find(prefix) != nullptr || index.find(strip_trailing_slash(prefix)) != nullptr) {
      return false;
    }
  }
  return find_records_below(index.records, std::string(path) + '/').empty();
}

IndexEdits store_large_files(LocalRepository& repository, const EncodedIndex& index,
                             const std::vector<std::string>& paths, Progress& progress) {
  const WorkingDirectory tree(repository);
  const Attributes attributes = tree.get_checkin_attributes(index);
  IndexEdits edits;
  for (const std::string& path : paths) {
    const std::optional<FileStatus> status = tree.root.get_status_below(path);
    const std::optional<File> file =
        status && is_large_file(*status) && is_plain_update(index, path)
            ? tree.root.open_file(path.c_str(), OpenMode::read)
            : std::nullopt;
    if (file && is_stored_unconverted(*file, attributes.get_conversion(path)) &&
        wait_for_reliable_status(*status)) {
      // If the file changes meanwhile, the stat data tells Git to read it again.
      edits[path] = IndexEntry{.path = path,
                               .id = import_large_blob(tree.objects, *file, status->size, progress),
                               .mode = choose_mode(tree, index.find(path), *status),
                               .stat = StatData::from_status(*status)};
    }
  }
  return edits;
}

}  // namespace weir::client
