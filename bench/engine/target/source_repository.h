#pragma once

#include <string>
#include <vector>

#include "bench/engine/measure/subprocess.h"
#include "client/store/object_store.h"
#include "git/sparse_profile.h"

namespace weir::bench {

struct ListedFile {
  std::string path;
  uint32_t mode = 0;
  git::ObjectId id;
};

// The local bare repository that a benchmark uploads and checks results against. Listings come from
// stock Git, so they do not depend on the code under test. Thread-safe.
class SourceRepository {
 public:
  explicit SourceRepository(const Path& directory);

  git::HashAlgorithm get_algorithm() const { return objects_.get_algorithm(); }
  const client::ObjectStore& get_objects() const { return objects_; }

  // Runs Git in the repository and returns its output without the last line feed.
  std::string run_git(const Arguments& arguments) const;

  git::ObjectId resolve_commit(const std::string& revision) const;
  git::ObjectId read_tree_id(const git::ObjectId& commit) const;
  // Returns `commit` and its first-parent ancestors, newest first, at most `max_count` in all.
  std::vector<git::ObjectId> list_first_parents(const git::ObjectId& commit,
                                                size_t max_count) const;
  std::vector<ListedFile> list_files(const git::ObjectId& commit) const;

  // Returns the profiles of `commit` whose names start with `prefix`, or the whole tree for an
  // empty `prefix`. Throws not_found if none matches.
  std::vector<git::SparseProfile> read_profiles(const git::ObjectId& commit,
                                                const std::string& prefix) const;

  // Force-pushes `refspecs` to `url`.
  void push_refs(const std::string& url, const Arguments& refspecs) const;

 private:
  const Path directory_;
  const client::ObjectStore objects_;
};

}  // namespace weir::bench
