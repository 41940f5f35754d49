// A handler waits for read barriers before it asks for admission, so a node without a quorum still
// has free slots for the objects that it holds.

#include "server/native/routes.h"

#include <algorithm>

#include "graph/object_selection.h"
#include "server/diff/tree_selection.h"
#include "server/http/native_pattern.h"
#include "server/native/history_plan.h"
#include "server/native/planned_segments.h"
#include "server/native/record_encoder.h"
#include "server/native/record_filler.h"
#include "server/native/ref_listing.h"
#include "server/native/request_objects.h"
#include "server/native/shallow_selection.h"
#include "server/upload_pack/revision.h"
#include "storage/pack/pack_assembler.h"
#include "util/outage.h"
#include "util/text.h"
#include "wire/protocol.h"
#include "wire/records.h"

namespace weir::server {
namespace {

// A request for more objects than this is a bulk transfer.
constexpr size_t kMaxSmallObjectCount = 16;
// A response to a request by id ends with the record that takes it past this size.
constexpr uint64_t kObjectsResponseTargetBytes = 8 * kMebibyte;

std::optional<uint64_t> read_affinity(const net::Request& request) {
  return parse_unsigned(request.headers.find(wire::kAffinityHeader).value_or(""));
}

bool is_delta_candidate(const storage::ObjectReader& reader, const wire::RequestedObject& object) {
  return object.base_id && reader.find(object.id) && reader.find(*object.base_id);
}

// Only a delta candidate keeps its base.
std::vector<ChangedBlob> list_requested_blobs(const storage::ObjectReader& reader,
                                              const wire::ObjectsRequest& query) {
  std::vector<ChangedBlob> blobs;
  blobs.reserve(query.objects.size());
  for (const wire::RequestedObject& object : query.objects) {
    const bool has_base = is_delta_candidate(reader, object);
    blobs.push_back(
        {.id = object.id, .base_id = has_base ? *object.base_id : git::ObjectId(query.algorithm)});
  }
  return blobs;
}

wire::BundleRequest make_tree_request(const TreeEncoder& encoder, TreeOrdinals roots,
                                      uint64_t max_inlined_bytes) {
  wire::BundleRequest request{.checkout = {.target_tree = encoder.get_id(roots.target)},
                              .max_inlined_bytes = max_inlined_bytes,
                              .selects_trees = true};
  if (roots.base != kNoTree) {
    request.checkout.base_tree = encoder.get_id(roots.base);
  }
  return request;
}

// The objects of a history plan.
struct PlannedObjects {
  storage::ObjectSet sliced;
  std::optional<wire::BundlePlan> tree_bundles;
};

class NativeService {
 public:
  NativeService(const replication::ReplicatedLog& log, AdmissionController& admission,
                SliceCaches& caches, TreeBundlePlanner plan_trees)
      : log_(log), admission_(admission), caches_(caches), plan_trees_(std::move(plan_trees)) {}

  void serve_refs(Repository& repository, net::Request& request, net::Response& response) {
    auto query = wire::RefsRequest::decode(request.read_body(wire::kMaxRequestBytes));
    const RefSnapshot refs = repository.read_refs();
    const auto ticket = admission_.admit(CostClass::small);
    response.send(wire::kContentType,
                  *ref_listing_.get_list(refs, log_.get_retention(), std::move(query)));
  }

  void serve_nodes(Repository&, net::Request& request, net::Response& response) {
    const bool lists_only_voters =
        request.parameters.contains("role") && request.get_parameter("role") == "voter";
    wire::NodeList list;
    for (const replication::Member& member : log_.get_membership().members) {
      if (member.phase == replication::MemberPhase::active &&
          (!lists_only_voters || member.role == replication::Role::voter)) {
        list.urls.push_back(member.url);
      }
    }
    response.send(wire::kContentType, list.encode());
  }

