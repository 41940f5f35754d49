#include "client/virtual/content/failed_reads.h"

#include <algorithm>

namespace weir::client {
namespace {

// A later repetition only waits again.
constexpr Milliseconds kRepetitionPeriod{500};

}  // namespace

void FailedReads::record_failure(const git::ObjectId& blob_id, uint64_t offset, size_t size,
                                 const Error& error) {
  const std::scoped_lock lock(mutex_);
  failures_.push_back(
      {blob_id, offset, offset + size, get_deadline_after(kRepetitionPeriod), error});
}

void FailedReads::throw_if_repeated(const git::ObjectId& blob_id, uint64_t offset) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(failures_, [](const Failure& other) { return other.expiry_time <= Clock::now(); });
  const auto failure = std::ranges::find_if(failures_, [&](const Failure& other) {
    return other.blob_id == blob_id && other.begin_offset <= offset && offset < other.end_offset;
  });
  if (failure != failures_.end()) {
    const Error error = failure->error;
    failures_.erase(failure);
    throw Error(error);
  }
}

}  // namespace weir::client
