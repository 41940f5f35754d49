#pragma once

#include <gmock/gmock.h>

#include "util/error.h"

namespace weir {

// Matches a callable that throws an Error with `code` and a message that contains `text`.
inline auto ThrowsError(ErrorCode code, const std::string& text = "") {
  return testing::Throws<Error>(
      testing::AllOf(testing::Property(&Error::get_code, code),
                     testing::Property(&Error::what, testing::HasSubstr(text))));
}

}  // namespace weir
