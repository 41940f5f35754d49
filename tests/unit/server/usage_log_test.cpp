#include "server/metrics/usage_log.h"

#include <gmock/gmock.h>

namespace weir::server {
namespace {

using std::chrono::minutes;
using testing::ElementsAre;

TEST(UsageLogTest, RanksTheBytesOfTheLastMinutesOnly) {
  const Clock::time_point start(minutes(100));
  UsageLog log;
  log.record_sent_bytes("ci", 5, start);
  log.record_sent_bytes("ci", 3, start + minutes(1));
  log.record_sent_bytes("ada", 7, start + minutes(9));
  log.record_sent_bytes("bob", 1, start + minutes(9));
  EXPECT_THAT(log.list_top_identities(2, start + minutes(9)),
              ElementsAre(IdentityUsage{"ci", 8}, IdentityUsage{"ada", 7}));

  log.record_sent_bytes("bob", 1, start + minutes(10));
  EXPECT_THAT(
      log.list_top_identities(9, start + minutes(10)),
      ElementsAre(IdentityUsage{"ada", 7}, IdentityUsage{"ci", 3}, IdentityUsage{"bob", 2}));
  EXPECT_THAT(log.list_top_identities(9, start + minutes(20)), ElementsAre());
}

}  // namespace
}  // namespace weir::server
