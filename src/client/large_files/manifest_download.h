#pragma once

#include "client/sources/fetch_context.h"
#include "git/chunking/manifest.h"

namespace weir::client {

// The result is unverified until its chunks have hashed to `id`. Throws expired or not_found.
git::Manifest download_manifest(Remote& remote, const git::ObjectId& id);

// Returns a manifest that a part of the blob can be checked against, trusting no edge and no other
// host. It comes straight from a voter, which verified it when the blob was pushed. If no voter can
// be reached, the whole blob is hashed. The host store keeps the result.
git::Manifest download_verified_manifest(FetchContext& context, const git::ObjectId& id);

}  // namespace weir::client
