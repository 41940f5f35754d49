#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "client/store/git_directory.h"

namespace weir::client {

// A snapshot of the packed-refs file. A lookup is a binary search in the mapped text, so its cost
// does not depend on the number of refs. A malformed line throws corruption when it is reached.
class PackedRefs {
 public:
  // A zero id deletes the ref.
  using Changes = std::map<std::string_view, git::ObjectId>;

  // The file may be absent.
  explicit PackedRefs(const GitDirectory& directory);
  PackedRefs(PackedRefs&&) = delete;

  static Path get_path(const GitDirectory& directory) {
    return directory.common_dir / "packed-refs";
  }

  std::optional<git::ObjectId> find(std::string_view name) const;
  // Visits the refs that start with `prefix`, in the order of their names.
  void for_each(std::string_view prefix,
                absl::FunctionRef<void(std::string_view name, const git::ObjectId&)> visit) const;

  // Returns the content of a new file.
  Bytes apply(const Changes& changes) const;

 private:
  struct Record {
    std::string_view name;
    std::string_view hex;
    ByteView text;  // The line, and the line of the peeled value if there is one.
  };

  Record parse_record(size_t offset) const;
  git::ObjectId parse_id(const Record& record) const;
  size_t find_lower_bound(std::string_view name) const;
  void sort_records();

  git::HashAlgorithm algorithm_;
  MappedFile file_;
  Bytes sorted_copy_;  // Used only if the file does not declare itself sorted.
  ByteView records_;   // Sorted by name, with no header line.
};

}  // namespace weir::client
