#include "platform/worker_thread.h"

#include <pthread.h>
#include <sys/mman.h>

#include "util/bytes.h"
#include "util/error.h"

namespace weir {
namespace {

constexpr size_t kStackBytes = 8 * kMebibyte;
constexpr size_t kGuardBytes = 64 * kKibibyte;

void* run_task(void* task) {
  (*static_cast<std::function<void()>*>(task))();
  return nullptr;
}

}  // namespace

WorkerThread::WorkerThread(std::function<void()> task)
    : task_(std::move(task)),
      stack_(::mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK | MAP_GROWSDOWN, -1,
                    0)) {
  if (stack_ == MAP_FAILED) {
    throw_system_error("allocate", "the stack of a thread");
  }
  ::mprotect(stack_, kGuardBytes, PROT_NONE);
  ::madvise(stack_, kStackBytes, MADV_NOHUGEPAGE);
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstack(&attributes, stack_, kStackBytes);
  const int result = ::pthread_create(&thread_, &attributes, run_task, &task_);
  ::pthread_attr_destroy(&attributes);
  if (result != 0) {
    ::munmap(stack_, kStackBytes);
    errno = result;
    throw_system_error("start", "a thread");
  }
}

WorkerThread::~WorkerThread() {
  ::pthread_join(thread_, nullptr);
  ::munmap(stack_, kStackBytes);
}

}  // namespace weir
