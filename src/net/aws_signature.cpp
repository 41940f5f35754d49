#include "net/aws_signature.h"

#include <fmt/chrono.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "net/address.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::net {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr std::string_view kPayloadHash = "UNSIGNED-PAYLOAD";

Bytes compute_hmac(ByteView key, ByteView data) {
  const std::vector<unsigned char> input(data.begin(), data.end());
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  if (HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), input.data(), input.size(),
           digest.data(), nullptr) == nullptr) {
    throw Error(ErrorCode::internal, "OpenSSL cannot compute an HMAC");
  }
  return {digest.begin(), digest.end()};
}

}  // namespace

void add_aws_signature(const AwsCredentials& credentials, std::string_view region,
                       int64_t unix_time, ClientRequest& request) {
  const size_t query_offset = std::min(request.url.find('?'), request.url.size());
  const std::string url = request.url.substr(0, query_offset);
  const std::string query = request.url.substr(std::min(query_offset + 1, request.url.size()));
  const size_t path_offset = url.find('/', url.find("//") + 2);
  const std::string path = path_offset == std::string::npos ? "/" : url.substr(path_offset);
  const std::string host = Url::parse(url).get_authority();
  const std::string time = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(unix_time));
  const std::string date = time.substr(0, time.find('T'));

  // In the canonical order.
  Headers fields = {{"host", host}, {"x-amz-content-sha256", kPayloadHash}, {"x-amz-date", time}};
  if (!credentials.session_token.empty()) {
    fields.set("x-amz-security-token", credentials.session_token);
  }
  std::string canonical_fields;
  std::string signed_names;
  for (const auto& [name, value] : fields) {
    canonical_fields += fmt::format("{}:{}\n", name, value);
    signed_names += (signed_names.empty() ? "" : ";") + name;
    request.headers.set(name, value);
  }
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, path, query, canonical_fields,
                  signed_names, kPayloadHash);
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", date, region);
  const std::string signed_text = fmt::format("{}\n{}\n{}\n{}", kAlgorithm, time, scope,
                                              encode_hex(compute_sha256(canonical_request)));
  Bytes digest = "AWS4" + credentials.secret_key;
  for (const ByteView part :
       std::array<ByteView, 5>{date, region, "s3", "aws4_request", signed_text}) {
    digest = compute_hmac(digest, part);
  }
  request.headers.set("Authorization",
                      fmt::format("{} Credential={}/{}, SignedHeaders={}, Signature={}", kAlgorithm,
                                  credentials.access_key, scope, signed_names, encode_hex(digest)));
}

}  // namespace weir::net
