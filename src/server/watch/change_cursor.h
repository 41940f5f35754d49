#pragma once

#include <span>

#include "replication/model/refs.h"
#include "wire/watch.pb.h"

namespace weir::server {

// The position of one watcher in the changes of a repository.
class ChangeCursor {
 public:
  ChangeCursor(replication::RepositoryId repository_id, proto::WatchRequest request)
      : repository_id_(repository_id),
        request_(std::move(request)),
        position_(request_.position()) {}

  // A committed change is the same on every node, so `state` may be stale. Throws expired, or
  // not_found if the repository has been deleted.
  proto::WatchFrame read_frame(const replication::State& state);

  // No selected change may lie between the current position and `position`.
  void skip_to_position(uint64_t position) { position_ = position; }

  bool is_at_end() const { return is_at_end_; }

 private:
  // The changes below `end_id` that were made under one default branch, that of `repository`.
  struct Period {
    uint64_t end_id;
    uint64_t max_head_change_id;
    replication::RepositoryRecord repository;
  };

  // Returns the periods after `position_`, oldest first.
  std::vector<Period> list_periods(const replication::State& state,
                                   const replication::RepositoryRecord& repository) const;
  void add_events(const replication::State& state, proto::WatchFrame& frame);
  bool has_missed_changes(const replication::State& state, std::span<const Period> periods) const;
  bool is_selected(const replication::RepositoryRecord& repository, std::string_view name) const;

  const replication::RepositoryId repository_id_;
  const proto::WatchRequest request_;
  uint64_t position_;
  bool is_at_end_ = true;
};

}  // namespace weir::server
