#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <mutex>
#include <string>

#include "platform/random.h"
#include "util/bytes.h"

namespace weir::client {

// The paths that have changed, for Git's fsmonitor hook. It lives in memory: for a token of another
// process, or from before a reset, it answers that everything may have changed. Thread-safe.
class ChangeLog {
 public:
  using DirectoryVisitor = absl::FunctionRef<void(const std::string& path)>;
  using DirectoryLister = absl::FunctionRef<void(DirectoryVisitor)>;  // Visits every directory.

  // Call it after the change has taken effect. A final slash covers every file below the path.
  void record_change(const std::string& path);
  // Makes Git list the directory again.
  void record_directory(const std::string& path);
  // Makes every earlier token unknown.
  void reset();

  std::string get_token() const;
  // The output of version 2 of the hook: a new token, then the paths changed since `token`.
  Bytes list_changes(std::string_view token, DirectoryLister list_directories) const;

 private:
  static constexpr size_t kMaxPathCount = 200'000;

  // These need `mutex_`.
  std::string format_token() const;
  void discard_older_half();

  const std::string token_prefix_ = "weir:" + std::to_string(generate_nonce()) + ":";
  mutable std::mutex mutex_;
  uint64_t sequence_number_ = 0;
  uint64_t oldest_known_number_ = 0;
  absl::flat_hash_map<std::string, uint64_t> last_changes_;
};

}  // namespace weir::client
