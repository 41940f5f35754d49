#include "client/store/git_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "client/store/config.h"
#include "git/ref_name.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::array<std::string_view, 8> kKnownExtensions = {
    "noop",         "noop-v1",    "objectformat",      "preciousobjects",
    "partialclone", "refstorage", "relativeworktrees", "worktreeconfig"};

// Reads a file whose first line is `prefix` and a path relative to the file's directory.
Path read_linked_path(const Path& path, std::string_view prefix) {
  const Bytes content = read_file(path);
  const std::vector<std::string_view> lines = split_trimmed_lines(content);
  if (lines.empty() || !lines.front().starts_with(prefix)) {
    throw Error(ErrorCode::invalid_input, "{} names no Git directory", quote_text(path.native()));
  }
  const Path target =
      std::filesystem::weakly_canonical(path.parent_path() / lines.front().substr(prefix.size()));
  return target.has_filename() ? target : target.parent_path();
}

// A repository's config names programs to run, such as credential helpers.
void check_ownership(const GitDirectory& directory) {
  struct stat status{};
  if (::stat(directory.git_dir.c_str(), &status) != 0 || status.st_uid == ::geteuid()) {
    return;
  }
  for (const std::string& safe_path : Config::load_global().get_all("safe.directory")) {
    if (safe_path == "*" || safe_path == directory.work_tree.native()) {
      return;
    }
  }
  throw Error(
      ErrorCode::permission_denied,
      "{} belongs to another user; to trust it, add it to safe.directory in your Git config",
      quote_text(directory.work_tree.native()));
}

git::HashAlgorithm read_repository_format(const Path& common_dir) {
  const Config config = Config::load_file(common_dir / "config");
  const auto fail = [&](std::string_view feature) {
    throw Error(ErrorCode::invalid_input, "{} uses {}, which weir does not support",
                quote_text(common_dir.native()), feature);
  };
  const int64_t version = config.get_integer("core.repositoryFormatVersion").value_or(0);
  if (version != 0 && version != 1) {
    fail(fmt::format("repository format version {}", version));
  }
  if (const auto storage = config.get_string("extensions.refStorage");
      storage && storage != "files") {
    fail(fmt::format("the ref storage {} ('git refs migrate --ref-format=files' converts it)",
                     quote_text(*storage)));
  }
  constexpr std::string_view kPrefix = "extensions.";
  for (const auto& [key, value] : config.list(kPrefix)) {
    if (version == 1 && std::ranges::count(kKnownExtensions, key.substr(kPrefix.size())) == 0) {
      fail(quote_text(key));
    }
  }
  return git::parse_hash_algorithm(config.get_string("extensions.objectFormat").value_or("sha1"));
}

// Sets the fields that follow from `git_dir`.
GitDirectory complete_directory(GitDirectory directory) {
  const Path common_link = directory.git_dir / "commondir";
  directory.common_dir =
      exists(common_link) ? read_linked_path(common_link, "") : directory.git_dir;
  directory.algorithm = read_repository_format(directory.common_dir);
  return directory;
}

}  // namespace

GitDirectory GitDirectory::create(const Path& work_tree, git::HashAlgorithm algorithm,
                                  std::string_view head_ref) {
  git::check_ref_name(head_ref);
  const Path git_dir = std::filesystem::absolute(work_tree) / ".git";
  if (std::filesystem::exists(git_dir)) {
    throw Error(ErrorCode::conflict, "{} already exists", quote_text(git_dir.native()));
  }
  for (const char* name :
       {"hooks", "objects/pack", "objects/info", "refs/heads", "refs/tags", "info"}) {
    create_directories_durably(git_dir / name);
  }
  std::string config =
      "[core]\n"
      "\trepositoryformatversion = 1\n"
      "\tfilemode = true\n"
      "\tbare = false\n"
      "\tlogallrefupdates = true\n";
  if (algorithm != git::HashAlgorithm::sha1) {
    config += fmt::format("[extensions]\n\tobjectformat = {}\n", to_string(algorithm));
  }
  write_file_atomically(git_dir / "config", config);
  // HEAD is what makes the directory a repository, so it comes last.
  write_file_atomically(git_dir / "HEAD", fmt::format("ref: {}\n", head_ref));
  return open(work_tree);
}

GitDirectory GitDirectory::open(const Path& work_tree) {
  GitDirectory directory{.work_tree = std::filesystem::weakly_canonical(absolute(work_tree))};
  directory.git_dir = directory.work_tree / ".git";
  if (is_regular_file(directory.git_dir)) {
    directory.git_dir = read_linked_path(directory.git_dir, "gitdir: ");
  }
  if (!exists(directory.git_dir / "HEAD")) {
    throw Error(ErrorCode::not_found, "{} is not a Git repository",
                quote_text(directory.work_tree.native()));
  }
  check_ownership(directory);
  return complete_directory(std::move(directory));
}

GitDirectory GitDirectory::open_without_work_tree(const Path& git_dir) {
  return complete_directory({.git_dir = std::filesystem::weakly_canonical(absolute(git_dir))});
}

GitDirectory GitDirectory::discover(const Path& start_directory) {
  const Path start = std::filesystem::weakly_canonical(absolute(start_directory));
  for (Path candidate = start;; candidate = candidate.parent_path()) {
    if (is_regular_file(candidate / ".git") || exists(candidate / ".git/HEAD")) {
      return open(candidate);
    }
    if (!candidate.has_relative_path()) {
      throw Error(ErrorCode::not_found, "no Git repository is at or above {}",
                  quote_text(start.native()));
    }
  }
}

}  // namespace weir::client
