#include "server/native/record_cache.h"

#include <gmock/gmock.h>

#include "platform/random.h"
#include "server/native/record_encoder.h"
#include "support/object_fixture.h"

namespace weir::server {
namespace {

constexpr replication::RepositoryId kRepository = 1;

TEST(RecordCacheTest, EachBaseOfABlobHasItsOwnRecord) {
  ObjectFixture objects;
  const Bytes text = generate_random_bytes(1000);
  const git::ObjectId id = objects.add_blob(text + "new");
  const std::array bases = {objects.add_blob(text + "first"), objects.add_blob("second" + text)};
  const storage::ObjectReader reader = objects.open_reader();
  Metrics metrics;
  RecordCache cache(kMebibyte, metrics);

  for (const size_t index : {0, 1, 0, 1}) {
    EXPECT_EQ(*cache.get_record(kRepository, reader, {id, bases[index]}),
              encode_record(reader, id, bases[index]));
  }
  EXPECT_THAT(metrics.render_text(), testing::HasSubstr("\nweir_native_records_built_total 2\n"));
}

TEST(RecordCacheTest, AFailedDeltaSearchIsNotRepeatedAfterTheRecordIsEvicted) {
  ObjectFixture objects;
  const ChangedBlob blob{objects.add_blob(generate_random_bytes(kMebibyte)),
                         objects.add_blob(generate_random_bytes(kMebibyte))};
  const storage::ObjectReader reader = objects.open_reader();
  Metrics metrics;
  RecordCache cache(kMebibyte, metrics);

  const Bytes first_record = *cache.get_record(kRepository, reader, blob);
  EXPECT_TRUE(*cache.get_record(kRepository, reader, blob) == first_record);
  EXPECT_THAT(metrics.render_text(), testing::HasSubstr("\nweir_native_records_built_total 2\n"));
  EXPECT_THAT(metrics.render_text(), testing::HasSubstr("\nweir_native_failed_deltas_total 1\n"));
}

}  // namespace
}  // namespace weir::server
