#include "bench/floor/tls_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "util/error.h"

namespace weir::bench::floor {
namespace {

constexpr size_t kBufferBytes = 256 * kKibibyte;
// A request is a stream's name, padded with zero bytes.
constexpr size_t kRequestBytes = 64;

void check_tls_result(long result, std::string_view action) {
  if (result <= 0) {
    throw Error(ErrorCode::unavailable, "cannot {}: {}", action, net::get_tls_error());
  }
}

}  // namespace

net::TlsContext create_tls_context(const Path& directory) {
  net::TlsContext owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  const Path certificate = directory / "certificate.pem";
  check_tls_result(
      SSL_CTX_use_certificate_file(context, certificate.c_str(), SSL_FILETYPE_PEM) == 1 &&
          SSL_CTX_use_PrivateKey_file(context, (directory / "key.pem").c_str(), SSL_FILETYPE_PEM) ==
              1 &&
          X509_STORE_add_cert(SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context)) ==
              1,
      fmt::format("load {} and its key", certificate.string()));
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set1_groups_list(context, "X25519");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kBufferBytes);
  return owner;
}

TlsConnection::TlsConnection(SSL_CTX* context, FileDescriptor socket)
    : socket_(std::move(socket)), tls_(SSL_new(context)) {
  const int is_enabled = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  BIO* write_buffer = BIO_new(BIO_f_buffer());
  BIO_set_write_buffer_size(write_buffer, kBufferBytes);
  SSL_set_bio(tls_.get(), BIO_new_socket(socket_.get(), BIO_NOCLOSE),
              BIO_push(write_buffer, BIO_new_socket(socket_.get(), BIO_NOCLOSE)));
}

TlsConnection TlsConnection::request_stream(SSL_CTX* context, const std::string& address,
                                            std::string stream_name) {
  const CPointer<BIO, BIO_free> connector(BIO_new_connect(address.c_str()));
  check_tls_result(BIO_do_connect(connector.get()), "connect to " + address);
  BIO_set_close(connector.get(), BIO_NOCLOSE);
  TlsConnection connection(context,
                           FileDescriptor(static_cast<int>(BIO_get_fd(connector.get(), nullptr))));
  SSL_set_verify(connection.tls_.get(), SSL_VERIFY_PEER, nullptr);
  check_tls_result(SSL_connect(connection.tls_.get()), "start TLS with " + address);
  stream_name.resize(kRequestBytes);
  connection.write(stream_name);
  connection.flush();
  return connection;
}

TlsConnection TlsConnection::accept_request(SSL_CTX* context, FileDescriptor socket,
                                            std::string& stream_name) {
  TlsConnection connection(context, std::move(socket));
  check_tls_result(SSL_accept(connection.tls_.get()), "accept TLS");
  stream_name.resize(kRequestBytes);
  read_fully(connection, stream_name);
  stream_name.erase(stream_name.find_last_not_of('\0') + 1);
  return connection;
}

size_t TlsConnection::read(MutableByteView buffer) {
  size_t byte_count = 0;
  check_tls_result(SSL_read_ex(tls_.get(), buffer.data(), buffer.size(), &byte_count), "receive");
  return byte_count;
}

void TlsConnection::write(ByteView data) {
  size_t byte_count = 0;
  check_tls_result(SSL_write_ex(tls_.get(), data.data(), data.size(), &byte_count), "send");
}

void TlsConnection::flush() {
  check_tls_result(BIO_flush(SSL_get_wbio(tls_.get())), "send");
}

FileDescriptor accept_socket(int listener) {
  FileDescriptor socket(accept(listener, nullptr, nullptr));
  if (!socket.is_open()) {
    throw_system_error("accept a connection on", fmt::format("descriptor {}", listener));
  }
  return socket;
}

}  // namespace weir::bench::floor
