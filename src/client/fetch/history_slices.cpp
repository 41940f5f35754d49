#include "client/fetch/history_slices.h"

#include <algorithm>
#include <bit>
#include <random>

#include "client/fetch/verification.h"
#include "client/host_store/host_store.h"
#include "util/codec.h"
#include "util/text.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr uint64_t kMinGroupBytes = 16 * kMebibyte;
// The index entries of an unfinished pack take half of its size in memory.
constexpr uint64_t kMaxGroupBytes = 256 * kMebibyte;
constexpr uint64_t kTargetGroupCount = 16;

RemoteRequest make_slice_request(const wire::HistorySlice& slice, bool is_one_of_many) {
  RemoteRequest request{fmt::format("{}/{}", wire::kHistorySliceEndpoint, encode_hex(slice.key))};
  // Every node holds the history, and a whole fleet wants the same slices: equal affinities would
  // overload a few nodes and save nothing.
  if (is_one_of_many) {
    request.affinity = std::random_device()();
  }
  return request;
}

bool is_shared(const wire::HistorySlice& slice) {
  return slice.estimated_bytes >= kMinSharedBytes;
}

}  // namespace

wire::HistoryPlan request_history_plan(Remote& remote, const wire::HistoryRequest& request,
                                       const HistoryPlanOptions& options) {
  const Bytes body = request.encode();
  RemoteRequest plan_request{.endpoint = std::string(wire::kHistoryPlanEndpoint),
                             .body = body,
                             .prefers_current_node = true};
  if (options.max_inlined_tree_bytes) {
    plan_request.headers.set(wire::kTreeBundlesHeader,
                             std::to_string(*options.max_inlined_tree_bytes));
  }
  if (options.is_repeated) {
    plan_request.headers.set(wire::kRepeatedHeader, "1");
  }
  remote.discover_nodes();
  return remote.download_message<wire::HistoryPlan>(plan_request);
}

uint64_t estimate_bytes(const wire::HistoryPlan& plan) {
  uint64_t byte_count = 0;
  for (const wire::HistorySlice& slice : plan.slices) {
    byte_count += slice.estimated_bytes;
  }
  return byte_count;
}

std::unique_ptr<Prefetch> prefetch_history_slices(
    const FetchContext& context, std::span<const wire::HistorySlice* const> slices) {
  HostStore* host_store = context.host_store.get();
  std::vector<RemoteRequest> requests;
  for (const wire::HistorySlice* slice : slices) {
    RemoteRequest request = make_slice_request(*slice, /*is_one_of_many=*/true);
    if (is_shared(*slice) &&
        (host_store == nullptr || !host_store->get_pieces().has_piece(request.endpoint))) {
      requests.push_back(std::move(request));
    }
  }
  return context.prefetch(std::move(requests));
}

void download_history_slice(FetchContext& context, const wire::HistorySlice& slice,
                            bool is_one_of_many, uint64_t history_bytes, Bytes& buffer,
                            absl::FunctionRef<void(ByteView)> accept) {
  const RemoteRequest request = make_slice_request(slice, is_one_of_many);
  const auto download = [&](HostStore::ResponseAcceptor accept_response) {
    context.download(request, is_shared(slice), buffer, accept_response);
  };
  HostStore* host_store = context.host_store.get();
  if (host_store != nullptr && host_store->should_keep_history(history_bytes)) {
    host_store->read_or_download(
        request.endpoint, /*stores_response=*/true,
        [&](const PieceView& piece) { accept(piece.content); }, download);
  } else {
    download(accept);
  }
}

void resolve_history_slice(git::HashAlgorithm algorithm, const wire::HistorySlice& slice,
                           ByteView data, git::ResolvedObjectVisitor visit) {
  const uint64_t count = parse_received([&]() -> uint64_t {
    const git::ResolveOptions options{.algorithm = algorithm};
    return git::resolve_run(data, options, [&](const git::ResolvedObject& object) {
      if ((object.type == git::ObjectType::blob) != (slice.kind == wire::SliceKind::blobs)) {
        throw Error(ErrorCode::corruption, "received an unexpected {} in a history slice",
                    git::to_string(object.type));
      }
      visit(object);
    });
  });
  if (count != slice.object_count) {
    throw Error(ErrorCode::corruption, "received {} objects in a history slice of {}", count,
                slice.object_count);
  }
}

std::vector<SliceGroup> group_slices(const std::vector<wire::HistorySlice>& slices) {
  uint64_t total_bytes = 0;
  for (const wire::HistorySlice& slice : slices) {
    total_bytes += slice.estimated_bytes;
  }
  const uint64_t target_bytes =
      std::clamp(std::bit_ceil(total_bytes / kTargetGroupCount), kMinGroupBytes, kMaxGroupBytes);

  std::vector<SliceGroup> groups;
  for (size_t begin = 0; begin < slices.size(); begin = groups.back().end) {
    SliceGroup group{.begin = begin, .end = begin};
    Bytes keys;
    for (uint64_t bytes = 0; group.end < slices.size() && bytes < target_bytes &&
                             slices[group.end].kind == slices[begin].kind;
         ++group.end) {
      bytes += slices[group.end].estimated_bytes;
      group.object_count += slices[group.end].object_count;
      Encoder(keys).write_string(slices[group.end].key);
    }
    group.name = encode_hex(compute_sha256(keys));
    groups.push_back(std::move(group));
  }
  return groups;
}

}  // namespace weir::client
