#include "net/tls_context.h"

#include <openssl/err.h>

#include "util/error.h"
#include "util/text.h"

namespace weir::net {
namespace {

void check_loaded(int result, const Path& file) {
  if (result != 1) {
    throw Error(ErrorCode::invalid_input, "cannot load TLS file {}: {}", quote_text(file.string()),
                exists(file) ? get_tls_error() : "no such file");
  }
}

TlsContext create_context(const SSL_METHOD* method, const TlsCredentials& credentials) {
  TlsContext owner(SSL_CTX_new(method));
  SSL_CTX* context = owner.get();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  // HTTP frames its own messages, so a missing close_notify cannot hide a truncation.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  if (credentials.has_certificate()) {
    const Path& certificate = credentials.certificate_file;
    check_loaded(SSL_CTX_use_certificate_chain_file(context, certificate.c_str()), certificate);
    check_loaded(
        SSL_CTX_use_PrivateKey_file(context, credentials.key_file.c_str(), SSL_FILETYPE_PEM),
        credentials.key_file);
  }
  if (!credentials.ca_file.empty()) {
    check_loaded(SSL_CTX_load_verify_file(context, credentials.ca_file.c_str()),
                 credentials.ca_file);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  } else {
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER, [](int, X509_STORE_CTX*) { return 1; });
  }
  return owner;
}

}  // namespace

TlsContext create_server_tls_context(const TlsCredentials& credentials) {
  TlsContext owner = create_context(TLS_server_method(), credentials);
  SSL_CTX* context = owner.get();
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_ciphersuites(
      context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  constexpr std::string_view kSessionContext = "weir";
  SSL_CTX_set_session_id_context(context, to_unsigned(kSessionContext.data()),
                                 kSessionContext.size());
  return owner;
}

Bytes compute_key_digest(const X509* certificate) {
  const X509_PUBKEY* key = X509_get_X509_PUBKEY(certificate);
  Bytes encoded(std::max(0, i2d_X509_PUBKEY(key, nullptr)), '\0');
  uint8_t* output = to_unsigned(encoded.data());
  i2d_X509_PUBKEY(key, &output);
  return compute_sha256(encoded);
}

std::string_view get_tls_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  return reason == nullptr ? "connection closed" : reason;
}

}  // namespace weir::net
