#pragma once

#include "util/error.h"

namespace weir::client {

// Returns parse(). Git's parsers call malformed bytes invalid input, but in a response they are
// corruption, which makes the Remote ask another node.
template <typename Parse>
auto parse_received(Parse parse) {
  try {
    return parse();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::invalid_input &&
        error.get_code() != ErrorCode::limit_exceeded) {
      throw;
    }
    throw Error(ErrorCode::corruption, "received malformed data: {}", error.what());
  }
}

}  // namespace weir::client
