#include "server/push/push_outcome.h"

namespace weir::server {

void PushOutcome::record_objects() {
  if (state_ == State::receiving) {
    state_ = State::executing;
  }
}

void PushOutcome::record_finalization() {
  if (state_ == State::open) {
    state_ = State::executing;
  }
}

void PushOutcome::record_result(bool has_changed_ref) {
  state_ = has_changed_ref ? State::applied : State::refused;
}

Error PushOutcome::record_failure(const Error& error) {
  if (state_ == State::receiving || state_ == State::executing || state_ == State::refused) {
    state_ = State::refused;
    return error;
  }
  state_ = State::unknown;
  return {ErrorCode::unavailable,
          "the push may or may not have taken effect; fetch to find out ({})", error.what()};
}

}  // namespace weir::server
