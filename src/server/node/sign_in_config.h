#pragma once

#include "server/auth/sign_in/sign_in_options.h"
#include "server/node/config_table.h"

namespace weir::server {

// Reads the table [sign_in].
SignInOptions read_sign_in_options(ConfigTable& table);

}  // namespace weir::server
