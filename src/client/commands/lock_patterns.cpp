#include "client/commands/lock_patterns.h"

#include <absl/strings/str_split.h>

#include <set>

#include "client/store/git_command.h"
#include "client/store/path_resolver.h"
#include "client/store/paths.h"
#include "git/object_walk.h"
#include "git/patterns.h"
#include "git/tree_diff.h"
#include "platform/file_status.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kGlobCharacters = "*?[";

// Finds files in HEAD, so that those outside a sparse selection count too, and in the index.
class FileFinder {
 public:
  FileFinder(LocalRepository& repository, ObjectFetcher& fetcher)
      : repository_(repository), objects_(repository, fetcher) {
    if (const std::optional<git::ObjectId> head = repository.read_head().commit) {
      tree_.emplace(objects_, git::peel_to_tree(objects_, *head));
    }
  }

  bool has_path(const std::string& path) {
    return get_entry_type(repository_.get_directory().work_tree / path) != FileType::absent ||
           (tree_ && tree_->find_entry(path));
  }

  // A lock below such a directory would name no file of this repository, and so protect nothing.
  void check_directories(std::string_view path) {
    for (std::string_view prefix = get_parent_prefix(path);
         !prefix.empty() && checked_prefixes_.emplace(prefix).second;
         prefix = get_parent_prefix(prefix)) {
      const std::string directory(strip_trailing_slash(prefix));
      const Path disk_path = repository_.get_directory().work_tree / directory;
      const FileType type = get_entry_type(disk_path);
      const auto entry = tree_ ? tree_->find_entry(directory) : std::nullopt;
      const uint32_t mode = entry ? entry->mode : 0;
      if (type == FileType::link || (mode == git::kModeSymlink && type != FileType::directory)) {
        throw Error(
            ErrorCode::invalid_input,
            "nothing was locked: {} is below the symbolic link {}; pass the file's own path",
            quote_text(path), quote_text(directory));
      }
      if (mode == git::kModeGitlink ||
          (mode != git::kModeTree && type == FileType::directory && exists(disk_path / ".git"))) {
        throw Error(ErrorCode::invalid_input,
                    "nothing was locked: {} belongs to the repository at {}; run 'weir lock' there",
                    quote_text(path), quote_text(directory));
      }
    }
  }

  void add_matches(const Glob& glob, std::vector<std::string>& paths) {
    const std::string directory = glob.get_directory();
    const std::string prefix = directory.empty() ? "" : directory + '/';
    const auto add_if_matching = [&](std::string path) {
      if (glob.matches(path)) {
        paths.push_back(std::move(path));
      }
    };
    const auto entry = tree_ ? tree_->find_entry(directory) : std::nullopt;
    if (entry && entry->mode == git::kModeTree) {
      const auto max_depth = std::ranges::count(glob.get_remainder(), '/');
      git::diff_trees(objects_, git::ObjectId(repository_.get_algorithm()), entry->id,
                      [&](const git::TreeChange& change) {
                        if (!change.is_tree()) {
                          add_if_matching(prefix + std::string(change.path));
                        }
                        return glob.get_remainder().find("**") != std::string::npos ||
                               std::ranges::count(change.path, '/') < max_depth;
                      });
    }
    const Bytes staged =
        run_git(repository_.get_directory(),
                {{"diff", "--cached", "--name-only", "--no-renames", "--diff-filter=A", "-z"}});
    for (const absl::string_view path : absl::StrSplit(staged, '\0', absl::SkipEmpty())) {
      add_if_matching(std::string(path));
    }
  }

 private:
  LocalRepository& repository_;
  FetchingReader objects_;
  std::optional<PathResolver> tree_;
  std::set<std::string> checked_prefixes_;
};

}  // namespace

bool is_glob(std::string_view pattern) {
  return pattern.find_first_of(kGlobCharacters) != std::string_view::npos;
}

Glob::Glob(ObjectFetcher& fetcher, std::string pattern) : pattern_(std::move(pattern)) {
  for (size_t slash = pattern_.find('/'); slash != std::string::npos;
       slash = pattern_.find('/', prefix_size_)) {
    if (is_glob(std::string_view(pattern_).substr(prefix_size_, slash - prefix_size_)) &&
        !FileFinder(fetcher.get_repository(), fetcher).has_path(pattern_.substr(0, slash))) {
      break;
    }
    prefix_size_ = slash + 1;
  }
}

std::string Glob::get_directory() const {
  return std::string(strip_trailing_slash(std::string_view(pattern_).substr(0, prefix_size_)));
}

bool Glob::matches(std::string_view path) const {
  return path.starts_with(std::string_view(pattern_).substr(0, prefix_size_)) &&
         git::match_glob(get_remainder(), path.substr(prefix_size_));
}

bool has_wildcard(std::string_view pattern) {
  return pattern.find_first_of("*?") != std::string_view::npos;
}

std::vector<std::string> expand_lock_patterns(LocalRepository& repository, ObjectFetcher& fetcher,
                                              const std::vector<std::string>& patterns,
                                              bool allows_new_files) {
  FileFinder finder(repository, fetcher);
  std::vector<std::string> paths;
  std::vector<std::string> unmatched;
  for (const std::string& pattern : patterns) {
    finder.check_directories(pattern);
    const size_t previous_count = paths.size();
    if ((allows_new_files && !has_wildcard(pattern)) || finder.has_path(pattern)) {
      paths.push_back(pattern);
    } else if (is_glob(pattern)) {
      finder.add_matches(Glob(fetcher, pattern), paths);
    }
    if (paths.size() == previous_count) {
      unmatched.push_back(pattern);
    }
  }
  if (!unmatched.empty()) {
    throw Error(ErrorCode::not_found, "nothing was locked. These match no file; {}:{}",
                allows_new_files ? "the name of a new file cannot have * or ?"
                                 : "use --new to reserve a new file's name",
                format_list(unmatched));
  }
  sort_and_deduplicate(paths);
  return paths;
}

}  // namespace weir::client
