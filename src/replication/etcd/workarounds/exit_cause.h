#pragma once

#include <string_view>

namespace weir::replication {

enum class EtcdExitCause {
  // Nothing shows that the member's data is at fault: a busy port, a missing permission, a resource
  // limit, a signal, or a message that is not known. The data must be kept.
  environment,
  damaged_data,
  // The cluster has removed this member's id, so its data can never be used again.
  member_removed,
};

// `output` is what the process wrote to its log during this run.
EtcdExitCause classify_etcd_exit(int exit_code, std::string_view output);

}  // namespace weir::replication
