// The part of a tree that a workspace checks out, as in Git's cone mode.
// Paths are relative to the root, with no leading or trailing '/'; the root is "".

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace weir::git {

inline constexpr size_t kMaxProfileDirectories = 100000;

enum class Coverage : uint8_t {
  none,     // Nothing below the directory is included.
  partial,  // Its own files are included; each subdirectory has its own coverage.
  full,     // Everything below it is included.
};

// Returns a trimmed `line` of a user's profile without its comment, which is the whole line or
// starts with a '#' between blanks. As in "Level #2", one before a digit is part of a name. Throws
// invalid_input for another '#' after a blank, unless it is within double quotes.
std::string_view strip_profile_comment(std::string_view line);

// A set of directories. It includes everything below them, and the files directly inside each of
// their ancestors and the root. Thread-safe.
class SparseProfile {
 public:
  // Includes the whole tree.
  SparseProfile() = default;

  // An empty list includes only the files of the root. Leading and trailing '/' are dropped; "" and
  // "." are the root and so include everything. Throws invalid_input for a path with a ".." or an
  // empty component or a control character, and limit_exceeded past kMaxProfileDirectories.
  static SparseProfile from_directories(std::vector<std::string> directories);

  // Parses a user's file: one directory a line, with '/' or '\' as the separator or quoted as Git
  // prints it. Comments, a byte order mark, CRLF, blank lines and surrounding spaces make no
  // difference. Throws invalid_input, naming the line, also for a glob or a negation.
  static SparseProfile parse(std::string_view text);

  // Reads Git's info/sparse-checkout. Returns nullopt if the patterns are not in cone form.
  static std::optional<SparseProfile> parse_sparse_checkout(std::string_view text);
  // The content of info/sparse-checkout, which is also valid as a `sparse:oid` blob.
  std::string to_sparse_checkout() const;

  bool is_full() const { return directories_.size() == 1 && directories_.front().empty(); }
  // Canonical: sorted, and none is below another. The full profile is {""}.
  const std::vector<std::string>& get_directories() const { return directories_; }

  Coverage get_coverage(std::string_view directory) const;
  // For a file, a symbolic link or a gitlink.
  bool includes_file(std::string_view path) const;

  bool operator==(const SparseProfile&) const = default;

 private:
  bool is_in_listed_directory(std::string_view directory) const;

  std::vector<std::string> directories_ = {""};
};

}  // namespace weir::git
