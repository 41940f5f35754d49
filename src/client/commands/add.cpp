#include "client/commands/add.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/large_files/import.h"
#include "client/store/git_command.h"
#include "client/store/lock_file.h"
#include "client/store/paths.h"
#include "client/workspace/files/file_comparison.h"
#include "git/chunking/chunk.h"
#include "platform/deferred_signals.h"
#include "platform/file_status.h"
#include "util/algorithm.h"
#include "util/clock.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

GitResult run_git_add(const AddOptions& options, GitCommand command) {
  if (options.includes_ignored) {
    command.arguments.emplace_back("--force");
  }
  if (options.includes_outside_cone) {
    command.arguments.emplace_back("--sparse");
  }
  command.arguments.insert(command.arguments.end(),
                           {"--pathspec-from-file=-", "--pathspec-file-nul"});
  Bytes input;
  for (const std::string& pathspec : options.pathspecs) {
    input.append(pathspec).push_back('\0');
  }
  command.input = input;
  return try_run_git(Path(), command);
}

// Returns the paths that `git add` would read. With these options it reads none, and its output has
// a line "add 'PATH'" or "remove 'PATH'" for each path, with no quoting.
std::vector<std::string> list_candidates(const AddOptions& options) {
  const GitResult result = run_git_add(
      options,
      {.arguments = {"add", "--dry-run", "--intent-to-add"}, .added_environment = {"LC_ALL=C"}});
  std::vector<std::string> paths;
  // Git exits with 1 if it skips an ignored path or one outside the cone, and adds the others.
  if (result.exit_code > 1) {
    return paths;
  }
  constexpr absl::string_view kPrefix = "add '";
  for (const absl::string_view line : absl::StrSplit(result.output, "'\n")) {
    if (line.substr(0, kPrefix.size()) == kPrefix) {
      paths.emplace_back(line.substr(kPrefix.size()));
    }
  }
  sort_and_deduplicate(paths);
  return paths;
}

void invalidate_cache_tree(CacheTree& root, std::string_view path) {
  for (CacheTree* tree = &root; tree != nullptr;) {
    tree->id.reset();
    const size_t slash = path.find('/');
    const auto child = std::ranges::find(tree->children, path.substr(0, slash), &CacheTree::name);
    tree = slash == std::string_view::npos || child == tree->children.end() ? nullptr : &*child;
    path.remove_prefix(slash + 1);
  }
}

// Whether an entry for `path` replaces at most a plain file's entry with no flag that Git uses.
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

// Git compares times in whole seconds. If the file is read in a later second than its last change,
// any further edit changes its times, so the index may hold them and Git need not hash the file.
bool wait_for_reliable_status(const FileStatus& status) {
  const auto is_reliable = [&] {
    return std::max(status.modification_time, status.change_time).seconds <
           get_current_file_time().seconds;
  };
  return poll_until(is_reliable, Milliseconds(1100), Milliseconds(10));
}

class LargeFileStager {
 public:
  LargeFileStager(LocalRepository& repository, Progress& progress)
      : repository_(repository), progress_(progress), tree_(repository) {}

  // It holds no lock of Git's, so an interruption leaves none.
  void store_blobs(const std::vector<std::string>& paths) {
    const EncodedIndex index = read_index();
    const Attributes attributes = tree_.get_checkin_attributes(index);
    for (const std::string& path : paths) {
      const std::optional<FileStatus> status = tree_.root.get_status_below(path);
      const std::optional<File> file =
          status && is_large_file(*status) && is_plain_update(index, path)
              ? tree_.root.open_file(path.c_str(), OpenMode::read)
              : std::nullopt;
      if (file && is_stored_unconverted(*file, attributes.get_conversion(path)) &&
          wait_for_reliable_status(*status)) {
        // If the file changes meanwhile, the stat data tells Git to read it again.
        entries_.push_back({.path = path,
                            .id = import_large_blob(tree_.objects, *file, status->size, progress_),
                            .mode = choose_mode(index.find(path), *status),
                            .stat = StatData::from_status(*status)});
      }
    }
  }

  void update_index() const {
    if (entries_.empty()) {
      return;
    }
    const DeferredSignals deferred_signals;
    LockSet lock(repository_.get_directory());
    lock.acquire(repository_.get_index_path());
    EncodedIndex index = read_index();
    index.verify_checksum();
    clear_racy_stat_data(tree_, tree_.get_checkin_attributes(index), index);
    std::pmr::memory_resource& memory = index.add_memory();
    for (const IndexEntry& entry : entries_) {
      if (is_plain_update(index, entry.path)) {
        invalidate_cache_tree(index.cache_tree, entry.path);
        const auto old = std::ranges::equal_range(index.records, std::string_view(entry.path), {},
                                                  &IndexRecord::get_path);
        index.records.insert(index.records.erase(old.begin(), old.end()),
                             IndexRecord::create(entry, memory));
      }
    }
    index.format.invalidate_untracked_cache(index.algorithm);
    index.configure_format(repository_.get_config());
    index.replace_file(repository_.get_directory(), repository_.get_index_path());
  }

 private:
  static bool is_large_file(const FileStatus& status) {
    return status.is_regular_file() && status.size > git::kMaxUnchunkedBlobBytes;
  }

  EncodedIndex read_index() const {
    return EncodedIndex::read(repository_.get_index_path(), repository_.get_algorithm());
  }

  uint32_t choose_mode(const IndexRecord* old, const FileStatus& status) const {
    if (tree_.trusts_executable_bit) {
      return status.is_executable() ? git::kModeExecutable : git::kModeFile;
    }
    return old != nullptr ? old->get_mode() : git::kModeFile;
  }

  LocalRepository& repository_;
  Progress& progress_;
  const WorkingDirectory tree_;
  std::vector<IndexEntry> entries_;
};

}  // namespace

std::vector<AddedFile> add_paths(LocalRepository& repository, const AddOptions& options,
                                 Progress& progress) {
  const auto old_index =
      EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  const std::vector<std::string> paths = list_candidates(options);
  LargeFileStager stager(repository, progress);
  stager.store_blobs(paths);
  stager.update_index();

  GitResult result =
      run_git_add(options, {.arguments = {"add"}, .added_environment = {"LANGUAGE=C"}});
  absl::StripAsciiWhitespace(&result.error_output);
  const std::string messages = escape_lines(result.error_output);
  if (result.exit_code != 0) {
    throw Error(result.reports_full_disk() ? ErrorCode::io_failure : ErrorCode::invalid_input,
                "'git add' exited with status {}: {}", result.exit_code, messages);
  }
  if (!messages.empty()) {
    progress.warn(messages);
  }

  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  std::vector<AddedFile> files;
  for (const std::string& path : paths) {
    const IndexRecord* old = old_index.find(path);
    const IndexRecord* record = index.find(path);
    if (record != nullptr && (old == nullptr || old->get_version() != record->get_version())) {
      const auto header = repository.get_objects().try_read_header(record->get_id());
      files.push_back({path, record->get_id(), header ? header->size : 0});
    }
  }
  return files;
}

}  // namespace weir::client
