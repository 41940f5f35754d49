#include "replication/model/cluster_image.h"

#include <gmock/gmock.h>

#include "replication/model/repositories.h"

namespace weir::replication {
namespace {

RepositoryId create_repository(State& state, const std::string& name) {
  CreateRepository{.name = name}.apply(state);
  return find_repository(state, name).value().id;
}

void disable_user(State& state, const std::string& identity) {
  ChangeUser command;
  command.change.set_identity(identity);
  command.apply(state);
}

TEST(ClusterImage, PassesGrantsByNameAndWidensNoToken) {
  State source;
  const RepositoryId game_id = create_repository(source, "game");
  const RepositoryId tools_id = create_repository(source, "tools");
  CreateToken{{.id = "game", .identity = "ada", .grants = {{game_id, Scope::write}}}}.apply(source);
  CreateToken{{.id = "tools", .identity = "ada", .grants = {{tools_id, Scope::read}}}}.apply(
      source);
  State target;
  const RepositoryId other_id = create_repository(target, "other");
  const RepositoryId new_game_id = create_repository(target, "game");

  const RestoredCounts counts = RestoreClusterImage{make_cluster_image(source)}.apply(target);

  EXPECT_EQ(counts.token_count, 1);
  EXPECT_EQ(counts.skipped_count, 1);
  EXPECT_FALSE(find_token(target, "tools"));
  const Token token = find_token(target, "game").value();
  EXPECT_TRUE(has_scope(target, token, new_game_id, Scope::write));
  EXPECT_FALSE(has_scope(target, token, other_id, Scope::read));
}

TEST(ClusterImage, NamesTheRepositoriesOfDroppedGrants) {
  State source;
  const RepositoryId game_id = create_repository(source, "game");
  const RepositoryId tools_id = create_repository(source, "tools");
  create_repository(source, "unused");
  CreateToken{{.id = "both",
               .identity = "ada",
               .grants = {{game_id, Scope::read}, {tools_id, Scope::read}}}}
      .apply(source);
  State target;
  create_repository(target, "game");

  const RestoredCounts counts = RestoreClusterImage{make_cluster_image(source)}.apply(target);

  EXPECT_EQ(counts.absent_repository_names, std::vector<std::string>{"tools"});
}

TEST(ClusterImage, ChangesNoRecordThatExists) {
  State source;
  disable_user(source, "ops");
  disable_user(source, "former");
  CreateToken{{.id = "old", .identity = "ada"}}.apply(source);
  State target;
  CreateToken{{.id = "new", .identity = "ops"}}.apply(target);
  disable_user(target, "ada");

  const RestoredCounts counts = RestoreClusterImage{make_cluster_image(source)}.apply(target);

  EXPECT_EQ(counts.skipped_count, 2);
  EXPECT_TRUE(find_user(target, "former").value().is_disabled());
  EXPECT_FALSE(find_user(target, "ops"));
  EXPECT_FALSE(find_token(target, "old"));
}

}  // namespace
}  // namespace weir::replication
