#include <arpa/inet.h>

#include "net/certificate_authority.h"
#include "net/http_client.h"
#include "net/server/http_server.h"
#include "net/server/socket.h"
#include "platform/random.h"
#include "support/error_matchers.h"
#include "util/retry.h"

namespace weir::net {
namespace {

class TlsTest : public testing::Test {
 protected:
  TlsCredentials issue(const std::string& authority, const std::string& node) const {
    const Path directory = directory_.get_path() / authority;
    return CertificateAuthority(directory).issue_node_certificate({"weir.example"},
                                                                  directory / node);
  }

  ClientResponse post(const TlsCredentials& credentials, ByteView body = {}) const {
    const std::string url = fmt::format("https://127.0.0.1:{}/", server_.get_port());
    return HttpClient({.tls = credentials}).send({.method = "POST", .url = url, .body = body});
  }

  const TemporaryDirectory directory_;
  const TlsCredentials server_credentials_ = issue("cluster", "server");
  const HttpServer server_{{.address = {"127.0.0.1", 0}, .tls = server_credentials_},
                           [](Request& request, Response& response) {
                             response.headers.set("Trusted",
                                                  request.has_trusted_certificate ? "yes" : "no");
                             response.send(kBinaryContentType, request.read_body(UINT64_MAX));
                           }};
};

TEST_F(TlsTest, ServesClientWithoutCertificate) {
  const Bytes body = generate_random_bytes(5 * kMebibyte);
  const ClientResponse response = post({.ca_file = server_credentials_.ca_file}, body);
  EXPECT_EQ(response.headers.find("Trusted"), "no");
  EXPECT_TRUE(response.body == body);
}

TEST_F(TlsTest, TrustsNodeOfSameAuthority) {
  EXPECT_EQ(post(issue("cluster", "peer")).headers.find("Trusted"), "yes");
}

TEST_F(TlsTest, RefusesCertificatesOfAnotherAuthority) {
  TlsCredentials foreign = issue("other", "peer");
  EXPECT_THAT([&] { post({.ca_file = foreign.ca_file}); },
              ThrowsError(ErrorCode::unavailable, "certificate"));
  foreign.ca_file = server_credentials_.ca_file;
  EXPECT_THAT([&] { post(foreign); }, ThrowsError(ErrorCode::unavailable));
}

TEST_F(TlsTest, ChecksTheNameInTheCertificate) {
  HttpClient client({.tls = {.ca_file = server_credentials_.ca_file}});
  const HttpServer other_server({.address = {"127.0.0.2", 0}, .tls = server_credentials_},
                                [](Request&, Response&) {});
  EXPECT_EQ(client.send({.url = fmt::format("https://localhost:{}", server_.get_port())}).status,
            200);
  EXPECT_THAT(
      [&] { client.send({.url = fmt::format("https://127.0.0.2:{}", other_server.get_port())}); },
      ThrowsError(ErrorCode::unavailable, "subject name"));
}

TEST_F(TlsTest, SystemAuthoritiesDoNotIncludeAPrivateOne) {
  EXPECT_THAT([&] { post({}); }, ThrowsError(ErrorCode::unavailable, "certificate problem"));
  EXPECT_THAT([&] { post({.ca_file = "absent.pem"}); },
              ThrowsError(ErrorCode::invalid_input, "absent.pem"));
}

TEST_F(TlsTest, ReusesConnection) {
  HttpClient client({.tls = {.ca_file = server_credentials_.ca_file}});
  for (int repetition = 0; repetition < 3; ++repetition) {
    client.send({.url = fmt::format("https://127.0.0.1:{}/", server_.get_port())});
  }
  EXPECT_EQ(server_.get_statistics().connection_count, 1);
}

TEST_F(TlsTest, AHandshakeMayOutlastTheConnectTimeout) {
  const FileDescriptor silent_listener = listen_on({"127.0.0.1", 0});
  const ClientRequest request{
      .url = fmt::format("https://127.0.0.1:{}", get_local_port(silent_listener)),
      .connect_timeout = Milliseconds(500),
      .stall_timeout = Milliseconds(1000)};
  EXPECT_THAT([&] { HttpClient().send(request); },
              ThrowsError(ErrorCode::unavailable, "the request timed out"));
}

TEST_F(TlsTest, AConnectionWithoutARequestDoesNotDelayTheStop) {
  using std::chrono::seconds;
  HttpServer server({.address = {"127.0.0.1", 0}}, [](Request&, Response&) {});
  const FileDescriptor client(::socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(server.get_port()),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  ASSERT_EQ(::connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
            0);
  ASSERT_EQ(::send(client.get(), "G", 1, 0), 1);
  ASSERT_TRUE(poll_until([&] { return server.get_statistics().received_bytes == 1; }, seconds(60),
                         Milliseconds(1)));
  const Clock::time_point start_time = Clock::now();
  server.stop(get_deadline_after(seconds(60)));
  EXPECT_LT(Clock::now() - start_time, seconds(25)) << "the timeout of a header is 30 s";
}

TEST_F(TlsTest, HostCannotAddAlternativeNames) {
  const CertificateAuthority authority(directory_.get_path() / "cluster");
  EXPECT_THAT([&] { authority.issue_node_certificate({"a,DNS:b"}, directory_.get_path()); },
              ThrowsError(ErrorCode::invalid_input, "a,DNS:b"));
}

}  // namespace
}  // namespace weir::net
