#include <gtest/gtest.h>

#include "replication/state/state_store.h"

namespace weir::replication {
namespace {

State make_state(Sequence sequence) {
  State state;
  state.set_position({sequence, 1});
  return state;
}

TEST(StateStore, LeavesADatabaseAloneThatIsCopiedInBeforeTheFirstSave) {
  for (const bool has_old_state : {false, true}) {
    const TemporaryDirectory directory;
    const Path image = directory.get_path() / "image";
    const Path target = directory.get_path() / "state";
    StateStore(image).save(make_state(9));
    StateStore(image).load();  // Writes a table file.
    if (has_old_state) {
      StateStore(target).save(make_state(2));
    }
    {
      StateStore store(target);
      store.load();
      EXPECT_FALSE(store.has_foreign_files());
      std::filesystem::remove_all(target);
      std::filesystem::copy(image, target);
      write_file(target / "copy-in-progress", "");

      EXPECT_TRUE(store.has_foreign_files());
      EXPECT_THROW(store.save(make_state(3)), Error);
    }
    EXPECT_EQ(StateStore(target).load().get_position().sequence, 9);
  }
}

}  // namespace
}  // namespace weir::replication
