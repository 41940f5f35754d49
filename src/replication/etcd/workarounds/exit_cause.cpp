#include "replication/etcd/workarounds/exit_cause.h"

#include <algorithm>
#include <array>

#include "platform/child_process.h"

namespace weir::replication {
namespace {

// Go's texts for failed system calls. etcd wraps these in the same messages as damage.
constexpr std::array kEnvironmentMessages = {"address already in use",
                                             "cannot allocate memory",
                                             "disk quota exceeded",
                                             "failed to create new OS thread",
                                             "file too large",
                                             "no space left on device",
                                             "operation not permitted",
                                             "out of memory",
                                             "permission denied",
                                             "read-only file system",
                                             "resource temporarily unavailable",
                                             "too many open files"};

constexpr std::array kDamageMessages = {
    // The database.
    "invalid database", "checksum error", "freepages: ", "unexpected fault address",
    "go.etcd.io/bbolt.(*", "failed to recover v3 backend", "file size too small",
    // The write-ahead log.
    "crc mismatch", R"("error":"wal: )", R"("error":"proto: )", R"("error":"unexpected EOF)",
    "cannot use none as id",
    // A block of either is unreadable, or a write to it was lost.
    "input/output error",
    // Raft has found that the log lacks entries that this member acknowledged.
    "is out of range [", "missing log entry", "conflict with committed entry"};

}  // namespace

EtcdExitCause classify_etcd_exit(int exit_code, std::string_view output) {
  // etcd ends with status 0 only when it stops itself. It raises a signal that it catches again.
  if (exit_code == 0) {
    return EtcdExitCause::member_removed;
  }
  const auto is_in_output = [&](std::string_view text) { return output.find(text) != output.npos; };
  const bool is_damaged = exit_code < kSignalExitBase &&
                          std::ranges::none_of(kEnvironmentMessages, is_in_output) &&
                          std::ranges::any_of(kDamageMessages, is_in_output);
  return is_damaged ? EtcdExitCause::damaged_data : EtcdExitCause::environment;
}

}  // namespace weir::replication
