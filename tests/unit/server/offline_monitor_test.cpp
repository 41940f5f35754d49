#include "server/sites/offline_monitor.h"

#include <gtest/gtest.h>

namespace weir::server {
namespace {

using namespace std::chrono_literals;

TEST(QuorumContact, ProvesNothingIfTheStateOrTheClockHasGoneBack) {
  proto::QuorumContact contact;
  EXPECT_EQ(find_contact_age(contact, 7, 1000), std::nullopt);

  contact.set_sequence(7);
  contact.set_own_unix_time(1000);
  EXPECT_EQ(find_contact_age(contact, 7, 1060), 61s);
  EXPECT_EQ(find_contact_age(contact, 6, 1060), std::nullopt);
  EXPECT_EQ(find_contact_age(contact, 7, 999), std::nullopt);
}

}  // namespace
}  // namespace weir::server
