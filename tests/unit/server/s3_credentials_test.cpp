#include "server/tier/s3_credentials.h"

#include <gtest/gtest.h>

#include "platform/file.h"

namespace weir::server {
namespace {

TEST(S3Credentials, AnEmptyOrNullSessionTokenIsAbsent) {
  const TemporaryDirectory directory;
  TierOptions options;
  options.credentials_file = directory.get_path() / "credentials.json";
  for (const std::string token : {R"("")", "null"}) {
    write_file_atomically(
        options.credentials_file,
        R"({"AccessKeyId": "id", "SecretAccessKey": "key", "SessionToken": )" + token + "}");
    EXPECT_EQ(read_s3_credentials(options).session_token, "");
  }
}

}  // namespace
}  // namespace weir::server
