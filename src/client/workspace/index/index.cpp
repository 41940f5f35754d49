#include "client/workspace/index/index.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "util/clock.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Entries are dated at most one second ahead, and the index one second after them.
constexpr int64_t kMaxIndexLeadSeconds = 2;

void date_after_entries(const File& file, const Index& index) {
  int64_t newest_seconds = 0;
  for (const IndexEntry& entry : index.entries) {
    newest_seconds = std::max<int64_t>(newest_seconds, entry.stat.mtime_seconds);
  }
  const int64_t now_seconds = get_unix_time();
  const int64_t seconds =
      std::clamp(newest_seconds + 1, now_seconds, now_seconds + kMaxIndexLeadSeconds);
  const timespec times[] = {{.tv_nsec = UTIME_OMIT}, {.tv_sec = seconds}};
  if (::futimens(file.get_descriptor(), times) != 0) {
    throw_system_error("set the time of", quote_text(file.get_path().native()));
  }
}

}  // namespace

const IndexEntry* Index::find(std::string_view path) const {
  const auto entry = std::ranges::lower_bound(entries, path, {}, &IndexEntry::path);
  return entry != entries.end() && entry->path == path ? &*entry : nullptr;
}

std::span<const IndexEntry> find_entries_below(std::span<const IndexEntry> entries,
                                               std::string_view prefix) {
  const auto begin = std::ranges::lower_bound(entries, prefix, {}, &IndexEntry::path);
  const auto end = std::partition_point(begin, entries.end(), [&](const IndexEntry& entry) {
    return entry.path.starts_with(prefix);
  });
  return {begin, end};
}

Index read_index(const Path& path, git::HashAlgorithm algorithm) {
  const std::optional<File> file = File::open_if_exists(path, O_RDONLY);
  if (!file) {
    return {};
  }
  struct stat status{};
  if (::fstat(file->get_descriptor(), &status) != 0) {
    throw_system_error("stat", quote_text(path.native()));
  }
  Index index = Index::decode(MappedFile(*file).get_data(), algorithm);
  for (IndexEntry& entry : index.entries) {
    if (entry.stat.mtime_seconds >= status.st_mtim.tv_sec) {
      entry.stat = {};
    }
  }
  return index;
}

void write_index(const Path& path, const Index& index, git::HashAlgorithm algorithm) {
  // The name is fixed, so a file left by a killed process is reused.
  File file = File::open(Path(path) += ".weir", O_WRONLY | O_CREAT | O_TRUNC);
  absl::Cleanup remove_temporary_file = [&] { ::unlink(file.get_path().c_str()); };
  file.write(index.encode(algorithm));
  date_after_entries(file, index);
  file.sync();
  rename_file(file.get_path(), path);
  std::move(remove_temporary_file).Cancel();
  sync_directory(path.parent_path());
}

}  // namespace weir::client