  void serve_history_plan(Repository& repository, net::Request& request, net::Response& response) {
    const auto query = wire::HistoryRequest::decode(request.read_body(wire::kMaxRequestBytes));
    repository.check_algorithm(query.algorithm);
    graph::SelectionRequest selection;
    if (!query.filter.empty()) {
      selection.filter = git::ObjectFilter::parse(query.filter);
    }
    // A sparse filter names a ref. A repetition follows a plan that a lagging node may have made.
    std::optional<Snapshot> snapshot;
    if (!selection.filter.sparse_expressions.empty() ||
        request.headers.find(wire::kRepeatedHeader)) {
      snapshot.emplace(repository.read_snapshot());
    }
    for (const std::string& expression : selection.filter.sparse_expressions) {
      selection.sparse_blobs.push_back(
          upload_pack::resolve_revision(*snapshot, repository.get_history(), expression));
    }
    const storage::ObjectReader reader =
        snapshot ? snapshot->objects : repository.open_reader(query.wants);
    for (const git::ObjectId& id : query.wants) {
      selection.wants.push_back(reader.get_ordinal(id));
    }
    for (const git::ObjectId& id : query.haves) {
      if (const std::optional<storage::Ordinal> ordinal = reader.find(id)) {
        selection.haves.push_back(*ordinal);
      }
    }
    // The bases of shallow clients differ, so they share few plans. As bulk requests, their plans
    // are limited by the cores, and the node reports that it is busy (journal/studio-storm.md).
    const bool is_bulk = selection.haves.empty() || query.shallow;
    const auto ticket = admission_.admit(is_bulk ? CostClass::bulk : CostClass::small);
    std::optional<wire::BoundaryChange> boundary_change;
    if (query.shallow) {
      boundary_change =
          limit_selection(reader, repository.get_history(), *query.shallow, selection);
    }
    PlannedObjects objects = select_planned_objects(
        repository, reader, std::move(selection), boundary_change.value_or(wire::BoundaryChange()),
        parse_unsigned(request.headers.find(wire::kTreeBundlesHeader).value_or("")));
    wire::HistoryPlan plan = plan_slices(repository, reader, std::move(objects.sliced));
    plan.boundary_change = std::move(boundary_change);
    plan.tree_bundles = objects.tree_bundles ? objects.tree_bundles->encode() : Bytes();
    response.send(wire::kContentType, plan.encode());
  }

  // For a client that cannot use the bundles of trees.
  void serve_tree_plan(Repository& repository, net::Request& request, net::Response& response) {
    const auto query = wire::CheckoutRequest::decode(request.read_body(wire::kMaxRequestBytes));
    const storage::ObjectReader reader = open_checkout_reader(repository, query);
    const git::SparseProfile profile = make_profile(query);
    const auto ticket = admission_.admit(CostClass::bulk);
    const TreeEncoder encoder(caches_.trees, repository.get_id(), reader);
    const auto select_trees = [&](const wire::CheckoutRequest& used) {
      const TreeOrdinals roots{used.base_tree ? get_tree_ordinal(reader, *used.base_tree) : kNoTree,
                               get_tree_ordinal(reader, used.target_tree)};
      return collect_trees(*cut_trees(encoder, roots, profile));
    };
    response.send(
        wire::kContentType,
        plan_slices(repository, reader, plan_with_optional_base(query, select_trees)).encode());
  }

  void serve_history_slice(Repository& repository, net::Request& request, net::Response& response) {
    std::vector<storage::SegmentPointer> segments;
    std::vector<storage::EntrySelection> selections;
    for (const storage::HistoryRun& run : decode_history_key(read_key_parameter(request))) {
      segments.push_back(open_planned_segment(repository, run.segment_id));
      selections.push_back(storage::select_run(*segments.back(), run));
    }
    const auto ticket = admission_.admit(CostClass::bulk);
    caches_.filler.fill_selections(repository, selections);
    const storage::PackAssembler assembler(repository.get_objects().open_reader(),
                                           std::move(selections));
    assembler.write_entries(response.start_stream(wire::kContentType));
    response.wait_until_delivered();
  }

  void serve_objects(Repository& repository, net::Request& request, net::Response& response) {
    const auto query = wire::ObjectsRequest::decode(request.read_body(wire::kMaxRequestBytes));
    repository.check_algorithm(query.algorithm);
    std::vector<git::ObjectId> ids(query.objects.size());
    std::ranges::transform(query.objects, ids.begin(), &wire::RequestedObject::id);
    const storage::ObjectReader reader = repository.open_reader(ids);
    const auto ticket =
        admission_.admit(ids.size() <= kMaxSmallObjectCount ? CostClass::small : CostClass::bulk);
    if (log_.get_options().self.role == replication::Role::edge) {
      caches_.filler.fill_records(repository, reader, list_requested_blobs(reader, query),
                                  read_affinity(request));
    }
    Bytes message = wire::encode_records_header(query.algorithm);
    for (const wire::RequestedObject& object : query.objects) {
      if (message.size() >= kObjectsResponseTargetBytes) {
        break;
      }
      // Only a delta is worth caching here: it is what takes time to build.
      if (is_delta_candidate(reader, object)) {
        message += *caches_.records.get_record(repository.get_id(), reader,
                                               {.id = object.id, .base_id = *object.base_id});
      } else {
        message += encode_record(reader, object.id, git::ObjectId(query.algorithm));
      }
    }
    response.send(wire::kContentType, message);
    response.wait_until_delivered();
  }

