#include <cjose/cjose.h>

#include "net/openid_discovery.h"
#include "server/auth/sign_in/claim_check.h"
#include "server/auth/sign_in/issuer_keys.h"
#include "server/auth/token_purger.h"
#include "server/node/sign_in_config.h"
#include "support/error_matchers.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr int64_t kNow = 1'000'000;

SignInOptions parse_options(std::string_view text) {
  ConfigTable table("node.toml", text);
  SignInOptions options = read_sign_in_options(table);
  table.reject_unknown_keys();
  return options;
}

std::string format_config(std::string_view subject = "repo:game:*") {
  return fmt::format(R"([sign_in]
issuer = "https://id.example.com"
client_id = "weir"
[[sign_in.workloads]]
issuer = "https://ci.example.com"
audience = "weir-ci"
subject = "{}"
identity = "ci"
token_lifetime = "6h")",
                     subject);
}

// `patch` is a JSON merge patch for the claims of a valid user, so null removes a claim.
proto::SignInRecord check_patched_claims(const json& patch) {
  json claims = {{"iss", "https://id.example.com"},
                 {"aud", "weir"},
                 {"sub", "1"},
                 {"iat", kNow - 600},
                 {"exp", kNow + 86'400},
                 {"email", "ada@example.com"},
                 {"groups", {"art", "audio"}}};
  claims.merge_patch(patch);
  return check_claims(parse_options(format_config()), claims, kNow);
}

TEST(ClaimCheck, EndsAUsersAccessOneLifetimeAfterTheProviderIssuedTheToken) {
  const proto::SignInRecord record = check_patched_claims(json::object());
  EXPECT_EQ(record.expiry_unix_time(), kNow + 3000);
  EXPECT_EQ(record.proposed_identity(), "ada@example.com");
  EXPECT_THAT(record.provider_groups(), testing::ElementsAre("art", "audio"));
  EXPECT_EQ(check_patched_claims({{"iat", kNow + 60}}).expiry_unix_time(), kNow + 3600);
}

TEST(ClaimCheck, AcceptsTheFormsThatProvidersUse) {
  EXPECT_EQ(check_patched_claims({{"groups", "art"}}).provider_groups_size(), 1);
  EXPECT_EQ(check_patched_claims({{"groups", nullptr}}).provider_groups_size(), 0);
  EXPECT_NO_THROW(check_patched_claims({{"aud", {"wiki", "weir"}}, {"azp", "weir"}}));
  EXPECT_NO_THROW(check_patched_claims({{"email_verified", "true"}, {"exp", kNow + 10.5}}));
}

TEST(ClaimCheck, NamesTheClaimThatItRefuses) {
  const std::vector<std::pair<json, std::string>> refusals = {
      {{{"exp", kNow}}, "expired"},
      {{{"exp", nullptr}}, "'exp'"},
      {{{"exp", "never"}}, "'exp'"},
      {{{"exp", 1e300}}, "'exp'"},
      {{{"iat", nullptr}}, "'iat'"},
      {{{"iat", kNow + 61}}, "valid only in 61 s"},
      {{{"nbf", kNow + 61}}, "valid only in 61 s"},
      {{{"iat", kNow - 3600}}, "3600 s old"},
      {{{"aud", "wiki"}}, "no rule accepts"},
      {{{"aud", nullptr}}, "no rule accepts"},
      {{{"aud", {{"key", "weir"}}}}, "'aud'"},
      {{{"aud", {"wiki", "weir"}}, {"azp", "wiki"}}, "issued to the client"},
      {{{"iss", "https://ci.example.com"}}, "no rule accepts"},
      {{{"sub", ""}}, "'sub'"},
      {{{"sub", std::string(256, 'a')}}, "more than 255 bytes"},
      {{{"email", 7}}, "'email'"},
      {{{"email_verified", false}}, "unverified"},
      {{{"email", "ci"}}, "identity of a workload"},
      {{{"groups", {"art", 7}}}, "'groups'"},
      {{{"_claim_names", {{"groups", "source"}}}}, "fewer groups"},
  };
  for (const auto& [patch, cause] : refusals) {
    EXPECT_THAT(std::bind_front(check_patched_claims, patch),
                ThrowsError(ErrorCode::unauthenticated, cause))
        << patch;
  }
}

TEST(ClaimCheck, MatchesAWorkloadByIssuerAudienceAndSubject) {
  const json job = {{"iss", "https://ci.example.com"}, {"aud", "weir-ci"}, {"sub", "repo:game:a"}};
  const proto::SignInRecord record = check_patched_claims(job);
  EXPECT_EQ(record.proposed_identity(), "ci");
  EXPECT_EQ(record.expiry_unix_time(), kNow + (int64_t{6} * 3600));
  EXPECT_EQ(record.provider_groups_size(), 0);
  for (const auto& [name, value] :
       {std::pair("iss", "https://id.example.com"), std::pair("aud", "weir"),
        std::pair("sub", "repo:game-fork:a")}) {
    json other = job;
    other[name] = value;
    EXPECT_THAT([&] { check_patched_claims(other); }, ThrowsError(ErrorCode::unauthenticated));
  }
}

TEST(SignInConfig, RefusesUnsafeValues) {
  const std::vector<std::pair<std::string, std::string>> refusals = {
      {format_config("*"), "workloads[0].subject"},
      {format_config("repo:*:main"), "workloads[0].subject"},
      {format_config() + "\naudiences = 'a'", "not known"},
      {"sign_in.issuer = 'https://id.example.com'", "sign_in.client_id"},
      {"sign_in = {issuer = 'http://id.example.com', client_id = 'a'}", "not an https URL"},
      {"sign_in.token_lifetime = '2d'", "expected 2s to 1d"},
  };
  for (const auto& [text, cause] : refusals) {
    EXPECT_THAT(std::bind_front(parse_options, text), ThrowsError(ErrorCode::invalid_input, cause));
  }
}

TEST(ProviderDiscovery, RefusesAnotherIssuerAndAnEndpointInPlainText) {
  const auto parse = [](const char* issuer, const char* keys_url) {
    return net::parse_provider_endpoints("https://a.example.com",
                                         json{{"issuer", issuer}, {"jwks_uri", keys_url}}.dump());
  };
  EXPECT_EQ(parse("https://a.example.com", "https://k.example.com?p=1").keys_url,
            "https://k.example.com?p=1");
  EXPECT_THROW(parse("https://b.example.com", "https://k.example.com"), Error);
  EXPECT_THROW(parse("https://a.example.com", "http://k.example.com"), Error);
}

class TestSigningKey {
 public:
  explicit TestSigningKey(cjose_jwk_t* key = cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256,
                                                                        nullptr))
      : key_(key, cjose_jwk_release) {}

  std::string format_key_set(const char* use = "sig") const {
    const std::unique_ptr<char, cjose_dealloc_fn_t> text(
        cjose_jwk_to_json(key_.get(), false, nullptr), cjose_get_dealloc());
    json description = json::parse(text.get());
    description["use"] = use;
    return json{{"keys", json::array({description})}}.dump();
  }

  SignedToken sign_token(const char* critical_extensions = nullptr) const {
    const std::unique_ptr<cjose_header_t, decltype(&cjose_header_release)> header(
        cjose_header_new(nullptr), cjose_header_release);
    cjose_header_set(header.get(), CJOSE_HDR_ALG, CJOSE_HDR_ALG_ES256, nullptr);
    if (critical_extensions != nullptr) {
      cjose_header_set_raw(header.get(), "crit", critical_extensions, nullptr);
    }
    const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> signature(
        cjose_jws_sign(key_.get(), header.get(), to_unsigned("{}"), 2, nullptr), cjose_jws_release);
    const char* text = nullptr;
    cjose_jws_export(signature.get(), &text, nullptr);
    return SignedToken(text);
  }

 private:
  std::unique_ptr<cjose_jwk_t, decltype(&cjose_jwk_release)> key_;
};

