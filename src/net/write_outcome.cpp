#include "net/write_outcome.h"

namespace weir::net {

Error make_unknown_outcome_error(std::string_view subject, const Error& cause) {
  const std::string_view message = cause.what();
  if (message.find("may or may not") != std::string_view::npos) {
    return {ErrorCode::unavailable, "{}", message};
  }
  return {ErrorCode::unavailable, "{} may or may not have taken effect: {}", subject, message};
}

}  // namespace weir::net
