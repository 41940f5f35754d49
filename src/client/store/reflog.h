// The log of a ref's earlier values. Writers hold the ref's lock, or that of packed-refs.

#pragma once

#include <future>
#include <mutex>

#include "client/store/config.h"

namespace weir::client {

// Thread-safe.
class ReflogWriter {
 public:
  // `directory` must outlive the writer.
  ReflogWriter(const GitDirectory& directory, const Config& config);

  // Starts the Git process that the first append() needs, so that it runs during other work.
  void prefetch_signature() const;

  // Does nothing unless the log of `name` exists, or core.logAllRefUpdates says to create it.
  void append(std::string_view name, const git::ObjectId& old_id, const git::ObjectId& new_id,
              std::string_view message) const;

 private:
  bool creates_log(std::string_view name) const;
  std::string format_signature() const;

  const GitDirectory& directory_;
  const std::string mode_;
  mutable std::once_flag is_signature_requested_;
  mutable std::shared_future<std::string> signature_;  // "NAME <EMAIL> TIME ZONE", as Git gave it.
};

// Every old and new value in the last `max_bytes` of the log of `name`.
std::vector<git::ObjectId> list_reflog_ids(const GitDirectory& directory, std::string_view name,
                                           uint64_t max_bytes = UINT64_MAX);

// The values that pushes have given `tracking_ref`, without those from before the creation of the
// local ref `branch`.
std::vector<git::ObjectId> list_pushed_ids(const GitDirectory& directory,
                                           std::string_view tracking_ref, std::string_view branch);

}  // namespace weir::client
