#include "util/blocking.h"

#include <utility>

namespace weir {
namespace {

thread_local BlockingListener* innermost_listener = nullptr;

}  // namespace

BlockingListener::BlockingListener() : outer_(std::exchange(innermost_listener, this)) {}

BlockingListener::~BlockingListener() {
  innermost_listener = outer_;
}

BlockingScope::BlockingScope() {
  for (auto* listener = innermost_listener; listener != nullptr; listener = listener->outer_) {
    listener->handle_block();
  }
}

BlockingScope::~BlockingScope() {
  for (auto* listener = innermost_listener; listener != nullptr; listener = listener->outer_) {
    listener->handle_unblock();
  }
}

}  // namespace weir
