// A handler waits for read barriers before it asks for admission, so a node without a quorum still
// has free slots for the objects that it holds.

#include "server/native/routes.h"

#include <algorithm>

#include "graph/object_selection.h"
#include "server/http/native_pattern.h"
#include "server/native/history_plan.h"
#include "server/native/planned_segments.h"
#include "server/native/record_encoder.h"
#include "server/native/record_filler.h"
#include "server/native/ref_listing.h"
#include "server/native/request_objects.h"
#include "server/native/shallow_selection.h"
#include "server/native/tree_selection.h"
#include "server/native/trees/tree_slice_key.h"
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

// A plan may come from a cache, or from another node, so a slice can name a base that is
// unreadable. The error then makes the client go on without bases.
Bytes build_tree_slice(const TreeSliceKey& key, TreeCache& cache, const Repository& repository,
                       const storage::ObjectReader& reader) {
  try {
    return key.build_body(cache, repository.get_id(), reader);
  } catch (const Error& error) {
    const auto has_base = [](const SlicePart& part) { return !part.trees.base.is_zero(); };
    if (!is_unreadable(error) || std::ranges::none_of(key.parts, has_base)) {
      throw;
    }
    throw Error(ErrorCode::invalid_input, "the slice needs a tree that is unreadable: {}",
                error.what());
  }
}

class NativeService {
 public:
  NativeService(const replication::ReplicatedLog& log, AdmissionController& admission,
                SliceCaches& caches)
      : log_(log), admission_(admission), caches_(caches) {}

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
    const wire::BoundaryChange change = boundary_change.value_or(wire::BoundaryChange());
    const TreeEncoder encoder = make_tree_encoder(repository, reader, request);
    TreeSlicePlan trees;
    if (query.allows_tree_deltas && change.added.size() == 1) {
      trees = extract_boundary_trees(encoder, repository.get_history(),
                                     reader.get_ordinal(change.added.front()), selection);
    }
    storage::ObjectSet objects = graph::select_objects(reader, repository.get_history(), selection);
    if (query.allows_tree_deltas && !selection.haves.empty() && change == wire::BoundaryChange()) {
      trees = plan_run_trees(encoder, repository.get_history(), objects);
    }
    objects -= collect_trees(trees);
    wire::HistoryPlan plan = history_planner_.plan(repository.get_id(), reader, std::move(objects));
    lease_planned_segments(repository, plan);
    std::ranges::move(trees.slices, std::back_inserter(plan.slices));
    plan.boundary_change = std::move(boundary_change);
    response.send(wire::kContentType, plan.encode());
  }

  void serve_tree_plan(Repository& repository, net::Request& request, net::Response& response) {
    const auto query = wire::CheckoutRequest::decode(request.read_body(wire::kMaxRequestBytes));
    const storage::ObjectReader reader = open_checkout_reader(repository, query);
    const git::SparseProfile profile = make_profile(query);
    const auto ticket = admission_.admit(CostClass::bulk);
    const TreeEncoder encoder = make_tree_encoder(repository, reader, request);
    const auto create_slices = [&](const wire::CheckoutRequest& used) {
      const TreeOrdinals roots{used.base_tree ? get_tree_ordinal(reader, *used.base_tree) : kNoTree,
                               get_tree_ordinal(reader, used.target_tree)};
      return plan_tree_slices(encoder, roots, profile).slices;
    };
    const wire::HistoryPlan plan{.algorithm = reader.get_algorithm(),
                                 .slices = plan_with_optional_base(query, create_slices)};
    response.send(wire::kContentType, plan.encode());
  }

  void serve_tree_slice(Repository& repository, net::Request& request, net::Response& response) {
    const auto key = TreeSliceKey::decode(repository.get_algorithm(), read_key_parameter(request));
    const storage::ObjectReader reader = open_reader_with_objects(repository, key.list_trees());
    const auto ticket = admission_.admit(CostClass::bulk);
    response.send(wire::kContentType, build_tree_slice(key, caches_.trees, repository, reader));
    response.wait_until_delivered();
  }

  void serve_history_slice(Repository& repository, net::Request& request, net::Response& response) {
    if (TreeSliceKey::has_prefix(read_key_parameter(request))) {
      serve_tree_slice(repository, request, response);
      return;
    }
    std::vector<storage::SegmentPointer> segments;
    std::vector<storage::EntrySelection> selections;
    for (const storage::HistoryRun& run : decode_history_key(read_key_parameter(request))) {
      segments.push_back(open_planned_segment(repository, run.segment_id));
      selections.push_back(storage::select_run(*segments.back(), run));
    }
    const storage::PackAssembler assembler(repository.get_objects().open_reader(),
                                           std::move(selections));
    const auto ticket = admission_.admit(CostClass::bulk);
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
  TreeEncoder make_tree_encoder(const Repository& repository, const storage::ObjectReader& reader,
                                const net::Request& request) {
    return {caches_.trees, repository.get_id(), reader,
            request.headers.find(wire::kTreeEditsHeader).has_value()};
  }

  const replication::ReplicatedLog& log_;
  AdmissionController& admission_;
  SliceCaches& caches_;
  RefListing ref_listing_;
  HistoryPlanner history_planner_;
};

}  // namespace

void register_native_routes(Router& router, RepositoryRegistry& repositories,
                            AdmissionController& admission, SliceCaches& caches) {
  const auto service =
      std::make_shared<NativeService>(repositories.get_replica(), admission, caches);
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
  add("GET", wire::kTreeDeltasEndpoint, "/{key}", &NativeService::serve_tree_slice);
  add("POST", wire::kTreePlanEndpoint, "", &NativeService::serve_tree_plan);
  add("POST", wire::kObjectsEndpoint, "", &NativeService::serve_objects);
}

}  // namespace weir::server
