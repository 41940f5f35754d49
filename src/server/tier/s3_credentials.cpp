#include "server/tier/s3_credentials.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "git/attributes/conversion.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::server {
namespace {

std::string read_text_file(const Path& path) {
  std::string text(strip_byte_order_mark(git::decode_user_text(read_file(path))));
  absl::StripAsciiWhitespace(&text);
  return text;
}

std::string check_credential(std::string value, std::string_view name, const Path& path) {
  if (value.empty() || !std::ranges::all_of(value, absl::ascii_isprint)) {
    throw Error(ErrorCode::invalid_input, "{} in {} must be one non-empty line of ASCII text", name,
                path.string());
  }
  return value;
}

// The file has the JSON that a `credential_process` of the AWS tools prints.
net::AwsCredentials read_credentials_file(const Path& path) {
  const auto fields =
      nlohmann::json::parse(read_text_file(path), nullptr, /*allow_exceptions=*/false);
  if (!fields.is_object()) {
    throw Error(ErrorCode::invalid_input,
                "object_store.credentials_file {} is not a JSON object with AccessKeyId and "
                "SecretAccessKey",
                path.string());
  }
  const auto get_field = [&](const std::string& name) {
    const nlohmann::json value = fields.value(name, nlohmann::json());
    return check_credential(value.is_string() ? value.get<std::string>() : "", name, path);
  };
  const nlohmann::json token = fields.value("SessionToken", nlohmann::json());
  const bool has_token = !token.is_null() && token != nlohmann::json("");
  return {get_field("AccessKeyId"), get_field("SecretAccessKey"),
          has_token ? get_field("SessionToken") : ""};
}

}  // namespace

net::AwsCredentials read_s3_credentials(const TierOptions& options) {
  if (!options.credentials_file.empty()) {
    return read_credentials_file(options.credentials_file);
  }
  return {options.access_key, check_credential(read_text_file(options.secret_key_file),
                                               "the secret key", options.secret_key_file)};
}

}  // namespace weir::server
