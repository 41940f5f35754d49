#include <gmock/gmock.h>

#include <set>

#include "platform/random.h"
#include "server/native/checkout/checkout_planner.h"
#include "server/native/checkout/slice_key.h"
#include "server/native/record_cache.h"
#include "server/native/record_encoder.h"
#include "support/object_fixture.h"
#include "wire/protocol.h"
#include "wire/records.h"

namespace weir::server {
namespace {

constexpr replication::RepositoryId kRepository = 1;
constexpr uint64_t kCacheBytes = 64 * kMebibyte;
constexpr size_t kFilesPerModule = 50;
const std::vector<std::string> kNodeUrls = {"http://a", "http://b", "http://c"};

// Two areas of 12 modules. Each module is large enough to have its own affinity.
ObjectFixture::Files make_files() {
  ObjectFixture::Files files;
  for (size_t index = 0; index < 24 * kFilesPerModule; ++index) {
    const size_t module = index / kFilesPerModule;
    files[fmt::format("area{}/module{}/file{}", module % 2, module, index)] = std::to_string(index);
  }
  return files;
}

// Returns the node to which a client sends the request for each blob of the plan.
std::map<git::ObjectId, std::string> list_blob_owners(TreeDiffer& differ,
                                                      const wire::CheckoutRequest& request) {
  const wire::CheckoutPlan plan = plan_checkout(differ, request, kNodeUrls);
  std::map<git::ObjectId, std::string> owners;
  for (const wire::CheckoutSlice& slice : plan.slices) {
    const std::string owner = std::ranges::max(kNodeUrls, {}, [&](const std::string& url) {
      return wire::compute_affinity_score(url, slice.affinity);
    });
    for (const ChangedBlob& blob : SliceKey::decode(plan.algorithm, slice.key).list_blobs(differ)) {
      EXPECT_TRUE(owners.emplace(blob.id, owner).second);
    }
  }
  return owners;
}

TEST(CheckoutPlannerTest, PlansForDifferentProfilesSendABlobToTheSameNode) {
  ObjectFixture objects;
  const git::ObjectId tree = objects.add_tree(make_files());
  const storage::ObjectReader reader = objects.open_reader();
  DiffCache diffs(kCacheBytes);
  TreeDiffer differ(kRepository, reader, diffs);

  const auto all_owners = list_blob_owners(differ, {.target_tree = tree});
  const std::vector<std::string> cone = {"area0/module4", "area0/module10", "area1"};
  const auto cone_owners =
      list_blob_owners(differ, {.target_tree = tree, .cone_directories = cone});
  EXPECT_EQ(all_owners.size(), 24 * kFilesPerModule);
  EXPECT_EQ(cone_owners.size(), 14 * kFilesPerModule);
  std::set<std::string> used_urls;
  for (const auto& [id, owner] : cone_owners) {
    EXPECT_EQ(owner, all_owners.at(id));
    used_urls.insert(owner);
  }
  EXPECT_EQ(used_urls.size(), kNodeUrls.size());
}

std::multiset<Bytes> read_records(RecordCache& cache, const storage::ObjectReader& reader,
                                  std::span<const ChangedBlob> blobs) {
  Bytes message = wire::encode_records_header(reader.get_algorithm());
  MemorySink sink(message);
  cache.write_records(kRepository, reader, blobs, sink);
  std::multiset<Bytes> records;
  wire::RecordReader record_reader(message);
  while (const std::optional<wire::Record> record = record_reader.read_next()) {
    Bytes encoded;
    wire::append_record(encoded, *record);
    records.insert(std::move(encoded));
  }
  return records;
}

TEST(RecordCacheTest, CachedBatchesGiveTheRecordsOfEachRangeAndBase) {
  ObjectFixture objects;
  const Bytes text(1000, 'x');
  const git::ObjectId other_base = objects.add_blob(text);
  std::vector<ChangedBlob> blobs;
  for (size_t index = 0; index < 300; ++index) {
    // Every seventh record is too long to be joined.
    const Bytes content = index % 7 == 0 ? generate_random_bytes(8 * kKibibyte) : text;
    blobs.push_back({objects.add_blob(fmt::format("{}new{}", content, index)),
                     objects.add_blob(fmt::format("{}old{}", text, index))});
  }
  const storage::ObjectReader reader = objects.open_reader();
  Metrics metrics;
  RecordCache cache(kCacheBytes, metrics);

  for (const size_t begin : {0, 0, 5, 120, 120}) {
    blobs[begin + 50].base_id = other_base;
    const auto range = std::span(blobs).subspan(begin);
    std::multiset<Bytes> expected;
    for (const ChangedBlob& blob : range) {
      expected.insert(encode_record(reader, blob.id, blob.base_id));
    }
    EXPECT_TRUE(read_records(cache, reader, range) == expected) << "from blob " << begin;
  }
}

TEST(RecordCacheTest, AFailedDeltaSearchIsNotRepeatedAfterTheRecordIsEvicted) {
  ObjectFixture objects;
  const ChangedBlob blob{objects.add_blob(generate_random_bytes(kMebibyte)),
                         objects.add_blob(generate_random_bytes(kMebibyte))};
  const storage::ObjectReader reader = objects.open_reader();
  Metrics metrics;
  RecordCache cache(kMebibyte, metrics);

  const std::multiset<Bytes> first_records = read_records(cache, reader, {&blob, 1});
  EXPECT_TRUE(read_records(cache, reader, {&blob, 1}) == first_records);
  EXPECT_THAT(metrics.render_text(), testing::HasSubstr("\nweir_native_records_built_total 2\n"));
  EXPECT_THAT(metrics.render_text(), testing::HasSubstr("\nweir_native_failed_deltas_total 1\n"));
}

}  // namespace
}  // namespace weir::server
