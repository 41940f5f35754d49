#include "server/node/node_metrics.h"

#include <algorithm>
#include <ctime>

#include "platform/memory_limit.h"
#include "replication/model/backups.h"
#include "server/auth/expiring_tokens.h"
#include "server/metrics/work_counters.h"
#include "server/repository/segment_repair.h"
#include "util/text.h"

namespace weir::server {
namespace {

double get_cpu_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / std::nano::den);
}

double get_backup_age_seconds(const replication::State& state) {
  const std::optional<proto::BackupRecord> backup = find_last_backup(state);
  return backup ? static_cast<double>(get_unix_time()) - static_cast<double>(backup->unix_time())
                : std::numeric_limits<double>::infinity();
}

// getrusage(2) is of no use here: its maximum includes the program that ran before exec.
double get_peak_resident_bytes() {
  constexpr std::string_view kField = "VmHWM:";
  const Bytes status = read_file("/proc/self/status");
  for (const std::string_view line : split_trimmed_lines(status)) {
    if (line.starts_with(kField)) {
      return static_cast<double>(parse_byte_count(line.substr(kField.size())));
    }
  }
  return 0;
}

}  // namespace

void observe_replica(Metrics& metrics, replication::Replica& replica) {
  metrics.observe_gauge("weir_log_applied_sequence", "The last log entry that this node applied",
                        [&] { return replica.get_status().applied_sequence; });
  metrics.observe_gauge("weir_backup_age_seconds", "Age of the newest complete backup, or infinity",
                        [&] { return get_backup_age_seconds(*replica.get_state()); });
  metrics.observe_gauge("weir_log_leader", "1 if this voter's etcd member leads",
                        [&] { return replica.get_status().is_leader; });
  metrics.observe_gauge("weir_log_problem", "1 if this node cannot follow the log",
                        [&] { return !replica.get_status().problem.empty(); });
  for (const auto& [head, field] :
       {std::pair("staged", &replication::BarrierCounts::staged_round_count),
        std::pair("proposed", &replication::BarrierCounts::proposed_round_count)}) {
    metrics.observe_counter(
        "weir_barrier_rounds_total", "Rounds of this voter's read barriers that succeeded",
        [&replica, field] { return replica.get_barrier_counts().*field; }, {{"head", head}});
  }
  for (const bool is_admin : {false, true}) {
    const auto count_tokens = [&replica, is_admin] {
      return std::ranges::count(list_expiring_tokens(*replica.get_state(), get_unix_time()),
                                is_admin, &ExpiringToken::is_admin);
    };
    metrics.observe_gauge("weir_expiring_tokens", "Tokens that expire within 14 days", count_tokens,
                          {{"scope", is_admin ? "admin" : "other"}});
  }
}

void observe_admission(Metrics& metrics, const AdmissionController& admission) {
  metrics.observe_gauge("weir_request_memory_bytes", "Memory reserved for request bodies",
                        [&] { return admission.get_reserved_memory_bytes(); });
  metrics.observe_gauge("weir_outage_waiting_requests",
                        "Responses in progress that have waited for the object store",
                        [&] { return admission.get_outage_waiter_count(); });
  for (size_t index = 0; index < kCostClassCount; ++index) {
    const auto cost_class = static_cast<CostClass>(index);
    const Metrics::Labels labels = {{"class", std::string(to_string(cost_class))}};
    const auto read = [&admission, cost_class](auto field) {
      return
          [&admission, cost_class, field] { return admission.get_statistics(cost_class).*field; };
    };
    metrics.observe_gauge("weir_admitted_requests", "Requests that hold an admission slot",
                          read(&AdmissionStatistics::admitted_count), labels);
    metrics.observe_gauge("weir_queued_requests", "Requests that wait for admission",
                          read(&AdmissionStatistics::queued_count), labels);
    metrics.observe_counter("weir_refused_requests_total", "Requests refused because of overload",
                            read(&AdmissionStatistics::refused_count), labels);
  }
}

