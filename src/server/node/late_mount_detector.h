#pragma once

#include "platform/file_status.h"
#include "server/node/node.h"

namespace weir::server {

// Detects a volume with other data that is mounted over the data directory while the node's
// replicated state is empty. The node reads its stored state only once, so it must then be replaced
// by a new one. Not thread-safe.
class LateMountDetector {
 public:
  // `node` must outlive the detector.
  explicit LateMountDetector(const Node& node)
      : node_(node), was_state_empty_(node.has_empty_state()) {}

  // Call it periodically. Logs a warning if the result is true.
  bool detect_mount();

 private:
  const Node& node_;
  const FileTime start_time_ = get_current_file_time();
  bool was_state_empty_;  // At the previous call.
};

}  // namespace weir::server
