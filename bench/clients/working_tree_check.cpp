#include "bench/clients/working_tree_check.h"

#include <fcntl.h>

#include "git/hasher.h"
#include "git/tree.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::bench {
namespace {

namespace fs = std::filesystem;

bool has_content(const Programs& programs, const Path& directory, const ListedFile& expected) {
  const Path path = directory / expected.path;
  const git::HashAlgorithm algorithm = expected.id.get_algorithm();
  if (expected.mode == git::kModeSymlink) {
    return git::hash_object(algorithm, git::ObjectType::blob, fs::read_symlink(path).native()) ==
           expected.id;
  }
  File file = File::open(path, O_RDONLY | O_NOFOLLOW);
  git::Hasher hasher(algorithm, git::ObjectType::blob, file.get_size());
  copy_stream(file, hasher);
  // A file with an eol attribute differs from its blob, and Git undoes that conversion.
  return hasher.finish() == expected.id ||
         run_program({programs.git, "hash-object", "--", expected.path}, directory)
             .starts_with(expected.id.to_hex());
}

size_t count_files(const Path& directory) {
  size_t file_count = 0;
  for (fs::recursive_directory_iterator entry(directory); entry != end(entry); ++entry) {
    if (entry->path().filename() == ".git") {
      entry.disable_recursion_pending();
    } else if (entry->is_symlink() || !entry->is_directory()) {
      ++file_count;
    }
  }
  return file_count;
}

}  // namespace

void verify_working_tree(const Programs& programs, const Path& directory,
                         const git::ObjectId& commit, const std::vector<ListedFile>& files,
                         const git::SparseProfile& profile) {
  const std::string head = run_program({programs.git, "rev-parse", "HEAD"}, directory);
  if (!head.starts_with(commit.to_hex())) {
    throw Error(ErrorCode::corruption, "HEAD in {} is {}, expected {}", directory.native(),
                quote_text(head), commit);
  }
  size_t expected_count = 0;
  for (const ListedFile& file : files) {
    if (file.mode == git::kModeGitlink || !profile.includes_file(file.path)) {
      continue;
    }
    ++expected_count;
    if (!has_content(programs, directory, file)) {
      throw Error(ErrorCode::corruption, "{} in {} is not blob {}", quote_text(file.path),
                  directory.native(), file.id);
    }
  }
  if (const size_t file_count = count_files(directory); file_count != expected_count) {
    throw Error(ErrorCode::corruption, "{} has {} files, expected {}", directory.native(),
                file_count, expected_count);
  }
}

}  // namespace weir::bench