 private:
  // `max_inlined_bytes` is unset if the client accepts no bundles of trees.
  PlannedObjects select_planned_objects(Repository& repository, const storage::ObjectReader& reader,
                                        graph::SelectionRequest selection,
                                        const wire::BoundaryChange& change,
                                        std::optional<uint64_t> max_inlined_bytes) {
    graph::HistoryIndex& history = repository.get_history();
    const TreeEncoder encoder(caches_.trees, repository.get_id(), reader);
    const std::optional<TreeMove> move =
        change.added.size() == 1
            ? find_boundary_move(reader, history, reader.get_ordinal(change.added.front()),
                                 selection)
            : std::nullopt;
    if (!max_inlined_bytes) {
      return {select_objects_with_cut(encoder, history, std::move(selection), move)};
    }
    PlannedObjects objects;
    if (move && move->roots.target != kNoTree) {
      wire::BundleRequest request = make_tree_request(encoder, move->roots, *max_inlined_bytes);
      request.target_commit = change.added.front();
      if (move->base_commit && request.checkout.base_tree) {
        request.base_commit = reader.get_id(*move->base_commit);
      }
      objects.tree_bundles = plan_trees_(repository, reader, request);
      if (objects.tree_bundles) {
        selection.commit_without_content = move->target_commit;
      }
    }
    objects.sliced = graph::select_objects(reader, history, selection);
    if (selection.haves.empty() || change != wire::BoundaryChange()) {
      return objects;
    }
    // A client with the whole history keeps these trees for ever. It turns them into deltas only if
    // they are in one pack with their commits (journal/hard-traffic.md).
    TreeCut commit_cuts = selection.shallow_commits.empty()
                              ? TreeCut()
                              : cut_commit_trees(encoder, history, objects.sliced);
    objects.sliced -= collect_trees(commit_cuts);
    std::vector<wire::BundlePiece>& pieces = commit_cuts.pieces;
    if (const std::optional<CommitRun> run = find_large_run(encoder, history, objects.sliced)) {
      if (auto plan = plan_trees_(repository, reader,
                                  make_tree_request(encoder, run->roots, *max_inlined_bytes))) {
        objects.sliced -= collect_trees(*cut_trees(encoder, run->roots));
        for (wire::BundlePiece& piece : plan->pieces) {
          pieces.emplace_back(std::move(piece)).bundle_index = run->oldest;
        }
      }
    }
    std::ranges::stable_sort(pieces, {}, &wire::BundlePiece::bundle_index);
    if (!pieces.empty()) {
      objects.tree_bundles = {.pieces = std::move(pieces)};
    }
    return objects;
  }

  wire::HistoryPlan plan_slices(Repository& repository, const storage::ObjectReader& reader,
                                storage::ObjectSet objects) {
    wire::HistoryPlan plan = history_planner_.plan(repository.get_id(), reader, std::move(objects));
    lease_planned_segments(repository, plan);
    return plan;
  }

  const replication::ReplicatedLog& log_;
  AdmissionController& admission_;
  SliceCaches& caches_;
  const TreeBundlePlanner plan_trees_;
  RefListing ref_listing_;
  HistoryPlanner history_planner_;
};

}  // namespace

void register_native_routes(Router& router, RepositoryRegistry& repositories,
                            AdmissionController& admission, SliceCaches& caches,
                            TreeBundlePlanner plan_trees) {
  const auto service = std::make_shared<NativeService>(repositories.get_replica(), admission,
                                                       caches, std::move(plan_trees));
  const auto add = [&](const char* method, std::string_view endpoint, std::string_view suffix,
                       auto serve) {
    router.add_route({.method = method,
                      .pattern = make_native_pattern(endpoint) + std::string(suffix),
                      .access = Access::read,
                      .handler = [&repositories, service, serve](net::Request& request,
                                                                 net::Response& response) {
                        std::invoke(serve, *service, *repositories.get_repository(request), request,
                                    response);
                      }});
  };
  add("POST", wire::kRefsEndpoint, "", &NativeService::serve_refs);
  add("GET", wire::kNodesEndpoint, "", &NativeService::serve_nodes);
  add("POST", wire::kHistoryPlanEndpoint, "", &NativeService::serve_history_plan);
  add("GET", wire::kHistorySliceEndpoint, "/{key}", &NativeService::serve_history_slice);
  add("POST", wire::kTreePlanEndpoint, "", &NativeService::serve_tree_plan);
  add("POST", wire::kObjectsEndpoint, "", &NativeService::serve_objects);
}

}  // namespace weir::server
