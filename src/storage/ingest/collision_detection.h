// Detection of crafted SHA-1 collisions, with the algorithm that Git uses (SHA-1DC, from libgit2).
// It recognises either half of a collision by itself. journal/sha1-collisions.md has its cost.

#pragma once

#include "git/blob_hasher.h"

namespace weir::storage {

// Throws invalid_input if `content`, the object `id`, is half of a collision. It does nothing for
// SHA-256. Thread-safe.
void check_for_collision_attack(const git::ObjectId& id, git::ObjectType type, ByteView content);

// Returns a hasher that also makes that check, in write() or finish().
std::unique_ptr<git::BlobHasher> make_checking_hasher(git::HashAlgorithm algorithm, uint64_t size);

}  // namespace weir::storage
