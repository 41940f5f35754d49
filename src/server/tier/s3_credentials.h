#pragma once

#include "net/aws_signature.h"
#include "server/tier/tier_options.h"

namespace weir::server {

// Returns what the files of `options` hold now. Throws io_failure if a file cannot be read, and
// invalid_input if it is malformed. No message has a secret.
net::AwsCredentials read_s3_credentials(const TierOptions& options);

}  // namespace weir::server
