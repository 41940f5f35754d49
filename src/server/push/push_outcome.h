#pragma once

#include "util/error.h"

namespace weir::server {

// What the node that executes one copy of a push knows of the push's effect. A failure is reported
// as a refusal only if no copy has changed a ref or ever will. No I/O. Not thread-safe.
//
//   receiving --record_objects()--> executing --record_result()--> applied or refused
//   open --record_finalization()--> executing
//   any --record_uncertainty()--> unknown
//   receiving, executing --record_failure()--> refused
//   open --record_failure()--> unknown
class PushOutcome {
 public:
  // `is_repeated`: another copy with the same identity may have been executed, or may be later.
  explicit PushOutcome(bool is_repeated = false)
      : state_(is_repeated ? State::open : State::receiving) {}

  // The request's objects are verified, or it has none, so a commit may follow.
  void record_objects();
  // The log makes every other copy fail from now on.
  void record_finalization();
  // A transaction got no result, or Git may have sent an unmarked copy that took effect.
  void record_uncertainty() { state_ = State::unknown; }
  void record_result(bool has_changed_ref);
  // Returns the error for the client: `error` itself for a refusal, and otherwise unavailable.
  [[nodiscard]] Error record_failure(const Error& error);

  bool is_unknown() const { return state_ == State::unknown; }
  // Whether an exception that record_failure() has not seen must be reported as an unknown outcome.
  bool may_have_effect() const { return state_ != State::receiving && state_ != State::refused; }

 private:
  enum class State : uint8_t {
    receiving,  // This is the only copy, and it cannot commit yet.
    open,       // Another copy may take effect.
    executing,  // Only this copy may take effect, and none of its transactions is pending.
    unknown,
    refused,
    applied,
  };

  State state_;
};

}  // namespace weir::server
