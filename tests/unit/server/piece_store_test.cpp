#include "server/bundles/piece_store.h"

#include <gmock/gmock.h>

namespace weir::server {
namespace {

constexpr uint64_t kPieceBytes = 300 * kKibibyte;
constexpr uint64_t kCapacityBytes = kMebibyte;  // Three pieces.

class PieceStoreTest : public testing::Test {
 protected:
  PieceStoreTest() { restart_store(); }

  void restart_store() { store_.emplace(directory_.get_path(), kCapacityBytes, disk_, metrics_); }

  static Bytes make_piece(char key) { return Bytes(kPieceBytes, key); }

  void add_pieces(std::string_view keys, replication::RepositoryId repository = 1) {
    for (const char key : keys) {
      store_->add_piece(repository, {&key, 1}, PieceContent(make_piece(key)));
    }
  }

  // Returns those of `keys` whose pieces are stored, and checks their bytes.
  std::string find_pieces(std::string_view keys, replication::RepositoryId repository = 1) {
    std::string found;
    for (const char key : keys) {
      if (const std::optional<PieceContent> content = store_->find_piece(repository, {&key, 1})) {
        Bytes bytes;
        MemorySink sink(bytes);
        content->write_to(sink);
        EXPECT_TRUE(bytes == make_piece(key));
        EXPECT_EQ(content->get_checksum(), PieceContent(bytes).get_checksum());
        found += key;
      }
    }
    return found;
  }

  std::vector<Path> list_files() const {
    return {std::filesystem::directory_iterator(directory_.get_path()), {}};
  }

  TemporaryDirectory directory_;
  Metrics metrics_;
  uint64_t available_bytes_ = kGibibyte;
  DiskSpace disk_{[this] { return std::filesystem::space_info{.available = available_bytes_}; }, 0};
  std::optional<PieceStore> store_;
};

TEST_F(PieceStoreTest, EvictsTheLeastRecentlyUsedPieceAndSurvivesARestart) {
  add_pieces("abc");
  EXPECT_EQ(find_pieces("a"), "a");
  add_pieces("d");
  write_file(directory_.get_path() / "0-unknown", "x");
  restart_store();
  EXPECT_EQ(find_pieces("abcd"), "acd");
  EXPECT_TRUE(store_->has_piece(1, "a"));
  EXPECT_FALSE(store_->has_piece(1, "b"));
  EXPECT_EQ(list_files().size(), 3);
}

TEST_F(PieceStoreTest, RepositoriesShareNoPiece) {
  add_pieces("ab", 1);
  add_pieces("c", 2);
  EXPECT_EQ(find_pieces("abc", 2), "c");
  store_->remove_pieces(1, [](ByteView key) { return key != "b"; });
  EXPECT_EQ(find_pieces("abc", 1), "b");
  store_->remove_piece(1, "b");
  EXPECT_THAT(store_->list_repositories(), testing::ElementsAre(2));
  EXPECT_EQ(list_files().size(), 1);
}

TEST_F(PieceStoreTest, ADamagedFileIsAMissAndIsRemoved) {
  const std::vector<std::function<void(Bytes&)>> damages = {
      [](Bytes& file) { file.front() ^= 1; }, [](Bytes& file) { file[kPieceBytes - 1] ^= 1; },
      [](Bytes& file) { file[kPieceBytes + 1] ^= 1; }, [](Bytes& file) { file.pop_back(); },
      [](Bytes& file) { file.clear(); }};
  for (const auto& damage : damages) {
    add_pieces("a");
    const Path path = list_files().at(0);
    Bytes file = read_file(path);
    damage(file);
    write_file(path, file);
    EXPECT_EQ(find_pieces("a"), "");
    EXPECT_EQ(store_->get_used_bytes(), 0);
    EXPECT_TRUE(list_files().empty());
  }
}

TEST_F(PieceStoreTest, AnEvictedPieceStaysReadableForItsResponse) {
  add_pieces("a");
  const std::optional<PieceContent> content = store_->find_piece(1, "a");
  add_pieces("bcd");
  ASSERT_EQ(find_pieces("a"), "");
  Bytes bytes;
  MemorySink sink(bytes);
  content.value().write_to(sink);
  EXPECT_TRUE(bytes == make_piece('a'));
}

TEST_F(PieceStoreTest, GivesItsSpaceBackToADiskThatFillsUp) {
  add_pieces("abc");
  available_bytes_ = 0;
  store_->enforce_limit();
  EXPECT_EQ(find_pieces("abc"), "c");
  store_->enforce_limit();
  add_pieces("d");
  EXPECT_TRUE(list_files().empty());
}

TEST_F(PieceStoreTest, WorksAgainAfterItsDirectoryIsRemoved) {
  add_pieces("a");
  std::filesystem::remove_all(directory_.get_path());
  add_pieces("b");
  EXPECT_EQ(find_pieces("ab"), "b");
}

}  // namespace
}  // namespace weir::server
