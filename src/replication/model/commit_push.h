#pragma once

#include "replication/model/commit_push.pb.h"
#include "replication/model/update_refs.h"
#include "replication/state/command.h"

namespace weir::replication {

// UpdateRefs, unless the rules, the protected refs or the author's groups have changed since the
// submitter checked the push, which may be as long ago as the start of its upload.
struct CommitPush {
  static constexpr std::string_view kName = "commit_push";

  UpdateRefs push;
  proto::PushDetails details;

  UpdateRefsResult apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.push, self.details); }
};

}  // namespace weir::replication
