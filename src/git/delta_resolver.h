// Turns pack entries that are in memory, or mapped, into objects with ids.
//
// A family is an entry that is not a delta, or an external base, with all deltas that build on it.
// Each family is walked depth-first by one thread, so a base is visited before its deltas, and each
// object is built once and hashed once. REF_DELTA bases may come before or after their deltas.

#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <limits>

#include "git/pack_format.h"

namespace weir::git {

// The views are valid during the visit only, except `entry`, which points into the input.
struct ResolvedObject {
  static constexpr uint32_t kNoBase = std::numeric_limits<uint32_t>::max();
  static constexpr uint32_t kExternalBase = kNoBase - 1;

  uint32_t index = 0;   // Of the entry, counted in input order.
  uint64_t offset = 0;  // Of the entry in the input.
  ByteView entry;       // The entry's raw bytes, header included.
  EntryHeader header;

  ObjectId id;
  ObjectType type = ObjectType::blob;
  ByteView content;

  uint32_t base_index = kNoBase;  // The entry that the delta applies to, or one of the constants.
  uint32_t depth = 0;             // The number of deltas between the family's root and the object.
  ByteView base_content;          // Empty unless the entry is a delta.
};

using ResolvedObjectVisitor = absl::FunctionRef<void(const ResolvedObject&)>;

struct ResolveOptions {
  HashAlgorithm algorithm = HashAlgorithm::sha1;

  // Resolves families as oneTBB tasks. The visitor and the callbacks must then be thread-safe.
  bool is_parallel = false;

  // Makes resolve_entries() refuse every zlib stream that Git refuses. libdeflate, which is faster,
  // accepts some of them.
  bool inflates_with_zlib = false;

  // Supplies the REF_DELTA bases of a thin pack. It is asked for each base that is still unresolved
  // after the self-contained families, and returns nullopt if it does not have the object.
  std::function<std::optional<Object>(const ObjectId&)> read_external_base;

  // Asked for each entry that is not a delta. Returning the id says that the caller has already
  // handled the entry, such as a large blob that it hashed as a stream. The entry is then not
  // visited, and is inflated only if it is the base of a delta.
  std::function<std::optional<ObjectId>(uint32_t index)> get_known_id;

  // Per thread. Past it, bases that wait for further deltas are dropped and later built again.
  uint64_t max_retained_base_bytes = 64 * kMebibyte;
};

// Visits each entry of `data` once. `offsets` ascend; entry i spans from offsets[i] to the next
// offset or to the end of `data`, so `data` may start with a pack header but has no trailer.
// Besides the objects in use it needs about 16 bytes an entry, and 40 more for each REF_DELTA.
//
// Throws invalid_input for a malformed entry or a missing base, and limit_exceeded past
// kMaxDeltaDepth or kMaxDeltaObjectBytes. An exception from a callback also ends the call.
void resolve_entries(ByteView data, std::span<const uint64_t> offsets,
                     const ResolveOptions& options, ResolvedObjectVisitor visit);

// As resolve_entries(), for a run of a few MiB of entries back to back, with no pack header and no
// known offsets. It still inflates each entry once. Returns the number of entries.
uint32_t resolve_run(ByteView run, const ResolveOptions& options, ResolvedObjectVisitor visit);

}  // namespace weir::git
