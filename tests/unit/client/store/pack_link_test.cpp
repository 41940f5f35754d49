// Another process may replace a file of the host store between its verification and its link.

#include "client/host_store/stored_packs.h"
#include "client/store/pack_writer.h"
#include "client/store/scratch_repository.h"
#include "platform/file_system.h"

namespace weir::client {
namespace {

constexpr git::HashAlgorithm kAlgorithm = git::HashAlgorithm::sha1;
constexpr std::string_view kContent = "content";

class PackLinkTest : public testing::TestWithParam<const char*> {
 protected:
  PackLinkTest() {
    PackWriter writer(source_objects, {.is_promisor = true});
    writer.append_object(blob_id, git::ObjectType::blob, kContent);
    pack.emplace(writer.commit().value(), kAlgorithm);
  }

  Path get_file_path() const { return Path(pack->get_path()).replace_extension(GetParam()); }

  void expect_refused_link() const {
    EXPECT_FALSE(try_link_pack(*pack, objects));
    EXPECT_THAT(list_directory(objects.get_directory() / "pack"), testing::IsEmpty());
  }

  const git::ObjectId blob_id = git::hash_object(kAlgorithm, git::ObjectType::blob, kContent);
  ScratchRepository source;
  ScratchRepository destination;
  ObjectStore source_objects{source.directory.get_objects_directory(), kAlgorithm};
  ObjectStore objects{destination.directory.get_objects_directory(), kAlgorithm};
  std::optional<Pack> pack;
};

TEST_P(PackLinkTest, LinksAnEqualReplacement) {
  write_file_atomically(get_file_path(), read_file(get_file_path()));
  ASSERT_TRUE(try_link_pack(*pack, objects));
  EXPECT_EQ(std::filesystem::hard_link_count(get_file_path()), 2);
  EXPECT_EQ(objects.read(blob_id, git::ObjectType::blob), kContent);
  EXPECT_TRUE(objects.get_packs().front()->is_promisor());
}

TEST_P(PackLinkTest, RefusesADamagedReplacement) {
  Bytes content = read_file(get_file_path());
  content[content.size() / 3] ^= 1;
  write_file_atomically(get_file_path(), content);
  expect_refused_link();
}

TEST_P(PackLinkTest, RefusesAnEvictedFile) {
  remove_file(get_file_path());
  expect_refused_link();
}

INSTANTIATE_TEST_SUITE_P(Files, PackLinkTest, testing::Values(".pack", ".idx"));

}  // namespace
}  // namespace weir::client
