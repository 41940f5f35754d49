// The content of an archive: what `git archive` writes with Git's default configuration.

#pragma once

#include "git/attributes/attributes.h"
#include "git/sparse_profile.h"
#include "server/browse/archive_writer.h"
#include "server/browse/revision_reader.h"

namespace weir::server {

// An archive has the entries that both members include.
struct ArchiveScope {
  std::string path;  // A file or a directory, or empty for the root.
  git::SparseProfile profile;
};

class TreeArchive {
 public:
  // A file whose attributes change its bytes is converted in memory.
  static constexpr uint64_t kMaxConvertedBytes = 64 * kMebibyte;

  // Walks the trees once, so that a refusal precedes the first byte of the response. Throws
  // invalid_input for the attribute export-subst, and limit_exceeded. `revision` must outlive it.
  TreeArchive(const RevisionReader& revision, ArchiveScope scope);

  // The most memory that the conversion of one file needs.
  uint64_t get_conversion_memory_bytes() const;

  void write_archive(ArchiveFormat format, Sink& output);

 private:
  struct Member {
    std::string path;
    git::PathEntry entry;
  };

  void visit_members(absl::FunctionRef<void(const Member&)> visit);
  bool is_in_scope(std::string_view path, bool is_directory) const;
  std::optional<Bytes> read_attribute_file(const std::string& path) const;
  // Returns nullopt if the archive has the blob's own bytes.
  std::optional<git::Conversion> find_conversion(const Member& file) const;
  void check_file(const Member& file);
  void write_members(std::span<const Member> members, ArchiveWriter& writer) const;

  const RevisionReader& revision_;
  const ArchiveScope scope_;
  const std::optional<int64_t> commit_time_;  // Absent if the revision is a tree.
  std::vector<Member> directories_;           // From the root to the walk's position.
  const git::Attributes attributes_;
  uint64_t max_converted_bytes_ = 0;
};

}  // namespace weir::server
