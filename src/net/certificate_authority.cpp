#include "net/certificate_authority.h"

#include <absl/strings/ascii.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "net/tls_context.h"
#include "platform/network.h"
#include "platform/random.h"
#include "util/c_pointer.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::net {
namespace {

using Certificate = CPointer<X509, X509_free>;
using PrivateKey = CPointer<EVP_PKEY, EVP_PKEY_free>;
using Buffer = CPointer<BIO, BIO_free>;
using Extensions = std::initializer_list<std::pair<int, std::string>>;

constexpr int kValidityDays = 10 * 365;
// Tolerates a machine whose clock is behind.
constexpr int kBackdatingDays = 1;
constexpr const char* kAuthorityFileName = "ca.pem";

void check_success(bool is_success, std::string_view action) {
  if (!is_success) {
    throw Error(ErrorCode::invalid_input, "cannot {}: {}", action,
                ERR_error_string(ERR_peek_last_error(), nullptr));
  }
}

std::string format_alternative_name(const std::string& host) {
  if (parse_ip_address(host)) {
    return "IP:" + host;
  }
  const auto is_name_character = [](char c) {
    return absl::ascii_isalnum(c) || c == '-' || c == '.';
  };
  if (host.empty() || !std::ranges::all_of(host, is_name_character)) {
    throw Error(ErrorCode::invalid_input, "{} is neither a DNS name nor an IP address",
                quote_text(host));
  }
  return "DNS:" + host;
}

Bytes encode_pem(const std::function<int(BIO*)>& encode) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  check_success(encode(buffer.get()) == 1, "encode a PEM file");
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(buffer.get(), &data));
  return {data, size};
}

template <typename Pointer>
Pointer read_pem_file(const Path& path, auto decode) {
  const Bytes text = read_file(path);
  const Buffer buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  Pointer object(decode(buffer.get(), nullptr, nullptr, nullptr));
  check_success(object != nullptr, "read " + path.string());
  return object;
}

}  // namespace

struct CertificateAuthority::Identity {
  PrivateKey key;
  Certificate certificate;

  // With no `issuer` the certificate is self-signed.
  static Identity generate(const std::string& unit, Extensions extensions, const Identity* issuer) {
    Identity identity{PrivateKey(EVP_EC_gen("P-256")), Certificate(X509_new())};
    issuer = issuer == nullptr ? &identity : issuer;
    X509* certificate = identity.certificate.get();
    X509_set_version(certificate, X509_VERSION_3);
    ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_nonce());
    X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatingDays, 0, nullptr);
    X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr);
    X509_set_pubkey(certificate, identity.key.get());
    // There is no common name, because etcd's JSON gateway refuses a client that has one.
    X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "OU", MBSTRING_UTF8,
                               to_unsigned(unit.c_str()), -1, -1, 0);
    X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));

    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
    for (const auto& [id, value] : extensions) {
      const CPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
          X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
      check_success(extension && X509_add_ext(certificate, extension.get(), -1) == 1,
                    "add certificate extension " + value);
    }
    check_success(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0,
                  "sign a certificate");
    return identity;
  }

  Bytes encode_certificate() const {
    return encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
  }

  Bytes encode_key() const {
    return encode_pem([&](BIO* output) {
      return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
    });
  }

  void write_certificate(const Path& path) const {
    write_file_atomically(path, encode_certificate(), 0644);
  }

  void write_key(const Path& path) const { write_file_atomically(path, encode_key(), 0600); }
};

SelfSignedIdentity create_self_signed_identity(const Path& directory) {
  const auto identity = CertificateAuthority::Identity::generate("Weir host", {}, nullptr);
  const TlsCredentials files{directory / "host.pem", directory / "host-key.pem"};
  write_file(files.certificate_file, identity.encode_certificate(), 0600);
  write_file(files.key_file, identity.encode_key(), 0600);
  return {files, compute_key_digest(identity.certificate.get())};
}

CertificateAuthority::CertificateAuthority(const Path& directory) {
  const Path certificate_file = directory / kAuthorityFileName;
  const Path key_file = directory / "ca-key.pem";
  const bool has_certificate = std::filesystem::exists(certificate_file);
  if (has_certificate != std::filesystem::exists(key_file)) {
    throw Error(ErrorCode::invalid_input,
                "{} is absent; put it back, or delete {} if that authority has signed no node",
                quote_text((has_certificate ? key_file : certificate_file).string()),
                quote_text((has_certificate ? certificate_file : key_file).string()));
  }
  if (!has_certificate) {
    const Identity authority =
        Identity::generate("Weir cluster " + encode_hex(generate_random_bytes(4)),
                           {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                            {NID_key_usage, "critical,keyCertSign"},
                            {NID_subject_key_identifier, "hash"}},
                           nullptr);
    create_directories_durably(directory);
    authority.write_key(key_file);
    authority.write_certificate(certificate_file);
  }
  identity_ = std::make_unique<Identity>(
      Identity{read_pem_file<PrivateKey>(key_file, PEM_read_bio_PrivateKey),
               read_pem_file<Certificate>(certificate_file, PEM_read_bio_X509)});
  check_success(X509_check_private_key(identity_->certificate.get(), identity_->key.get()) == 1,
                fmt::format("use {} with {}", key_file.string(), certificate_file.string()));
}

CertificateAuthority::~CertificateAuthority() = default;

TlsCredentials CertificateAuthority::get_node_files(const Path& directory) {
  return {.certificate_file = directory / "node.pem",
          .key_file = directory / "node-key.pem",
          .ca_file = directory / kAuthorityFileName};
}

TlsCredentials CertificateAuthority::issue_node_certificate(const std::vector<std::string>& hosts,
                                                            const Path& directory) const {
  return issue_certificate("Weir node", "serverAuth,clientAuth", hosts, directory);
}

TlsCredentials CertificateAuthority::issue_edge_certificate(const std::string& name,
                                                            const std::vector<std::string>& hosts,
                                                            const Path& directory) const {
  return issue_certificate(std::string(kEdgeUnitPrefix) + name, "serverAuth", hosts, directory);
}

TlsCredentials CertificateAuthority::issue_certificate(const std::string& unit,
                                                       const std::string& purposes,
                                                       const std::vector<std::string>& hosts,
                                                       const Path& directory) const {
  std::string names = "IP:127.0.0.1,DNS:localhost";
  for (const std::string& host : hosts) {
    names += "," + format_alternative_name(host);
  }
  const Identity node = Identity::generate(unit,
                                           {{NID_basic_constraints, "critical,CA:FALSE"},
                                            {NID_key_usage, "critical,digitalSignature"},
                                            {NID_ext_key_usage, purposes},
                                            {NID_authority_key_identifier, "keyid"},
                                            {NID_subject_alt_name, names}},
                                           identity_.get());
  TlsCredentials files = get_node_files(directory);
  create_directories_durably(directory);
  node.write_key(files.key_file);
  node.write_certificate(files.certificate_file);
  identity_->write_certificate(files.ca_file);
  return files;
}

}  // namespace weir::net
