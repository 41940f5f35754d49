#include "platform/worker_thread.h"

#include <pthread.h>

#include <cerrno>

#include "platform/threads.h"
#include "util/error.h"

namespace weir {
namespace {

void* run_task(void* task) {
  (*static_cast<std::function<void()>*>(task))();
  return nullptr;
}

}  // namespace

// The stack has the size that the program's header states. libstdc++ uses winpthreads too.
WorkerThread::WorkerThread(std::function<void()> task) : task_(std::move(task)), stack_(nullptr) {
  errno = ::pthread_create(&thread_, nullptr, run_task, &task_);
  if (errno != 0) {
    throw_system_error("start", "a thread");
  }
}

WorkerThread::~WorkerThread() {
  ::pthread_join(thread_, nullptr);
}

void set_thread_name(const std::string& name) {
  ::pthread_setname_np(::pthread_self(), name.c_str());
}

}  // namespace weir
