// The repository that an import reads. The installed Git does all the reading.

#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "client/store/git_command.h"
#include "wire/refs.h"

namespace weir::client {

using IdSpan = std::span<const git::ObjectId>;

// The objects that `included` reaches and `excluded` does not. Git may add others.
struct ObjectRange {
  IdSpan included;
  IdSpan excluded;
};

struct SourceBlob {
  std::string path;
  git::ObjectId id;
  uint64_t size_bytes = 0;
};

// It writes nothing to the repository. Thread-safe. Throws invalid_input if Git fails.
class SourceRepository {
 public:
  // `path` is a bare repository or a working tree.
  explicit SourceRepository(const Path& path);

  git::HashAlgorithm get_algorithm() const { return algorithm_; }
  // Empty if HEAD is detached.
  std::string read_head_target() const;
  std::vector<wire::Ref> list_refs() const;
  std::vector<git::ObjectId> list_present_ids(IdSpan ids) const;
  bool is_ancestor(const git::ObjectId& ancestor, const git::ObjectId& descendant) const;

  // Passes each commit's id, followed by those of its parents. Parents are visited first.
  void visit_commits(const ObjectRange& range, absl::FunctionRef<void(IdSpan)> visitor) const;
  // Sorted by path, and for one path in the order of the history.
  std::vector<SourceBlob> list_blobs(const ObjectRange& range, uint64_t min_size_bytes) const;

  // Returns the id of a tree that lists `blobs`, and that only write_blob_pack() can read.
  git::ObjectId make_blob_tree(std::span<const SourceBlob> blobs) const;
  // These append a pack to `output`.
  void write_blob_pack(const git::ObjectId& tree_id, std::span<const SourceBlob> blobs,
                       const File& output) const;
  void write_history_pack(const ObjectRange& range, uint64_t min_omitted_blob_bytes,
                          const File& output) const;

  // For output that may not fit in memory.
  File create_temporary_file() const { return File::create_anonymous(scratch_.get_path()); }

 private:
  GitCommand make_command(std::vector<std::string> arguments, ByteView input = {}) const;
  void stream_git(std::vector<std::string> arguments, ByteView input, const File& output) const;
  MappedFile read_git_output(std::vector<std::string> arguments, ByteView input) const;

  const Path git_dir_;
  // An object directory that borrows the repository's objects, and takes the new trees.
  const TemporaryDirectory scratch_;
  std::vector<std::string> environment_;
  git::HashAlgorithm algorithm_;
};

}  // namespace weir::client
