#include "bench/engine/target/source_repository.h"

#include <sstream>

#include "git/commit.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::bench {
namespace {

constexpr std::string_view kProfileDirectory = ".weir/profiles/";

// Parses the output of `git ls-tree -z`: "MODE TYPE ID\tPATH\0" for each entry.
std::vector<ListedFile> parse_listing(git::HashAlgorithm algorithm, const std::string& listing) {
  std::vector<ListedFile> files;
  std::istringstream input(listing);
  ListedFile file;
  std::string type;
  std::string hex;
  while (input >> std::oct >> file.mode >> type >> hex) {
    std::getline(input.ignore(), file.path, '\0');
    file.id = git::ObjectId::parse_hex(algorithm, hex);
    files.push_back(file);
  }
  return files;
}

}  // namespace

SourceRepository::SourceRepository(const Path& directory)
    : directory_(absolute(directory)),
      objects_(directory_ / "objects",
               git::parse_hash_algorithm(run_git({"rev-parse", "--show-object-format"}))) {}

std::string SourceRepository::run_git(const Arguments& arguments) const {
  Arguments command{"git", "--git-dir", directory_};
  command.insert(command.end(), arguments.begin(), arguments.end());
  std::string output = run_program(command);
  if (output.ends_with('\n')) {
    output.pop_back();
  }
  return output;
}

git::ObjectId SourceRepository::resolve_commit(const std::string& revision) const {
  return git::ObjectId::parse_hex(
      get_algorithm(),
      run_git({"rev-parse", "--verify", "--end-of-options", revision + "^{commit}"}));
}

git::ObjectId SourceRepository::read_tree_id(const git::ObjectId& commit) const {
  return git::parse_commit(get_algorithm(), objects_.read(commit, git::ObjectType::commit)).tree;
}

std::vector<git::ObjectId> SourceRepository::list_first_parents(const git::ObjectId& commit,
                                                                size_t max_count) const {
  std::istringstream lines(run_git(
      {"rev-list", "--first-parent", fmt::format("--max-count={}", max_count), commit.to_hex()}));
  std::vector<git::ObjectId> commits;
  for (std::string hex; lines >> hex;) {
    commits.push_back(git::ObjectId::parse_hex(get_algorithm(), hex));
  }
  return commits;
}

std::vector<ListedFile> SourceRepository::list_files(const git::ObjectId& commit) const {
  return parse_listing(get_algorithm(), run_git({"ls-tree", "-r", "-z", commit.to_hex()}));
}

std::vector<git::SparseProfile> SourceRepository::read_profiles(const git::ObjectId& commit,
                                                                const std::string& prefix) const {
  if (prefix.empty()) {
    return {git::SparseProfile()};
  }
  const std::string listing =
      run_git({"ls-tree", "-z", commit.to_hex(), std::string(kProfileDirectory)});
  std::vector<git::SparseProfile> profiles;
  for (const ListedFile& file : parse_listing(get_algorithm(), listing)) {
    const std::string name = file.path.substr(kProfileDirectory.size());
    if (name.starts_with(prefix)) {
      const Bytes text = objects_.read(file.id, git::ObjectType::blob);
      profiles.push_back(git::SparseProfile::parse(text));
    }
  }
  if (profiles.empty()) {
    throw Error(ErrorCode::not_found, "no profile in {} of commit {} starts with {}",
                kProfileDirectory, commit, quote_text(prefix));
  }
  return profiles;
}

void SourceRepository::push_refs(const std::string& url, const Arguments& refspecs) const {
  // With no delta search, Git sends the entries of the source's pack as they are.
  Arguments arguments{"-c", "pack.window=0", "push", "--quiet", "--force", url};
  arguments.insert(arguments.end(), refspecs.begin(), refspecs.end());
  run_git(arguments);
}

}  // namespace weir::bench
