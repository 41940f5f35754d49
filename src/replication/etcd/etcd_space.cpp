#include "replication/etcd/etcd_space.h"

#include <spdlog/spdlog.h>

#include "platform/random.h"
#include "util/text.h"

namespace weir::replication {
namespace {

// As fractions of the quota. At the default of 8 GiB the first two are 256 and 512 MiB.
constexpr uint64_t kMaxLogDivisor = 32;
constexpr uint64_t kMaxFreePagesDivisor = 16;
constexpr uint64_t kUrgentSizeDivisor = 2;
// One call in this many acts, so that the members rarely pause at the same moment.
constexpr uint64_t kStaggerCount = 16;
// A defragmentation that may free nothing waits for this many times the duration of the last.
constexpr int kPauseFactor = 20;
constexpr std::chrono::seconds kMaxPause{30};

bool has_free_quota(const EtcdStatus& status, uint64_t quota_bytes) {
  return status.database_bytes <= quota_bytes - (quota_bytes / kMaxFreePagesDivisor);
}

// etcd reuses free pages, so a leader, whose pause would delay everyone, waits until it must.
bool needs_defragmentation(const EtcdStatus& status, uint64_t quota_bytes, bool is_pause_over) {
  // `used_bytes` counts the pages that a trim has freed until later writes, which the quota and the
  // alarm forbid, and which an idle cluster does not make.
  if (status.database_bytes > quota_bytes ||
      (status.has_alarm && !has_free_quota(status, quota_bytes)) ||
      (is_pause_over && status.database_bytes > quota_bytes / kUrgentSizeDivisor)) {
    return true;
  }
  const uint64_t free_bytes =
      status.database_bytes - std::min(status.database_bytes, status.used_bytes);
  if (free_bytes < quota_bytes / kMaxFreePagesDivisor) {
    return false;
  }
  return status.database_bytes > quota_bytes / kUrgentSizeDivisor ||
         (free_bytes >= status.used_bytes && !status.is_leader &&
          generate_nonce() % kStaggerCount == 0);
}

}  // namespace

bool is_log_too_large(const EtcdStatus& status, uint64_t quota_bytes) {
  return status.used_bytes > quota_bytes / kMaxLogDivisor;
}

bool is_database_small(const EtcdStatus& status, uint64_t quota_bytes) {
  return !status.has_alarm && status.database_bytes <= quota_bytes / kMaxLogDivisor;
}

EtcdStatus reclaim_etcd_space(EtcdClient& etcd, const ReplicaOptions& options,
                              Deadline& next_defragmentation_time,
                              const std::stop_token& stop_token) {
  EtcdStatus status = etcd.read_status(stop_token);
  const Clock::time_point start = Clock::now();
  // Defragmentation writes a copy first, and etcd exits if that fails.
  if (needs_defragmentation(status, options.etcd.quota_bytes, start >= next_defragmentation_time) &&
      std::filesystem::space(options.data_directory).available > 2 * status.used_bytes) {
    spdlog::info("defragmenting etcd's database, which uses {} of {}",
                 format_byte_count(status.used_bytes), format_byte_count(status.database_bytes));
    etcd.defragment(stop_token);
    next_defragmentation_time = get_deadline_after(
        std::min<Clock::duration>(kPauseFactor * (Clock::now() - start), kMaxPause));
    status = etcd.read_status(stop_token);
  }
  if (status.database_bytes > options.etcd.quota_bytes) {
    spdlog::warn("this voter appends nothing: etcd's database has {}, and etcd.quota is {}",
                 format_byte_count(status.database_bytes),
                 format_byte_count(options.etcd.quota_bytes));
  }
  // The alarm of a dead member would stop the cluster for good, so all are cleared. A member that
  // is still full raises its own again.
  if (status.has_alarm && has_free_quota(status, options.etcd.quota_bytes)) {
    spdlog::warn("clearing etcd's NOSPACE alarm");
    etcd.clear_space_alarms(stop_token);
  }
  return status;
}

}  // namespace weir::replication
