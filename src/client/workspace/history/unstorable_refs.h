// Git's ref format uses the name of a ref as a path, for its loose file, its lock and its reflog.
// So on Windows some refs of a remote cannot be stored. On Linux nothing here has an effect.

#pragma once

#include "client/store/ref_store.h"
#include "client/workspace/history/fetch_plan.h"

namespace weir::client {

// Clears the `local_name` of each ref in `plan` that the file system refuses, or that denotes the
// file or a directory of another ref. Of such a pair it prefers the ref that `store` has, and then
// that of the remote's default branch `head_target`. Returns "NAME (CAUSE)" for each cleared name.
std::vector<std::string> clear_unstorable_refs(FetchPlan& plan, const RefStore& store,
                                               std::string_view head_target);

}  // namespace weir::client
