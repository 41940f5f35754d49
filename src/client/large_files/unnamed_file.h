// The working-tree file of a large blob is written during the download, which saves a second pass
// over the content. It has no name until it is linked, so a failure or a kill leaves nothing
// behind.

#pragma once

#include "client/large_files/blob_stream.h"

namespace weir::client {

// Returns a stream into a new file on the file system of `directory`, with the permissions `mode`.
// Its commit() stores the file in `result`. Returns null if no such file can be made.
// `bypasses_cache` saves a third of a download's CPU time, but makes each write wait for the disk
// (journal/agent-floor-gap.md).
std::unique_ptr<BlobStream> open_unnamed_file(const Path& directory, Permissions mode,
                                              std::shared_ptr<const File>& result,
                                              bool bypasses_cache = false);

}  // namespace weir::client
