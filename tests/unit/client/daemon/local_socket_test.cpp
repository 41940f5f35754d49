#include "client/daemon/local_socket.h"

#include <gtest/gtest.h>

#include <latch>

#include "platform/random.h"
#include "platform/threads.h"
#include "support/error_matchers.h"

namespace weir::client {
namespace {

class LocalSocketTest : public ::testing::Test {
 protected:
  LocalSocketTest() { create_directories_durably(path_.parent_path()); }

  const TemporaryDirectory directory_;
  // Longer than a socket address.
  const Path path_ = directory_.get_path() / std::string(200, 'd') / "socket";
};

TEST_F(LocalSocketTest, CarriesBodiesAndErrors) {
  EXPECT_EQ(try_call(path_, "echo"), std::nullopt);
  LocalServer server(path_);
  server.add_handler("echo", [](ByteView body, const std::stop_token&) { return Bytes(body); });
  server.add_handler("fail", [](ByteView, const std::stop_token&) -> Bytes {
    throw Error(ErrorCode::expired, "the cause");
  });
  server.start();
  const Bytes body = generate_random_bytes(3 * kMebibyte);
  EXPECT_EQ(try_call(path_, "echo", body), body);
  EXPECT_EQ(try_call(path_, "echo"), "");
  EXPECT_THAT([&] { try_call(path_, "fail"); }, ThrowsError(ErrorCode::expired, "the cause"));
  EXPECT_THAT([&] { try_call(path_, "new"); }, ThrowsError(ErrorCode::conflict, "daemon stop"));
  server.stop();
  EXPECT_EQ(try_call(path_, "echo"), std::nullopt);
}

TEST_F(LocalSocketTest, RunsBlockingCallsConcurrently) {
  constexpr size_t kCallCount = 16;
  std::latch all_running(kCallCount);
  LocalServer server(path_);
  server.add_handler("wait", [&](ByteView body, const std::stop_token&) {
    all_running.arrive_and_wait();
    return Bytes(body);
  });
  server.start();
  run_on_threads(kCallCount, kCallCount, [&](size_t index) {
    EXPECT_EQ(try_call(path_, "wait", std::to_string(index)), std::to_string(index));
  });
  server.stop();
  EXPECT_EQ(server.get_call_count_if_idle(), kCallCount);
}

}  // namespace
}  // namespace weir::client
