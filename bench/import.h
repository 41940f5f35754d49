#pragma once

#include "bench/target/deployment.h"
#include "bench/target/source_repository.h"

namespace weir::bench {

// Pushes the branches and tags of `source`, waits until the servers have indexed them, and returns
// what that cost. The peer's repository is packed and indexed beforehand, so a benchmark that
// started earlier would charge only Weir for indexing.
Json import_source(const Deployment& deployment, const SourceRepository& source);

}  // namespace weir::bench
