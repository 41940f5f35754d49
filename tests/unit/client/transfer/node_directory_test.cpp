#include "client/transport/node_directory.h"

#include <gmock/gmock.h>

#include "client/transfer/fake_node.h"

namespace weir::client {
namespace {

constexpr wire::HistoryIdentity kOriginal{.id = 1, .first_id = 1};
constexpr wire::HistoryIdentity kRecovered{.id = 3, .first_id = 1, .recovery_count = 1};
constexpr wire::HistoryIdentity kUnrelated{.id = 5, .first_id = 7, .recovery_count = 2};
constexpr NodeIndex kEntryNode = 0;
constexpr NodeIndex kOtherNode = 1;

class NodeHistoryTest : public testing::Test {
 protected:
  NodeDirectory open_directory() const { return {entry_.get_url(), {.node_file = path_}}; }
  RememberedNodes read_nodes() const { return read_node_file(path_, entry_.get_origin()); }
  void write_nodes(std::optional<wire::HistoryIdentity> history) const {
    write_node_file(path_, entry_.get_origin(),
                    {.urls = {other_.get_origin()}, .history = history});
  }
  // Receives the list of `node`, which names only the other node.
  void refresh_list(NodeDirectory& directory, NodeIndex node,
                    const wire::HistoryIdentity& history) const {
    directory.refresh([&] {
      directory.accept_response(node, ResponseKind::node_list, history);
      return std::vector{other_.get_origin()};
    });
  }

  const FakeNode entry_{nullptr};
  const FakeNode other_{nullptr};
  const TemporaryDirectory temporary_;
  const Path path_ = temporary_.get_path() / "nodes";
};

TEST_F(NodeHistoryTest, AnotherNodeChangesTheHistoryOnlyToARecoveryOfIt) {
  write_nodes(kOriginal);
  NodeDirectory directory = open_directory();
  EXPECT_FALSE(directory.accept_response(kOtherNode, ResponseKind::refs, kUnrelated));
  EXPECT_TRUE(directory.accept_response(kOtherNode, ResponseKind::refs, kRecovered));
  EXPECT_FALSE(open_directory().accept_response(kOtherNode, ResponseKind::refs, kOriginal));
}

TEST_F(NodeHistoryTest, TheEntryNodeUndoesARecoveryOnlyByServingRefs) {
  write_nodes(kRecovered);
  NodeDirectory directory = open_directory();
  refresh_list(directory, kEntryNode, kOriginal);
  EXPECT_EQ(read_nodes().history, kRecovered);
  EXPECT_TRUE(directory.accept_response(kEntryNode, ResponseKind::refs, kOriginal));
  EXPECT_EQ(read_nodes().history, kOriginal);
}

TEST_F(NodeHistoryTest, AnOlderProcessDoesNotRestoreAReplacedList) {
  write_nodes(kOriginal);
  NodeDirectory older = open_directory();
  open_directory().accept_response(kEntryNode, ResponseKind::other, kUnrelated);
  refresh_list(older, kOtherNode, kOriginal);
  EXPECT_EQ(read_nodes().history, kUnrelated);
  EXPECT_THAT(read_nodes().urls, testing::ElementsAre(entry_.get_origin()));
}

TEST_F(NodeHistoryTest, TheEntryNodeReplacesAListWithoutAHistory) {
  write_nodes(std::nullopt);
  EXPECT_TRUE(open_directory().accept_response(kEntryNode, ResponseKind::refs, kUnrelated));
  EXPECT_THAT(read_nodes().urls, testing::ElementsAre(entry_.get_origin()));
}

}  // namespace
}  // namespace weir::client
