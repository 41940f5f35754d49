#pragma once

#include "bench/clients/programs.h"
#include "bench/target/source_repository.h"

namespace weir::bench {

// Throws corruption unless the workspace `directory` has HEAD at `commit` and its working tree
// holds exactly those of the commit's `files` that `profile` includes. It hashes every file.
void verify_working_tree(const Programs& programs, const Path& directory,
                         const git::ObjectId& commit, const std::vector<ListedFile>& files,
                         const git::SparseProfile& profile);

}  // namespace weir::bench
