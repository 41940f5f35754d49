#include "net/client/tls_stream.h"

#include <absl/functional/function_ref.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

namespace weir::net {
namespace {

// Many records for each system call.
constexpr size_t kSendBufferBytes = 128 * kKibibyte;
constexpr size_t kReceiveBufferBytes = 256 * kKibibyte;

// OpenSSL works on one end of a BIO pair, and this class moves ciphertext between the other end and
// the transport. So OpenSSL never blocks, and no exception passes through it.
class TlsStream final : public ByteStream {
 public:
  TlsStream(std::unique_ptr<ByteStream> transport, SSL_CTX* context)
      : transport_(std::move(transport)), session_(SSL_new(context)) {
    BIO* session_end = nullptr;
    BIO* transport_end = nullptr;
    if (!session_ ||
        !BIO_new_bio_pair(&session_end, kSendBufferBytes, &transport_end, kReceiveBufferBytes)) {
      throw std::bad_alloc();
    }
    SSL_set_bio(session_.get(), session_end, session_end);
    ciphertext_.reset(transport_end);
  }

  void shake_hands(const std::string& host, Waiter& waiter) {
    SSL* session = session_.get();
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) != 1) {
      SSL_set_hostflags(session, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
      if (SSL_set1_host(session, host.c_str()) != 1) {
        waiter.fail("the host name cannot be verified");
      }
      SSL_set_tlsext_host_name(session, host.c_str());
    }
    if (!complete_call([&] { return SSL_connect(session); }, waiter)) {
      waiter.fail("the connection was closed during the TLS handshake");
    }
    send_ciphertext(waiter);
  }

  size_t read(MutableByteView buffer, Waiter& waiter) override {
    size_t size = 0;
    complete_call([&] { return SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size); },
                  waiter);
    return size;
  }

  void write(ByteView data, Waiter& waiter) override {
    size_t size = 0;
    const auto call = [&] { return SSL_write_ex(session_.get(), data.data(), data.size(), &size); };
    if (!complete_call(call, waiter)) {
      waiter.fail("the server closed the connection");
    }
    send_ciphertext(waiter);
  }

  // Records such as session tickets make the transport readable, but are no input.
  bool has_input(Waiter& waiter) override {
    while (true) {
      char byte = 0;
      ERR_clear_error();
      if (SSL_get_error(session_.get(), SSL_peek(session_.get(), &byte, 1)) !=
          SSL_ERROR_WANT_READ) {
        return true;
      }
      if (!transport_->has_input(waiter)) {
        return false;
      }
      receive_ciphertext(waiter);
    }
  }

 private:
  // Repeats an OpenSSL call until it succeeds. Returns false if the server has closed.
  bool complete_call(absl::FunctionRef<int()> call, Waiter& waiter) {
    while (true) {
      ERR_clear_error();
      switch (SSL_get_error(session_.get(), call())) {
        case SSL_ERROR_NONE:
          return true;
        case SSL_ERROR_ZERO_RETURN:
          return false;
        case SSL_ERROR_WANT_READ:
          send_ciphertext(waiter);
          receive_ciphertext(waiter);
          break;
        case SSL_ERROR_WANT_WRITE:
          send_ciphertext(waiter);
          break;
        default:
          waiter.fail(describe_failure());
      }
    }
  }

  std::string describe_failure() const {
    const long result = SSL_get_verify_result(session_.get());
    if (result != X509_V_OK) {
      return fmt::format("the server's certificate is not trusted: {}",
                         X509_verify_cert_error_string(result));
    }
    return fmt::format("the TLS connection failed: {}", get_tls_error());
  }

  void send_ciphertext(Waiter& waiter) {
    char* data = nullptr;
    for (int size = 0; (size = BIO_nread(ciphertext_.get(), &data, INT_MAX)) > 0;) {
      transport_->write({data, static_cast<size_t>(size)}, waiter);
    }
  }

  // OpenSSL has asked for input, so the pair's buffer is empty.
  void receive_ciphertext(Waiter& waiter) {
    char* space = nullptr;
    const int capacity = BIO_nwrite0(ciphertext_.get(), &space);
    if (capacity <= 0) {
      waiter.fail("the server closed the connection");
    }
    const size_t size = transport_->read({space, static_cast<size_t>(capacity)}, waiter);
    if (size == 0) {
      BIO_shutdown_wr(ciphertext_.get());
    } else {
      BIO_nwrite(ciphertext_.get(), &space, static_cast<int>(size));
    }
  }

  const std::unique_ptr<ByteStream> transport_;
  const CPointer<SSL, SSL_free> session_;
  CPointer<BIO, BIO_free> ciphertext_;
};

}  // namespace

std::unique_ptr<ByteStream> connect_tls(std::unique_ptr<ByteStream> transport, SSL_CTX* context,
                                        const std::string& host, Waiter& waiter) {
  auto stream = std::make_unique<TlsStream>(std::move(transport), context);
  stream->shake_hands(host, waiter);
  return stream;
}

}  // namespace weir::net
