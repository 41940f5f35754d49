// The machine's cores, memory, clock and random generator.

#include <windows.h>
// It needs windows.h.
#include <bcrypt.h>

#include <thread>

#include "platform/age_timer.h"
#include "platform/machine_load.h"
#include "platform/memory_limit.h"
#include "platform/random.h"
#include "platform/threads.h"
#include "platform/windows/system_call.h"

namespace weir {

size_t get_machine_core_count() {
  return ::GetActiveProcessorCount(ALL_PROCESSOR_GROUPS);
}

size_t get_core_count() {
  return std::max(std::thread::hardware_concurrency(), 1U);
}

size_t count_runnable_threads() {
  return 0;
}

uint64_t read_memory_limit_bytes() {
  MEMORYSTATUSEX status{.dwLength = sizeof(status)};
  ::GlobalMemoryStatusEx(&status);
  return status.ullTotalPhys;
}

// The heap returns a large block to the system when it is freed.
void release_free_memory() {}

// It counts the time of sleep and hibernation.
Milliseconds get_boot_time() {
  return Milliseconds(::GetTickCount64());
}

Bytes generate_random_bytes(size_t count) {
  Bytes bytes(count, '\0');
  if (!BCRYPT_SUCCESS(::BCryptGenRandom(nullptr, reinterpret_cast<PUCHAR>(bytes.data()),
                                        static_cast<ULONG>(count),
                                        BCRYPT_USE_SYSTEM_PREFERRED_RNG))) {
    throw Error(ErrorCode::io_failure, "cannot read the random generator");
  }
  return bytes;
}

}  // namespace weir
