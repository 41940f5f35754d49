// Named profiles, which are versioned in the repository as .weir/profiles/NAME.

#pragma once

#include "client/transport/progress.h"
#include "client/workspace/sparse/selection.h"
#include "git/object.h"

namespace weir::client {

inline constexpr std::string_view kProfileDirectory = ".weir/profiles";
inline constexpr size_t kMaxIncludedProfiles = 1000;
inline constexpr uint64_t kMaxProfileBytes = 16 * kMebibyte;

// The profiles of one root tree. `objects` must outlive it.
class ProfileCatalog {
 public:
  ProfileCatalog(const git::ObjectSource& objects, const git::ObjectId& tree)
      : objects_(objects), tree_(tree) {}

  // Sorted. The name of a profile in a subdirectory contains '/'.
  std::vector<std::string> list_names() const;

  // Throws not_found, with the names that exist, or invalid_input.
  Selection read_profile(const std::string& name) const;

  // Returns the union of the directories of `selection` and of the profiles that it includes, at
  // any depth. Profiles may include each other in a cycle. Throws as read_profile() does.
  git::SparseProfile resolve(const Selection& selection) const;

  // Returns the cone of a sync from `state` to this tree. If a profile is absent or invalid, that
  // is the present one, and `progress` gets a warning unless it is null.
  git::SparseProfile resolve_or_keep(const SparseState& state, Progress* progress = nullptr) const;

  // Describes each directory of `cone` that the tree lacks, with a similar name if there is one.
  std::vector<std::string> describe_missing_directories(const git::SparseProfile& cone) const;
  void warn_of_missing_directories(const git::SparseProfile& cone, Progress& progress) const;

 private:
  const git::ObjectSource& objects_;
  const git::ObjectId tree_;
};

}  // namespace weir::client
