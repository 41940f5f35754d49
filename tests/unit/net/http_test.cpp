#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "net/delayed_response.h"
#include "net/http_client.h"
#include "net/server/http_server.h"
#include "platform/random.h"
#include "platform/threads.h"
#include "support/error_matchers.h"

namespace weir::net {
namespace {

class HttpTest : public testing::Test {
 protected:
  void start_server(Handler handler) {
    server_.emplace(HttpServerOptions{.address = {"127.0.0.1", 0}}, std::move(handler));
  }

  std::string get_url(std::string_view target = "/") const {
    return fmt::format("http://127.0.0.1:{}{}", server_->get_port(), target);
  }

  std::optional<HttpServer> server_;
  HttpClient client_;
};

void echo_body(Request& request, Response& response) {
  const Bytes body = request.read_body(64 * kMebibyte);
  response.start_stream(kBinaryContentType).write(body);
}

TEST_F(HttpTest, DecodesQueryAndReusesConnection) {
  start_server([](Request& request, Response& response) {
    response.send(kTextContentType, request.path + " " + request.get_parameter("name"));
  });
  for (int repetition = 0; repetition < 3; ++repetition) {
    EXPECT_EQ(client_.send({.url = get_url("/a?name=" + encode_url_component("x&y+ é"))}).body,
              "/a x&y+ é");
  }
  EXPECT_EQ(server_->get_statistics().connection_count, 1);
}

TEST_F(HttpTest, CarriesSizedAndChunkedBodies) {
  start_server(echo_body);
  for (const size_t size : {size_t{0}, size_t{1}, size_t{4096}, 9 * kMebibyte + 1}) {
    const Bytes body = generate_random_bytes(size);
    EXPECT_TRUE(client_.send({.method = "POST", .url = get_url(), .body = body}).body == body);
    MemorySource source(body);
    const auto stream = client_.open({.method = "PUT", .url = get_url(), .body_source = &source});
    EXPECT_TRUE(read_all(*stream, UINT64_MAX, "response") == body);
  }
}

TEST_F(HttpTest, DecompressesGzipBody) {
  start_server(echo_body);
  constexpr char kGzip[] = "\x1f\x8b\x08\0\0\0\0\0\0\x03KLJ\x06\0\xc2\x41\x24\x35\x03\0\0\0";
  ClientRequest request{.method = "POST",
                        .url = get_url(),
                        .headers = {{"Content-Encoding", "gzip"}},
                        .body = {kGzip, sizeof(kGzip) - 1}};
  EXPECT_EQ(client_.send(request).body, "abc");
  request.body.remove_suffix(6);
  EXPECT_THAT([&] { client_.send(request); }, ThrowsError(ErrorCode::invalid_input, "truncated"));
}

TEST_F(HttpTest, CarriesErrorAlthoughBodyIsUnread) {
  start_server([](Request&, Response&) {
    throw Error(ErrorCode::overloaded, "busy").with_retry_after(std::chrono::seconds(7));
  });
  const Bytes body(8 * kMebibyte, 'x');
  EXPECT_THAT(
      [&] { client_.send({.method = "POST", .url = get_url(), .body = body}); },
      testing::Throws<Error>(testing::Property(&Error::get_retry_after, std::chrono::seconds(7))));
  EXPECT_THAT([&] { client_.send({.url = get_url()}); },
              ThrowsError(ErrorCode::overloaded, "busy"));
}

TEST_F(HttpTest, FailureInsideBodyIsNotMistakenForItsEnd) {
  start_server([](Request&, Response& response) {
    Sink& body = response.start_stream(kBinaryContentType);
    body.write("partial");
    body.flush();
    throw Error(ErrorCode::io_failure, "disk");
  });
  EXPECT_THAT([&] { client_.send({.url = get_url()}); }, ThrowsError(ErrorCode::unavailable));
}

TEST_F(HttpTest, EnforcesSizeLimits) {
  start_server([](Request& request, Response& response) {
    response.send(kTextContentType, request.read_body(10));
  });
  ClientRequest request{.method = "POST", .url = get_url(), .body = "0123456789"};
  EXPECT_EQ(client_.send(request).body, "0123456789");
  request.max_response_bytes = 9;
  EXPECT_THAT([&] { client_.send(request); }, ThrowsError(ErrorCode::limit_exceeded, "response"));
  request.body = "0123456789a";
  EXPECT_THAT([&] { client_.send(request); }, ThrowsError(ErrorCode::limit_exceeded, "request"));
}

TEST_F(HttpTest, BlockedHandlersDoNotDelayOthers) {
  constexpr size_t kClientCount = 100;
  std::latch all_arrived(kClientCount);
  start_server([&](Request&, Response&) { all_arrived.arrive_and_wait(); });
  run_on_threads(kClientCount, kClientCount, [&](size_t) {
    client_.send({.url = get_url(), .connect_timeout = std::chrono::seconds(30)});
  });
  EXPECT_EQ(server_->get_statistics().request_count, kClientCount);
}

TEST_F(HttpTest, StallTimeoutAndCancellationEndAWait) {
  std::stop_source cancellation;
  start_server([&](Request& request, Response& response) {
    if (request.path == "/cancel") {
      cancellation.request_stop();
    }
    while (response.is_client_connected()) {
      std::this_thread::sleep_for(Milliseconds(1));
    }
  });
  EXPECT_THAT([&] { client_.send({.url = get_url(), .stall_timeout = Milliseconds(50)}); },
              ThrowsError(ErrorCode::unavailable, "timed out"));
  EXPECT_THAT(
      [&] { client_.send({.url = get_url("/cancel"), .stop_token = cancellation.get_token()}); },
      ThrowsError(ErrorCode::unavailable, "cancelled"));
}

TEST_F(HttpTest, LivenessCheckDecidesWhetherAStallGoesOn) {
  std::atomic<int> check_count = 0;
  start_server([&](Request& request, Response& response) {
    while (response.is_client_connected() && (request.path == "/silent" || check_count < 3)) {
      std::this_thread::sleep_for(Milliseconds(1));
    }
    response.send(kTextContentType, "done");
  });
  ClientRequest request{.url = get_url(),
                        .is_server_alive = [&] { return ++check_count > 0; },
                        .liveness_check_interval = Milliseconds(5)};
  EXPECT_EQ(client_.send(request).body, "done");
  request.url = get_url("/silent");
  request.is_server_alive = [] { return false; };
  EXPECT_THAT([&] { client_.send(request); },
              ThrowsError(ErrorCode::unavailable, "does not answer"));
}

TEST_F(HttpTest, DelayedResponseKeepsItsStatusHeadersAndBody) {
  start_server([](Request& request, Response& response) {
    std::this_thread::sleep_for(Milliseconds(1500));
    if (request.path == "/conflict") {
      throw Error(ErrorCode::conflict, "late refusal");
    }
    response.headers.set("Example", "a: b");
    response.send(kBinaryContentType, "\nbody");
  });
  const Headers headers = {{kAcceptDelayHeader, "1"}};
  const ClientResponse response = client_.send({.url = get_url(), .headers = headers});
  EXPECT_EQ(response.body, "\nbody");
  EXPECT_EQ(response.headers.find("Example"), "a: b");
  EXPECT_EQ(response.headers.find("Content-Length"), std::nullopt) << "it was not delayed";
  const ClientRequest refused{.url = get_url("/conflict"), .headers = headers};
  EXPECT_THAT([&] { client_.send(refused); }, ThrowsError(ErrorCode::conflict, "late refusal"));
}

TEST_F(HttpTest, StopCompletesRequestInProgress) {
  std::latch started(1);
  start_server([&](Request&, Response& response) {
    started.count_down();
    std::this_thread::sleep_for(Milliseconds(100));
    response.send(kTextContentType, "done");
  });
  auto response = std::async([&] { return client_.send({.url = get_url()}); });
  started.wait();
  server_->stop(get_deadline_after(std::chrono::minutes(1)));
  EXPECT_EQ(response.get().body, "done");
  EXPECT_THAT([&] { client_.send({.url = get_url()}); }, ThrowsError(ErrorCode::unavailable));
}

TEST_F(HttpTest, SuspendedResponseHoldsNoThreadAndReportsItsPosition) {
  std::promise<std::function<void()>> resumer;
  start_server([&](Request& request, Response& response) {
    EXPECT_EQ(request.read_body(kKibibyte), "body");
    response.queue_position = 7;
    resumer.set_value(response.suspend(echo_body));
  });
  std::vector<uint64_t> positions;
  const auto resume_once = [&](uint64_t position) {
    positions.push_back(position);
    if (positions.size() == 1) {
      while (server_->get_statistics().suspended_request_count == 0) {
        std::this_thread::yield();
      }
      EXPECT_EQ(server_->get_statistics().active_request_count, 0);
      resumer.get_future().get()();
    }
  };
  const ClientResponse response =
      client_.send({.method = "POST",
                    .url = get_url(),
                    .headers = {{kAcceptDelayHeader, kAcceptPositionsValue}},
                    .body = "body",
                    .on_queued = resume_once});
  EXPECT_EQ(response.body, "body");
  EXPECT_THAT(positions, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(7)));
  EXPECT_EQ(server_->get_statistics().request_count, 1);
}

TEST_F(HttpTest, ResumptionBeforeTheHandlerReturnsIsNotLost) {
  constexpr int kRunCount = 200;
  int run_count = 0;
  const Handler handler = [&](Request& request, Response& response) {
    EXPECT_EQ(request.is_resumed, run_count > 0);
    if (++run_count < kRunCount) {
      response.suspend(handler)();
    }
  };
  start_server(handler);
  client_.send({.url = get_url()});
  server_.reset();
  EXPECT_EQ(run_count, kRunCount);
}

TEST_F(HttpTest, ContinuationIsDestroyedWhenItsClientLeaves) {
  std::stop_source cancellation;
  std::promise<void> destroyed;
  start_server([&](Request&, Response& response) {
    const std::shared_ptr<void> guard(nullptr, [&](void*) { destroyed.set_value(); });
    response.suspend([guard](Request&, Response&) { ADD_FAILURE() << "the continuation ran"; });
    cancellation.request_stop();
  });
  EXPECT_THAT([&] { client_.send({.url = get_url(), .stop_token = cancellation.get_token()}); },
              ThrowsError(ErrorCode::unavailable, "cancelled"));
  destroyed.get_future().get();
  server_.reset();
}

TEST_F(HttpTest, StopResumesASuspendedResponse) {
  std::latch suspended(1);
  start_server([&](Request&, Response& response) {
    response.suspend([](Request&, Response& same_response) {
      same_response.send(kTextContentType, same_response.can_suspend() ? "serving" : "stopping");
    });
    suspended.count_down();
  });
  auto response = std::async([&] { return client_.send({.url = get_url()}); });
  suspended.wait();
  server_->stop(get_deadline_after(std::chrono::minutes(1)));
  EXPECT_EQ(response.get().body, "stopping");
}

TEST(DelayedHeaderTest, OnlyAPositionExtendsTheTimeout) {
  const Milliseconds expired(-1);
  MemorySource queued("queued 2\nqueued 1\n204\n\n");
  EXPECT_EQ(DelayedHeader::read(queued, expired).status, 204);
  MemorySource silent("queued 1\n\n204\n\n");
  EXPECT_THAT([&] { DelayedHeader::read(silent, expired); },
              ThrowsError(ErrorCode::unavailable, "only keepalives"));
  MemorySource malformed("queued first\n204\n\n");
  EXPECT_THAT([&] { DelayedHeader::read(malformed, expired); },
              ThrowsError(ErrorCode::unavailable, "malformed"));
}

TEST(HeadersTest, RejectsLineBreaks) {
  EXPECT_THAT([] { Headers().set("A", "b\r\nC: d"); }, ThrowsError(ErrorCode::invalid_input));
}

TEST(UrlTest, RejectsAnInvalidCharacterAfterTheScheme) {
  for (const char* text : {"http:\xc8", "C:\\game", "http: //host"}) {
    EXPECT_THAT([&] { Url::parse(text); }, ThrowsError(ErrorCode::invalid_input, "invalid URL"));
  }
}

TEST(UrlTest, ParsesPartsAndHidesPasswordInErrors) {
  const Url url = Url::parse("https://ci:a%40b@[::1]/game.git/");
  EXPECT_EQ(url.password, "a@b");
  EXPECT_EQ(url.get_origin() + url.path, "https://[::1]:443/game.git");
  EXPECT_TRUE(url.address.is_loopback());
  EXPECT_FALSE(Address::parse("127.0.0.1.example:80").is_loopback());
  EXPECT_THAT([] { Url::parse("ssh://ci:secret@host/a"); },
              testing::ThrowsMessage<Error>(testing::Not(testing::HasSubstr("secret"))));
}

}  // namespace
}  // namespace weir::net
