#include "client/commands/editing/revert_marker.h"

#include <absl/strings/str_split.h>

#include <ranges>

#include "client/commands/editing/reverted_copies.h"
#include "client/store/paths.h"
#include "client/workspace/checkout/file_flusher.h"
#include "platform/deferred_signals.h"
#include "util/text.h"

namespace weir::client {
namespace {

Path get_marker_path(const GitDirectory& directory) {
  return directory.git_dir / "weir-revert";
}

// Each entry is "NUMBER PATH" and a NUL.
RevertMarker read_marker(const GitDirectory& directory) {
  const Bytes content = read_file_if_exists(get_marker_path(directory)).value_or("");
  RevertMarker marker;
  for (const absl::string_view entry : absl::StrSplit(content, '\0', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(entry, absl::MaxSplits(' ', 1));
    marker[fields.second] = parse_unsigned(fields.first).value_or(0);
  }
  return marker;
}

void write_marker(const GitDirectory& directory, const RevertMarker& marker) {
  if (marker.empty()) {
    remove_file(get_marker_path(directory));
    return;
  }
  Bytes content;
  for (const auto& [path, number] : marker) {
    content.append(fmt::format("{} {}", number, path)).push_back('\0');
  }
  write_file_atomically(get_marker_path(directory), content);
}

}  // namespace

RevertMarker recover_revert_marker(const GitDirectory& directory) {
  RevertMarker marker = read_marker(directory);
  if (marker.empty()) {
    return marker;
  }
  const auto keys = std::views::keys(marker);
  const std::vector<std::string> paths(keys.begin(), keys.end());
  flush_reverted_copies(directory, paths);
  const Directory root = Directory::open_root(directory.work_tree);
  CopyWriter writer(directory);
  for (const std::string& path : paths) {
    writer.recover_temporary_files(root, path);
  }
  flush_paths(root, paths, directory.git_dir);
  return marker;
}

void run_under_marker(const GitDirectory& directory, const PathSelection& selection,
                      RevertMarker entries, absl::FunctionRef<void()> change_files) {
  RevertMarker earlier_entries = read_marker(directory);
  entries.insert(earlier_entries.begin(), earlier_entries.end());
  const DeferredSignals deferred_signals;
  write_marker(directory, entries);
  change_files();
  std::erase_if(earlier_entries,
                [&](const auto& entry) { return selection.contains(entry.first); });
  write_marker(directory, earlier_entries);
}

void check_no_interrupted_revert(const GitDirectory& directory) {
  if (const RevertMarker marker = read_marker(directory); !marker.empty()) {
    const auto paths = std::views::keys(marker);
    throw Error(
        ErrorCode::conflict,
        "nothing was submitted, because a 'weir revert' of these files was interrupted; run "
        "it again first:{}",
        format_list(std::vector(paths.begin(), paths.end())));
  }
}

}  // namespace weir::client
