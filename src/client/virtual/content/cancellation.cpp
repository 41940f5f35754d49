#include "client/virtual/content/cancellation.h"

namespace weir::client {
namespace {

thread_local const CancellationScope* current_scope = nullptr;

}  // namespace

CancellationScope::CancellationScope(absl::FunctionRef<bool()> is_cancelled, pid_t caller_id)
    : is_cancelled_(is_cancelled), caller_id_(caller_id) {
  current_scope = this;
}

CancellationScope::~CancellationScope() {
  current_scope = nullptr;
}

const CancellationScope* CancellationScope::find_current() {
  return current_scope;
}

void CancellationScope::check_not_cancelled() const {
  if (is_cancelled_()) {
    throw RequestCancelled();
  }
}

}  // namespace weir::client
