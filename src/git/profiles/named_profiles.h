// Named profiles, which are versioned in the repository as .weir/profiles/NAME.

#pragma once

#include "git/object.h"
#include "git/sparse_profile.h"

namespace weir::git {

inline constexpr std::string_view kProfileDirectory = ".weir/profiles";
inline constexpr size_t kMaxIncludedProfiles = 1000;
inline constexpr uint64_t kMaxProfileBytes = 16 * kMebibyte;

// The content of a profile or a sparse file: named profiles and directories, whose union is checked
// out. The default value selects the whole tree.
struct Selection {
  std::vector<std::string> profile_names;
  SparseProfile directories;
  bool allows_no_directory = false;  // The user asked for only the files of the root.

  // Selects only the files of the root directory.
  static Selection create_empty() { return {{}, SparseProfile::from_directories({})}; }

  // Parses one directory, "%include NAME" or "%root-files" a line, in UTF-8 or in UTF-16 with a
  // byte order mark. Throws invalid_input with `file_name` and the line number.
  static Selection parse(ByteView content, std::string_view file_name);

  void add(const Selection& other);

  bool operator==(const Selection&) const = default;
};

// The profiles of one root tree. `objects` must outlive it.
class ProfileReader {
 public:
  ProfileReader(const ObjectSource& objects, const ObjectId& tree)
      : objects_(objects), tree_(tree) {}

  // Sorted. The name of a profile in a subdirectory contains '/'.
  std::vector<std::string> list_names() const;

  // Throws not_found, with the names that exist, or invalid_input.
  Selection read_profile(const std::string& name) const;

  // Returns the union of the directories of `selection` and of the profiles that it includes, at
  // any depth. Profiles may include each other in a cycle. Throws as read_profile() does.
  SparseProfile resolve(const Selection& selection) const;

 protected:
  const ObjectSource& objects_;
  const ObjectId tree_;
};

}  // namespace weir::git
