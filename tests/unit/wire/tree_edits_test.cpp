#include "wire/tree_edits.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "git/hasher.h"
#include "git/tree.h"
#include "util/error.h"

namespace weir::wire {
namespace {

using Trees = std::map<git::ObjectId, Bytes>;

class TreeEditsTest : public testing::TestWithParam<git::HashAlgorithm> {
 protected:
  git::ObjectId make_blob_id(uint64_t number) const {
    return git::hash_object(GetParam(), git::ObjectType::blob, std::to_string(number));
  }

  git::ObjectId add_tree(const Bytes& content) {
    const git::ObjectId id = git::hash_object(GetParam(), git::ObjectType::tree, content);
    trees_[id] = content;
    return id;
  }

  // Few names and ids, so that two draws have equal, changed, added and removed entries.
  git::ObjectId draw_tree(std::mt19937& random, int depth) {
    constexpr std::array kModes = {git::kModeFile, git::kModeExecutable, git::kModeGitlink,
                                   git::kModeTree, git::kModeTree};
    std::vector<git::TreeEntry> entries;
    for (const std::string_view name : {"a", "a.b", "a0", "b", "c"}) {
      const uint32_t mode = kModes.at(random() % (depth > 0 ? kModes.size() : 3));
      if (random() % 4 != 0) {
        entries.push_back(
            {mode, name,
             mode == git::kModeTree ? draw_tree(random, depth - 1) : make_blob_id(random() % 2)});
      }
    }
    return add_tree(git::build_tree(entries));
  }

  std::shared_ptr<const Bytes> read_tree(const git::ObjectId& id) const {
    if (!trees_.contains(id)) {
      throw Error(ErrorCode::invalid_input, "tree {} is missing", id);
    }
    return std::make_shared<const Bytes>(trees_.at(id));
  }

  void append_edits(Bytes& message, const git::ObjectId& base_id, const git::ObjectId& id,
                    bool nests_subtrees) const {
    const auto read_content = [&](const git::ObjectId& tree) {
      return tree.is_zero() || tree == git::get_empty_tree_id(GetParam()) ? Bytes()
                                                                          : *read_tree(tree);
    };
    const TreeEdits edits = compute_tree_edits(GetParam(), read_content(base_id), read_content(id));
    if (!nests_subtrees) {
      message += edits.bytes;
      return;
    }
    append_nested_edits(message, edits, [&](size_t index) {
      append_edits(message, edits.subtrees[index].base_id, edits.subtrees[index].id, true);
    });
  }

  Bytes encode_edits(const git::ObjectId& base_id, const git::ObjectId& id,
                     bool nests_subtrees = true) const {
    Bytes message = encode_tree_edits_header(GetParam());
    message += encode_tree_ids(base_id, id);
    append_edits(message, base_id, id, nests_subtrees);
    return message;
  }

  Trees apply_edits(ByteView message) const {
    Trees result;
    apply_tree_edits(message, GetParam(), std::bind_front(&TreeEditsTest::read_tree, this),
                     [&](const EditedTree& tree) { result[tree.id] = tree.content; });
    return result;
  }

  Trees trees_;
};

TEST_P(TreeEditsTest, RebuildsRandomTrees) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const git::ObjectId base_id = seed % 10 == 0 ? git::ObjectId(GetParam()) : draw_tree(random, 3);
    const git::ObjectId id = draw_tree(random, 3);
    const Trees result = apply_edits(encode_edits(base_id, id));
    EXPECT_TRUE(result.contains(id));
    EXPECT_TRUE(std::ranges::includes(trees_, result));
    EXPECT_EQ(apply_edits(encode_edits(base_id, id, false)), (Trees{{id, trees_.at(id)}}));
  }
}

TEST_P(TreeEditsTest, KeepsUnsortedEntriesAndPaddedModes) {
  const auto make_entry = [&](std::string_view text, const git::ObjectId& id) {
    return Bytes(text) + '\0' + Bytes(id.get_bytes());
  };
  const git::ObjectId subtree = add_tree(make_entry("100664 file", make_blob_id(1)));
  const git::ObjectId base_id =
      add_tree(make_entry("40000 a", subtree) + make_entry("100644 b", make_blob_id(1)));
  const git::ObjectId id =
      add_tree(make_entry("100664 b", make_blob_id(1)) + make_entry("040000 a", subtree));
  EXPECT_EQ(apply_edits(encode_edits(base_id, id)).at(id), trees_.at(id));
}

TEST_P(TreeEditsTest, AChangedFileCostsItsIdAndOneByteAndADirectoryTwoBytes) {
  constexpr size_t kDirectoryCount = 100;
  const auto add_root = [&](uint64_t version) {
    Bytes content;
    for (size_t index = 0; index < kDirectoryCount; ++index) {
      const git::ObjectId subtree =
          add_tree(git::build_tree({{git::kModeFile, "constant", make_blob_id(index)},
                                    {git::kModeFile, "edited", make_blob_id(version)}}));
      git::append_tree_entry(content, {git::kModeTree, fmt::format("{:03}", index), subtree});
    }
    return add_tree(content);
  };
  const size_t id_size = git::get_hash_size(GetParam());
  const size_t root_size = encode_tree_edits_header(GetParam()).size() + 2 * id_size + 1;
  EXPECT_EQ(encode_edits(add_root(1), add_root(2)).size(),
            root_size + kDirectoryCount * (id_size + 1 + 2));
}

TEST_P(TreeEditsTest, ADamagedMessageGivesNoWrongTree) {
  std::mt19937 random(1);
  const git::ObjectId base_id = draw_tree(random, 2);
  const Bytes message = encode_edits(base_id, draw_tree(random, 2));
  for (size_t bit = 0; bit < 8 * message.size(); ++bit) {
    Bytes damaged = message;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    try {
      EXPECT_TRUE(std::ranges::includes(trees_, apply_edits(damaged))) << bit;
    } catch (const Error& error) {
      EXPECT_NE(error.get_code(), ErrorCode::internal);
    }
  }
  EXPECT_THROW(apply_edits(ByteView(message).substr(0, message.size() - 1)), Error);
}

TEST_P(TreeEditsTest, NestingIsBounded) {
  Bytes message = encode_tree_edits_header(GetParam());
  message.append(2 * git::get_hash_size(GetParam()), '\0');
  for (size_t depth = 0; depth < 1000 * git::kMaxTreeDepth; ++depth) {
    message.append("\5\0", 2);
  }
  EXPECT_THROW(apply_edits(message), Error);
}

INSTANTIATE_TEST_SUITE_P(Algorithms, TreeEditsTest,
                         testing::Values(git::HashAlgorithm::sha1, git::HashAlgorithm::sha256));

}  // namespace
}  // namespace weir::wire
