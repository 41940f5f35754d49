#include "client/commands/editing/scratch_index.h"

#include <set>

#include "client/store/git_command.h"
#include "client/store/paths.h"
#include "client/workspace/index/index.h"
#include "platform/directory.h"

namespace weir::client {
namespace {

// The destructor removes the file. The next one replaces that of a killed process.
class ScratchIndex {
 public:
  // It has the entries of `paths`, and of the attribute files that apply to them. `versions` takes
  // priority over `index`.
  ScratchIndex(const LocalRepository& repository, const EncodedIndex& index,
               const std::vector<std::string>& paths, const git::TreeEdits& versions = {})
      : directory_(repository.get_directory()),
        path_(directory_.git_dir / "weir-scratch-index"),
        has_index_hook_(repository.get_hooks().contains("post-index-change")) {
    std::set<std::string> copied_paths(paths.begin(), paths.end());
    for (const std::string& path : paths) {
      input_.append(path).push_back('\0');
      std::string_view prefix = path;
      do {
        prefix = get_parent_prefix(prefix);
      } while (copied_paths.insert(std::string(prefix) + ".gitattributes").second &&
               !prefix.empty());
    }
    Index scratch;
    for (const std::string& path : copied_paths) {
      if (const auto version = versions.find(path); version != versions.end() && version->second) {
        scratch.entries.push_back(
            {.path = path, .id = version->second->id, .mode = version->second->mode});
      } else if (const IndexRecord* record = index.find(path)) {
        scratch.entries.push_back(
            {.path = path, .id = record->get_id(), .mode = record->get_mode()});
      }
    }
    remove_file(Path(path_) += ".lock");
    write_file(path_, scratch.encode(directory_.algorithm));
  }
  ScratchIndex(ScratchIndex&&) = delete;
  ~ScratchIndex() { try_remove_file(path_); }

  // Runs a Git command that reads the paths from its standard input.
  void run_git_on_paths(const std::vector<std::string>& arguments) const {
    GitCommand command{.input = input_, .added_environment = {"GIT_INDEX_FILE=" + path_.string()}};
    for (const std::string key : {"core.fsmonitor", "core.ignoreStat", "core.sparseCheckout",
                                  "core.splitIndex", "core.untrackedCache", "index.sparse"}) {
      command.arguments.push_back("-c");
      command.arguments.push_back(key + "=false");
    }
    // That hook is not meant for a private index.
    if (has_index_hook_) {
      command.arguments.insert(command.arguments.end(), {"-c", "core.hooksPath=" + path_.string()});
      std::ranges::move(list_hook_disabling_options({"post-index-change"}),
                        std::back_inserter(command.arguments));
    }
    std::ranges::copy(arguments, std::back_inserter(command.arguments));
    command.arguments.insert(command.arguments.end(), {"-z", "--stdin"});
    run_git(directory_, command);
  }

  std::vector<IndexEntry> read_entries() const {
    return read_index(path_, directory_.algorithm).entries;
  }

 private:
  const GitDirectory& directory_;
  const Path path_;
  const bool has_index_hook_;
  Bytes input_;
};

}  // namespace

IndexEdits store_files(LocalRepository& repository, const EncodedIndex& index,
                       const std::vector<std::string>& paths) {
  const Directory root = Directory::open_root(repository.get_directory().work_tree);
  IndexEdits edits;
  std::vector<std::string> present_paths;
  for (const std::string& path : paths) {
    edits[path] = std::nullopt;
    if (const auto status = root.get_status_below(path); status && !status->is_directory()) {
      present_paths.push_back(path);
    }
  }
  if (present_paths.empty()) {
    return edits;
  }
  const int64_t start_seconds = get_current_file_time().seconds;
  const ScratchIndex scratch(repository, index, present_paths);
  scratch.run_git_on_paths({"update-index", "--add", "--remove"});
  for (IndexEntry& entry : scratch.read_entries()) {
    if (!std::ranges::binary_search(present_paths, entry.path)) {
      continue;
    }
    // A save in the second in which Git read the file may have left the stat data as it is.
    const std::optional<FileStatus> status = root.get_status_below(entry.path);
    if (!status || status->change_time.seconds >= start_seconds) {
      entry.stat = {};
    }
    std::optional<IndexEntry>& edit = edits.at(entry.path);
    edit = std::move(entry);
  }
  repository.get_objects().refresh();
  return edits;
}

ExportedFiles::ExportedFiles(const LocalRepository& repository, const git::TreeEdits& versions)
    : root_(repository.get_directory().git_dir / "weir-scratch-files") {
  remove_tree(root_);
  for (const auto& [path, version] : versions) {
    if (version) {
      paths_.push_back(path);
    }
  }
  if (paths_.empty()) {
    return;
  }
  create_directory(root_);
  ScratchIndex(repository,
               EncodedIndex::read(repository.get_index_path(), repository.get_algorithm()), paths_,
               versions)
      .run_git_on_paths({"checkout-index", fmt::format("--prefix={}/", root_.string())});
}

}  // namespace weir::client
