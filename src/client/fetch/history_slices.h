// Downloading history slices, and grouping them into packs.

#pragma once

#include "client/sources/fetch_context.h"
#include "git/delta_resolver.h"
#include "wire/history.h"

namespace weir::client {

struct HistoryPlanOptions {
  // The node catches up first, so that its plan names no replaced segment.
  bool is_repeated = false;
  // If set, the plan may have bundles of trees, with this many bytes inlined. The client must have
  // every tree of its haves.
  std::optional<uint64_t> max_inlined_tree_bytes;
};

wire::HistoryPlan request_history_plan(Remote& remote, const wire::HistoryRequest& request,
                                       const HistoryPlanOptions& options = {});

// A plan of up to this estimated size is a small transfer (Remote::for_transfer()).
inline constexpr uint64_t kMaxSmallHistoryBytes = 8 * kMebibyte;

uint64_t estimate_bytes(const wire::HistoryPlan& plan);

// As FetchContext::prefetch(), for those of `slices` that other hosts may have and the host store
// lacks.
std::unique_ptr<Prefetch> prefetch_history_slices(
    const FetchContext& context, std::span<const wire::HistorySlice* const> slices);

// Downloads `slice` and calls `accept` with its bytes, as Remote::download() does. `history_bytes`
// is the estimate for its plan.
void download_history_slice(FetchContext& context, const wire::HistorySlice& slice,
                            bool is_one_of_many, uint64_t history_bytes, Bytes& buffer,
                            absl::FunctionRef<void(ByteView)> accept);

// Builds and hashes each object of `data`. Throws corruption unless `data` is a valid run with the
// count and the kind of objects that `slice` declares, or if `visit` throws invalid_input.
void resolve_history_slice(git::HashAlgorithm algorithm, const wire::HistorySlice& slice,
                           ByteView data, git::ResolvedObjectVisitor visit);

// Consecutive slices of a plan that become one pack.
struct SliceGroup {
  size_t begin = 0;
  size_t end = 0;
  uint64_t object_count = 0;
  std::string name;  // A hash of the slices' keys.
};

// A large plan gets several packs. They are hashed, indexed and synced in parallel, and are the
// units in which an interrupted fetch resumes. Later pushes change the small packs at the start of
// a plan, and leave the others as they are. The slices of a group are of one kind.
std::vector<SliceGroup> group_slices(const std::vector<wire::HistorySlice>& slices);

}  // namespace weir::client
