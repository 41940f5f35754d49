#include "util/long_time_slice.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace weir {
namespace {

constexpr uint64_t kLongSliceNanoseconds = 20'000'000;
constexpr uint64_t kDefaultSliceNanoseconds = 0;
constexpr uint32_t kNormalPolicy = 0;

// The first version of struct sched_attr in sched_setattr(2). The kernel's header for it conflicts
// with glibc's <sched.h>.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime_nanoseconds;
  uint64_t deadline_nanoseconds;
  uint64_t period_nanoseconds;
};

// It keeps the nice value and any other policy that the operator chose. A failure costs only latency.
void set_time_slice(uint64_t slice_nanoseconds) {
  SchedulingAttributes attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) == 0 &&
      attributes.policy == kNormalPolicy) {
    attributes.runtime_nanoseconds = slice_nanoseconds;
    ::syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

}  // namespace

LongTimeSlice::LongTimeSlice() {
  set_time_slice(kLongSliceNanoseconds);
}

LongTimeSlice::~LongTimeSlice() {
  set_time_slice(kDefaultSliceNanoseconds);
}

}  // namespace weir
