#include "platform/threads.h"

#include <pthread.h>
#include <sched.h>

namespace weir {

size_t get_core_count() {
  cpu_set_t cores;
  // The call fails only on a machine with more cores than cpu_set_t holds.
  return ::sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

// The kernel takes 15 characters.
void set_thread_name(const std::string& name) {
  ::pthread_setname_np(::pthread_self(), name.substr(0, 15).c_str());
}

}  // namespace weir
