// A failed write is either refused, so that it has not taken effect and never will, or its outcome
// is unknown.

#pragma once

#include "util/error.h"

namespace weir::net {

// Whether a response with `status` proves that this copy of a write has no effect. A node or a
// proxy may send a server error or a timeout after the commit.
constexpr bool is_refusal_status(int status) {
  return status >= 300 && status < 500 && status != 408;
}

// Returns unavailable, with a message that says that `subject` may have taken effect.
Error make_unknown_outcome_error(std::string_view subject, const Error& cause);

}  // namespace weir::net
