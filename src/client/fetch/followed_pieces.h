// Pieces of bundles that a follower has fetched for a workspace without a second copy of its files.
//
// Such a workspace has the bases of their deltas only as files, which the follower does not read.
// So the pieces stay as they arrived, and a sync takes its blobs from them by id, whatever merge it
// has got. It hashes each blob, so nothing here is trusted.

#pragma once

#include "client/fetch/followed_pieces.pb.h"
#include "platform/file.h"

namespace weir::client {

// In a followed directory. It has the pieces, and lists whose names end with the extension.
inline constexpr std::string_view kFollowedPieceDirectoryName = "pieces";
inline constexpr std::string_view kPieceListExtension = ".list";

// Returns the lists in `piece_directory`, which may be absent. A damaged list is empty.
std::vector<std::pair<Path, proto::FollowedPieceList>> read_piece_lists(
    const Path& piece_directory);

}  // namespace weir::client