void observe_storage(Metrics& metrics, RepositoryRegistry& repositories, const DiskSpace& disk,
                     const storage::StorageCaches& caches) {
  metrics.observe_gauge("weir_disk_capacity_bytes", "Size of the data directory's file system",
                        [&] { return disk.get_capacity_bytes(); });
  metrics.observe_gauge("weir_disk_available_bytes", "Free space for the data directory",
                        [&] { return disk.get_available_bytes(); });
  metrics.observe_gauge(
      "weir_cache_memory_bytes", "Memory that the caches use, of cache.memory", [&] {
        return CacheBudget::get_process_budget().get_used_bytes() + caches.get_chunk_index_bytes();
      });
  metrics.observe_gauge(
      "weir_unindexed_segments", "Segments whose chunks this node must ask a voter for", [&] {
        size_t count = 0;
        for (const RepositoryPointer& repository : repositories.list_repositories()) {
          count += repository->get_objects().count_unindexed_segments();
        }
        return count;
      });
  metrics.observe_counter("weir_damaged_reads_total", "Local reads that failed their checksum",
                          [&] { return caches.damaged_read_count.load(); });
  metrics.observe_counter("weir_repaired_ranges_total", "Damaged ranges that were rewritten",
                          [&] { return caches.repaired_range_count.load(); });
  metrics.observe_counter("weir_table_page_reads_total",
                          "Pages of entry tables that were read because memory lacked them",
                          [&] { return caches.table_pages.get_miss_count(); });
  if (repositories.get_replica().get_options().self.role == replication::Role::voter) {
    metrics.observe_gauge("weir_missing_segment_bytes",
                          "Size of the committed segments that this voter does not hold whole",
                          [&] { return count_missing_segments(repositories).size_bytes; });
  }
}

void observe_process(Metrics& metrics, const replication::Member& self) {
  metrics.observe_gauge("weir_node_info", "Always 1; the labels describe the node",
                        [] { return 1; },
                        {{"name", self.name},
                         {"role", std::string(to_string(self.role))},
                         {"version", WEIR_VERSION}});
  metrics.observe_counter("process_cpu_seconds_total", "CPU time of this process, without etcd",
                          get_cpu_seconds);
  metrics.observe_gauge("weir_peak_resident_bytes", "Largest resident size of this process so far",
                        get_peak_resident_bytes);
  const WorkCounters& work = get_work_counters();
  metrics.observe_counter("weir_checked_objects_total", "Objects that checks have read",
                          [&work] { return work.checked_object_count.load(); });
  metrics.observe_counter("weir_scanned_refs_total", "Refs that were read to decide reachability",
                          [&work] { return work.scanned_ref_count.load(); });
  metrics.observe_counter("weir_scanned_locks_total", "Locks that queries by path have read",
                          [&work] { return work.scanned_lock_count.load(); });
  metrics.observe_counter("weir_watcher_wakeups_total", "Wake-ups for ref changes and heartbeats",
                          [&work] { return work.watcher_wakeup_count.load(); });
  record_allocation_failures();
  metrics.observe_counter("weir_allocation_failures_total", "Memory allocations that failed",
                          [] { return get_allocation_failures().count; });
}

void observe_http_server(Metrics& metrics, const net::HttpServer& server) {
  using Statistics = net::HttpServerStatistics;
  const auto read = [&server](uint64_t Statistics::* field) {
    return [&server, field] { return server.get_statistics().*field; };
  };
  metrics.observe_gauge("weir_http_connections", "Open connections",
                        read(&Statistics::connection_count));
  metrics.observe_gauge("weir_http_active_requests", "Requests in progress on a thread",
                        read(&Statistics::active_request_count));
  metrics.observe_gauge("weir_http_suspended_requests",
                        "Watches and queued requests that hold no thread",
                        read(&Statistics::suspended_request_count));
  metrics.observe_counter("weir_http_requests_total", "Requests from clients and peers",
                          read(&Statistics::request_count));
  metrics.observe_counter("weir_http_refused_requests_total",
                          "Requests refused for lack of a thread or a descriptor",
                          read(&Statistics::refused_count));
  metrics.observe_counter("weir_http_evicted_connections_total",
                          "Idle and stalled connections closed at the connection limit",
                          read(&Statistics::evicted_count));
  metrics.observe_counter("weir_http_received_bytes_total", "Bytes from clients and peers",
                          read(&Statistics::received_bytes));
  metrics.observe_counter("weir_http_sent_bytes_total", "Bytes to clients and peers",
                          read(&Statistics::sent_bytes));
}

}  // namespace weir::server