TEST(SigningKeySetTest, SkipsKeysThatMustNotVerify) {
  const TestSigningKey short_key(cjose_jwk_create_RSA_random(1024, nullptr, 0, nullptr));
  for (const std::string& document :
       {TestSigningKey().format_key_set("enc"), short_key.format_key_set(),
        std::string(R"({"keys": [{"kty": "oct", "k": "c2VjcmV0"}]})"), std::string("[")}) {
    EXPECT_THAT([&] { return SigningKeySet(document); }, ThrowsError(ErrorCode::invalid_input));
  }
}

TEST(SigningKeySetTest, AcceptsTrailingPaddingAndSkipsAKeyWithMisplacedPadding) {
  const TestSigningKey key;
  json key_set = json::parse(key.format_key_set());
  auto& coordinate = key_set["keys"][0]["x"].get_ref<std::string&>();
  coordinate += '=';
  EXPECT_TRUE(SigningKeySet(key_set.dump()).verify_signature(key.sign_token()));
  coordinate[1] = '=';
  EXPECT_THAT([&] { return SigningKeySet(key_set.dump()); },
              ThrowsError(ErrorCode::invalid_input, "no EC signing key"));
}

TEST(SignedTokenTest, RefusesMisplacedPadding) {
  EXPECT_THAT([] { return SignedToken("e=AA.e30.AAAA"); },
              ThrowsError(ErrorCode::unauthenticated, "not a signed JSON Web Token"));
}

TEST(SignedTokenTest, RefusesACriticalExtension) {
  EXPECT_THAT([] { TestSigningKey().sign_token(R"(["b64"])"); },
              ThrowsError(ErrorCode::unauthenticated, "crit"));
}

TEST(IssuerKeysTest, FetchesOnlyForAnUnknownKeyAndKeepsTheKeysDuringAnOutage) {
  const TestSigningKey old_key;
  const TestSigningKey new_key;
  const TestSigningKey* published_key = &old_key;
  int fetch_count = 0;
  const auto fetch_keys = [&] {
    ++fetch_count;
    if (published_key == nullptr) {
      throw Error(ErrorCode::unavailable, "down");
    }
    return published_key->format_key_set();
  };
  IssuerKeys keys("issuer", fetch_keys, 0s);
  keys.verify_signature(old_key.sign_token());
  published_key = nullptr;
  EXPECT_THAT([&] { keys.verify_signature(new_key.sign_token()); },
              ThrowsError(ErrorCode::unavailable, "down"));
  keys.verify_signature(old_key.sign_token());
  EXPECT_EQ(fetch_count, 2);

  published_key = &new_key;
  keys.refresh_keys();
  keys.verify_signature(new_key.sign_token());
  EXPECT_EQ(fetch_count, 3);
  EXPECT_THAT([&] { keys.verify_signature(old_key.sign_token()); },
              ThrowsError(ErrorCode::unauthenticated));
}

TEST(ExpiryCutoffTest, LagsByItsDelayAndIgnoresAJumpThatDoesNotLast) {
  ExpiryCutoff cutoff(100s);
  const Clock::time_point start;
  EXPECT_EQ(cutoff.poll_cutoff(1000, start), 0);
  EXPECT_EQ(cutoff.poll_cutoff(1099, start + 99s), 0);
  EXPECT_EQ(cutoff.poll_cutoff(9'999'999, start + 100s), 1000);
  EXPECT_EQ(cutoff.poll_cutoff(1200, start + 200s), 1200);
}

}  // namespace
}  // namespace weir::server
