#pragma once

#include <memory>

namespace weir {

template <auto Free>
struct FreeFunction {
  void operator()(auto* pointer) const { Free(pointer); }
};

// Owns an object of a C library that `Free` releases.
template <typename Type, auto Free>
using CPointer = std::unique_ptr<Type, FreeFunction<Free>>;

}  // namespace weir
