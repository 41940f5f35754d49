#include "util/blocking.h"

#include <utility>

namespace weir {
namespace {

thread_local BlockingListener* innermost_listener = nullptr;
thread_local int scope_depth = 0;

}  // namespace

BlockingListener::BlockingListener() : outer_(std::exchange(innermost_listener, this)) {}

BlockingListener::~BlockingListener() {
  innermost_listener = outer_;
}

BlockingScope::BlockingScope() {
  if (scope_depth++ > 0) {
    return;
  }
  for (auto* listener = innermost_listener; listener != nullptr; listener = listener->outer_) {
    listener->handle_block();
  }
}

BlockingScope::~BlockingScope() {
  if (--scope_depth > 0) {
    return;
  }
  for (auto* listener = innermost_listener; listener != nullptr; listener = listener->outer_) {
    listener->handle_unblock();
  }
}

}  // namespace weir
