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

// As Windows PowerShell redirects output.
void write_utf16_file(const Path& path, const std::string& ascii_line) {
  Bytes content = "\xff\xfe";
  for (const char character : ascii_line + "\r\n") {
    content += {character, '\0'};
  }
  write_file(path, content);
}

TEST(S3Credentials, FilesMayBeUtf16) {
  const TemporaryDirectory directory;
  TierOptions options;
  options.secret_key_file = directory.get_path() / "secret";
  write_utf16_file(options.secret_key_file, "first");
  EXPECT_EQ(read_s3_credentials(options).secret_key, "first");

  options.credentials_file = directory.get_path() / "credentials.json";
  write_utf16_file(options.credentials_file,
                   R"({"AccessKeyId": "id", "SecretAccessKey": "second"})");
  EXPECT_EQ(read_s3_credentials(options).secret_key, "second");
}

}  // namespace
}  // namespace weir::server
