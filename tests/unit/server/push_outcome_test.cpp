#include "server/push/push_outcome.h"

#include <gmock/gmock.h>

namespace weir::server {
namespace {

bool is_refused_after_failure(PushOutcome outcome) {
  const Error reported = outcome.record_failure(Error(ErrorCode::invalid_input, "the cause"));
  EXPECT_THAT(reported.what(), testing::HasSubstr("the cause"));
  EXPECT_EQ(reported.get_code(),
            outcome.is_unknown() ? ErrorCode::unavailable : ErrorCode::invalid_input);
  EXPECT_EQ(outcome.may_have_effect(), outcome.is_unknown());
  return !outcome.is_unknown();
}

TEST(PushOutcome, RefusesTheOnlyCopyUntilATransactionIsUnanswered) {
  PushOutcome outcome;
  EXPECT_FALSE(outcome.may_have_effect());
  EXPECT_TRUE(is_refused_after_failure(outcome));
  outcome.record_objects();
  EXPECT_TRUE(outcome.may_have_effect());
  EXPECT_TRUE(is_refused_after_failure(outcome));
  outcome.record_uncertainty();
  outcome.record_finalization();
  EXPECT_FALSE(is_refused_after_failure(outcome));
}

TEST(PushOutcome, RefusesARepetitionOnlyAfterItsFinalization) {
  PushOutcome outcome(/*is_repeated=*/true);
  EXPECT_TRUE(outcome.may_have_effect());
  outcome.record_objects();
  EXPECT_FALSE(is_refused_after_failure(outcome));
  outcome.record_finalization();
  EXPECT_TRUE(is_refused_after_failure(outcome));
}

TEST(PushOutcome, NeverRefusesAPushThatHasChangedARef) {
  PushOutcome outcome;
  outcome.record_result(/*has_changed_ref=*/true);
  EXPECT_FALSE(is_refused_after_failure(outcome));
}

}  // namespace
}  // namespace weir::server
