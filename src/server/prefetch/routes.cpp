#include "server/prefetch/routes.h"

#include "graph/blob_prediction.h"
#include "server/http/native_pattern.h"
#include "util/outage.h"
#include "wire/prefetch.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

wire::PrefetchPlan plan_prefetch(const PrefetchRouteParts& parts, Repository& repository,
                                 const wire::PrefetchRequest& query) {
  repository.check_algorithm(query.algorithm);
  const storage::ObjectReader reader = repository.open_reader(query.wants);
  const auto ticket = parts.admission.admit(CostClass::small);

  wire::PrefetchPlan plan{.algorithm = query.algorithm};
  graph::PredictionRequest prediction{.budget_bytes = query.budget_bytes};
  for (const git::ObjectId& id : query.wants) {
    const std::optional<storage::Ordinal> ordinal = reader.find(id);
    plan.want_types.push_back(ordinal ? std::optional(reader.get_type(*ordinal)) : std::nullopt);
    if (plan.want_types.back() == git::ObjectType::blob) {
      prediction.missed_blobs.push_back(*ordinal);
    }
  }
  if (const auto previous = query.previous_id ? reader.find(*query.previous_id) : std::nullopt) {
    prediction.previous_blob = *previous;
    // A prediction reads trees of any branch, which the wanted objects do not need.
    skip_if_unreadable([&] {
      for (const storage::Ordinal blob :
           graph::predict_blobs(reader, repository.get_history(), prediction)) {
        plan.predicted_blobs.push_back(
            {reader.get_id(blob), graph::get_prediction_cost(reader.get_info(blob))});
      }
    });
  }
  return plan;
}

}  // namespace

void register_prefetch_routes(Router& router, const PrefetchRouteParts& parts) {
  router.add_route(
      {.method = "POST",
       .pattern = make_native_pattern(wire::kPrefetchEndpoint),
       .access = Access::read,
       .handler = [parts](net::Request& request, net::Response& response) {
         const RepositoryPointer repository = parts.repositories.get_repository(request);
         const auto query =
             wire::PrefetchRequest::decode(request.read_body(wire::kMaxRequestBytes));
         response.send(wire::kContentType, plan_prefetch(parts, *repository, query).encode());
       }});
}

}  // namespace weir::server
