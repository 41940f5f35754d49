#include "client/fetch/history_fetch.h"

#include <gtest/gtest.h>

#include "client/store/object_store.h"
#include "client/transfer/fake_node.h"
#include "git/commit.h"
#include "git/delta.h"
#include "git/hasher.h"
#include "git/tree.h"
#include "support/error_matchers.h"

namespace weir::client {
namespace {

constexpr git::HashAlgorithm kAlgorithm = git::HashAlgorithm::sha1;
constexpr std::string_view kPerson = "A <a@example.com> 1 +0000";

// Two commits in four slices: the commits; the root trees, of which the second is a delta; and each
// commit's subtree. Each slice is declared large enough to get a pack of its own.
class HistoryFetchTest : public testing::Test {
 protected:
  struct Slice {
    Bytes data;
    uint64_t object_count = 0;
  };

  HistoryFetchTest() {
    Bytes base_root;
    for (size_t version = 0; version < 2; ++version) {
      const git::ObjectId blob = git::hash_bytes(kAlgorithm, std::to_string(version));
      const git::ObjectId subtree = add_object(2 + version, git::ObjectType::tree,
                                               git::build_tree({{git::kModeFile, "file", blob}}));
      const Bytes root = git::build_tree(
          {{git::kModeGitlink, Bytes(100, 'a'), blob}, {git::kModeTree, "directory", subtree}});
      git::Commit commit{.tree = add_object(1, git::ObjectType::tree, root, base_root),
                         .author = kPerson,
                         .committer = kPerson};
      if (version > 0) {
        commit.parents.push_back(ids_[2]);
      }
      add_object(0, git::ObjectType::commit, git::build_commit(commit));
      base_root = root;
    }
  }

  git::ObjectId add_object(size_t slice_index, git::ObjectType type, ByteView content,
                           ByteView base = {}) {
    Slice& slice = slices_[slice_index];
    if (base.empty()) {
      git::append_object_entry(slice.data, type, content);
    } else {
      git::append_offset_delta_entry(slice.data, slice.data.size(),
                                     git::encode_delta(base, content, 1000).value());
    }
    ++slice.object_count;
    return ids_.emplace_back(git::hash_object(kAlgorithm, type, content));
  }

  // The plan leaves out `omitted_slice`. `before_slice` may throw in place of a slice.
  FakeNode::Answer make_answer(
      std::optional<size_t> omitted_slice = {},
      const std::function<void(size_t)>& before_slice = [](size_t) {}) const {
    return [=, this](std::string_view endpoint, ByteView, net::Response&) {
      if (endpoint != wire::kHistoryPlanEndpoint) {
        const size_t index = endpoint.back() - '0';
        before_slice(index);
        return slices_[index].data;
      }
      wire::HistoryPlan plan;
      for (size_t index = 0; index < slices_.size(); ++index) {
        if (index != omitted_slice) {
          plan.slices.push_back({std::to_string(index), slices_[index].object_count, kGibibyte});
        }
      }
      return plan.encode();
    };
  }

  HistoryFetchResult fetch(const FakeNode& node) {
    FetchContext context{Remote(node.get_url(), make_direct_options())};
    return download_reachable_objects(context, store_, {.wants = {ids_.back()}}, progress_);
  }

  // Leaves the packs of the first three slices finished.
  void interrupt_fetch() {
    const FakeNode interrupted(make_answer({}, [](size_t index) {
      if (index == 3) {
        throw Error(ErrorCode::permission_denied, "interrupted");
      }
    }));
    EXPECT_THAT([&] { fetch(interrupted); }, ThrowsError(ErrorCode::permission_denied));
    EXPECT_EQ(count_stored(), 0);
  }

  size_t count_stored() const {
    const ObjectStore reopened(store_.get_directory(), kAlgorithm);
    return std::ranges::count_if(ids_,
                                 [&](const auto& id) { return reopened.try_read(id).has_value(); });
  }

  std::array<Slice, 4> slices_;
  std::vector<git::ObjectId> ids_;
  TemporaryDirectory directory_;
  ObjectStore store_{directory_.get_path() / "objects", kAlgorithm};
  TransferProgress progress_;
};

TEST_F(HistoryFetchTest, ACloneStoresEveryObjectAndACommitGraph) {
  EXPECT_EQ(fetch(FakeNode(make_answer())).object_count, 6);
  EXPECT_EQ(count_stored(), 6);
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(store_.get_directory())) {
    names.push_back(entry.path().filename());
  }
  EXPECT_THAT(names, testing::UnorderedElementsAre("info", "pack"));
  EXPECT_TRUE(std::filesystem::exists(store_.get_directory() / "info" / "commit-graph"));
}

TEST_F(HistoryFetchTest, IncompleteHistoryNeverBecomesVisible) {
  for (size_t omitted = 0; omitted < slices_.size(); ++omitted) {
    EXPECT_THAT([&] { fetch(FakeNode(make_answer(omitted))); },
                ThrowsError(ErrorCode::corruption, "history is incomplete"));
    EXPECT_EQ(count_stored(), 0);
  }
}

TEST_F(HistoryFetchTest, AnIncompletePlanIsReplacedByAnotherNodes) {
  const FakeNode healthy(make_answer());
  fetch(FakeNode(make_answer(3), {healthy.get_origin()}));
  EXPECT_EQ(count_stored(), 6);
}

TEST_F(HistoryFetchTest, ASliceThatCompactionRemovedCausesANewPlan) {
  std::atomic<int> request_count = 0;
  fetch(FakeNode(make_answer({}, [&](size_t index) {
    if (index == 1 && ++request_count <= 20) {
      throw Error(ErrorCode::not_found, "the segment is gone");
    }
  })));
  EXPECT_EQ(count_stored(), 6);
}

TEST_F(HistoryFetchTest, AFinishedPackIsFetchedAgainIfItsFilesAreDamaged) {
  for (const bool is_truncated : {true, false}) {
    interrupt_fetch();
    for (const auto& entry :
         std::filesystem::recursive_directory_iterator(store_.get_directory())) {
      if (entry.path().filename() == "slice-ranges") {
        Bytes data = read_file(entry.path());
        data.back() = 1;  // The size of the slice.
        write_file(entry.path(), is_truncated ? "" : data);
      }
    }
    EXPECT_GT(fetch(FakeNode(make_answer())).byte_count, slices_[3].data.size());
    EXPECT_EQ(count_stored(), 6);
    std::filesystem::remove_all(store_.get_directory());
    store_.refresh();
  }
}

TEST_F(HistoryFetchTest, AnInterruptedFetchResumesFromItsFinishedPacks) {
  interrupt_fetch();
  EXPECT_EQ(fetch(FakeNode(make_answer())).byte_count, slices_[3].data.size());
  EXPECT_EQ(count_stored(), 6);
  EXPECT_TRUE(std::filesystem::exists(store_.get_directory() / "info" / "commit-graph"));
}

}  // namespace
}  // namespace weir::client
