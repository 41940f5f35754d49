// std::call_once passes its function through these thread-local variables. libstdc++ defines them
// in GCC's emulated storage, and Clang's code refers to native storage, so they are defined here.
// Emulated storage for all code would cost a function call at each use of a thread_local variable.

#include <mutex>

namespace std {

__thread void* __once_callable;
__thread void (*__once_call)();

extern "C" void __once_proxy() {
  __once_call();
}

}  // namespace std
