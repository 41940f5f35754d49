// The records of a backup that belong to no repository.

#pragma once

#include "replication/model/groups.h"
#include "replication/model/sites.h"
#include "replication/model/users.h"

namespace weir::replication {

struct GroupImage {
  proto::Group group;
  std::vector<std::string> members;

  static auto get_fields(auto& self) { return std::tie(self.group, self.members); }
};

struct RepositoryName {
  RepositoryId id = 0;
  std::string name;

  static auto get_fields(auto& self) { return std::tie(self.id, self.name); }
};

struct ClusterImage {
  std::vector<RepositoryName> repositories;  // For the ids in the grants.
  std::vector<GroupImage> groups;
  std::vector<proto::Site> sites;
  std::vector<proto::User> users;
  std::vector<Token> tokens;  // Without those from a sign-in, which users can get again.

  static auto get_fields(auto& self) {
    return std::tie(self.repositories, self.groups, self.sites, self.users, self.tokens);
  }
};

ClusterImage make_cluster_image(const State& state);

struct RestoredCounts {
  uint64_t group_count = 0;
  uint64_t site_count = 0;
  uint64_t user_count = 0;
  uint64_t token_count = 0;
  uint64_t skipped_count = 0;
  // The repositories that do not exist, and on which an added record had a grant.
  std::vector<std::string> absent_repository_names;

  static auto get_fields(auto& self) {
    return std::tie(self.group_count, self.site_count, self.user_count, self.token_count,
                    self.skipped_count, self.absent_repository_names);
  }
};

// Adds the records of `image`, and changes none that exists: it skips a record that conflicts with
// one. A grant passes to the repository that has the same name now, or else is dropped.
struct RestoreClusterImage {
  static constexpr std::string_view kName = "restore_cluster_image";
  static constexpr FormatLevel kFormatLevel = 6;

  ClusterImage image;

  RestoredCounts apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.image); }
};

}  // namespace weir::replication
