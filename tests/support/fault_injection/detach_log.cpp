// With WEIR_DETACH_LOG=FILE, appends the path of the library or program of each caller of
// pthread_detach().

#include <dlfcn.h>
#include <pthread.h>

#include <cstdlib>
#include <fstream>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int pthread_detach(pthread_t thread) noexcept {
  const char* const path = std::getenv("WEIR_DETACH_LOG");  // NOLINT(concurrency-mt-unsafe)
  Dl_info caller{};
  if (path != nullptr && ::dladdr(__builtin_return_address(0), &caller) != 0) {
    std::ofstream(path, std::ios::app) << caller.dli_fname << '\n';
  }
  return reinterpret_cast<int (*)(pthread_t)>(::dlsym(RTLD_NEXT, "pthread_detach"))(thread);
}
