#pragma once

#include "net/http_client.h"

namespace weir::net {

struct AwsCredentials {
  std::string access_key;
  std::string secret_key;
  std::string session_token;  // Empty unless the credentials are temporary.
};

// Adds the fields of AWS Signature Version 4 for S3 to `request`; the body is not signed. The URL's
// path and query must be in canonical form. libcurl 7.88 can sign only with the local clock: given
// a date, it sends that field twice (fixed in 8.3).
void add_aws_signature(const AwsCredentials& credentials, std::string_view region,
                       int64_t unix_time, ClientRequest& request);

}  // namespace weir::net
