// The refs that weir.follow selects.

#pragma once

#include "client/store/config.h"
#include "client/transport/remote.h"

namespace weir::client {

// The values of weir.follow. An empty value discards those before it.
std::vector<std::string> read_follow_patterns(const Config& config);

// Throws invalid_input unless `pattern` is HEAD, a ref name or a glob over ref names.
void check_follow_pattern(std::string_view pattern);

// Matches as `weir watch` does: a short name stands for a branch and a tag, and a pattern also
// selects the refs below it. An annotated tag has the id of its target.
std::vector<wire::Ref> select_followed_refs(const wire::RefList& listing,
                                            std::span<const std::string> patterns);

// Lists the refs on the remote and selects from them. One thread at a time may use it.
class FollowedRefLister {
 public:
  explicit FollowedRefLister(std::vector<std::string> patterns);

  // It makes one request, or two if the default branch is followed and is not the expected one.
  std::vector<wire::Ref> list_refs(Remote& remote, Deadline deadline = Deadline::max());

 private:
  const std::vector<std::string> patterns_;
  std::string default_branch_ = "refs/heads/main";
};

}  // namespace weir::client
